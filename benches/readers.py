"""Times reads through Python, HTTP and the command line, and checks every answer. It needs `pip install .`.

python benches/readers.py target/release/larch ROWS.jsonl
"""

import json
import random
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any
from urllib.parse import quote
from urllib.request import Request, urlopen

import larchdb

Rows = list[tuple[bytes, bytes]]

PYTHON_READS = 400_000
HTTP_READS = 20_000
COMMANDS = 100
READERS = 4


def report(row: str, value: float) -> None:
    print(json.dumps({"row": row, "value": value}), flush=True)


def rate(count: int, work: Callable[[], object]) -> float:
    started = time.perf_counter()
    work()
    return count / (time.perf_counter() - started)


def look_up(entries: Mapping[Any, bytes], rows: Rows) -> None:
    for key, value in rows:
        assert entries[key] == value


def in_threads(entries: Mapping[Any, bytes], shares: list[Rows]) -> None:
    with ThreadPoolExecutor(len(shares)) as pool:
        list(pool.map(partial(look_up, entries), shares))


def through_python(replica: larchdb.Replica, rows: Rows) -> None:
    draw = partial(random.Random(1).choices, rows)
    look_up(replica.snapshot(), draw(k=PYTHON_READS))
    for name, entries in [("snapshot", replica.snapshot()), ("branch", replica.branch())]:
        for threads in (1, READERS):
            shares = [draw(k=PYTHON_READS // threads) for _ in range(threads)]
            report(f"python_{name}_{threads}_per_s", rate(PYTHON_READS, partial(in_threads, entries, shares)))
    report("python_scan_per_s", rate(len(rows), lambda: sum(1 for _ in replica.snapshot().items())))
    assert all(found == row for found, row in zip(replica.snapshot().items(), rows, strict=True))


def get_over_http(port: int, token: str, rows: Rows) -> float:
    """One request at a time on one connection. `http.client` would take longer than the server does."""
    with socket.create_connection(("127.0.0.1", port)) as link, link.makefile("rb") as replies:
        headers = f"HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n"
        requests = [(f"GET /v1/value?key={quote(key)} {headers}".encode(), value) for key, value in rows]
        started = time.perf_counter()
        for request, value in requests:
            link.sendall(request)
            assert replies.readline().startswith(b"HTTP/1.1 200")
            while replies.readline() != b"\r\n":
                pass
            assert replies.read(len(value)) == value
        return len(rows) / (time.perf_counter() - started)


def scan_over_http(url: str, token: str, lines: int) -> None:
    with urlopen(Request(f"{url}/v1/scan", headers={"Authorization": f"Bearer {token}"})) as reply:
        assert sum(part.count(b"\n") for part in iter(partial(reply.read, 1 << 20), b"")) == lines


def through_http(larch: list[str], rows: Rows) -> None:
    token = subprocess.check_output([*larch, "token"], text=True).strip()
    serve = [*larch, "--json", "serve", "--http", "127.0.0.1:0"]
    with subprocess.Popen(serve, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as server:
        try:
            url = next(it["url"] for it in map(json.loads, server.stdout or []) if it["event"] == "http")
            get, draw = partial(get_over_http, int(url.rpartition(":")[2]), token), random.Random(2).choices
            with ProcessPoolExecutor(READERS, get_context("spawn")) as pool:
                for clients in (1, READERS):
                    shares = [draw(rows, k=HTTP_READS) for _ in range(clients)]
                    report(f"http_{clients}_per_s", sum(pool.map(get, shares)))
            report("http_scan_per_s", rate(len(rows), partial(scan_over_http, url, token, len(rows))))
        finally:
            server.terminate()


def through_commands(larch: list[str], rows: Rows) -> None:
    def get_each() -> None:
        for key, value in random.Random(3).choices(rows, k=COMMANDS):
            assert subprocess.check_output([*larch, "get", key.decode()]) == value

    def scan() -> None:
        with subprocess.Popen([*larch, "scan"], stdout=subprocess.PIPE) as process:
            assert int(subprocess.check_output(["wc", "-l"], stdin=process.stdout)) == len(rows)

    report("command_get_per_s", rate(COMMANDS, get_each))
    report("command_scan_per_s", rate(len(rows), scan))


def main(program: str, file: str) -> None:
    with open(file) as lines:
        rows = [(row["key"].encode(), row["value"].encode()) for row in map(json.loads, lines)]
    with tempfile.TemporaryDirectory() as folder:
        larch = [program, "-C", f"{folder}/depot"]
        subprocess.run([program, "init", larch[2], "--name", "depot"], capture_output=True, check=True)
        subprocess.run([*larch, "import", file], capture_output=True, check=True)
        replica = larchdb.open(Path(larch[2]))
        replica.integrate()
        through_python(replica, rows)
        through_commands(larch, rows)
        through_http(larch, rows)


if __name__ == "__main__":
    main(*sys.argv[1:])
