"""A case's own fleet, and short ways to ask things of it."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from checks.harness.replica import Replica
from checks.harness.sides import as_file
from checks.harness.stage import Stage
from checks.record import Json

CASES_AT_ONCE = 3


def outcome(replica: Replica, *arguments: object, data: bytes = b"") -> str:
    return replica.execute([str(word) for word in arguments], data)[0]


def one(replica: Replica, *arguments: object, data: bytes = b"") -> Json:
    return replica.must(*map(str, arguments), data=data)[-1]


def table(replica: Replica, *arguments: str) -> dict[str, str]:
    return {row["key"]: row["value"] for row in replica.must("scan", *arguments)}


def sides(replica: Replica, key: str, *revision: str) -> list[str | None]:
    row = one(replica, "get", key, *revision)
    return [side.get("value") for side in row.get("sides", [row])]


def put(replica: Replica, **rows: str) -> None:
    for key, value in rows.items():
        replica.must("put", key, value)


def save(replica: Replica, rows: dict[str, str] | dict[str, None]) -> None:
    edits = {key.encode(): None if value is None else value.encode() for key, value in rows.items()}
    replica.must("import", "-", "--overwrite", "--format=jsonl", data=as_file(edits))


def address(replica: Replica) -> str:
    return f"127.0.0.1:{replica.port}"


def sync(peer: Replica, *replicas: Replica) -> None:
    for replica in replicas:
        replica.must(*replica.sync_arguments(address(peer)))


class Scene:
    """It starts with a depot that is being served, and is empty."""

    def __init__(self, stage: Stage, name: str) -> None:
        self.stage, self.name = stage, name
        self.chance = stage.random(name)
        self.folder = stage.directory / name
        self.folder.mkdir()
        self._replicas: list[Replica] = []
        self.depot = self.found("depot")
        self.depot.serve()

    def replica(self, name: str, parent: Path | None = None) -> Replica:
        self._replicas.append(self.stage.replica(f"{name}-{self.name}", parent or self.folder))
        return self._replicas[-1]

    def found(self, name: str, parent: Path | None = None) -> Replica:
        self._replicas.append(self.stage.found(f"{name}-{self.name}", parent or self.folder))
        return self._replicas[-1]

    def join(self, name: str, parent: Path | None = None) -> Replica:
        self._replicas.append(self.stage.join(self.depot, f"{name}-{self.name}", parent or self.folder))
        return self._replicas[-1]

    def vans(self, count: int) -> list[Replica]:
        return [self.join(f"van-{number + 1}") for number in range(count)]

    def noise(self, keys: int, size: int = 32, prefix: str = "k") -> dict[str, str]:
        return {f"{prefix}{number:06}": self.chance.randbytes(size // 2).hex() for number in range(keys)}

    def claim(self, what: str, actual: object, **bound: object) -> None:
        self.stage.record.claim(f"{self.name}: {what}", actual, **bound)

    def skip(self, what: str) -> None:
        self.stage.record.note("skipped", text=f"{self.name}: {what}")

    def close(self) -> None:
        for replica in self._replicas:
            replica.kill(replica.processes())


Case = Callable[[Scene], None]


def _play(stage: Stage, case: Case) -> None:
    scene = Scene(stage, case.__name__.replace("_", "-"))
    try:
        case(scene)
    finally:
        scene.close()


def play_cases(stage: Stage, cases: Sequence[Case]) -> None:
    with ThreadPoolExecutor(CASES_AT_ONCE) as pool:
        list(pool.map(lambda case: stage.start(partial(_play, stage, case)).join(), cases))
