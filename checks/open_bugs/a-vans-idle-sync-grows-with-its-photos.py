#!/usr/bin/env python3
"""A van has delivered 400 photos, and syncs with nothing new. That should cost a few kilobytes (P25).

It asks about each photo again, in case the depots have lost it.
CONTROL=1: the photos are ordinary values.
"""

import json

from checks.open_bugs.lib import CONTROL, Server, end, must

must("depot", "init", "--name", "depot")
depot = Server("depot")
depot.clone("van")
for number in range(400):
    if CONTROL:
        must("van", "put", f"photo/{number}", f"photo {number}")
    else:
        must("van", "attach", f"photo/{number}", "-", stdin=f"photo {number}")
synced = [json.loads(must("van", "--json", "sync", depot.address).splitlines()[-1]) for _ in range(3)][-1]
cost = synced["sent"] + synced["received"]
end(int(cost > 10_000), f"a sync with nothing new cost {cost:,} bytes")
