"""The clients' work. Every stamp is written once, so each read names the write that it saw.

| Keys | Writers | What they show |
|---|---|---|
| `once/DISK/...` | one save each | that saves survive |
| `register/DISK` | all clients of that disk, on two branches | linearizability |
| `group/DISK/...` | the same, all keys in each save | that no read mixes saves |
| `shared/...` | every replica | conflicts |
"""

import itertools
from collections.abc import Callable

from checks.harness.clients import Client
from checks.harness.stage import Stage

SIDE_BRANCH = "side"
"""A local branch on which only the register changes, so that every refused swap must have a cause."""

GROUP_KEYS = 24
SHARED_KEYS = 6


class Worker:
    def __init__(self, stage: Stage, client: Client) -> None:
        self.stage = stage
        self.client = client
        self.replica = client.replica
        self.random = stage.random(f"{self.replica.name}/{client.face}")
        self._count = itertools.count()

    def stamp(self) -> str:
        return f"{self.replica.writer}/{self.client.face}{next(self._count)}"

    def step(self) -> None:
        steps: list[Callable[[], None]] = [self.add, self.register, self.group, self.shared, self.look]
        self.random.choices(steps, [2, 6, 1, 2, 2])[0]()

    def add(self) -> None:
        stamp = self.stamp()
        self.client.save(
            {f"once/{stamp}": stamp}, self.random.choices([0, 100, 5000, 1_200_000], [20, 400, 40, 0.3])[0]
        )

    def register(self) -> None:
        key, branch = f"register/{self.replica.writer}", self.random.choice([None, SIDE_BRANCH])
        for _ in range(3):
            read = self.client.get(key, branch)
            if self.random.random() < 0.15:
                self.client.save({key: self.stamp()}, branch=branch)
            elif read.got.get("root"):
                self.client.swap(read, self.stamp())

    def group(self) -> None:
        stamp = self.stamp()
        self.client.save({f"group/{self.replica.writer}/{n}": stamp for n in range(GROUP_KEYS)}, 400)

    def shared(self) -> None:
        read = self.client.get(f"shared/{self.random.randrange(SHARED_KEYS)}")
        if read.answered and read.got.get("root"):
            stamp = self.stamp()
            # A root covers no conflicts, so a second key makes sure that this write moves it everywhere.
            self.client.swap(read, stamp, {f"once/{stamp}": stamp})

    def look(self) -> None:
        other = self.random.choice(sorted(self.stage.replicas))
        prefix = self.random.choice(["group/", f"once/{self.replica.name}.", f"once/{other}."])
        if self.random.random() < 0.05:
            self.client.scan("", listed=False)
        else:
            self.client.scan(prefix)


def start_load(stage: Stage, name: str) -> None:
    """Starts a worker on each face, and loops that collect, commit, kill those clients, and inspect."""
    replica = stage.replicas[name]
    stage.keep_least(replica)
    replica.must("branch", SIDE_BRANCH)
    writers = [stage.repeat(replica, Worker(stage, client).step, 0.05) for client in stage.clients(replica)]
    writers.append(stage.repeat(replica, lambda: replica.run("gc"), 0.2))
    writers.append(stage.repeat(replica, lambda: replica.run("commit"), 0.7))
    chance = stage.random(f"{name}/kills")

    def kill_a_writer() -> None:
        if running := replica.started_by(writers):
            replica.kill([chance.choice(running)])
            stage.record.note("fault", name, fault="kill of a client")

    stage.repeat(replica, kill_a_writer, 0.9)
    stage.repeat(replica, lambda: replica.run("verify"), 1.5)
    stage.repeat(replica, lambda: stage.observe_mainline(replica), 1.5)
