#!/usr/bin/env python3
"""A depot is restored from a plain copy, and read at a later date. CONTROL=1 starts its service first."""

import shutil
import time

from lib import CONTROL, Server, end, must, run

must("d", "init", "--name", "d")
must("d", "put", "k", "old")
must("d", "integrate")
shutil.copytree("d", "copy")
time.sleep(2)
must("d", "put", "k", "new")
must("d", "integrate")
date = time.strftime("main@%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(2)
if CONTROL:
    Server("copy")
read = run("copy", "get", "k", date)
end(int(read.returncode == 0), f"{date} was 'new', and reads: {read.said}")
