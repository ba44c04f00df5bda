#!/usr/bin/env python3
"""L3003. Two crews make the very same split, and one deletes the piece that kept the number. A third van
keeps that deletion.
Right: the conflict is settled, or the van refuses.
Larch: it asks whether the split stands, as if the whole lot had been deleted.
With CONTROL=1 the depot resolves it."""

from checks.open_bugs.lib import CONTROL, Server, end, must, run

must("depot", "init")
must("depot", "put", "7", "orchard")
depot = Server("depot")
for van in ("van-1", "van-2", "van-3"):
    depot.clone(van)
pieces = '{"key":"7","value":"east"}\n{"key":"20","value":"west"}'
for van in ("van-1", "van-2"):
    must(van, "supersede", "7", "--with", "-", "--format", "jsonl", stdin=pieces)
must("van-1", "delete", "7")
for van in ("van-1", "van-2", "van-3"):
    must(van, "sync", depot.address)
replica = "depot" if CONTROL else "van-3"
is_refused = run(replica, "resolve", "7", "--side", "1").returncode != 0
conflicts = must(replica, "conflicts")
end(int("stays as it is" in conflicts), f"refused: {is_refused}; the conflicts are {conflicts!r}")
