#!/usr/bin/env python3
# A wipe is rejected after the night's backup, and then the only depot is stolen. The restored depot holds the wipe
# again, and bars the rejection. Writing that off, as the runbook says, merges the wipe, which nobody ever accepted.
# CONTROL=1 accepts the barred rejection instead.
import re

from lib import *

keys = [f"parcel-{number}" for number in range(3000)]
must("depot", "init", "--recovery-key", "fleet.key")
save("depot", dict.fromkeys(keys, "meadow"))
depot = Server("depot")
depot.clone("van")
must("depot", "backup", "nightly")
save("van", dict.fromkeys(keys))
must("van", "sync", depot.address, codes=(11,))
must("depot", "reject", must("depot", "held").split()[0])
must("van", "sync", depot.address)

depot.stop()
restore("nightly", "depot")
must("depot", "rekey")
must("depot", "recover", "fleet.key")
must("depot", "members", "--confirm")
depot = Server("depot")
must("van", "sync", depot.address, codes=(0, 11))
for barred in set(re.findall(r"--write-off (\d+-\w{64})", must("depot", "status"))):
    run("depot", *(["accept"] if CONTROL else ["integrate", "--write-off"]), barred)
left = len(contents("depot"))
end(int(left != len(keys)), f"expected the wipe to stay held or rejected; mainline has {left} of {len(keys)} keys")
