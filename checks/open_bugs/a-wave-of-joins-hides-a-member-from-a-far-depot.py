#!/usr/bin/env python3
# race: it shows only if the revocation comes within 15 s of the join
"""depot-1 and depot-3 are linked only through depot-2, where somebody joins every second. A van joins
at depot-1, and its work reaches depot-3. Ten seconds later depot-1 is lost, and the office revokes it at
depot-3.
Right: depot-3 has heard of the van, which stays in the fleet.
Larch: depot-2 passes no admission on until the joins pause. So depot-3 does not list the van, cannot
revoke it, and shuts it out with depot-1.
With CONTROL=1 nobody else joins."""

import json
import subprocess
import threading
import time
from pathlib import Path

from checks.open_bugs import lib
from checks.open_bugs.lib import CONTROL, LARCH, NOT_SET_UP, Server, end, must, run


class Linked(Server):
    def __init__(self, replica: str, peer: Server) -> None:
        self.replica, log = replica, Path(f"{replica}.log")
        line = [LARCH, "-C", replica, "--json", "serve", "--listen", "127.0.0.1:0", "--peer", peer.address]
        with log.open("w") as output:
            lib._servers.append(subprocess.Popen(line, stdout=output, stderr=output))
        while not (found := [it for it in log.read_text().split("\n")[:-1] if '"listening"' in it]):
            time.sleep(0.1)
        self.address = json.loads(found[0])["address"]


def keep_joining(invitations: list[str]) -> None:
    for number, invitation in enumerate(invitations):
        if CONTROL or is_over.wait(0.6):
            return
        must(f"tablet-{number}", "clone", second.address, "--invite", "-", "--only", "a", stdin=invitation)


must("depot-1", "init", "--name", "depot-1")
first = Server("depot-1")
first.clone("depot-2", ["--role", "depot"])
second = Linked("depot-2", first)
second.clone("depot-3", ["--role", "depot"])
third = Linked("depot-3", second)
is_over = threading.Event()
invitations = [must("depot-2", "invite", f"tablet-{number}") for number in range(60)]
joins = threading.Thread(target=keep_joining, args=[invitations], daemon=True)
joins.start()
time.sleep(2)

first.clone("van-1")
must("van-1", "put", "lot", "first")
must("van-1", "sync", first.address)
time.sleep(10)
if run("depot-3", "get", "lot").returncode:
    end(NOT_SET_UP, "the van's work has not reached depot-3")
wrong = [] if "van-1" in must("depot-3", "members").split() else ["depot-3 does not list the van"]
lib._servers[0].kill()
must("depot-3", "revoke", "depot-1")
is_over.set()
joins.join()
time.sleep(4)
must("van-1", "put", "lot", "second")
synced = run("van-1", "sync", second.address)
wrong += [f"its sync gives {synced.returncode}: {synced.stderr.strip()}"] if synced.returncode else []
end(1 if wrong else 0, "; ".join(wrong) or "the van stays in")
