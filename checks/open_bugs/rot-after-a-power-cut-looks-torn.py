#!/usr/bin/env python3
"""A power cut takes the unsynced signs that a save was confirmed, and the end of its frame is zeroed too.

Right: the save is there, or the replica refuses to open.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

MARK_BYTES = 24


def larch(*arguments: str | Path) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([os.environ["LARCH"], *arguments], capture_output=True, check=False)


with tempfile.TemporaryDirectory() as scratch:
    depot = Path(scratch, "depot")
    steps = [
        larch("init", depot),
        larch("-C", depot, "put", "k", "old"),
        larch("-C", depot, "put", "k", "new"),
    ]
    if any(step.returncode for step in steps):
        sys.exit(99)
    log = max((depot / "segments").iterdir())
    found = log.read_bytes()
    log.write_bytes(found.rstrip(b"\0")[: -MARK_BYTES - 64].ljust(len(found), b"\0"))
    (depot / "acknowledged").unlink()
    read = larch("-C", depot, "get", "k")
    print(read.returncode, read.stdout, read.stderr)
    sys.exit(int(read.returncode == 0 and b"new" not in read.stdout))
