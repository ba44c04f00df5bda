#!/usr/bin/env python3
"""V3325. Two depots merge apart. A device reads `typo` through a van, and saves `fixed`.

While it is away, depot-1 retires to depot-2, and that to its clone.
Right: mainline has `fixed`, with no conflict. With CONTROL=1 depot-2 stays.
"""

from checks.open_bugs.lib import CONTROL, NOT_SET_UP, Server, end, must


def stop(server: Server) -> None:
    server.process.terminate()
    server.process.wait()


def retire(old: Server, heir: Server) -> None:
    stop(old)
    must(old.replica, "sync", heir.address)
    must(heir.replica, "revoke", old.replica)


must("depot-1", "init", "--name", "depot-1")
must("depot-1", "put", "a/1", "first")
must("depot-1", "commit")
one = Server("depot-1")
one.clone("depot-2", ["--role", "depot"])
for name in ("van-1", "van-2", "van-3"):
    one.clone(name)
must(
    "device", "clone", one.address, "--invite", "-", "--only", "a/", stdin=must("depot-1", "invite", "device")
)
must("depot-2", "sync", one.address)
last = Server("depot-2")
for number in range(8):
    for name in ("van-1", "van-2"):
        must(name, "put", f"{name}/{number}", "other work")
        must(name, "commit")
must("van-2", "sync", last.address)
must("van-1", "put", "a/1", "typo")
must("van-1", "sync", one.address)
van = Server("van-1")
must("device", "sync", van.address)
stop(van)
if must("device", "get", "a/1") != "typo":
    end(NOT_SET_UP, "the device did not get the van's value")
must("device", "put", "a/1", "fixed")
must("van-3", "put", "b/3", "other work")
must("van-3", "sync", one.address)

retire(one, last)
if not CONTROL:
    last.clone("depot-3", ["--role", "depot"])
    old, last = last, Server("depot-3")
    retire(old, last)
must("device", "sync", last.address)
value, conflicts = must(last.replica, "get", "a/1"), must(last.replica, "conflicts")
end(int(value != "fixed" or bool(conflicts)), f"mainline has {value!r}; conflicts: {conflicts or 'none'}")
