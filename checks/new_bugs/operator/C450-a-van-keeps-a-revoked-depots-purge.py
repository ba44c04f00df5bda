#!/usr/bin/env python3
# A stolen depot, already revoked, purges a photo, and a van that has not heard syncs with it. Even after the van hears,
# it calls the photo gone for good, though the honest depot has it. CONTROL=1 leaves the purge out.
from lib import *

must("depot-1", "init", "--name", "depot-1", "--recovery-key", "fleet.key")
must("depot-1", "attach", "photo", "-", stdin="a gate")
stolen = Server("depot-1")
stolen.clone("van")
stolen.clone("depot-2", invite=["--role", "depot"])
honest = Server("depot-2")
must("depot-1", "sync", honest.address)
must("van", "attachment", "photo", "--from", honest.address)
must("depot-2", "revoke", "depot-1")
must("depot-2", "recover", "fleet.key")

if not CONTROL:
    must("depot-1", "attachment", "photo", "--purge")
must("van", "sync", stolen.address)
stolen.stop()
must("van", "sync", honest.address)
must("depot-2", "attachment", "photo")
read = run("van", "attachment", "photo", "--from", honest.address)
end(int(read.stdout != "a gate"), f"expected the photo that depot-2 has; the van got {read.returncode}: {read.said}")
