#!/usr/bin/env python3
"""Two crews each change a few bytes of the same 2,000 records, of 1 KB each. A van then syncs, and a device
swaps bundles with the depot.

The device's bytes must follow the edits, as the van's do (P25, P559).
CONTROL=1: the second crew edits 2,000 other records, so nothing conflicts.
"""

import json
import os

from checks.open_bugs.lib import CONTROL, Server, end, must

RECORDS = [os.urandom(500).hex() for _ in range(4000)]


def save(replica: str, numbers: range, owner: str) -> None:
    rows = (json.dumps({"key": f"lot/{n}", "value": f"{owner} {RECORDS[n]}"}) + "\n" for n in numbers)
    must(replica, "import", "-", "--format", "jsonl", stdin="".join(rows))


def received(replica: str) -> int:
    synced = json.loads(must(replica, "--json", "sync", depot.address).splitlines()[-1])
    return int(synced["received"])


must("depot", "init", "--name", "depot")
save("depot", range(4000), "Ines")
depot = Server("depot")
for name in ("van-1", "van-2", "van-3"):
    depot.clone(name)
invitation = must("depot", "invite", "tablet")
must("tablet", "clone", depot.address, "--invite", "-", "--only", "lot/", stdin=invitation)
save("van-1", range(2000), "Omar")
save("van-2", range(2000, 4000) if CONTROL else range(2000), "Ruth")
received("van-1")
received("van-2")
must("tablet", "bundle", "create", "out.bundle")
must("depot", "bundle", "apply", "out.bundle")
must("depot", "bundle", "create", "back.bundle", "--reply-to", "out.bundle")
van, device = received("van-3"), os.path.getsize("back.bundle")
end(int(device > 5 * van + 50_000), f"the van took {van:,} bytes, and the device {device:,}")
