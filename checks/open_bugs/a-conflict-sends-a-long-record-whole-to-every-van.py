#!/usr/bin/env python3
"""Two crews each change a few bytes of the same 100 outlines, of 32 KB each. A third van then syncs.

Its bytes must follow the edits, and not the size of the records (P25, B11).
CONTROL=1: the second crew edits 100 other outlines, so nothing conflicts.
"""

import json
import os

from checks.open_bugs.lib import CONTROL, Server, end, must

OUTLINES = [os.urandom(16_000).hex() for _ in range(200)]


def save(replica: str, numbers: range, owner: str) -> None:
    rows = (json.dumps({"key": f"lot/{n}", "value": f"{owner} {OUTLINES[n]}"}) + "\n" for n in numbers)
    must(replica, "import", "-", "--format", "jsonl", stdin="".join(rows))


must("depot", "init", "--name", "depot")
save("depot", range(200), "Ines")
depot = Server("depot")
for van in ("van-1", "van-2", "van-3"):
    depot.clone(van)
save("van-1", range(100), "Omar")
save("van-2", range(100, 200) if CONTROL else range(100), "Ruth")
must("van-1", "sync", depot.address)
must("van-2", "sync", depot.address)
synced = json.loads(must("van-3", "--json", "sync", depot.address).splitlines()[-1])
end(int(synced["received"] > 200_000), f"200 small edits cost {synced['received']:,} bytes")
