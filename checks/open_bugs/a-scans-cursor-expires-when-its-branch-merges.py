#!/usr/bin/env python3
"""A3343. A van scans a branch with provisional keys, which then leaves a mainline that is no longer kept.

Right: a watch resumes from the scan's cursor, since no garbage has been collected.
`--version-days 0` stands for two days. CONTROL=1 leaves out the merge after the scan.
"""

import json
import subprocess

from checks.open_bugs.lib import CONTROL, LARCH, NOT_SET_UP, Server, end, must, run

must("depot", "init")
must("depot", "put", "a", "first")
depot = Server("depot")
depot.clone("van")
must("van", "settings", "--version-days", "0")


def move_mainline(value: str) -> None:
    must("depot", "put", "b", value)
    must("van", "sync", depot.address)


must("van", "branch", "draft")
must("van", "-b", "draft", "put", "a", "drafted")
move_mainline("1")
must("van", "-b", "draft", "merge", "main")
move_mainline("2")
move_mainline("3")
must("van", "gc")

scan = run("van", "-b", "draft", "--json", "scan")
cursor = next(json.loads(line)["cursor"] for line in scan.stderr.splitlines() if '"cursor"' in line)
if not cursor.endswith("guess"):
    end(NOT_SET_UP, f"the scan has no provisional key: {cursor}")
if not CONTROL:
    must("van", "-b", "draft", "merge", "main")
try:
    line = [LARCH, "-C", "van", "-b", "draft", "watch", "--since", cursor]
    watch = subprocess.run(line, capture_output=True, text=True, timeout=3)
except subprocess.TimeoutExpired:
    end(0, "the watch resumed")
end(1, f"the watch gave {watch.returncode}: {watch.stderr.strip()}")
