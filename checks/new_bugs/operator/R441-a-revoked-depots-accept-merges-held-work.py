#!/usr/bin/env python3
# Both depots hold a wipe. depot-1 is stolen, and depot-2 runs `revoke` and `recover`. Then depot-1 accepts the wipe,
# and an honest van that has not heard syncs with it. At that van's next sync, depot-2 merges the wipe by itself.
# CONTROL=1 leaves the `accept` out.
from lib import *

keys = [f"parcel-{number}" for number in range(3000)]
must("depot-1", "init", "--name", "depot-1", "--recovery-key", "fleet.key")
save("depot-1", dict.fromkeys(keys, "meadow"))
stolen = Server("depot-1")
stolen.clone("van-1")
stolen.clone("van-2")
stolen.clone("depot-2", invite=["--role", "depot"])
honest = Server("depot-2")
save("van-1", dict.fromkeys(keys))
for depot in stolen, honest:
    must("van-1", "sync", depot.address, codes=(11,))

must("depot-2", "revoke", "depot-1")
must("depot-2", "recover", "fleet.key")
if not CONTROL:
    must("depot-1", "accept", must("depot-1", "held").split()[0])
must("van-2", "sync", stolen.address)
must("van-2", "put", "road-1", "paved")
synced = run("van-2", "sync", honest.address)
left = len(contents("depot-2").keys() & keys)
end(int(left != len(keys)), f"expected the wipe to stay held; sync gave {synced.returncode}, and depot-2 has {left} of {len(keys)} parcels")
