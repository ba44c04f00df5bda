"""Times imports, days and single saves through Python, HTTP and the command line, and checks what they saved.

    python benches/faces.py DIR [--shape large --keys 100000]

It needs the package `larchdb`, and release builds of `larch` and `larch-bench`. DIR must be empty.
"""

import argparse
import asyncio
import json
import os
import random
import subprocess
import time
import urllib.parse
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import larchdb
from suite.programs import BENCH, LARCH, found, larch, require, run

Row = tuple[str, str]


def report(row: str, value: float) -> None:
    print(json.dumps({"row": row, "value": value}), flush=True)


def seconds(work: Callable[[], object]) -> float:
    os.sync()
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def puts(lines: bytes) -> list[Row]:
    return [(row["key"], row["value"]) for row in map(json.loads, lines.splitlines()) if "value" in row]


def as_lines(rows: Sequence[Row]) -> bytes:
    return "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in rows).encode()


class Http:
    """One thread drives every connection, so that the client takes little of the machine."""

    def __init__(self, url: str, token: str) -> None:
        self.address, self.token = urllib.parse.urlsplit(url), token

    def request(self, method: str, path: str, body: bytes) -> bytes:
        head = f"{method} /v1/{path} HTTP/1.1\r\nHost: {self.address.netloc}\r\n"
        return (
            f"{head}Authorization: Bearer {self.token}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
        )

    def seconds(self, requests: Sequence[bytes], connections: int) -> float:
        async def send(share: Sequence[bytes]) -> None:
            reader, writer = await asyncio.open_connection(self.address.hostname, self.address.port)
            for request in share:
                writer.write(request)
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                require(head.startswith(b"http/1.1 200"), f"a request succeeds, but got {head!r}")
                await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0]))
            writer.close()

        async def send_all() -> None:
            await asyncio.gather(*(send(requests[first::connections]) for first in range(connections)))

        return seconds(lambda: asyncio.run(send_all()))


@contextmanager
def served(replica: Path) -> Iterator[Http]:
    command = [str(LARCH), "-C", str(replica), "serve", "--http", "127.0.0.1:0", "--json"]
    token = larch(replica, "token").decode().strip()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            events = map(json.loads, process.stdout or [])
            yield Http(next(event["url"] for event in events if event["event"] == "http"), token)
        finally:
            process.terminate()


def on_threads(save: Callable[[str, str], object], rows: Sequence[Row], writers: int) -> float:
    def write(first: int) -> None:
        for key, value in rows[first::writers]:
            save(key, value)

    with ThreadPoolExecutor(writers) as pool:
        return seconds(lambda: write(0) if writers == 1 else list(pool.map(write, range(writers))))


class Trial:
    """One face's replica. The work is done on a branch, as a crew's is."""

    def __init__(self, face: str, scratch: Path, base: list[Row], edits: list[Row]) -> None:
        self.face, self.base, self.edits = face, base, iter(edits)
        self.path = found(scratch / face)
        larch(self.path, "branch", "work")
        self.expected = dict(base)

    def take(self, count: int) -> list[Row]:
        rows = [next(self.edits) for _ in range(count)]
        self.expected.update(rows)
        return rows

    def batches(self, day: int, timed_save: Callable[[list[Row]], float]) -> None:
        report(f"{self.face}_import_per_s", len(self.base) / timed_save(self.base))
        report(f"{self.face}_save_ms", timed_save(self.take(day)) * 1e3)

    def singly(self, writers: int, count: int, timed_saves: Callable[[list[Row], int], float]) -> None:
        report(f"{self.face}_writers_{writers}_saves_per_s", count / timed_saves(self.take(count), writers))

    def check(self) -> None:
        held = {key.decode(): value.decode() for key, value in larchdb.open(self.path).branch("work").items()}
        require(held == self.expected, f"{self.face} saved every row")


def through_python(trial: Trial, day: int, saves: int) -> None:
    branch = larchdb.open(trial.path).branch("work")
    trial.batches(day, lambda rows: seconds(lambda: branch.save(rows)))
    for writers, count in [(1, saves // 10), (64, saves)]:
        trial.singly(writers, count, lambda rows, writers: on_threads(branch.put, rows, writers))


def through_http(trial: Trial, day: int, saves: int) -> None:
    with served(trial.path) as http:

        def put_each(rows: list[Row], writers: int) -> float:
            paths = (f"value?branch=work&key={urllib.parse.quote(key)}" for key, _ in rows)
            requests = [
                http.request("PUT", path, row[1].encode()) for path, row in zip(paths, rows, strict=True)
            ]
            return http.seconds(requests, writers)

        trial.batches(
            day, lambda rows: http.seconds([http.request("POST", "save?branch=work", as_lines(rows))], 1)
        )
        for writers, count in [(1, saves // 10), (64, saves)]:
            trial.singly(writers, count, put_each)


def through_the_program(trial: Trial, day: int, saves: int) -> None:
    def import_file(rows: list[Row]) -> float:
        file = trial.path.with_suffix(".jsonl")
        file.write_bytes(as_lines(rows))
        return seconds(lambda: larch(trial.path, "-b", "work", "import", file))

    def put(key: str, value: str) -> None:
        larch(trial.path, "-b", "work", "put", "--", key, value)

    trial.batches(day, import_file)
    for writers, count in [(1, saves // 200), (64, saves // 50)]:
        trial.singly(writers, count, lambda rows, writers: on_threads(put, rows, writers))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--shape", default="scattered", help="one whose values are text")
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--saves", type=int, default=12_800, help="how many the 64 writers make in all")
    options = parser.parse_args()
    generate = [BENCH, "generate", "--kind", options.shape, "--keys", options.keys]
    day, base = options.keys // 250, puts(run(*generate))
    # Some of a day's edits are deletions, which are left out.
    edits = puts(run(*generate, "--edits", 2 * (day + options.saves)))
    random.Random(1).shuffle(edits)
    for face, measure in [("python", through_python), ("http", through_http), ("cli", through_the_program)]:
        trial = Trial(face, options.dir, base, edits)
        measure(trial, day, options.saves)
        trial.check()


if __name__ == "__main__":
    main()
