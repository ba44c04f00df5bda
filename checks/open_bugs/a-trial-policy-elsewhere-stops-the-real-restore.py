#!/usr/bin/env python3
"""2371: a backup is tried out in another directory, with a trial `policy`. That spoils the real depot's
record.

A later restore on the same disk then serves nobody. Larch 0.4.0 served at once. A trial `accept` does
the same. Right: trying a backup out in another directory does not affect the real depot (P657).
"""

import shutil

from checks.open_bugs import lib
from checks.open_bugs.lib import CONTROL, Server, end, must, run

must("depot", "init")
must("depot", "put", "lot", "orchard")
Server("depot").clone("van")
must("depot", "backup", "backup")

shutil.copytree("backup", "drill/replica")
must("drill/replica", "policy", *([] if CONTROL else ["--hold-member", "van"]))
shutil.rmtree("drill")

lib._servers[0].terminate()
lib._servers[0].wait()
shutil.rmtree("depot")
shutil.copytree("backup", "depot")
synced = run("van", "sync", Server("depot").address)
if synced.returncode == 7:
    end(1, f"BUG: {synced.stderr.strip()}")
end(0 if synced.returncode == 0 else 99, f"the van's sync gave {synced.returncode}")
