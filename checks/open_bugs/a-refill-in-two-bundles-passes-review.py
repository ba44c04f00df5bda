#!/usr/bin/env python3
"""An operator reverts a wipe. A crew that has not heard enters the records anew, and sends them in two
bundles on one day.

Right: review holds the refill, or at least the part that passes the limit of 25 edits.
Larch: all 40 records are replaced, and nothing is held.

With CONTROL=1 they come in one bundle.
"""

import json

from checks.open_bugs.lib import CONTROL, Server, end, must

KEYS = [f"lot-{number:02}" for number in range(40)]


def save(replica: str, keys: list[str], value: str) -> None:
    rows = "".join(json.dumps({"key": key, "value": value}) + "\n" for key in keys)
    must(replica, "import", "-", "--format", "jsonl", "--overwrite", stdin=rows)
    must(replica, "commit")


must("depot", "init")
save("depot", KEYS, "surveyed")
depot = Server("depot")
depot.clone("van-1")
for key in KEYS:
    must("van-1", "delete", key)
wipe = must("van-1", "commit")
must("van-1", "sync", depot.address)
depot.clone("van-2")
must("depot", "policy", "--hold-edits", "25")
must("depot", "revert", wipe)
must("depot", "integrate")
for number, part in enumerate([KEYS] if CONTROL else [KEYS[:20], KEYS[20:]]):
    save("van-2", part, "guessed")
    must("van-2", "bundle", "create", f"{number}.bundle")
    must("depot", "bundle", "apply", f"{number}.bundle")
    must("depot", "integrate")
replaced = must("depot", "scan").count("guessed")
end(int(replaced > 25), f"{replaced} records were replaced")
