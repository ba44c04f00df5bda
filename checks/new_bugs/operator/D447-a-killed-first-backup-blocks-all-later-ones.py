#!/usr/bin/env python3
# A first `backup --update` is killed while its file `mode-probe` exists. Every later run refuses the folder.
# Needs strace. CONTROL=1 kills it a moment later.
from lib import *

must("depot", "init")
must("depot", "put", "parcel", "meadow")
kill = ["strace", "-f", "-o", "trace", "-e", "trace=unlink", "-e", f"inject=unlink:signal=KILL:when={2 if CONTROL else 1}"]
if subprocess.run([*kill, LARCH, "-C", "depot", "backup", "nightly", "--update"], capture_output=True).returncode != -9:
    end(99, "could not set up: the backup was not killed")
again = run("depot", "backup", "nightly", "--update")
end(int(again.returncode != 0), f"expected the next run to succeed; it said: {again.said}")
