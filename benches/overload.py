"""Offers depots more small commits than they can merge, and checks every device and depot afterwards.

python benches/overload.py target/release/larch --depots 3 --cores 1 --devices 4000 --rate 2000 --seconds 30

`larch-fleet` and `larch-crowd` must lie beside the program.
Each depot has cores of its own, and the devices share the rest.
"""

import argparse
import datetime
import json
import os
import resource
import subprocess
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

SAMPLE_EVERY = 0.5
WINDOW = 10


class Usage(NamedTuple):
    processor_seconds: float
    private_megabytes: int
    threads: int


def run(*line: object, stdin: str | None = None) -> str:
    return subprocess.run(
        list(map(str, line)), input=stdin, stdout=subprocess.PIPE, text=True, check=True
    ).stdout


def on(cores: Iterable[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


class Depot:
    def __init__(self, larch: Path, folder: Path, cores: list[int]) -> None:
        self.larch, self.folder, self.cores, self.log = larch, folder, cores, folder.with_suffix(".log")

    def command(self, *words: object, stdin: str | None = None) -> str:
        return run(self.larch, "-C", self.folder, *words, stdin=stdin).strip()

    def serve(self, peers: list["Depot"], processes: ExitStack) -> None:
        line = [*on(self.cores), str(self.larch), "-C", str(self.folder), "--json", "serve"]
        line += ["--listen", "127.0.0.1:0", *(f"--peer={peer.address}" for peer in peers)]
        with self.log.open("w") as log:
            self.process = processes.enter_context(subprocess.Popen(line, stdout=log, stderr=log))
        processes.callback(self.process.kill)
        while not self.events("listening"):
            assert self.process.poll() is None, self.log.read_text()
            time.sleep(0.05)
        self.address: str = self.events("listening")[0]["address"]

    def events(self, kind: str) -> list[dict[str, Any]]:
        lines = self.log.read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if f'"event":"{kind}"' in line]

    def growth(self) -> list[tuple[float, int]]:
        """When each mainline was reached, and how many commits it has."""
        events = self.events("mainline")
        return [(datetime.datetime.fromisoformat(it["time"]).timestamp(), it["commits"]) for it in events]

    def usage(self) -> Usage:
        folder = Path(f"/proc/{self.process.pid}")
        stat = (folder / "stat").read_text().rpartition(")")[2].split()
        _, resident, shared, *_ = map(int, (folder / "statm").read_text().split())
        seconds = (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
        return Usage(seconds, (resident - shared) * resource.getpagesize() >> 20, int(stat[17]))


def found(options: argparse.Namespace, folder: Path, cores: list[int], processes: ExitStack) -> list[Depot]:
    fleet, plan = options.larch.with_name("larch-fleet"), folder / "plan.json"
    hosts = [
        "--depot-hosts",
        "127.0.0.1",
        "--van-hosts",
        "127.0.0.1",
        "--dir",
        folder,
        "--larch",
        options.larch,
    ]
    plan.write_text(run(fleet, "plan", *hosts, "--vans", 1, "--keys", options.keys, "--edits", 1))
    subprocess.run([fleet, "found", plan, "--host", "127.0.0.1"], cwd=folder, capture_output=True, check=True)
    depots: list[Depot] = []
    for number in range(options.depots):
        own = cores[number * options.cores :][: options.cores]
        depot = Depot(options.larch, folder / f"depot-{number + 1}", own)
        for first in depots[:1]:
            invitation = first.command("invite", depot.folder.name, "--role", "depot")
            depot.command("clone", first.address, "--invite", "-", "--seed", first.folder, stdin=invitation)
        depot.serve(depots, processes)
        depots.append(depot)
    return depots


def invite(depots: list[Depot], devices: int) -> str:
    def line(device: int) -> str:
        return f"{device} {depots[device % len(depots)].command('invite', f'tablet-{device}')}\n"

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return "".join(pool.map(line, range(devices)))


def report(depot: Depot, start: float, commits: int, samples: list[tuple[float, Usage]]) -> float:
    """Gives the depot's rate from the first save until it had merged the last."""
    growth = depot.growth()
    end = next(at for at, merged in growth if merged > commits)

    def merged_by(second: float) -> int:
        return max(merged for at, merged in growth if at <= start + second)

    seconds = range(0, int(end - start) - WINDOW + 1, WINDOW)
    rates = [(merged_by(second + WINDOW) - merged_by(second)) // WINDOW for second in seconds]
    used = [usage for at, usage in samples if start - SAMPLE_EVERY <= at <= end + SAMPLE_EVERY]
    each = 1000 * (used[-1].processor_seconds - used[0].processor_seconds) / commits
    print(
        f"{depot.folder.name}: {each:.2f} ms of processor a commit, at most "
        f"{max(it.private_megabytes for it in used)} MB and {max(it.threads for it in used)} threads; "
        f"commits a second, every {WINDOW} s: {rates}"
    )
    return commits / (end - start)


def measure(options: argparse.Namespace, folder: Path, processes: ExitStack) -> None:
    cores = sorted(os.sched_getaffinity(0))
    spare = cores[options.depots * options.cores :]
    assert spare, "no core is left for the devices"
    depots = found(options, folder, cores, processes)
    (folder / "invitations").write_text(invite(depots, options.devices))
    crowd = [str(options.larch.with_name("larch-crowd")), "--commit", "--area", "100"]
    crowd += [f"--{name}={getattr(options, name)}" for name in ("devices", "keys", "seconds")]
    crowd += [f"--rates={options.rate}"]
    start = int(time.time()) + options.joining
    share = ["--at", ",".join(it.address for it in depots), "--invitations", str(folder / "invitations")]
    share += ["--waits", str(folder / "waits"), f"--start={start}", "--every=1", f"--threads={len(spare)}"]
    devices = processes.enter_context(subprocess.Popen([*on(spare), *crowd, *share]))
    processes.callback(devices.kill)
    samples = []
    while devices.poll() is None:
        samples.append((time.time(), [depot.usage() for depot in depots]))
        time.sleep(SAMPLE_EVERY)
    assert devices.returncode == 0, "the devices have failed"
    commits = options.rate * options.seconds
    while any(depot.growth()[-1][1] <= commits + options.devices for depot in depots):
        time.sleep(SAMPLE_EVERY)
    time.sleep(2)
    for depot in depots:
        print(run(*crowd, "--check", depot.folder), end="")
    rates = [
        report(depot, start, commits, [(at, all[number]) for at, all in samples])
        for number, depot in enumerate(depots)
    ]
    print(f"offered {options.rate} a second; the slowest depot merged {min(rates):.0f} commits a second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("larch", type=lambda path: Path(path).resolve())
    parser.add_argument("--depots", type=int, default=3)
    parser.add_argument("--cores", type=int, default=1, help="for each depot")
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--keys", type=int, default=600_000)
    parser.add_argument("--rate", type=int, default=1000, help="commits a second, over all devices")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--joining", type=int, default=20, help="seconds for the devices to join")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory(prefix="larch-overload-") as folder, ExitStack() as processes:
        measure(options, Path(folder), processes)


if __name__ == "__main__":
    main()
