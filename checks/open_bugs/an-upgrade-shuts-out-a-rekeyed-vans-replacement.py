#!/usr/bin/env python3
"""U3342. A van takes a new key on the new side of an upgrade, and is then replaced as the guide says.

Right: the new van still syncs after the old side's nightly sync. CONTROL=1 leaves out the `rekey`.
"""

import shutil

from checks.open_bugs import lib
from checks.open_bugs.lib import CONTROL, Server, end, must, program, run

NEW, OLD = lib.LARCH, program("LARCH_04")


def join(server: Server, name: str, invite: list[str], larch: str) -> None:
    invitation = must(server.replica, "invite", name, *invite, larch=larch)
    must(name, "clone", server.address, "--invite", "-", stdin=invitation, larch=larch)


must("depot-1", "init", "--name", "depot-1", larch=OLD)
lib.LARCH = OLD
first = Server("depot-1")
join(first, "van", [], OLD)
join(first, "depot-2", ["--role", "depot"], OLD)
first.process.terminate()
first.process.wait()
lib.LARCH = NEW
new = Server("depot-1")

if not CONTROL:
    must("van", "rekey", new.address, "--invite", "-", stdin=must("depot-1", "invite", "van", "--rekey"))
shutil.rmtree("van")
must("depot-1", "revoke", "van")
must("depot-2", "revoke", "van", larch=OLD)
join(new, "van", [], NEW)
must("van", "sync", new.address)

must("depot-2", "backup", "forward", larch=OLD)
must("forward", "members", "--confirm")
must("forward", "sync", new.address, "--from-copy")
synced = run("van", "sync", new.address)
end(int(synced.returncode != 0), f"the new van's sync gave {synced.returncode}: {synced.stderr.strip()}")
