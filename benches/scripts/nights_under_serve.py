#!/usr/bin/env python3
"""The scale model's nights, taken by one `larch serve` that is never restarted and collects when it sees fit.

The van is asleep while the depot makes a night's steps, and its page cache is cut to a fiftieth of its store.
Then it wakes, with that and `--memory` in all. After the counted nights comes one more, in which a crew on
the van reads and saves by the command line, so that its waits are timed but its work is not counted.

It needs what scale_model.py does. Builds of `larch` take the nights in turn.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from scale_model import (
    SHARE_IN_MEMORY,
    Cost,
    Fleet,
    Replica,
    parser_for,
    row,
    size,
    steps_of,
)

LAST_KEY = "the end of the night"
NOT_FOUND = 3


class ServingVan:
    def __init__(self, stack: ExitStack, van: Replica, depot: str, own_memory: int) -> None:
        self.van, self.own_memory, self.root, self.steps = van, own_memory, "", 0
        self.process = subprocess.Popen(
            [van.larch, "-C", van.directory, "serve", "--peer", depot, "--json", "--log", "error"],
            stdout=subprocess.PIPE,
            env=van.environment,
            preexec_fn=van.machine.enter,
        )
        stack.callback(self.process.wait)
        stack.callback(self.process.kill)
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        for event in map(json.loads, self.process.stdout or ()):
            if event["event"] == "mainline":
                self.root, self.steps = event["root"], self.steps + 1

    def memory(self, field: str) -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split(f"{field}:")[1].split()[0]) << 10

    def spent(self) -> Cost:
        ticks = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")")[-1].split()[11:13]
        processor = sum(map(int, ticks)) * 1_000_000 // os.sysconf("SC_CLK_TCK")
        return self.van.machine.traffic() + Counter(processor=processor, wall=time.monotonic_ns() // 1000)

    @contextmanager
    def asleep(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        yield
        share = int(size(self.van.directory) * SHARE_IN_MEMORY)
        self.van.machine.limit_memory(self.memory("VmRSS") + share)
        self.van.machine.limit_memory(self.own_memory + share)
        self.process.send_signal(signal.SIGCONT)

    def measure(self, label: str, is_over: Callable[[], bool]) -> None:
        before = self.spent()
        while not is_over():
            if self.process.poll() is not None:
                raise SystemExit(f"failed: {self.process.args!r}")
            # A collection may remove a file between the listing and the look at it.
            with suppress(FileNotFoundError):
                self.van.peak_disk = max(self.van.peak_disk, size(self.van.directory))
            time.sleep(0.2)
        self.van.costs[label].update(self.spent() - before)

    def has_gone_quiet(self, lull: float) -> Callable[[], bool]:
        until, seen = time.monotonic() + lull, self.van.machine.traffic()

        def is_quiet() -> bool:
            nonlocal until, seen
            if (traffic := self.van.machine.traffic()) != seen:
                until, seen = max(until, time.monotonic() + 2), traffic
            return time.monotonic() > until

        return is_quiet


def make_steps(fleet: Fleet, depot: str, steps: Iterator[Path], count: int) -> str:
    """Returns the root that they lead to."""
    for _ in range(count):
        fleet.crew.run("import", next(steps), "--overwrite")
        fleet.crew.run("sync", depot)
    return fleet.crew.run("root", "main").strip()


def run_on(van: Replica, *words: str) -> bool:
    """Says whether the command found its key."""
    ended = subprocess.run([van.larch, "-C", van.directory, *words], capture_output=True)
    if ended.returncode not in (0, NOT_FOUND):
        raise SystemExit(f"failed: {ended!r}")
    return ended.returncode == 0


def time_a_crew(label: str, van: Replica, keys: list[str], is_over: Callable[[], bool]) -> None:
    waits: dict[str, list[float]] = {"get": [], "put": []}
    while not waits["get"] or not is_over():
        for words in ("get", random.choice(keys)), ("put", "crew's note", str(time.time())):
            start = time.monotonic()
            run_on(van, *words)
            waits[words[0]].append((time.monotonic() - start) * 1000)
    for command, times in waits.items():
        print(f"{command} {label}: median {statistics.median(times):.0f} ms, ", end="")
        print(f"slowest {max(times):.0f} ms, of {len(times)}")


def run(stack: ExitStack, larch: str, given: argparse.Namespace) -> None:
    step_edits = round(given.keys * given.percent / 100 / given.steps)
    fleet = Fleet(stack, given.aged_by or larch, given)
    van, steps = fleet.van, steps_of(stack, given, step_edits, fleet.work / "step.jsonl")
    fleet.depot.larch = van.larch = fleet.crew.larch = larch
    van.start_measuring()
    van.set_day(0)
    depot = stack.enter_context(fleet.depot.serving(None))
    served = ServingVan(stack, van, depot, given.memory << 20)
    for night in range(given.nights):
        with served.asleep():
            van.set_day(night)
            root = make_steps(fleet, depot, steps, given.steps)
            fleet.crew.run("gc")
            fleet.depot.run("gc")
        before, taken = Counter(van.costs["van night"]), served.steps
        served.measure("van night", lambda: served.root == root)  # noqa: B023
        served.measure("van collection", served.has_gone_quiet(given.lull))
        cost = row(van.costs["van night"] - before, step_edits * given.steps, is_projected=True)
        print(f"night {night + 1:<2} {served.steps - taken} steps  {cost}", flush=True)
    van.peak_memory = served.memory("VmHWM")
    if given.nights:
        fleet.report(step_edits * given.steps * given.nights)

    with served.asleep():
        van.set_day(given.nights)
        make_steps(fleet, depot, steps, given.steps)
        fleet.crew.run("put", LAST_KEY, "")
        fleet.crew.run("sync", depot)
        keys = [json.loads(line)["key"] for line in next(steps).read_text().splitlines()]
    time_a_crew("in the night", van, keys, lambda: run_on(van, "get", LAST_KEY))
    with subprocess.Popen([larch, "-C", van.directory, "gc"], stdout=subprocess.DEVNULL) as gc:
        time_a_crew("in a collection", van, keys, lambda: gc.poll() is not None)
    until = time.monotonic() + 2
    time_a_crew("at rest", van, keys, lambda: time.monotonic() > until)
    van.run("verify")


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--memory", type=int, default=640, help="MiB for the van, beyond that fiftieth")
    # A server looks for a lull every 10 s, and needs two looks.
    parser.add_argument(
        "--lull", type=float, default=25, help="seconds that the van gets to start collecting"
    )
    parser.set_defaults(nights=10, depot=False)
    given = parser.parse_args()
    for larch in given.larch:
        with ExitStack() as stack:
            run(stack, larch, given)


if __name__ == "__main__":
    main()
