#!/usr/bin/env python3
"""L2507. The office renumbers a lot that has no outline, and saves another under the old number. A crew
deletes the first lot meanwhile, and its van keeps that deletion.
Right: the lineage asks whether the renumbering stands, or the van refuses.
Larch: the deleted lot stays under its new number.
With CONTROL=1 the depot resolves it."""

from checks.open_bugs.lib import CONTROL, Server, end, must, run

must("depot", "init")
must("depot", "put", "7", "orchard")
depot = Server("depot")
depot.clone("van")
must("van", "delete", "7")
must("depot", "supersede", "7", "--with", "-", "--format", "jsonl", stdin='{"key":"70","value":"orchard"}')
must("depot", "put", "7", "pond")
must("van", "sync", depot.address)
replica = "depot" if CONTROL else "van"
is_refused = run(replica, "resolve", "7", "--side", "1").returncode != 0
conflicts = must(replica, "conflicts")
end(int(not (is_refused or conflicts)), f"refused: {is_refused}; the conflicts are {conflicts!r}")
