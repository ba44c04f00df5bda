"""Upgrades a serving fleet of an earlier release by the guide, one replica at a time and in a random order.

Crews work and sync on both sides of the gap throughout. A release of format 1 must refuse links across it,
and any later one must take them. At the end every replica must have one mainline, with every acknowledged
write in it. Exits with 1 if one does not.
"""

import json
import random
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.replica import ENVIRONMENT, PATIENCE
from checks.record import Json
from checks.upgrade import DEPOTS, VANS, WAITING, Fleet, found, parse_arguments

NAMES = [*DEPOTS, *VANS]
ROUNDS_TO_SETTLE = 4


class MixedFleet:
    """Every replica serves, and all but the first depot stay linked to a depot before them."""

    def __init__(self, old: Fleet, new: Fleet, rng: random.Random) -> None:
        self.old, self.new, self.rng = old, new, rng
        self.release = dict.fromkeys(NAMES, old)
        self.links_cross_the_gap = old.format_of(DEPOTS[0]) > 1
        self.uplinks = {name: rng.choice(DEPOTS[:at]) for at, name in enumerate(NAMES) if at}
        self.servers: dict[str, tuple[subprocess.Popen[bytes], str]] = {}
        self.values: dict[str, str] = {}
        self.sides: dict[str, set[str]] = {}
        self.drafts: dict[str, str] = {}
        self.tally = Counter[str]()

    def run(self, name: str, *words: object) -> list[Json]:
        return self.release[name].run(name, *words)

    def serve_all(self) -> None:
        for name in (it for it in NAMES if it not in self.servers):
            peer = ["--peer", self.servers[self.uplinks[name]][1]] if name in self.uplinks else []
            command = self.release[name].command(name, "serve", "--listen", "127.0.0.1:0", *peer)
            server = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=ENVIRONMENT
            )
            assert server.stdout
            self.servers[name] = (
                server,
                next(it["address"] for it in map(json.loads, server.stdout) if "address" in it),
            )
            ThreadPoolExecutor(1).submit(server.stdout.read)

    def stop(self, name: str) -> None:
        """Those that dial it stop first, since it will come back on another port."""
        for other in (it for it, uplink in self.uplinks.items() if uplink == name):
            self.stop(other)
        if name in self.servers:
            server, _ = self.servers.pop(name)
            server.terminate()
            server.wait(PATIENCE)

    def upgrade(self, name: str) -> None:
        self.stop(name)
        if self.rng.random() < 0.5:
            # A save that the old program never sealed, and a key that both sides of the gap write unawares.
            key = f"disputed/{name}"
            others = [it for it in NAMES if self.release[it] is self.new]
            for writer in [name, *self.rng.sample(others, min(1, len(others)))]:
                self.run(writer, "put", key, writer)
                self.sides.setdefault(key, set()).add(writer)
        self.run(name, "backup", self.old.home / f"backup-of-{name}")
        self.release[name] = self.new
        self.run(name, "status")
        self.serve_all()

    def work(self) -> None:
        name, roll = self.rng.choice(NAMES), self.rng.random()
        own = [key for key in self.values if key.startswith(f"{name}/")]
        value = f"value {self.tally['actions']}"
        self.tally["actions"] += 1
        if roll < 0.1 and own:
            key = self.rng.choice(own)
            self.run(name, "put", key, "a mistake")
            self.run(name, "commit")
            self.run(name, "put", key, self.values[key])
        elif roll < 0.45:
            key = self.rng.choice([*own, *[f"{name}/{self.tally['actions']}"] * 3])
            self.run(name, "put", key, value)
            self.values[key] = value
        elif roll < 0.55 and own:
            key = self.rng.choice(own)
            self.run(name, "delete", key)
            del self.values[key]
        elif roll < 0.65:
            self.run(name, "commit")
        elif roll < 0.7 and name not in self.drafts:
            self.run(name, "branch", "draft")
            self.run(name, "-b", "draft", "put", f"draft/{name}", value)
            self.drafts[name] = value
        elif roll < 0.8 and name in VANS and (self.release[name] is self.old or self.links_cross_the_gap):
            self.carry(name, self.rng.choice(DEPOTS))
        else:
            self.sync(name, self.rng.choice([it for it in (NAMES if name in VANS else DEPOTS) if it != name]))

    def carry(self, van: str, depot: str) -> None:
        bundle = self.old.home / f"bundle-{self.tally['actions']}"
        self.run(van, "bundle", "create", bundle)
        self.run(depot, "bundle", "apply", bundle)
        self.tally["bundles across the gap"] += self.release[depot] is not self.release[van]

    def sync(self, name: str, peer: str) -> None:
        command = self.release[name].command(name, "sync", self.servers[peer][1])
        done = subprocess.run(command, capture_output=True, env=ENVIRONMENT, timeout=PATIENCE)
        crosses = self.release[name] is not self.release[peer]
        if crosses and not self.links_cross_the_gap:
            assert done.returncode != 0 and b"upgrade the older one" in done.stderr, done
            self.tally["syncs refused"] += 1
        else:
            assert done.returncode in (0, WAITING), done
            self.tally["syncs across the gap" if crosses else "syncs"] += 1

    def settle(self) -> None:
        for name, value in self.drafts.items():
            self.run(name, "merge", "draft")
            self.values[f"draft/{name}"] = value
        for name in NAMES[1:] * ROUNDS_TO_SETTLE:
            self.sync(name, DEPOTS[0])
        self.stop(DEPOTS[0])

    def faults(self) -> list[str]:
        found_faults = []
        if len({self.run(name, "status")[0]["mainline"]["id"] for name in NAMES}) > 1:
            found_faults.append("the replicas have different mainlines")
        for name in NAMES:
            self.run(name, "verify")
            rows = {row["key"]: {row["value"]} for row in self.run(name, "scan", "main")}
            for conflict in self.run(name, "conflicts", "main"):
                rows[conflict["key"]] = {side.get("value") for side in conflict["sides"]}
            right = {key: {value} for key, value in self.values.items()} | self.sides
            wrong = sorted(key for key in rows.keys() | right.keys() if rows.get(key) != right.get(key))
            found_faults += [f"{name} has {key}={rows.get(key)}, and not {right.get(key)}" for key in wrong]
        self.tally.update(keys=len(self.values), conflicts=sum(len(it) > 1 for it in self.sides.values()))
        return found_faults

    def play(self) -> list[str]:
        try:
            self.serve_all()
            for name in self.rng.sample(NAMES, len(NAMES)):
                for _ in range(self.rng.randrange(5, 25)):
                    self.work()
                self.upgrade(name)
            self.settle()
        finally:
            self.stop(DEPOTS[0])
        return self.faults()


def main() -> int:
    arguments = parse_arguments("checks.mixed_fleet", __doc__)

    def check(seed: int) -> Counter[str]:
        with tempfile.TemporaryDirectory() as scratch:
            old = Fleet(arguments.old, Path(scratch))
            found(old)
            fleet = MixedFleet(old, Fleet(arguments.larch, old.home), random.Random(seed))
            faults = fleet.play()
        for fault in faults[:3]:
            print(f"seed {seed}: {fault}", flush=True)
        return fleet.tally + Counter(failed=int(bool(faults)))

    with ThreadPoolExecutor(arguments.threads) as pool:
        total = sum(pool.map(check, arguments.range), Counter[str]())
    print(f"{total['failed']} of {arguments.seeds} fleets failed:", dict(total))
    return int(total["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main())
