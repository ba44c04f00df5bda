"""Checks that the commits of an earlier release merge to the same mainline in this one.

The earlier program plays seeded histories, and every bundle that is carried is kept. One more depot then
takes those bundles in a random order. Copies of it are upgraded along the way, and must reach the same
mainline after every bundle. Exits with 1 if one does not.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from checks.harness.replica import ENVIRONMENT, PATIENCE
from checks.harness.values import parse_lines
from checks.record import Json

DEPOTS = ["depot-1", "depot-2", "depot-3"]
VANS = ["van-1", "van-2", "van-3"]
WITNESS = "witness"
KEYS = [f"lot/{number}" for number in range(24)]
STEPS = 70
REFUSALS = (3, 4, 6)
WAITING = 11
"""The work was taken in, and waits for commits that are not there yet."""


@dataclass
class Fleet:
    """The replicas in `home`, as one program works on them."""

    program: Path
    home: Path

    def command(self, name: str, *words: object) -> list[str]:
        return [str(self.program), "--json", "-C", str(self.home / name), *map(str, words)]

    def run(self, name: str, *words: object, data: str = "", may_refuse: bool = False) -> list[Json]:
        command = self.command(name, *words)
        done = subprocess.run(
            command, input=data.encode(), capture_output=True, env=ENVIRONMENT, timeout=PATIENCE
        )
        if done.returncode not in (0, WAITING) and not (may_refuse and done.returncode in REFUSALS):
            raise RuntimeError(f"{' '.join(command)}: {done.stderr.decode()}")
        return parse_lines(done.stdout)

    def format_of(self, name: str) -> int:
        return int.from_bytes((self.home / name / "head").read_bytes()[8:12], "little")

    def mainline_after(self, name: str, bundle: Path) -> Json:
        self.run(name, "bundle", "apply", bundle)
        mainline = self.run(name, "status")[0]["mainline"]
        return {member: mainline[member] for member in ("id", "commits", "conflicts")}


def found(fleet: Fleet) -> None:
    fleet.run("", "init", fleet.home / DEPOTS[0], "--name", DEPOTS[0])
    command = fleet.command(DEPOTS[0], "serve", "--listen", "127.0.0.1:0")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as server:
        assert server.stdout
        try:
            address = next(it["address"] for it in map(json.loads, server.stdout) if "address" in it)
            for name in [*DEPOTS[1:], WITNESS, *VANS]:
                role = "van" if name in VANS else "depot"
                invitation = fleet.home / "invitation"
                invitation.write_text(fleet.run(DEPOTS[0], "invite", name, "--role", role)[0]["invitation"])
                fleet.run("", "clone", address, fleet.home / name, "--invite", invitation)
        finally:
            server.terminate()


def as_edit(value: str | None) -> Json:
    return {"delete": True} if value is None else {"value": value}


class History:
    """Crews write, resolve, revert and carry bundles, while depots write off what they wait for."""

    def __init__(self, fleet: Fleet, rng: random.Random) -> None:
        self.fleet, self.rng = fleet, rng
        self.bundles: list[Path] = []
        self.tally: Counter[str] = Counter()
        self.request = self.bundle(WITNESS, "--commits")
        if rng.random() < 0.6:
            for depot in DEPOTS:
                fleet.run(depot, "settings", "--merge-fields", "true")
        steps = [self.write] * 6 + [self.send, self.get] * 4 + [self.write_off] * 2
        steps += [self.resolve, self.take_back, self.exchange, self.switch]
        self.overwrite = []
        if fleet.format_of(WITNESS) > 1:
            steps += [self.put_back, self.undo, self.take_back, self.adopt]
            self.overwrite = ["--overwrite"]
        for _ in range(STEPS):
            rng.choice(steps)()
        self.bundles += [self.bundle(van, "--commits") for van in VANS]
        self.bundles += [self.bundle(depot, "--reply-to", self.request) for depot in DEPOTS]

    def bundle(self, maker: str, *scope: object) -> Path:
        self.tally["bundles"] += 1
        path = self.fleet.home / f"{self.tally['bundles']}.bundle"
        self.fleet.run(maker, "bundle", "create", path, *scope)
        return path

    def anyone(self) -> str:
        return self.rng.choice(VANS * 2 + DEPOTS)

    def edit(self, key: str, shown: str) -> Json:
        pick, draw = self.rng.choice, self.rng.random()
        if draw < 0.06:
            return {"key": key, "delete": True}
        if draw < 0.12:
            return {"key": key, "value": pick("ABC") * pick([1, 1, 1, 5000, 70_000])}
        record: Json = json.loads(shown) if shown.startswith("{") else {"owner": "A", "site": {"use": "x"}}
        holder, field = pick([(record, "owner"), (record, "note"), *((record["site"], it) for it in "ab")])
        if draw < 0.2:
            holder.pop(field, None)
        else:
            holder[field] = pick("ABC")
        return {"key": key, "value": json.dumps(record, indent=pick([None, None, 1]))}

    def write(self) -> None:
        who = self.anyone()
        shown = {row["key"]: row["value"] for row in self.fleet.run(who, "scan")}
        edits = (self.edit(key, shown.get(key, "")) for key in self.rng.sample(KEYS, 8))
        self.save(who, edits)

    def save(self, who: str, edits: Iterable[Json]) -> None:
        rows = "\n".join(map(json.dumps, edits))
        self.fleet.run(who, "import", "-", "--format", "jsonl", *self.overwrite, data=rows)
        self.fleet.run(who, "commit", may_refuse=True)

    def put_back(self) -> None:
        van = self.rng.choice(VANS)
        if changes := self.fleet.run(van, "diff")[:3]:
            self.save(van, ({"key": it["key"]} | as_edit(it["old"]) for it in changes))
            self.tally["put-backs"] += len(changes)

    def undo(self) -> None:
        self.tally["undo"] += len(self.fleet.run(self.anyone(), "undo", may_refuse=True))

    def adopt(self) -> None:
        giver, taker = self.rng.sample(VANS, 2)
        self.fleet.run(taker, "bundle", "apply", self.bundle(giver, "--commits"), may_refuse=True)
        self.tally["merges"] += len(self.fleet.run(taker, "merge", f"crew/{giver}", may_refuse=True))

    def resolve(self) -> None:
        who = self.anyone()
        for conflict in self.fleet.run(who, "conflicts")[:3]:
            self.fleet.run(who, "resolve", conflict["key"], "--side", self.rng.choice("12"))
            self.tally["resolutions"] += 1

    def take_back(self) -> None:
        who, verb = self.anyone(), self.rng.choice(["revert", "cherry-pick"])
        if log := self.fleet.run(who, "log", "-n", 5):
            self.tally[verb] += len(
                self.fleet.run(who, verb, self.rng.choice(log)["commit"], may_refuse=True)
            )

    def send(self) -> None:
        self.bundles.append(self.bundle(self.rng.choice(VANS), "--commits"))
        self.fleet.run(self.rng.choice(DEPOTS), "bundle", "apply", self.bundles[-1])

    def get(self) -> None:
        self.carry(self.rng.choice(DEPOTS), self.rng.choice(VANS))

    def exchange(self) -> None:
        self.carry(*self.rng.sample(DEPOTS, 2))

    def carry(self, maker: str, taker: str) -> None:
        reply = self.bundle(maker, "--reply-to", self.bundle(taker, "--commits"))
        self.fleet.run(taker, "bundle", "apply", reply, may_refuse=True)
        self.bundles.append(self.bundle(maker, "--reply-to", self.request))

    def write_off(self) -> None:
        depot = self.rng.choice(DEPOTS)
        waiting = self.fleet.run(depot, "status")[0]["waiting"]
        lost = {need for it in waiting for need in it["needs"]} - {it["commit"] for it in waiting}
        if lost:
            self.fleet.run(depot, "integrate", *(f"--write-off={commit}" for commit in sorted(lost)))
            self.bundles.append(self.bundle(depot, "--reply-to", self.request))
            self.tally["write-offs"] += len(lost)

    def switch(self) -> None:
        if self.rng.random() < 0.3:
            choice = self.rng.choice(["true", "false"])
            self.fleet.run(self.rng.choice(DEPOTS), "settings", "--merge-fields", choice)


def compare(old: Fleet, new: Fleet, history: History, label: str) -> None:
    rng, bundles = history.rng, history.bundles
    # Mostly in the order of their making, since the last few hold everything.
    order = sorted(bundles, key=lambda bundle: bundles.index(bundle) + rng.gauss(0, 4))
    upgrades = {0, *rng.sample(range(len(order)), 2)}
    for position, bundle in enumerate(order):
        if position in upgrades:
            shutil.copytree(old.home / WITNESS, old.home / f"upgraded-at-{position}")
            if old.format_of(WITNESS) == 1:
                new.run(f"upgraded-at-{position}", "members", "--confirm")
        right = old.mainline_after(WITNESS, bundle)
        for name in (f"upgraded-at-{it}" for it in upgrades if it <= position):
            history.tally["comparisons"] += 1
            if (got := new.mainline_after(name, bundle)) != right:
                print(f"{label}, {name}, after {bundle.name}: {got}, and not {right}", flush=True)
                history.tally["differences"] += 1
                return
    history.tally.update(commits=right["commits"], conflicts=right["conflicts"])


def make_parser(module: str, description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(f"python -m {module}", description=description)
    parser.add_argument("old", type=Path, help="the `larch` of an earlier release")
    parser.add_argument("--larch", type=Path, default=Path(__file__).parent.parent / "target/release/larch")
    return parser


def parse_arguments(module: str, description: str | None) -> argparse.Namespace:
    parser = make_parser(module, description)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    arguments.range = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    return arguments


def main() -> int:
    arguments = parse_arguments("checks.upgrade", __doc__)

    with tempfile.TemporaryDirectory() as scratch:
        start = Fleet(arguments.old, Path(scratch, "start"))
        start.home.mkdir()
        found(start)

        def check(seed: int) -> Counter[str]:
            old = Fleet(arguments.old, shutil.copytree(start.home, Path(scratch, str(seed))))
            history = History(old, random.Random(seed))
            compare(old, Fleet(arguments.larch, old.home), history, f"seed {seed}")
            shutil.rmtree(old.home)
            return history.tally

        with ThreadPoolExecutor(arguments.threads) as pool:
            total = sum(pool.map(check, arguments.range), Counter[str]())
    print(f"{total['differences']} of {arguments.seeds} histories differ:", dict(total))
    return int(total["differences"] > 0)


if __name__ == "__main__":
    sys.exit(main())
