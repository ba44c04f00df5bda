#!/usr/bin/env python3
# A fleet merges by field. Two crews each revert a slip in one record, and go on editing their own fields of
# it until their next sync. The depot replays the record once for every such edit, and meanwhile merges nobody
# else's work.
# race: it runs real processes against the clock

import contextlib
import json
import os
import subprocess
import threading
import time
from pathlib import Path

from lib import CONTROL, SetupError, found, main, verdict

EDITS, MOST_SECONDS = 500, 6


def seconds_worked(server):
    fields = Path(f"/proc/{server.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def play():
    depot = found({"tally": json.dumps({f"field-{n}": n for n in range(50)})})
    depot.run("settings", "--merge-fields", "true")
    *crews, other = (depot.admit(f"van-{n}") for n in (1, 2, 3))
    for van in crews:
        van.serve().http("PATCH", "value", json.dumps({van.name: "slip"}), key="tally")
        slip = van.commit()
        van.sync(depot)
        if not CONTROL:
            van.run("revert", slip)

    def work(van):
        for n in range(EDITS):
            van.http("PATCH", "value", json.dumps({van.name: n}), key="tally")
            van.http("POST", "commit")

    threads = [threading.Thread(target=work, args=(van,)) for van in crews]
    [it.start() for it in threads], [it.join() for it in threads]
    if any(json.loads(van.entry("tally")["value"])[van.name] != EDITS - 1 for van in crews):
        raise SetupError("the edits were not saved")
    crews[0].sync(depot)

    before, longest, began = seconds_worked(depot.server), 0, time.monotonic()
    syncing = crews[1].start("sync", depot.address, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while syncing.poll() is None and time.monotonic() < began + 40:
        other.run("put", "lot/7", time.time())
        start = time.monotonic()
        with contextlib.suppress(subprocess.TimeoutExpired):
            other.attempt("sync", depot.address, seconds=60)
        longest = max(longest, time.monotonic() - start)
    worked = seconds_worked(depot.server) - before
    return verdict(
        f"merging {EDITS} small edits of one record",
        f"under {MOST_SECONDS} s of the depot's processor, or no wait for other crews",
        f"{worked:.1f} s, while another crew's sync of one edit took {longest:.1f} s",
        min(worked, longest) < MOST_SECONDS,
    )


main(play)
