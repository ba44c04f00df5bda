#!/usr/bin/env python3
"""L3002. The office reverts a renumbering, while a crew deletes the renumbered lot. The crew's van syncs, and
reverts that deletion.
Right: the new number stays free, as it does once a depot has merged that.
Larch: the van shows the lot under both numbers until its next sync.
With CONTROL=1 the van syncs again first."""

import json

from checks.open_bugs.lib import CONTROL, Server, end, must, run


def commit(replica: str) -> str:
    return str(json.loads(must(replica, "--json", "commit"))["commit"])


must("depot", "init")
must("depot", "put", "7", "orchard")
commit("depot")
must("depot", "supersede", "7", "--with", "-", "--format", "jsonl", stdin='{"key":"70","value":"orchard"}')
renumbering = commit("depot")
depot = Server("depot")
depot.clone("van")
must("van", "delete", "70")
deletion = commit("van")
must("depot", "revert", renumbering)
must("van", "sync", depot.address)
must("van", "revert", deletion)
if CONTROL:
    must("van", "sync", depot.address)
shown = run("van", "get", "70").stdout
end(int(bool(shown)), f"lot 70 is {shown!r}")
