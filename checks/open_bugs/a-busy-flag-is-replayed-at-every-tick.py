#!/usr/bin/env python3
# race: it needs a van that commits more often than mainline comes back
"""A linked van sets and clears a flag, and commits each save. A commit's cost to the depot should not grow.

Each write is made over a pending one and returns to an earlier value, so every tick replays them all.
CONTROL=1: every value is new.
"""

import http.client
import itertools
import json
import os
import subprocess
import threading
import time
from pathlib import Path

from checks.open_bugs.lib import CONTROL, LARCH, NOT_SET_UP, Server, _servers, end, must

ROUNDS = 6
SECONDS_IN_A_ROUND = 7


def serve_van() -> http.client.HTTPConnection:
    log = Path("van.log")
    with log.open("w") as output:
        line = [LARCH, "-C", "van", "--json", "serve", "--peer", depot.address, "--http", "127.0.0.1:0"]
        _servers.append(subprocess.Popen(line, stdout=output, stderr=output))
    while '"connected"' not in log.read_text():
        time.sleep(0.1)
    url = next(json.loads(it)["url"] for it in log.read_text().splitlines() if '"url"' in it)
    return http.client.HTTPConnection(url.removeprefix("http://"))


def keep_saving(link: http.client.HTTPConnection, headers: dict[str, str]) -> None:
    for number in itertools.count():
        try:
            link.request("PUT", "/v1/value?key=flag", str(number if CONTROL else number % 2), headers)
            link.getresponse().read()
            link.request("POST", "/v1/commit", None, headers)
            link.getresponse().read()
        except (OSError, http.client.HTTPException):
            return
        time.sleep(0.02)


def so_far() -> tuple[int, float]:
    """The depot's commits, and its processor time in ms."""
    stat = Path(f"/proc/{_servers[0].pid}/stat").read_text().rpartition(")")[2].split()
    commits = json.loads(must("depot", "--json", "status"))["mainline"]["commits"]
    return commits, (int(stat[11]) + int(stat[12])) * 1000 / os.sysconf("SC_CLK_TCK")


must("depot", "init", "--name", "depot")
must("depot", "put", "first", "x")
depot = Server("depot")
depot.clone("van")
arguments = [serve_van(), {"Authorization": f"Bearer {must('van', 'token')}"}]
threading.Thread(target=keep_saving, args=arguments, daemon=True).start()
costs, before = [], so_far()
for _ in range(ROUNDS):
    time.sleep(SECONDS_IN_A_ROUND)
    now = so_far()
    if now[0] == before[0]:
        end(NOT_SET_UP, "no commit merged in a whole round")
    costs.append(round((now[1] - before[1]) / (now[0] - before[0]), 1))
    before = now
end(int(costs[-1] > 2 * costs[0]), f"over {before[0]} commits, the depot's time for each went {costs} ms")
