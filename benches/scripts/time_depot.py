#!/usr/bin/env python3
"""Times a depot that takes many crews' days at once: from its start until it has published the last step.

Every crew has committed on the same mainline and encoded its commit beforehand. The crews share two cores
at the lowest priority, so the rest of the machine is the depot's. The base is made once, and kept in SCRATCH.
"""

import argparse
import itertools
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

REAL_EDITS = 8_000_000
Word = str | Path


def run(larch: str, replica: Path, *words: Word) -> str:
    return subprocess.run([larch, "-C", replica, *words], check=True, capture_output=True, text=True).stdout


@contextmanager
def serving(larch: str, replica: Path, *words: str, wrapper: str = "") -> Iterator[subprocess.Popen[str]]:
    command: list[Word] = [*wrapper.split(), larch, "-C", replica, "serve", "--json", *words]
    environment = {"LARCH_LOG": "error", **os.environ}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        try:
            yield process
        finally:
            process.terminate()


def event_with(field: str, server: subprocess.Popen[str]) -> str:
    assert server.stdout
    return next(str(event[field]) for event in map(json.loads, server.stdout) if field in event)


def processor_seconds(process: subprocess.Popen[str]) -> float:
    user, system = Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def wait_until_idle(process: subprocess.Popen[str]) -> None:
    before = -1.0
    while (spent := processor_seconds(process)) - before > 0.03:
        before = spent
        time.sleep(0.5)


def prepare(given: argparse.Namespace) -> None:
    larch, depot = given.larch[0], given.scratch / "depot"
    subprocess.run([larch, "init", depot, "--name", "depot"], check=True, capture_output=True)
    rows = [given.model_rows, given.kind, str(given.keys)]
    with subprocess.Popen(rows, stdout=subprocess.PIPE) as base:
        load = larch, "-C", depot, "import", "-", "--format", "jsonl"
        subprocess.run(load, stdin=base.stdout, check=True, stdout=subprocess.DEVNULL)
    run(larch, depot, "integrate")
    # Otherwise the import counts as new data, and sets off a collection in the night.
    run(larch, depot, "gc")
    crews = [given.scratch / f"crew-{number}" for number in range(given.crews)]
    with subprocess.Popen([*rows, str(given.edits)], stdout=subprocess.PIPE) as days:
        assert days.stdout
        for crew in crews:
            day = itertools.takewhile(lambda line: line != b"\n", days.stdout)
            crew.with_suffix(".jsonl").write_bytes(b"".join(day))
            crew.with_suffix(".invite").write_text(run(larch, depot, "invite", crew.name))
        days.kill()

    def work_a_day(crew: Path) -> None:
        run(larch, crew, "clone", address, "--invite", crew.with_suffix(".invite"), "--seed", depot)
        run(larch, crew, "import", crew.with_suffix(".jsonl"))
        run(larch, crew, "commit", "-m", "A day")
        with serving(larch, crew, "--listen", "127.0.0.1:0") as packer:
            event_with("address", packer)
            wait_until_idle(packer)
        if not any(crew.glob("parcels/whole/*")):
            raise SystemExit(f"{larch} did not encode its commit ahead")

    with serving(larch, depot, "--listen", "127.0.0.1:0") as server, ThreadPoolExecutor(16) as pool:
        address = event_with("address", server)
        list(pool.map(work_a_day, crews))


def link_or_copy(source: str, copy: str) -> None:
    """A bulk segment is larger than any log, and is never written again."""
    is_sealed = os.stat(source).st_nlink > 1 or os.stat(source).st_size > 8 << 20
    (os.link if is_sealed else shutil.copy2)(source, copy)


def drop_from_cache(replica: Path) -> None:
    for file in replica.glob("segments/*"):
        with file.open() as opened:
            os.fdatasync(opened)
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def night(larch: str, given: argparse.Namespace) -> None:
    with ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=given.scratch)))
        crews = [work / f"crew-{number}" for number in range(given.crews)]
        for replica in work / "depot", *crews:
            shutil.copytree(given.scratch / replica.name, replica, copy_function=link_or_copy)
        aside = "nice -n 19 taskset -c " + ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
        servers = [serving(larch, crew, "--listen", "127.0.0.1:0", wrapper=aside) for crew in crews]
        peers = [f"--peer={event_with('address', it)}" for it in list(map(stack.enter_context, servers))]
        if given.cold:
            drop_from_cache(work / "depot")
        started = time.time()
        depot = stack.enter_context(serving(larch, work / "depot", *peers, wrapper=given.wrapper))
        first, steps = int(event_with("commits", depot)), 1
        while int(event_with("commits", depot)) < first + given.crews:
            steps += 1
        wait_until_idle(depot)
        seconds = max(file.stat().st_mtime for file in work.glob("depot/parcels/whole/*")) - started
        edits, spent = given.crews * given.edits, processor_seconds(depot)
        print(
            f"{larch}: {steps} steps in {seconds:.2f} s, {spent / edits * 1e6:.0f} µs an edit, "
            f"{spent / seconds:.1f} cores busy; {seconds * REAL_EDITS / edits:.0f} s projected for the day",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kind", default="scattered", help="a kind of workload")
    parser.add_argument("--keys", type=int, default=50_000_000)
    parser.add_argument("--crews", type=int, default=100)
    parser.add_argument("--edits", type=int, default=10_000, help="of each crew")
    parser.add_argument("--cold", action="store_true", help="start with none of the depot in the page cache")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--wrapper", default="", help="words to go before the depot, such as taskset's")
    parser.add_argument("model_rows", help="the example of that name in larch-workload")
    parser.add_argument("scratch", type=Path, help="a directory on the disk to measure")
    parser.add_argument("larch", nargs="+", help="builds of one format, which take turns")
    given = parser.parse_args()
    if not (given.scratch / "depot").exists():
        prepare(given)
    for larch in given.larch * given.runs:
        night(larch, given)


if __name__ == "__main__":
    main()
