#!/usr/bin/env python3
# seconds: 300
"""The only older depot is lost just after a clone. A van then edits a key that one of the lost commits wrote.
Right: once that depot is revoked, the edit merges, if need be as a conflict.
Larch: it waits for ever. A write-off frees only the crew's later work.
With CONTROL=1 the new depot takes its history first."""

import larchdb

from checks.open_bugs.lib import CONTROL, NOT_SET_UP, Server, end, must, run

must("depot-1", "init", "--name", "depot-1")
must("depot-1", "put", "lot", "orchard")
first = Server("depot-1")
first.clone("van")
must("van", "put", "lot", "vineyard")
must("depot-1", "put", "lot", "meadow")
must("depot-1", "commit")
main = larchdb.open("depot-1").branch()
for number in range(4200):
    main.put(f"other/{number}", "x")
    main.commit()
first.clone("depot-2", ("--role", "depot"))
if "History to come" not in must("depot-2", "status"):
    end(NOT_SET_UP, "the clone took all of history")
if CONTROL:
    must("depot-2", "sync", first.address, "--except-local")
must("depot-2", "revoke", "depot-1")
synced = run("van", "sync", Server("depot-2").address)
end({0: 0, 11: 1}.get(synced.returncode, NOT_SET_UP), f"the van's sync gave {synced.returncode}")
