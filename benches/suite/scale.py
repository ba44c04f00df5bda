"""Larch alone on large data, on a van's four cores."""

import os
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

from .programs import BENCH, LARCH, clone, found, larch, require, run, serving
from .results import Table

VAN_CORES = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))]
EVICTION_PERIOD = 0.2
# How long `serve` is left alone before it counts as idle.
IDLE_SECONDS = 40


def through_the_library(table: Table, scratch: Path, keys: int) -> None:
    table.add_lines("4 cores", run(*VAN_CORES, BENCH, "scale", scratch, "--keys", keys))


@contextmanager
def cold(replica: Path) -> Iterator[None]:
    """Keeps a replica's files out of the page cache, as if they were far larger than memory."""
    done = threading.Event()

    def evict() -> None:
        for path in replica.rglob("*"):
            with suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def keep_evicting() -> None:
        while not done.wait(EVICTION_PERIOD):
            evict()

    evict()
    thread = threading.Thread(target=keep_evicting)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def start(replica: Path, *arguments: object, stdin: IO[bytes] | None = None) -> "subprocess.Popen[bytes]":
    command = [*VAN_CORES, LARCH, "-C", replica, *arguments]
    return subprocess.Popen(list(map(str, command)), stdin=stdin, stdout=subprocess.DEVNULL)


def finish(table: Table, row: str, process: "subprocess.Popen[bytes]") -> None:
    began = time.perf_counter()
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    require(process.returncode == 0, f"{row} succeeds")
    table.add(row, "ms", (time.perf_counter() - began) * 1000)
    table.add(row, "peak MB", usage.ru_maxrss * 1024 / 1e6)


def note_memory(table: Table, row: str, pid: int) -> None:
    """What is resident beyond the heap is the program's own file."""
    status = Path(f"/proc/{pid}/status").read_text()
    for field, column in (("VmRSS", "resident MB"), ("RssAnon", "heap MB")):
        table.add(row, column, int(re.findall(rf"{field}:\s+(\d+)", status)[0]) * 1024 / 1e6)


def through_the_program(table: Table, scratch: Path, keys: int) -> None:
    def generating(*arguments: object) -> "subprocess.Popen[bytes]":
        return subprocess.Popen(
            list(map(str, [BENCH, "generate", "--keys", keys, *arguments])), stdout=subprocess.PIPE
        )

    def fleet_day(van: int) -> Path:
        """A fleet's day edits 0.4% of the keys."""
        with (
            (scratch / f"day-{van}.jsonl").open("wb") as file,
            generating("--edits", keys // 250, "--van", van) as rows,
        ):
            file.writelines(rows.stdout or [])
        return Path(file.name)

    def timed(row: str, replica: Path, *arguments: object) -> None:
        finish(table, row, start(replica, *arguments))

    depot, first, second = found(scratch / "depot"), fleet_day(0), fleet_day(1)
    with generating() as rows:
        finish(table, "import the base", start(depot, "import", "-", stdin=rows.stdout))
    require(int(larch(depot, "count")) == keys, "every key is imported")
    larch(depot, "integrate")
    with serving(depot) as server:
        writer, reader, follower = (clone(depot, server.address, f"van-{i}", depot) for i in (1, 2, 3))
        timed("import a fleet's day", writer, "import", first)
        timed("sync: send it", writer, "sync", server.address)
        with cold(reader):
            timed("sync: learn it, cold", reader, "sync", server.address)
        root = larch(writer, "root")
        require(larch(reader, "root") == root, "both vans have one root")
        with serving(follower, "--peer", server.address, under=VAN_CORES) as van:
            while larch(follower, "root") != root:
                time.sleep(0.2)
            time.sleep(IDLE_SECONDS)
            note_memory(table, "serve, idle after learning it", van.pid)
    with serving(follower, under=VAN_CORES) as van:
        time.sleep(2)
        note_memory(table, "serve, idle from the start", van.pid)

    larch(reader, "branch", "other")
    with cold(reader):
        timed("import a fleet's day, cold", reader, "-b", "other", "import", second)
    timed("put", reader, "put", "visits", "1")
    timed("get", reader, "get", "visits")
    timed("diff it", reader, "diff", "main", "other")
    timed("merge it", reader, "merge", "other")
    larch(reader, "-b", "other", "put", "visits", "1")
    root = larch(reader, "root")
    require(larch(reader, "root", "other") == root, "the merge holds both sides")
    timed("open", reader, "root")
    with start(reader, "import", fleet_day(2)) as victim:
        time.sleep(keys / 1e8)
        victim.kill()
    timed("open after kill -9", reader, "root")
    with cold(reader):
        timed("open, cold", reader, "root")
    timed("gc", reader, "gc")
    timed("verify", reader, "verify")
