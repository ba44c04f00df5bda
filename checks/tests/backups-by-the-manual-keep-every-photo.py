#!/usr/bin/env python3
"""Four depots share a van's photos, and are all lost, with the van. Each is restored from its own backup.

`backup` must say that one is not enough, and every photo must come back."""

import shutil
from pathlib import Path

from checks.open_bugs.lib import Server, end, must, run

must("depot-1", "init", "--name", "depot-1")
depots = [Server("depot-1")]
for name in ("depot-2", "depot-3", "depot-4"):
    depots[0].clone(name, ["--role", "depot"])
    depots.append(Server(name, depots))
depots[0].clone("van")
keys = [f"photo/{number}" for number in range(16)]
for key in keys:
    must("van", "attach", key, "-", stdin=key)
van = Server("van", depots[-1:])
must("van", "wait", "--current", "--timeout", "90")
for server in [van, *depots]:
    server.process.terminate()
    server.process.wait()

Path("restored").mkdir()
for depot in depots:
    backup = run(depot.replica, "backup", f"restored/{depot.replica}", "--update")
    if backup.returncode or "back up the other depots too" not in backup.stderr:
        end(1, f"backup gave {backup.returncode}, and said {backup.stderr!r}")
for server in [van, *depots]:
    shutil.rmtree(server.replica)

restored: list[Server] = []
for depot in depots:
    must(f"restored/{depot.replica}", "members", "--confirm")
    restored.append(Server(f"restored/{depot.replica}", restored))
restored[-1].clone("new-van")
Server("new-van", restored[-1:])
must("new-van", "wait", "--current", "--timeout", "90")
lost = [key for key in keys if run("new-van", "attachment", key).stdout != key]
end(int(bool(lost)), f"{len(lost)} of {len(keys)} photos are lost")
