#!/usr/bin/env python3
"""A scale model of a fleet's night, which says what each edit costs a van and a depot.

A night edits 0.4% of the keys, in a few steps. Each step is taken by new processes, since a cache that held
all of the model's inner nodes would hold few of a real store's. Between steps a replica keeps a fiftieth of
its size in the page cache. During one it has 1.25 GiB more, because the work in flight does not shrink with
the model.

It needs root, the memory and blkio controllers of cgroup v1, and libfaketime, which moves the van's clock on
by a day for each night. Builds of `larch` take the nights in turn.
"""

import argparse
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

SHARE_IN_MEMORY = 1 / 50
OWN_MEMORY = 1280 << 20
# The kernel cannot always shrink a group to less.
LEAST_MEMORY = 12 << 20
REAL_EDITS = 8_000_000
VAN_CORES = 4
READ_BYTES_A_SECOND, WRITTEN_BYTES_A_SECOND = 500e6, 450e6
NO_CAP = 10_000_000
READS_A_SECOND = 90_000, 20_000

Word = str | Path
Cost = Counter[str]


def size(directory: Path) -> int:
    return sum(file.stat().st_size for file in directory.rglob("*") if file.is_file())


class Machine:
    """A pair of control groups below this process's own, which cap and count what their programs use."""

    def __init__(self, stack: ExitStack, directory: Path, iops: int) -> None:
        own = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
        self.memory, self.disk = (
            Path(tempfile.mkdtemp(prefix="larch-", dir=f"/sys/fs/cgroup/{name}{own[name]}"))
            for name in ("memory", "blkio")
        )
        stack.callback(self.memory.rmdir)
        stack.callback(self.disk.rmdir)
        number = directory.stat().st_dev
        device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
        whole_disk = device.parent if (device / "partition").exists() else device
        # The kernel counts only on a disk that has some cap.
        numbers = (whole_disk / "dev").read_text().strip()
        (self.disk / "blkio.throttle.read_iops_device").write_text(f"{numbers} {iops}")
        if iops != NO_CAP:
            (self.disk / "blkio.throttle.read_bps_device").write_text(f"{numbers} {READ_BYTES_A_SECOND:.0f}")

    def limit_memory(self, limit: int) -> None:
        (self.memory / "memory.limit_in_bytes").write_text(str(limit))

    def make_room(self, page_cache: int) -> None:
        self.limit_memory(page_cache)
        self.limit_memory(page_cache + OWN_MEMORY)

    def enter(self) -> None:
        for group in self.memory, self.disk:
            (group / "cgroup.procs").write_text(str(os.getpid()))

    def traffic(self) -> Cost:
        counts: Cost = Counter()
        for unit in "io_serviced", "io_service_bytes":
            for line in (self.disk / f"blkio.throttle.{unit}").read_text().splitlines()[:-1]:
                _, direction, count = line.split()
                counts[f"{direction} {unit}"] += int(count)
        return counts


class Replica:
    def __init__(self, larch: str, directory: Path, machine: Machine, cores: int) -> None:
        self.larch, self.directory, self.machine, self.cores = larch, directory, machine, cores
        self.is_measured = False
        self.costs: dict[str, Cost] = defaultdict(Counter)
        self.peak_memory = self.peak_disk = 0
        self.environment = {**os.environ, "RAYON_NUM_THREADS": str(cores)}

    def set_day(self, day: int) -> None:
        """A van keeps the evening's version until the next night, which it knows by its clock."""
        clock = self.directory.with_suffix(".clock")
        clock.write_text(f"+{day}d")
        self.environment |= {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }

    def run(self, *words: Word) -> str:
        """Runs a command that is not measured."""
        with self.started(words, None) as process:
            assert process.stdout
            return process.stdout.read()

    def measure(self, label: str, *words: Word) -> None:
        with self.started(words, label if self.is_measured else None) as process:
            assert process.stdout
            process.stdout.read()

    @contextmanager
    def serving(self, label: str | None) -> Iterator[str]:
        words = "serve", "--listen", "127.0.0.1:0", "--json", "--log", "error"
        with self.started(words, label if self.is_measured else None) as process:
            assert process.stdout
            try:
                yield next(
                    event["address"] for event in map(json.loads, process.stdout) if "address" in event
                )
            finally:
                process.terminate()

    @contextmanager
    def started(self, words: tuple[Word, ...], label: str | None) -> Iterator[subprocess.Popen[str]]:
        if label:
            self.machine.make_room(max(int(size(self.directory) * SHARE_IN_MEMORY), LEAST_MEMORY))
        before, start = self.machine.traffic(), time.monotonic()
        # Words for a profiler, such as "perf record -o FILE", go before each command that has this label.
        wrapper = os.environ.get(f"WRAP_{label}".upper().replace(" ", "_"), "").split()
        process = subprocess.Popen(
            [*wrapper, self.larch, "-C", self.directory, *words],
            stdout=subprocess.PIPE,
            text=True,
            env=self.environment,
            preexec_fn=self.machine.enter if label else None,
        )
        try:
            yield process
        finally:
            _, status, usage = os.wait4(process.pid, 0)
        if status != 0:
            raise SystemExit(f"failed: {process.args!r}")
        if label:
            seconds = {"processor": usage.ru_utime + usage.ru_stime, "wall": time.monotonic() - start}
            self.costs[label].update({name: round(spent * 1e6) for name, spent in seconds.items()})
            self.costs[label].update(self.machine.traffic() - before)
            self.peak_memory = max(self.peak_memory, usage.ru_maxrss << 10)
            self.peak_disk = max(self.peak_disk, size(self.directory))

    def start_measuring(self) -> None:
        """Drops its pages from the cache, since those that were read outside its groups escape their cap."""
        self.is_measured = True
        for file in self.directory.glob("**/segments/*"):
            with file.open() as opened:
                os.fdatasync(opened)
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Fleet:
    """A depot, the van that learns from it, and a crew's van that makes the edits."""

    def __init__(self, stack: ExitStack, larch: str, given: argparse.Namespace) -> None:
        self.work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=given.scratch)))
        self.depot, self.van, self.crew = (
            Replica(larch, self.work / name, Machine(stack, self.work, given.iops), cores)
            for name, cores in (("depot", given.depot_cores), ("van", VAN_CORES), ("crew", VAN_CORES))
        )
        subprocess.run(
            [larch, "init", self.depot.directory, "--name", "depot"], check=True, stdout=subprocess.DEVNULL
        )
        # One crew stands for a fleet, so its day would be held for review. Older builds have no such command.
        subprocess.run(
            [larch, "-C", self.depot.directory, "policy", "--off"], capture_output=True, check=False
        )
        with subprocess.Popen(
            [given.model_rows, given.kind, str(given.keys)], stdout=subprocess.PIPE
        ) as base:
            load = larch, "-C", self.depot.directory, "import", "-", "--format", "jsonl"
            subprocess.run(load, stdin=base.stdout, check=True, stdout=subprocess.DEVNULL)
        if base.returncode != 0:
            raise SystemExit(f"failed: {base.args!r}")
        self.depot.run("integrate")
        with self.depot.serving(None) as address:
            for van in self.van, self.crew:
                (self.work / "invite").write_text(self.depot.run("invite", van.directory.name))
                van.run("clone", address, "--invite", self.work / "invite", "--seed", self.depot.directory)
        # Seeding makes hard links. Replicas on separate machines share neither pages nor room.
        measured = [self.van, self.depot] if given.depot else [self.van]
        for file in [file for replica in measured for file in replica.directory.glob("**/segments/*")]:
            if file.stat().st_nlink > 1:
                Path(shutil.copy(file, self.work / "copy")).replace(file)
        for replica in {self.depot, self.crew} - set(measured):
            replica.run("settings", "--version-days", "0")
        self.fresh = size(self.van.directory)

    def step(self) -> None:
        """Takes what the crew has saved to the depot, and on to the van."""
        saved = self.crew.run("root")
        # Mainline moves on under the crew, so that its commit has to be merged and encoded anew.
        for words in (("put", "passing", "by"), ("delete", "passing")) if self.depot.is_measured else ():
            self.depot.run(*words)
            self.depot.run("integrate")
        with self.depot.serving("depot night") as address:
            self.crew.run("sync", address)
            self.van.measure("van night", "sync", address)
        if self.van.run("root", "main") != saved:
            raise SystemExit(f"{self.van.larch}: the van ended on the wrong root")

    def collect(self) -> None:
        self.van.measure("van collection", "gc")
        self.depot.measure("depot collection", "gc")
        self.crew.run("gc")

    def report(self, edits: int) -> None:
        print(
            f"\n{self.van.larch}: root {self.van.run('root', 'main')[:16]}, fresh {self.fresh / 1e6:.0f} MB"
        )
        print(
            f"{'for each edit':18}{'CPU µs':>8}{'wall µs':>9}{'reads':>7}{'KB read':>9}{'written':>9}", end=""
        )
        print("".join(f"{f's at {rate // 1000}k':>10}" for rate in READS_A_SECOND))
        for replica in self.van, self.depot:
            if not replica.costs:
                continue
            name = replica.directory.name
            for label, cost in (
                *replica.costs.items(),
                (f"{name} in all", sum(replica.costs.values(), Counter())),
            ):
                print(f"{label:18}{row(cost, edits, is_projected=replica is self.van)}")
            now, peak = size(replica.directory) / self.fresh, replica.peak_disk / self.fresh
            memory = replica.peak_memory >> 20
            print(f"{name} disk: {now:.2f} of fresh, {peak:.2f} at its peak; memory {memory} MiB")


def row(cost: Cost, edits: int, is_projected: bool) -> str:
    units = "processor", "wall", "Read io_serviced", "Read io_service_bytes", "Write io_service_bytes"
    processor, wall, reads, read, written = (cost[unit] / edits for unit in units)
    text = f"{processor:8.1f}{wall:9.1f}{reads:7.2f}{read / 1e3:9.2f}{written / 1e3:9.2f}"
    for rate in READS_A_SECOND if is_projected else ():
        disk = max(reads / rate, read / READ_BYTES_A_SECOND) + written / WRITTEN_BYTES_A_SECOND
        text += f"{REAL_EDITS * max(disk, processor / 1e6 / VAN_CORES):10.0f}"
    return text


def steps_of(stack: ExitStack, given: argparse.Namespace, edits: int, file: Path) -> Iterator[Path]:
    """Writes one step's edits after another to `file`."""
    command = [given.model_rows, given.kind, str(given.keys), str(edits)]
    steps = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    stack.callback(steps.terminate)
    while steps.stdout:
        file.write_bytes(b"".join(itertools.takewhile(lambda line: line != b"\n", steps.stdout)))
        yield file


def parser_for(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--kind", default="scattered", help="a kind of workload; clustered edits go by street"
    )
    parser.add_argument("--keys", type=int, default=10_000_000)
    parser.add_argument("--percent", type=float, default=0.4, help="of the keys that a night edits")
    parser.add_argument("--steps", type=int, default=4, help="in each night")
    parser.add_argument("--aged-by", help="an older build, which loads and ages the stores")
    parser.add_argument("--nights", type=int, default=1, help="nights to measure")
    parser.add_argument("--iops", type=int, default=NO_CAP, help="caps reads a second, and bytes at 500 MB/s")
    parser.add_argument("--depot-cores", type=int, default=4)
    parser.add_argument("model_rows", help="the example of that name in larch-workload")
    parser.add_argument("scratch", type=Path, help="a directory on the disk to measure")
    parser.add_argument("larch", nargs="+")
    return parser


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--age", type=int, default=0, help="nights of one step each, before any is measured")
    parser.add_argument("--depot", action="store_true", help="measure the depot too, which takes more room")
    given = parser.parse_args()
    step_edits = round(given.keys * given.percent / 100 / given.steps)
    for larch in given.larch:
        with ExitStack() as stack:
            fleet = Fleet(stack, given.aged_by or larch, given)
            steps = steps_of(stack, given, step_edits, fleet.work / "step.jsonl")
            for night in range(given.age + given.nights):
                print(f"night {night + 1}", end="\r", file=sys.stderr)
                fleet.van.set_day(night)
                if night == given.age:
                    fleet.depot.larch = fleet.van.larch = fleet.crew.larch = larch
                    fleet.van.start_measuring()
                    if given.depot:
                        fleet.depot.start_measuring()
                for step in range(given.steps):
                    fleet.crew.run("import", next(steps), "--overwrite")
                    if night >= given.age or step + 1 == given.steps:
                        fleet.step()
                fleet.collect()
            fleet.van.run("verify")
            fleet.report(step_edits * given.steps * given.nights)


if __name__ == "__main__":
    main()
