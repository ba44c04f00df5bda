"""What the Python scripts share: a scratch folder, commands, servers and the three exit codes."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from types import TracebackType
from typing import NoReturn

NOT_SET_UP = 99
CONTROL = os.environ.get("CONTROL") == "1"


def end(code: int, message: str) -> NoReturn:
    print(message)
    sys.exit(code)


def program(variable: str) -> str:
    path = os.environ.get(variable, "")
    if not os.access(path, os.X_OK):
        end(NOT_SET_UP, f"set {variable} to the program")
    return os.path.realpath(path)


LARCH = program("LARCH")
_scratch = tempfile.mkdtemp()
_servers: list[subprocess.Popen[bytes]] = []


@atexit.register
def _clean_up() -> None:
    for server in _servers:
        server.kill()
        server.wait()
    shutil.rmtree(_scratch, ignore_errors=True)


def _failed(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> None:
    """Python's own exit code would be 1, which says that the bug shows."""
    sys.__excepthook__(kind, error, trace)
    _clean_up()
    os._exit(NOT_SET_UP)


os.chdir(_scratch)
sys.excepthook = _failed
signal.signal(signal.SIGTERM, lambda *_: sys.exit(NOT_SET_UP))


def run(replica: str, *words: str, larch: str = LARCH, stdin: str = "") -> subprocess.CompletedProcess[str]:
    line = [larch, "-C", replica, *words]
    return subprocess.run(line, input=stdin, capture_output=True, text=True, errors="replace", timeout=100)


def must(replica: str, *words: str, larch: str = LARCH, stdin: str = "") -> str:
    done = run(replica, *words, larch=larch, stdin=stdin)
    if done.returncode:
        end(NOT_SET_UP, f"{replica}: {' '.join(words)} gave {done.returncode}: {done.stderr.strip()}")
    return done.stdout.strip()


class Server:
    def __init__(self, replica: str, peers: Sequence["Server"] = ()) -> None:
        self.replica, log = replica, Path(f"serve-{len(_servers)}.log")
        line = [LARCH, "-C", replica, "--json", "serve", "--listen", "127.0.0.1:0"]
        line += [f"--peer={peer.address}" for peer in peers]
        with log.open("w") as output:
            _servers.append(process := subprocess.Popen(line, stdout=output, stderr=output))
        self.process = process
        while not (found := [it for it in log.read_text().split("\n")[:-1] if '"listening"' in it]):
            if process.poll() is not None:
                end(NOT_SET_UP, f"{replica} does not serve: {log.read_text()}")
            time.sleep(0.1)
        self.address: str = json.loads(found[0])["address"]

    def clone(self, name: str, invite: Sequence[str] = (), larch: str = LARCH) -> None:
        """Invites a member here, and clones it."""
        invitation = must(self.replica, "invite", name, *invite)
        must(name, "clone", self.address, "--invite", "-", stdin=invitation, larch=larch)
