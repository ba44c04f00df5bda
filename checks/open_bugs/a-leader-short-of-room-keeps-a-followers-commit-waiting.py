#!/usr/bin/env python3
# race: it shows in about two runs of five on an overloaded machine
"""X2905: the leading depot has no room for a large commit that a van has delivered to a follower.

The commit waits for as long as the leader merges another crew's small commits.
Right: the follower merges it, as it does once the fleet is quiet. The small disk needs root.
"""

import atexit
import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path

if not os.environ.get("OWN_MOUNTS"):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        print("a disk of its own needs root")
        sys.exit(99)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})

from checks.open_bugs.lib import CONTROL, LARCH, NOT_SET_UP, Server, end, must, run

LEADER = "disk/depot-1"
# Twice the deadline for a leader that does not merge.
PATIENCE = 40


def save_on_the_tablet() -> None:
    must("tablet", "put", f"note/{time.time()}", "x")
    run("tablet", "commit")
    time.sleep(0.5)


Path("disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", "disk"], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", "disk"])
must(LEADER, "init", "--name", "depot-1")
must(LEADER, "put", "note/first", "x")
leader = Server(LEADER)
leader.clone("depot-2", ["--role", "depot"])
leader.clone("van")
invitation = must(LEADER, "invite", "tablet")
must("tablet", "clone", leader.address, "--invite", "-", "--only", "note/", stdin=invitation)
follower = Server("depot-2", [leader])
dice = random.Random(1)
rows = (json.dumps({"key": f"lot/{n:05}", "value": dice.randbytes(2000).hex()}) for n in range(10_000))
must("van", "import", "-", "--format=jsonl", stdin="\n".join(rows))
if not CONTROL:
    room = os.statvfs(LEADER)
    with Path("disk/other").open("wb") as other:
        os.posix_fallocate(other.fileno(), 0, room.f_bavail * room.f_frsize - (40 << 20))

must("tablet", "put", "note/linked", "x")
Server("tablet", [leader])
deadline = time.monotonic() + 30
while run("depot-2", "get", "note/linked").returncode:
    if time.monotonic() > deadline:
        end(NOT_SET_UP, "the tablet's saves do not reach the follower")
    save_on_the_tablet()

Server("van", [follower])
line = [LARCH, "-C", "van", "wait", "--delivered", "--timeout", "40"]
waiting = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
while waiting.poll() is None:
    save_on_the_tablet()
if waiting.returncode:
    end(NOT_SET_UP, f"the large commit was not delivered: {waiting.communicate()[1].strip()}")

deadline = time.monotonic() + PATIENCE
while time.monotonic() < deadline:
    if run("depot-2", "get", "lot/00000").returncode == 0:
        end(0, "the large commit merged")
    save_on_the_tablet()
end(1, f"BUG: the delivered commit has not merged after {PATIENCE} s")
