#!/usr/bin/env python3
"""One night at a real share of a fleet's size: what it takes a depot and a van, with no link in the way.

    benches/night.py FOLDER prepare depot van

`prepare` makes the base and each crew's day. `depot` merges the day, and `van` learns the last result.
They work on copies, so they can be repeated, with any build that reads the folder. In place of `depot`,
`one-crew` has one crew bring nearly the whole day as one commit, so that the van gets it as one step.

Crews of 10,000 edits change 0.4% of the keys. The depot starts cold, and has all cores. The van has four, a
fiftieth of its store and 1.25 GiB as memory, and a disk capped at 80,000 reads and 500 MB read a second.
Holding the van to that needs root and cgroup v1. Each step is printed as its commits, @, and the second
at which it was merged.
"""

import argparse
import itertools
import json
import mmap
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

CREWS_DAY, KEYS_PER_EDIT = 10_000, 250
VAN_CORES, VAN_MEMORY, VAN_READS, VAN_BYTES = 4, 1280 << 20, 80_000, 500_000_000
TICK, LONGEST_PAUSE = 0.5, 8.0
# A depot's floor is what its disk needs for so many reads an edit, when so many are under way.
READS_AN_EDIT, READS_AT_ONCE, READING_SECONDS, PAGE = 1.2, 128, 2.0, 4096
BUILT = Path(__file__).resolve().parent.parent / "target/release"
Server = subprocess.Popen[str]


def run(replica: Path, *words: str | Path) -> str:
    return subprocess.run(
        [given.larch, "-C", replica, *words], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


@contextmanager
def serving(
    replica: Path, *words: str, wrapper: str = "", log: str = "error", group: Path | None = None
) -> Iterator[tuple[Server, str]]:
    # A depot sizes some of its memory only once, so it must start within its control group.
    enter = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group / "cgroup.procs")] if group else []
    command = [
        given.larch,
        "-C",
        replica,
        "serve",
        "--json",
        "--log",
        log,
        "--listen",
        "127.0.0.1:0",
        *words,
    ]
    with subprocess.Popen([*enter, *wrapper.split(), *command], stdout=subprocess.PIPE, text=True) as server:
        try:
            yield server, event_with("address", server)
        finally:
            server.kill() if wrapper else server.terminate()


def event_with(field: str, server: Server) -> str:
    for event in map(json.loads, server.stdout or ()):
        if field in event:
            return str(event[field])
        # A server that fails, or has lost a peer, would otherwise only look idle.
        if "reason" in event:
            print(event, flush=True)
    raise SystemExit(f"the server ended with status {server.wait()} (-9 if it was killed, as for memory)")


def ignore_events(server: Server) -> None:
    threading.Thread(target=list, args=[server.stdout], daemon=True).start()


def processor_seconds(server: Server) -> float:
    return sum(map(int, Path(f"/proc/{server.pid}/stat").read_text().split()[13:15])) / os.sysconf(
        "SC_CLK_TCK"
    )


def figure_of(server: Server, file: str, name: str) -> int:
    return int(Path(f"/proc/{server.pid}/{file}").read_text().split(f"\n{name}:")[1].split()[0])


def wait_until_idle(server: Server) -> None:
    before = -1.0
    while (spent := processor_seconds(server)) - before > 0.1:
        before = spent
        time.sleep(1)


def show_load(server: Server, started: float) -> None:
    """Prints what the server uses, between the lines of its log."""
    before = [0.0] * 3
    while server.poll() is None:
        moved = [figure_of(server, "io", name) / 1e6 for name in ("read_bytes", "write_bytes")]
        now = [processor_seconds(server), *moved]
        cores, read, written = ((new - old) / TICK for new, old in zip(now, before, strict=True))
        at = time.time() - started
        print(f"{at:.1f} s: {cores:.1f} cores, MB/s {read:.0f} in, {written:.0f} out", flush=True)
        before = now
        time.sleep(TICK)


def crews() -> list[Path]:
    return [crew for crew in given.folder.glob("crew-*") if crew.is_dir()]


def prepare() -> None:
    depot, started = given.folder / "depot", time.monotonic()
    subprocess.run([given.larch, "init", depot, "--name", "depot"], check=True)
    rows = [given.rows, given.kind, str(given.keys)]
    with subprocess.Popen(rows, stdout=subprocess.PIPE, pipesize=1 << 20) as base:
        subprocess.run(
            [given.larch, "-C", depot, "import", "-", "--format", "jsonl"], stdin=base.stdout, check=True
        )
    run(depot, "integrate")
    run(depot, "gc")
    vans = [given.folder / f"crew-{number}" for number in range(given.keys // KEYS_PER_EDIT // CREWS_DAY)]
    with subprocess.Popen([*rows, str(CREWS_DAY)], stdout=subprocess.PIPE) as days:

        def next_day() -> bytes:
            return b"".join(itertools.takewhile(lambda row: row != b"\n", days.stdout or ()))

        # It keeps no old version, so that it collects as a van does. The van is seeded from it.
        if given.age:
            run(depot, "settings", "--version-days", "0")
        for _ in range(given.age):
            (earlier := given.folder / "earlier.jsonl").write_bytes(b"".join(next_day() for _ in vans))
            for words in ["import", earlier], ["integrate"], ["gc"]:
                run(depot, *words)
        for crew in vans:
            crew.with_suffix(".jsonl").write_bytes(next_day())
        days.kill()
    print(f"founded in {time.monotonic() - started:.0f} s", flush=True)

    def join(van: Path) -> None:
        van.with_suffix(".invite").write_text(run(depot, "invite", van.name))
        run(van, "clone", address, "--invite", van.with_suffix(".invite"), "--seed", depot)
        if van in vans:
            run(van, "import", van.with_suffix(".jsonl"))
            run(van, "commit", "-m", "A day")
            with serving(van, wrapper="nice"):
                while not any(van.glob("parcels/whole/*")):
                    time.sleep(0.2)

    with serving(depot) as (server, address), ThreadPoolExecutor(16) as pool:
        ignore_events(server)
        list(pool.map(join, [given.folder / "van", *vans]))
    print(f"{len(vans)} crews ready in {time.monotonic() - started:.0f} s", flush=True)


def copy_of(replica: Path, copy: Path) -> Path:
    def link_or_copy(source: str, target: str) -> None:
        (os.link if os.stat(source).st_nlink > 1 else shutil.copy2)(source, target)

    shutil.rmtree(copy, ignore_errors=True)
    return shutil.copytree(replica, copy, copy_function=link_or_copy)


def evict(replica: Path) -> int:
    """Returns the size of its segments."""
    for file in (files := list(replica.glob("segments/*"))):
        with file.open() as opened:
            os.fdatasync(opened)
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return sum(file.stat().st_size for file in files)


def count_reads(files: list[Path], start: float) -> int:
    buffer, count = mmap.mmap(-1, PAGE), 0
    opened = [(os.open(file, os.O_RDONLY | os.O_DIRECT), file.stat().st_size // PAGE) for file in files]
    time.sleep(max(0, start - time.monotonic()))
    while time.monotonic() < start + READING_SECONDS:
        file, pages = random.choice(opened)
        os.preadv(file, [buffer], random.randint(0, pages) * PAGE)
        count += 1
    return count


def reads_a_second(replica: Path) -> float:
    files = list(replica.glob("segments/*"))
    shares = [random.choices(files, k=32) for _ in range(READS_AT_ONCE)]
    with ProcessPoolExecutor(READS_AT_ONCE) as pool:
        # The first job starts the processes.
        pool.submit(int).result()
        return sum(pool.map(count_reads, shares, itertools.repeat(time.monotonic() + TICK))) / READING_SECONDS


def edits() -> int:
    return len(crews()) * CREWS_DAY


def report(label: str, seconds: float, spent: float, moved: list[int], peak_kib: int, more: str) -> None:
    read, written = (count / edits() / 1000 for count in moved)
    print(
        f"{label} {seconds:.1f} s, {spent / seconds:.1f} cores, {peak_kib >> 10} MiB; "
        f"an edit {spent / edits() * 1e6:.0f} us, {read:.1f} KB in, {written:.1f} out; {more}",
        flush=True,
    )


def control_group(stack: ExitStack, name: str) -> Path:
    own = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    group = Path(tempfile.mkdtemp(dir=f"/sys/fs/cgroup/{name}{own[name]}"))
    stack.callback(group.rmdir)
    return group


def published_at(depot: Path, merged_at: float) -> float:
    """When the last step was stored. Joined steps, for late vans, come only after a longer pause."""
    last = merged_at
    for stored in sorted(file.stat().st_mtime for file in depot.glob("parcels/whole/*")):
        if last < stored < last + LONGEST_PAUSE:
            last = stored
    return last


def time_depot() -> None:
    with ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=given.folder)))
        depot = copy_of(given.folder / "depot", given.folder / "merged")
        # The crews learn the night too, so they are held to two cores.
        aside = "nice -n 19 taskset -c " + ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
        with ProcessPoolExecutor(8) as pool:
            copies = list(pool.map(copy_of, crews(), [work / crew.name for crew in crews()]))
        os.sync()
        floor = READS_AN_EDIT * edits() / reads_a_second(depot)
        memory = control_group(stack, "memory") if given.depot_gib else None
        senders = [stack.enter_context(serving(crew, wrapper=aside)) for crew in copies]
        for sender, _ in senders:
            stack.callback(sender.kill)
        size, started = evict(depot), time.time()
        peers = [f"--peer={address}" for _, address in senders]
        if memory:
            (memory / "memory.limit_in_bytes").write_text(str(given.depot_gib << 30))
        log = "debug" if given.timeline else "error"
        server, _ = stack.enter_context(serving(depot, *peers, log=log, group=memory))
        if given.timeline:
            threading.Thread(target=show_load, args=[server, started], daemon=True).start()
        merged, steps = [int(event_with("commits", server))], []
        while merged[-1] < merged[0] + len(senders):
            merged.append(int(event_with("commits", server)))
            steps.append(f"{merged[-1] - merged[-2]}@{time.time() - started:.0f}")
        merged_at = time.time()
        ignore_events(server)
        wait_until_idle(server)
        report(
            "depot",
            published_at(depot, merged_at) - started,
            processor_seconds(server),
            [figure_of(server, "io", name) for name in ("read_bytes", "write_bytes")],
            figure_of(server, "status", "VmHWM"),
            f"{size / 1e9:.1f} GB, floor {floor:.1f} s, steps {' '.join(steps)}",
        )


def merge_one_crew() -> None:
    with tempfile.TemporaryDirectory(dir=given.folder) as work:
        crew, days = copy_of(given.folder / "crew-0", Path(work, "crew")), Path(work, "days.jsonl")
        days.write_bytes(
            b"".join((given.folder / f"crew-{it}.jsonl").read_bytes() for it in range(1, len(crews())))
        )
        run(crew, "import", days)
        depot = copy_of(given.folder / "depot", given.folder / "merged")
        # So large a day would be held for review. A build that has no review refuses the command.
        subprocess.run([given.larch, "-C", depot, "policy", "--off"], capture_output=True, check=False)
        with serving(depot) as (server, address):
            ignore_events(server)
            run(crew, "sync", address)
            wait_until_idle(server)


def vans_machine(stack: ExitStack, van: Path) -> tuple[Path, Path]:
    memory, disk = control_group(stack, "memory"), control_group(stack, "blkio")
    device = Path(f"/sys/dev/block/{os.major(van.stat().st_dev)}:{os.minor(van.stat().st_dev)}").resolve()
    numbers = ((device.parent if (device / "partition").exists() else device) / "dev").read_text().strip()
    (disk / "blkio.throttle.read_iops_device").write_text(f"{numbers} {VAN_READS}")
    (disk / "blkio.throttle.read_bps_device").write_text(f"{numbers} {VAN_BYTES}")
    (memory / "memory.limit_in_bytes").write_text(str(evict(van) // 50 + VAN_MEMORY))
    return memory, disk


def time_van() -> None:
    def enter() -> None:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:VAN_CORES])
        for group in memory, disk:
            (group / "cgroup.procs").write_text(str(os.getpid()))

    with ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=given.folder)))
        depot, van = given.folder / "merged", copy_of(given.folder / "van", work / "van")
        server, address = stack.enter_context(serving(copy_of(depot, work / "depot")))
        ignore_events(server)
        wait_until_idle(server)
        os.sync()
        memory, disk = vans_machine(stack, van)
        started, command = time.monotonic(), [given.larch, "-C", van, "sync", address]
        with (work / "output").open("w") as output:
            syncing = subprocess.Popen(command, preexec_fn=enter, stdout=output, stderr=output)
        _, status, usage = os.wait4(syncing.pid, 0)
        seconds = time.monotonic() - started
        if status or run(van, "root", "main") != run(depot, "root"):
            raise SystemExit(f"the van did not end on the depot's root: {(work / 'output').read_text()}")
        served = (disk / "blkio.throttle.io_serviced").read_text().splitlines()
        reads = sum(int(line.split()[2]) for line in served if " Read " in line)
        moved = [blocks * 512 for blocks in (usage.ru_inblock, usage.ru_oublock)]
        report(
            "van",
            seconds,
            usage.ru_utime + usage.ru_stime,
            moved,
            usage.ru_maxrss,
            f"{reads / edits():.2f} reads",
        )


ACTIONS = {"prepare": prepare, "depot": time_depot, "one-crew": merge_one_crew, "van": time_van}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("folder", type=Path)
parser.add_argument("actions", nargs="+", choices=ACTIONS)
parser.add_argument("--larch", default=BUILT / "larch", help="the build to time")
parser.add_argument(
    "--rows", default=BUILT / "examples/model_rows", help="the example that prints a workload"
)
parser.add_argument("--kind", default="scattered", help="the workload, such as text or wkb")
parser.add_argument("--keys", type=int, default=300_000_000)
parser.add_argument("--age", type=int, default=0, help="how many earlier nights the store has been through")
parser.add_argument("--depot-gib", type=int, help="caps the depot's memory, with its page cache")
parser.add_argument("--timeline", action="store_true", help="print the depot's log and its load")
given = parser.parse_args()
for action in given.actions:
    ACTIONS[action]()
