#!/usr/bin/env python3
"""A rush of small commits at several depots: the commits a second, their cost, and how far the followers lag.

    benches/rush.py FOLDER prepare night [--depots 1]

`prepare` gives each van a day of small commits. `night` works on copies, so it can be repeated with any
build. It links every van to one depot at the same moment, and ends when all depots have every commit.
It checks that the depots end on one root and hold every key.
A depot's lag is the longest time by which it came after the first to some number of commits.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

Server = subprocess.Popen[str]
Moves = list[tuple[int, float]]


def run(replica: Path, *words: str | Path, text: str = "") -> str:
    command = [given.larch, "-C", replica, *words]
    return subprocess.run(command, check=True, input=text, stdout=subprocess.PIPE, text=True).stdout


def serve(stack: ExitStack, replica: Path, peers: list[str], niceness: int = 0) -> tuple[Server, str]:
    words = ["serve", "--json", "--log=error", "--listen=127.0.0.1:0", *(f"--peer={it}" for it in peers)]
    command = ["nice", f"-n{niceness}", given.larch, "-C", replica, *words]
    server = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
    stack.callback(server.kill)
    return server, next(it["address"] for it in map(json.loads, server.stdout or ()) if "address" in it)


def prepare() -> None:
    first = given.folder / "depot-0"
    subprocess.run([given.larch, "init", first, "--name", first.name], check=True)

    def join(name: str) -> Path:
        (invitation := given.folder / f"invitation-{name}").write_text(
            run(first, "invite", name, "--role", name.split("-")[0])
        )
        run(given.folder / name, "clone", address, "--invite", invitation)
        return Path(given.folder, name)

    def work(van: Path) -> None:
        for number in range(given.commits):
            run(van, "put", f"{van.name}/{number}", os.urandom(40).hex())
            run(van, "commit", "-m", "A save")

    with ThreadPoolExecutor(8) as pool:
        with ExitStack() as stack:
            _, address = serve(stack, first, [])
            vans = list(pool.map(join, [f"van-{number}" for number in range(given.vans)]))
            list(pool.map(join, [f"depot-{number}" for number in range(1, given.depots)]))
        list(pool.map(work, vans))


def follow(server: Server, total: int) -> tuple[Moves, float, str]:
    """When the depot reached each number of commits, and its processor's seconds and root at the last."""
    moves: Moves = []
    for event in map(json.loads, server.stdout or ()):
        if "commits" in event:
            moves.append((event["commits"], time.monotonic()))
            if event["commits"] >= total:
                ticks = Path(f"/proc/{server.pid}/stat").read_text().split()[13:15]
                return moves, sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), event["root"]
    raise SystemExit("a depot stopped")


def has_keys(depot: Path, count: int) -> bool:
    """A depot's `main` follows its mainline a moment later."""
    for _ in range(100):
        if int(run(depot, "count")) == count:
            return True
        time.sleep(0.1)
    return False


def night() -> None:
    with ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=given.folder)))
        vans, depots = (
            [shutil.copytree(it, work / it.name) for it in sorted(given.folder.glob(pattern))]
            for pattern in ("van-*/", "depot-*/")
        )
        pool = stack.enter_context(ThreadPoolExecutor(len(depots)))
        of_vans = [serve(stack, van, [], niceness=19)[1] for van in vans]
        of_depots: list[str] = []
        started, following = time.monotonic(), []
        for number, depot in enumerate(depots):
            server, address = serve(stack, depot, of_depots + of_vans[number :: len(depots)])
            of_depots.append(address)
            following.append(pool.submit(follow, server, len(vans) * given.commits))
        results = [it.result() for it in following]
        total = len(vans) * given.commits
        if not has_keys(depots[0], total):
            raise SystemExit("keys are missing")
    if len({root for *_, root in results}) > 1:
        raise SystemExit("the depots did not end on one root")
    everywhere = [move for moves, *_ in results for move in moves if move[0] > 0]
    for depot, (moves, spent, _) in zip(depots, results, strict=True):
        lag = max(next(at for has, at in moves if has >= commits) - first for commits, first in everywhere)
        took = moves[-1][1] - started
        each = 1000 * spent / total
        print(f"{depot.name}: {took:.1f} s, {len(moves) - 1} merges, lag {lag:.1f} s, {each:.2f} ms a commit")
    print(f"{total / (max(at for _, at in everywhere) - started):.0f} commits/s")


ACTIONS = {"prepare": prepare, "night": night}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("folder", type=Path)
parser.add_argument("actions", nargs="+", choices=ACTIONS)
parser.add_argument("--larch", default=Path(__file__).resolve().parent.parent / "target/release/larch")
parser.add_argument("--depots", type=int, default=4, help="for `prepare`")
parser.add_argument("--vans", type=int, default=40)
parser.add_argument("--commits", type=int, default=200, help="of each van")
given = parser.parse_args()
for action in given.actions:
    ACTIONS[action]()
