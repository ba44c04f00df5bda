#!/usr/bin/env python3
"""The only copies of an unsent save are ruined, and a repair sets the save aside.

Right: until the key is saved again, reading it is an error, and does not give the earlier value.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SAVED = b"q7Zp3kW9xL2mV8rT"


def larch(*arguments: str | bytes | Path) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([os.environ["LARCH"], *arguments], capture_output=True, check=False)


with tempfile.TemporaryDirectory() as scratch:
    depot, van, invitation = (Path(scratch, name) for name in ["depot", "van", "invitation"])
    larch("init", depot)
    larch("-C", depot, "put", "lot", "earlier")
    serve = [os.environ["LARCH"], "-C", str(depot), "--json", "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(serve, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as server:
        try:
            address = next(
                json.loads(line)["address"] for line in server.stdout or [] if b"listening" in line
            )
            invitation.write_bytes(larch("-C", depot, "invite", "van").stdout)
            larch("clone", address, van, "--invite", invitation)
        finally:
            server.kill()
    if larch("-C", van, "put", "lot", SAVED).returncode:
        sys.exit(99)
    for segment in (van / "segments").iterdir():
        segment.write_bytes(segment.read_bytes().replace(SAVED, bytes(len(SAVED))))
    larch("-C", van, "bundle", "create", Path(scratch, "day.bundle"))
    read = larch("-C", van, "get", "lot")
    print(read.returncode, read.stdout, read.stderr)
    sys.exit(int(b"earlier" in read.stdout))
