#!/usr/bin/env python3
# A van whose wipe is held is revoked, as in "Replace a van". `held` then says that no work is held, `reject` refuses,
# and the recipe's `accept` merges the wipe. CONTROL=1 leaves the `revoke` out.
from lib import *

keys = [f"parcel-{number}" for number in range(3000)]
must("depot", "init")
save("depot", dict.fromkeys(keys, "meadow"))
depot = Server("depot")
depot.clone("van")
save("van", dict.fromkeys(keys) | {"road-1": "paved"})
must("van", "sync", depot.address, codes=(11,))
wipe = must("depot", "held").split()[0]

if not CONTROL:
    must("depot", "revoke", "van")
rejected = run("depot", "reject", wipe)
if rejected.returncode:
    # A fix may have this lift only the bar, and leave the commit held.
    run("depot", "accept", wipe)
    run("depot", "reject", wipe)
left = len(contents("depot"))
end(int(left != len(keys) + 1), f"expected the good edit without the wipe; mainline has {left} keys, and `reject` said: {rejected.said[:90]}")
