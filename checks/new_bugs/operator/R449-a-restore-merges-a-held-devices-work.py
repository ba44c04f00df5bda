#!/usr/bin/env python3
# A contractor is put on hold after the night's backup, and is told that its work is held. The depot is restored, and
# the contractor calls first. A van brings the policy back with its work; a device does not, and its work merges.
# CONTROL=1 makes the contractor a full van.
from lib import *

must("depot", "init")
must("depot", "put", "106-1", "meadow")
depot = Server("depot")
depot.clone("acme", invite=[] if CONTROL else ["--only", "106-"])
must("depot", "backup", "nightly")
must("depot", "policy", "--hold-member", "acme")
must("acme", "put", "106-1", "slip")
must("acme", "sync", depot.address, codes=(11,))
print("acme's policy:", run("acme", "policy").said)

depot.stop()
restore("nightly", "depot")
must("acme", "sync", Server("depot").address, codes=(0, 11))
value = contents("depot")["106-1"]
end(int(value != "meadow"), f"expected the work to be held again; mainline has {value!r}")
