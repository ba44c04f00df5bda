"""What a scenario runs on: a scratch directory, replicas, links, background loops and the record."""

import json
import os
import random
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from checks.harness.clients import FACES, Client, CommandLine
from checks.harness.network import Link, Network
from checks.harness.replica import PATIENCE, Replica
from checks.harness.values import stamp_of
from checks.record import Event, Recorder

SLACK = max(1.0, 12 / len(os.sched_getaffinity(0)))
"""Spaces the loops out on a small machine, which they would otherwise leave no time for anything else."""

Item = TypeVar("Item")
Result = TypeVar("Result")


@dataclass(frozen=True)
class Options:
    program: Path
    seed: int
    seconds: float
    faces: Sequence[str]
    vans: int = 20


def for_each(work: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    with ThreadPoolExecutor(64) as pool:
        return list(pool.map(work, items))


def eventually(condition: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


class Stage:
    def __init__(self, directory: Path, options: Options) -> None:
        directory.mkdir(parents=True)
        self.directory = directory
        self.options = options
        self.record = Recorder(directory / "record.jsonl")
        self.network = Network()
        self.replicas: dict[str, Replica] = {}
        self._threads: list[threading.Thread] = []
        self._ending = threading.Event()

    def random(self, purpose: str) -> random.Random:
        return random.Random(f"{self.options.seed}/{purpose}")

    def clients(self, replica: Replica) -> list[Client]:
        return [FACES[face](replica) for face in self.options.faces]

    def replica(self, name: str, parent: Path | None = None) -> Replica:
        directory = (parent or self.directory) / name
        self.replicas[name] = Replica(name, directory, self.options.program, self.record, self.directory)
        return self.replicas[name]

    def found(self, name: str = "depot-1", parent: Path | None = None) -> Replica:
        depot = self.replica(name, parent)
        depot.must("init", "--name", name)
        self.read_token(depot)
        self.hide(depot)
        return depot

    def hide(self, depot: Replica) -> None:
        """Vans learn the depots' addresses, and would go round the links that a scenario shapes and cuts."""
        nowhere = self.network.add(Link((depot.name, depot.name), lambda: None, 1e9, 0.0))
        depot.must("settings", "--public-address", nowhere.address)

    def load(self, replica: Replica, prefix: str, keys: int, size: int = 200) -> Event:
        return CommandLine(replica).save({f"{prefix}{n:06}": f"{prefix}{n}" for n in range(keys)}, size)

    def link(self, dialler: Replica, listener: Replica, rate: float = 1e9, delay: float = 0.0) -> Link:
        return self.link_from(dialler.name, listener, rate, delay)

    def link_from(self, place: str, listener: Replica, rate: float = 1e9, delay: float = 0.0) -> Link:
        return self.network.add(Link((place, listener.name), lambda: listener.port, rate, delay))

    def secret(self, replica: Replica, *arguments: str) -> bytes:
        return self.output(replica, *arguments).strip()

    def output(self, replica: Replica, *arguments: str) -> bytes:
        """What a command prints without `--json`. No fault kills it."""
        plain = [word for word in replica.command(*arguments) if word != "--json"]
        done = subprocess.run(plain, capture_output=True, timeout=PATIENCE)
        if done.returncode != 0:
            raise RuntimeError(f"{replica.name}: larch {' '.join(arguments)}: {done.stderr.decode()}")
        return done.stdout

    def read_token(self, replica: Replica) -> None:
        replica.note_token(self.secret(replica, "token").decode().strip())

    def invite(self, depot: Replica, joiner: Replica) -> bytes:
        return self.secret(depot, "invite", joiner.name, "--role", "depot" if joiner.is_depot else "van")

    def join(self, depot: Replica, name: str, parent: Path | None = None) -> Replica:
        joiner = self.replica(name, parent)
        joiner.must("clone", f"127.0.0.1:{depot.port}", "--invite", "-", data=self.invite(depot, joiner))
        self.read_token(joiner)
        if joiner.is_depot:
            self.hide(joiner)
        return joiner

    def sync(
        self, replica: Replica, peer: Replica, link: Link | None = None, may_wait: bool = False
    ) -> Event:
        address = link.address if link else f"127.0.0.1:{peer.port}"
        return replica.run(
            *replica.sync_arguments(address), peer=peer.name, peer_life=peer.life, may_wait=may_wait
        )

    def keep_least(self, replica: Replica) -> None:
        replica.must("settings", "--version-days", "0", "--change-days", "0")

    def start(self, work: Callable[[], object]) -> threading.Thread:
        def guarded() -> None:
            try:
                work()
            except Exception:
                self.record.claim("the scenario runs to its end", traceback.format_exc(), equals=None)

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def repeat(self, replica: Replica, step: Callable[[], object], pause: float) -> threading.Thread:
        """Takes a step on the replica again and again, until `rest`."""

        def loop() -> None:
            while not self._ending.wait(pause * SLACK):
                with replica.in_use():
                    step()

        self._threads.append(self.start(loop))
        return self._threads[-1]

    def rest(self) -> None:
        """Ends the loops."""
        self._ending.set()
        deadline = time.monotonic() + PATIENCE
        for thread in self._threads:
            thread.join(max(0.0, deadline - time.monotonic()))
        self.record.claim(
            "every client gets an answer", sum(each.is_alive() for each in self._threads), equals=0
        )
        self._threads = []
        self._ending = threading.Event()

    def observe_mainline(self, replica: Replica) -> None:
        """Records a mainline's id with the commits in it."""
        status = replica.run("status")
        if status.ok:
            mainline = status.got["mainline"]
            outcome, commits = replica.execute(["log", mainline["id"], "-n", "100000000"])
            if outcome == "ok":
                with self.record.timing(replica.event("mainline", asked=[status.start, status.end])) as event:
                    event.got = mainline | {"ledger": sorted(commit["commit"][:20] for commit in commits)}

    def agreed(self, replicas: Sequence[Replica]) -> bool:
        statuses = for_each(lambda replica: replica.must("status")[0], replicas)
        return len({status[part]["origin"] for status in statuses for part in ("mainline", "branch")}) == 1

    def conclude(self, replicas: Sequence[Replica]) -> None:
        """Records all that each replica holds at the end, and the root of a fresh import of the same rows."""

        def final(replica: Replica) -> None:
            replica.run("gc")
            replica.run("verify")
            self.observe_mainline(replica)
            scan = CommandLine(replica).scan("", listed=replica is replicas[0])
            status = replica.run("status").got
            conflicts = replica.must("conflicts")
            self.record.note(
                "final",
                replica.name,
                replica.life,
                mainline=status["mainline"]["id"],
                root=status["branch"]["root"],
                digest=scan.got.get("digest"),
                rows=scan.got.get("rows"),
                conflicts={row["key"]: [stamp_of(side) for side in row["sides"]] for row in conflicts},
            )

        for_each(final, replicas)
        rows = replicas[0].must("export")
        self.random("fresh").shuffle(rows)
        fresh = self.found("depot-fresh")
        root = fresh.must("import", "-", data="".join(json.dumps(row) + "\n" for row in rows).encode())[0][
            "root"
        ]
        self.record.note("fresh", root=root, digest=CommandLine(fresh).scan("", listed=False).got["digest"])

    def close(self) -> None:
        self._ending.set()
        self.network.close()
        for _ in range(2):
            for replica in list(self.replicas.values()):
                replica.kill(replica.processes())
            time.sleep(0.1)
