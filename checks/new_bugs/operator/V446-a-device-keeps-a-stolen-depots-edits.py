#!/usr/bin/env python3
# A device takes false edits from a stolen depot. The runbook says that its next sync exits with 11, and that `status`
# lists what to write off. Instead every sync succeeds, and it keeps the false edits and gets no honest ones.
# CONTROL=1 makes it a full van.
import re

from lib import *

must("depot-1", "init", "--name", "depot-1", "--recovery-key", "fleet.key")
must("depot-1", "put", "106-1", "meadow")
stolen = Server("depot-1")
stolen.clone("tablet", *([] if CONTROL else ["--only", "106-"]))
stolen.clone("depot-2", invite=["--role", "depot"])
for number in range(5):
    must("depot-1", "put", "106-1", f"false-{number}")
    must("depot-1", "integrate")
must("tablet", "sync", stolen.address)
stolen.stop()

must("depot-2", "revoke", "depot-1")
must("depot-2", "recover", "fleet.key")
must("depot-2", "put", "106-2", "orchard")
honest = Server("depot-2")
codes = []
for _ in range(3):
    codes.append(run("tablet", "sync", honest.address).returncode)
    for commit in set(re.findall(r"--write-off (\d+-\w{64})", must("depot-2", "status"))):
        must("depot-2", "integrate", "--write-off", commit)
seen = contents("tablet")
end(int(seen != contents("depot-2")), f"expected depot-2's records; the syncs gave {codes}, and the tablet has {seen}")
