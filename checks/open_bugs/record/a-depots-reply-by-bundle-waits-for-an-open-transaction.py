#!/usr/bin/env python3
# A program has a transaction open on a depot with no unsealed saves. `bundle create` there never ends. It
# needs $PYTHON.
# race: it runs real processes against the clock
import os
import subprocess

from lib import CONTROL, eventually, found, main, require, started, verdict

HOLD = "import larchdb, time\nwith larchdb.open('depot').branch('main').transaction():\n print('open', flush=True); time.sleep(90)"  # noqa: E501


def play():
    depot = found({"lot-1": "orchard"})
    depot.admit("van-1").run("bundle", "create", "out")
    if not CONTROL:
        started.append(subprocess.Popen([os.environ["PYTHON"], "-c", HOLD], stdout=subprocess.PIPE))
        require(started[-1].stdout.readline, "the transaction is open", 1)
    reply = depot.start("bundle", "create", "back", "--reply-to", "out", stdout=subprocess.DEVNULL)
    eventually(lambda: reply.poll() is not None, 20)
    return verdict("the exit code after 20 s", 0, reply.poll())


main(play)
