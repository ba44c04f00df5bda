#!/usr/bin/env python3
# A stolen van's commit reaches the depot through a carrier, and the operator writes it off. The van is found and gets
# a new key, and the commit then merges with no word. CONTROL=1 leaves the `rekey` out.
import re

from lib import *

must("depot", "init")
must("depot", "put", "parcel", "meadow")
depot = Server("depot")
depot.clone("van")
depot.clone("carrier")
carrier = Server("carrier")
must("van", "put", "parcel", "false")
must("van", "sync", carrier.address)
carrier.stop()
must("depot", "revoke", "van")
must("carrier", "sync", depot.address)
must("depot", "integrate", "--write-off", re.search(r"--write-off (\d+-\w{64})", must("depot", "status"))[1])

if not CONTROL:
    must("van", "rekey", depot.address, "--invite", "-", stdin=must("depot", "invite", "van", "--rekey"), codes=(0, 4, 11))
must("depot", "integrate")
value = contents("depot")["parcel"]
end(int(value != "meadow"), f"expected the written-off edit to stay out; mainline has {value!r}")
