#!/usr/bin/env python3
# The office attaches the wrong photo on a depot, replaces it, and purges the key. CONTROL=1 commits between
# the two.
# race: it runs real processes against the clock
import subprocess

from lib import CONTROL, end, must, run

for name in ("WRONG", "RIGHT"):
    open(name, "w").write(f"PHOTO-{name}" * 999)  # noqa: SIM115
must("depot", "init")
must("depot", "attach", "k", "WRONG")
if CONTROL:
    must("depot", "commit")
must("depot", "attach", "k", "RIGHT")
must("depot", "integrate")
done = run("depot", "attachment", "k", "--purge")
must("depot", "gc")
kept = [
    name
    for name in ("WRONG", "RIGHT")
    if subprocess.run(["grep", "-rq", f"PHOTO-{name}", "depot"]).returncode == 0
]
end(int(kept == ["WRONG"]), f"the purge exited with {done.returncode}, and the depot keeps {kept}")
