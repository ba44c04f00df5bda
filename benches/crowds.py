"""Measures what rude or numerous clients cost a depot.

python benches/crowds.py target/release/larch [unread] [silent] [vans]
"""

import json
import resource
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple
from urllib.error import HTTPError

LARCH = str(Path(sys.argv[1]).resolve())
FILES = resource.getrlimit(resource.RLIMIT_NOFILE)[1]


class Depot(NamedTuple):
    pid: int
    port: int
    address: str
    token: str


def larch(directory: Path, *arguments: str) -> str:
    return subprocess.run(
        [LARCH, *arguments], cwd=directory, capture_output=True, text=True, check=True
    ).stdout


@contextmanager
def serving(directory: Path, files: int) -> Iterator[Depot]:
    token, events = larch(directory, "-C", "d", "token").strip(), directory / "events"
    serve = f'ulimit -n {files}; exec "$0" -C d --json serve --listen 127.0.0.1:0 --http 127.0.0.1:0'
    with (
        events.open("w") as out,
        subprocess.Popen(
            ["sh", "-c", serve, LARCH], cwd=directory, stdout=out, stderr=subprocess.DEVNULL
        ) as server,
    ):
        try:
            while '"listening"' not in events.read_text() and server.poll() is None:
                time.sleep(0.05)
            http, links = map(json.loads, events.read_text().splitlines()[:2])
            yield Depot(server.pid, int(http["url"].rpartition(":")[2]), links["address"], token)
        finally:
            server.kill()


@contextmanager
def crowd(depot: Depot, count: int, sent: str) -> Iterator[None]:
    with ExitStack() as sockets:
        for _ in range(count):
            sockets.enter_context(socket.create_connection(("127.0.0.1", depot.port))).sendall(sent.encode())
        yield


def timed(depot: Depot, path: str) -> str:
    headers, started = {"Authorization": f"Bearer {depot.token}"}, time.monotonic()
    request = urllib.request.Request(f"http://127.0.0.1:{depot.port}{path}", headers=headers)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as answer:
            answer.read()
    except HTTPError as error:
        return f"{path} gave {error.code}"
    except OSError as error:
        return f"{path} failed: {error}"
    return f"{path} took {time.monotonic() - started:.3f} s"


def unread(directory: Path) -> None:
    (directory / "value").write_text("".join(f"{number:08}" for number in range(1_000_000)))
    larch(directory, "-C", "d", "tag", "empty")
    larch(directory, "-C", "d", "put", "k", "--file", "value")
    for path in ("value?key=k", "entry?key=k", "proof?key=k", "scan", "diff?old=empty"):
        with serving(directory, FILES) as depot:
            head = f"GET /v1/{path} HTTP/1.1\r\nHost: d\r\nAuthorization: Bearer {depot.token}\r\n\r\n"
            with crowd(depot, 300, head):
                time.sleep(8)
                peak = Path(f"/proc/{depot.pid}/status").read_text().partition("VmHWM:")[2].split()[0]
                print(f"300 unread {path}: {int(peak) >> 10} MiB; {timed(depot, '/v1/value?key=k')}")


def silent(directory: Path) -> None:
    for files in (FILES, 1024, 256):
        with (
            serving(directory, files) as depot,
            crowd(depot, 1100 if files == FILES else 1000, "GET / HTTP/1.1\r\n"),
        ):
            print(f"half-sent heads, {files} files: {timed(depot, '/health')}")


def vans(directory: Path) -> None:
    names = [f"van-{number}" for number in range(300)]

    def prepare(name: str) -> None:
        (directory / f"{name}.invitation").write_text(larch(directory, "-C", "d", "invite", name))
        larch(directory, "clone", depot.address, name, "--invite", f"{name}.invitation")
        larch(directory, "-C", name, "put", name, "done")

    with serving(directory, FILES) as depot, ThreadPoolExecutor(8) as pool:
        list(pool.map(prepare, names))
    with serving(directory, 256) as depot:
        started, quiet = time.monotonic(), subprocess.DEVNULL
        commands = [["timeout", "90", LARCH, "-C", name, "sync", depot.address] for name in names]
        syncs = [subprocess.Popen(command, cwd=directory, stdout=quiet, stderr=quiet) for command in commands]
        done = sum(sync.wait() == 0 for sync in syncs)
        print(f"300 vans, 256 files: {done} finished, in {time.monotonic() - started:.1f} s")


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))
    for case in (unread, silent, vans):
        if case.__name__ in sys.argv[2:] or len(sys.argv) == 2:
            with tempfile.TemporaryDirectory() as directory:
                larch(Path(directory), "init", "d")
                case(Path(directory))


if __name__ == "__main__":
    main()
