"""Uses the Python package as its manual says, on a new replica at the given path."""

import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import larchdb


def _count(branch: larchdb.Branch) -> None:
    with branch.transaction() as entries:
        entries["n"] = str(int(entries["n"]) + 1)


def main() -> None:
    branch = larchdb.init(sys.argv[1], "python").branch()
    branch["n"] = "0"
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(_count, [branch] * 200))
    with suppress(larchdb.InvalidError), branch.transaction() as entries:
        entries["n"] = "lost"
        branch["other"] = "would wait for the transaction for ever"
    assert dict(branch.items()) == {b"n": b"200"}
    assert branch.setdefault("a", "1") == b"1"
    assert branch.popitem() == (b"n", b"200")

    if (child := os.fork()) == 0:
        try:
            branch["a"] = "child"
        except larchdb.ForkError:
            os._exit(0)
        os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    assert branch["a"] == b"1"

    # A program that was started in the background inherits an ignored SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with suppress(KeyboardInterrupt):
        watch = branch.watch()
        threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
        watch.wait()
        raise AssertionError("Ctrl-C did not end the wait")


if __name__ == "__main__":
    main()
