"""Crews' commands as short lines of text, such as `v1 put K B; v1 sync`, run on a fleet with one depot."""

import json
from pathlib import Path

from checks.harness.replica import Replica
from checks.harness.stage import Stage
from checks.record import Json


def _value(row: Json) -> str:
    return str(row.get("value", "-"))


class Crews:
    """`d` is the depot, `v1` to `v3` are vans, and `v1/t` is a local branch."""

    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self.depot = stage.found()
        self.depot.serve()
        self.vans = {f"v{number}": stage.join(self.depot, f"van-{number}") for number in (1, 2, 3)}
        self.key = ""
        """What `K` stands for."""
        self.commit = ""
        """What `LAST` stands for: the commit that the last `commit` made."""
        self._spares: dict[Replica, tuple[tuple[Path, float], str]] = {}

    def play(self, steps: str) -> None:
        for step in steps.split(";"):
            self.take(*step.split())

    def take(self, place: str, verb: str, *words: str) -> None:
        """A verb that has no meaning here is a command of `larch`."""
        name, _, branch = place.partition("/")
        replica, on_branch = self.vans.get(name, self.depot), ["-b", branch] if branch else []
        arguments = [{"K": self.key, "LAST": self.commit}.get(word, word) for word in words]
        match verb, *arguments:
            case ["sync"]:
                replica.must("sync", f"127.0.0.1:{self.depot.port}")
            case ["send", peer]:
                self._carry(replica, self.vans.get(peer, self.depot), "--commits")
            case ["load"]:
                self._carry(self.depot, replica, "--whole")
            case ["backup"]:
                now = self.stage.record.now()
                path = self.stage.directory / f"backup-{now:.4f}"
                replica.must("backup", str(path))
                self._spares[replica] = ((path, now), "backup")
            case ["raw" | "image" as how]:
                self._spares[replica] = (replica.copy(), how)
            case ["restore"]:
                replica.restore(*self._spares.pop(replica))
            case ["row", key, value]:
                replica.must(
                    *on_branch,
                    "import",
                    "-",
                    "--overwrite",
                    data=json.dumps({"key": key, "value": value}).encode(),
                )
            case ["refuses", *command]:
                outcome, _ = replica.execute([*on_branch, *command])
                self.stage.record.claim(f"{place} refuses {command}", outcome, among=["conflict", "invalid"])
            case ["marks", key]:
                marks = [row.get("provisional") for row in replica.must(*on_branch, "scan", "--prefix", key)]
                self.stage.record.claim(f"{place} marks {key} provisional", marks, equals=[True])
            case ["commit", *options]:
                made = replica.must(*on_branch, "commit", *options)
                self.commit = next((row["commit"] for row in made if row.get("commit")), "")
            case _:
                replica.must(*on_branch, verb, *arguments)

    def _carry(self, maker: Replica, taker: Replica, scope: str) -> None:
        path = self.stage.directory / f"{self.stage.record.now():.4f}.bundle"
        maker.must("bundle", "create", str(path), scope)
        taker.must("bundle", "apply", str(path))

    def shown(self, name: str) -> list[str]:
        """The value of `K` on a default branch, or its sides. Absence is `-`."""
        replica = self.vans.get(name, self.depot)
        if conflicts := replica.must("conflicts", "--prefix", self.key):
            return sorted(map(_value, conflicts[0]["sides"]))
        return [_value(row) for row in replica.must("scan", "--prefix", self.key)] or ["-"]

    def gather(self) -> None:
        """Brings all the vans' work to mainline, and mainline to all the vans."""
        self.play("d integrate; v1 sync; v2 sync; v3 sync; v1 sync; v2 sync")
        self.stage.observe_mainline(self.depot)
