"""Crews make enough commits for a depot to pack them and keep running totals.

History must then read the same after an upgrade of the `--older` replicas, in a backup, on a new depot and on
a restored one. Making the commits takes minutes on a slow disk, so this is not part of the usual run.
"""

import sys
import time
from collections import Counter
from functools import partial

from checks.harness.clients import Http
from checks.harness.metrics import metrics
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually, for_each
from checks.harness.values import as_lines, stamp_of
from checks.record import Json
from checks.run import play_alone

SPELLS = 4
COMMITS_IN_A_SPELL = 1400
"""By each van."""

KEYS = 300
TOTALS = ("commits", "added_keys", "changed_keys", "deleted_keys")
SAME_EVERYWHERE = (
    "commit",
    "author",
    "time",
    "message",
    "edits",
    "added",
    "deleted",
    "key",
    "value",
    "old",
    "new",
)

Answers = dict[tuple[str, ...], list[Json]]


class Crew:
    """It writes only its own keys, so it knows what each commit adds, changes and deletes."""

    def __init__(self, stage: Stage, van: Replica) -> None:
        self.van, self.random = van, stage.random(van.name)
        self.rows: dict[str, str | None] = {}
        self.totals = Counter[str]()
        self.commits: list[str] = []

    def commit(self) -> None:
        edits: dict[str, str | None] = {}
        for number in self.random.sample(range(KEYS), self.random.choices([1, 4, KEYS], [300, 100, 1])[0]):
            key = f"{self.van.name}/{number}"
            change = self.random.choice(["changed", "changed", "deleted"]) if self.rows.get(key) else "added"
            edits[key] = None if change == "deleted" else str(len(self.commits))
            self.totals[f"{change}_keys"] += 1
        lines = as_lines(edits, self.random.choices([20, 3000], [100, 1])[0])
        for operation, body in (("save", lines), ("commit", None)):
            outcome, answer = Http(self.van).request("POST", operation, {}, body)
            assert outcome == "ok", answer
        self.rows |= edits
        self.totals["commits"] += 1
        # The server may have sealed the save first.
        self.commits.append(
            answer["commit"] or self.van.must("log", "-n1", "--author", self.van.name)[0]["commit"]
        )

    def work(self, commits: int) -> None:
        for _ in range(commits):
            self.commit()


class LongHistory:
    def __init__(self, stage: Stage) -> None:
        self.stage, self.claim, self.random = stage, stage.record.claim, stage.random("questions")
        self.depot = stage.found()
        # A crew's many deletions would be held. Larch 0.2 has no such command, and holds nothing.
        self.depot.execute(["policy", "--off"])
        self.depot.serve()
        self.vans = [stage.join(self.depot, f"van-{number}") for number in range(stage.options.vans)]
        self.crews = [Crew(stage, van) for van in self.vans]
        self.send_vans_to(self.depot)

    def send_vans_to(self, depot: Replica) -> None:
        for van in self.vans:
            van.peers = [self.stage.link(van, depot).address]
            self.restart(van)

    def restart(self, replica: Replica) -> None:
        replica.stop()
        replica.serve()

    def work(self, depot: Replica, commits: int) -> None:
        self.stage.repeat(depot, partial(self.restart, depot), 2)
        self.stage.repeat(depot, partial(depot.run, "gc"), 1.3)
        for_each(lambda crew: crew.work(commits), self.crews)
        self.stage.rest()
        self.judge_the_present(depot)

    def judge_the_present(self, depot: Replica) -> None:
        self.claim(
            "the fleet agrees", eventually(lambda: self.stage.agreed([depot, *self.vans])), equals=True
        )
        saved = {key: stamp for crew in self.crews for key, stamp in crew.rows.items() if stamp}
        shown = {row["key"]: stamp_of(row) for row in depot.must("scan")}
        self.claim(f"{depot.name} has what the crews saved", shown == saved, equals=True)
        right = [sum(crew.totals[name] for crew in self.crews) for name in TOTALS]
        for replica in (depot, self.vans[0]):
            if replica.program == self.stage.options.program:
                told = metrics(replica)
                self.claim(
                    f"{replica.name}'s totals", [told[f"tonight_{name}"] for name in TOTALS], equals=right
                )

    def questions(self) -> list[tuple[str, ...]]:
        commits = [commit for crew in self.crews for commit in self.random.sample(crew.commits, 8)]
        keys = [key for crew in self.crews for key in self.random.sample(sorted(crew.rows), 4)]
        listings = [("log",), ("log", "--author", self.vans[0].name), *(("history", key) for key in keys)]
        return [*((*it, "-n", "1000000") for it in listings), *(("show", commit) for commit in commits)]

    def ask(self, replica: Replica, question: tuple[str, ...]) -> list[Json]:
        rows = [{name: row.get(name) for name in SAME_EVERYWHERE} for row in replica.must(*question)]
        return sorted(rows, key=str)

    def answers(self, replica: Replica) -> Answers:
        return {question: self.ask(replica, question) for question in self.questions()}

    def judge_the_past(self, replica: Replica, right: Answers, when: str) -> None:
        wrong = [" ".join(it) for it, answer in right.items() if self.ask(replica, it) != answer]
        self.claim(f"what {replica.name} answers differently {when}", wrong, equals=[])
        replica.run("verify")

    def play(self) -> None:
        stage, depot, dates = self.stage, self.depot, dict[str, list[Json]]()
        for _ in range(SPELLS):
            self.work(depot, COMMITS_IN_A_SPELL)
            time.sleep(1)
            dates[time.strftime("main@%Y-%m-%dT%H:%M:%SZ", time.gmtime())] = depot.must("scan")
            time.sleep(1)
        past, backup = self.answers(depot), stage.replica("depot-backup")
        copy = (backup.directory, stage.record.now())
        depot.must("backup", str(backup.directory))
        for replica in (depot, backup, self.vans[0]):
            replica.program = stage.options.program
        for_each(self.restart, [depot, self.vans[0]])
        self.judge_the_past(depot, past, "after a restart")
        self.judge_the_past(backup, past, "from its original")
        self.judge_the_present(depot)

        successor = stage.join(depot, "depot-2")
        successor.peers = [stage.link(successor, depot, rate=100_000).address]
        for _ in range(5):
            self.restart(successor)
            for question in self.random.sample(list(past), 10):
                if successor.execute(question)[0] != "not_found":
                    is_right = self.ask(successor, question) == past[question]
                    self.claim(f"{question} is right while history is to come", is_right, equals=True)
            successor.run("gc")
        successor.peers = []
        self.restart(successor)
        stage.sync(depot, successor)
        self.judge_the_past(successor, past, "after the retiring depot's last sync")
        for date, rows in dates.items():
            for replica in [depot] if stage.options.older else [depot, successor]:
                self.claim(f"{replica.name} reads {date}", replica.must("scan", date) == rows, equals=True)
        depot.run("gc")
        self.judge_the_past(depot, past, "after a collection")
        depot.stop()
        self.send_vans_to(successor)
        self.work(successor, COMMITS_IN_A_SPELL)

        past = self.answers(successor)
        depot.restore(copy, "backup")
        stage.read_token(depot)
        depot.peers = [stage.link(depot, successor).address]
        depot.serve()
        self.judge_the_present(depot)
        self.judge_the_past(depot, past, "after its restore")


if __name__ == "__main__":
    sys.exit(play_alone("long_history", lambda stage: LongHistory(stage).play(), __doc__))
