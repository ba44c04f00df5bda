"""Programs keep a copy of a van's branch by watching it. They stop after each move, and resume by cursor."""

import itertools
import time
from functools import partial

from checks.harness import faults
from checks.harness.clients import Client, CommandLine
from checks.harness.replica import PATIENCE, Replica
from checks.harness.stage import Stage
from checks.harness.watching import next_move, sides_of

LEAST_ROUNDS = 6
MARK = "watched/mark"


class Watcher:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.cursor: str | None = None
        self.quiet_conflicts = 0

    def follow(self, mark: str) -> None:
        """Takes moves until one brings the mark, or the cursor expires."""
        deadline = time.monotonic() + PATIENCE
        while self.cursor:
            if time.monotonic() > deadline:
                raise RuntimeError(f"the watch through {self.client.face} never reported {mark}")
            move = next_move(self.client, self.cursor)
            if move.ok:
                self.cursor, changes = move.got["cursor"], move.got["changes"]
                self.quiet_conflicts += sum(len(sides) > 1 and old in sides for _key, old, sides in changes)
                if any(sides == [mark] for _key, _old, sides in changes):
                    return
            elif move.outcome == "expired":
                self.cursor = None
            else:
                time.sleep(0.05)

    def look(self) -> None:
        """Reads the branch directly. A watcher with no cursor starts from there."""
        van = self.client.replica
        with van.record.timing(van.event("look", self.client.face)) as event:
            rows = van.must("scan") + van.must("conflicts")
            event.got = {"sides": {row["key"]: sides_of(row) for row in rows}}
        self.cursor = self.cursor or van.must("root")[0]["stamp"]


class Crews:
    def __init__(self, stage: Stage, depot: Replica, van: Replica, rival: Replica) -> None:
        self.stage, self.depot, self.van, self.rival = stage, depot, van, rival
        self.random = stage.random("crews")
        self.stamps = (f"s{number}" for number in itertools.count())

    def write(self) -> None:
        """Adds, changes and deletes keys. A few values recur, so that keys change and change back."""
        values = [None, "a", "b", next(self.stamps)]
        rows = {f"watched/own/{self.random.randrange(8)}": self.random.choice(values) for _ in range(3)}
        CommandLine(self.van).save(rows)

    def write_shared(self, van: Replica) -> None:
        CommandLine(van).save(
            {f"watched/shared/{n}": next(self.stamps) for n in self.random.sample(range(6), 4)}
        )

    def clash(self) -> None:
        """Opens, widens and settles conflicts."""
        self.write_shared(self.rival)
        self.stage.sync(self.rival, self.depot)
        self.stage.sync(self.van, self.depot)

    def work(self) -> None:
        steps = [self.write] * 5 + [self.clash] * 2 + [lambda: self.write_shared(self.van)] * 2
        steps += [self.commit, lambda: faults.kill(self.van, self.random)]
        self.random.shuffle(steps)
        for step in steps:
            step()

    def commit(self) -> None:
        self.van.run("commit")


def run(stage: Stage) -> None:
    depot = stage.found()
    depot.serve()
    van, rival = stage.join(depot, "van-1"), stage.join(depot, "van-2")
    van.serve()
    crews = Crews(stage, depot, van, rival)
    watchers = [Watcher(client) for client in stage.clients(van)]
    deadline = time.monotonic() + stage.options.seconds
    for number in itertools.count():
        for watcher in watchers:
            watcher.look()
        if number >= LEAST_ROUNDS and time.monotonic() > deadline:
            break
        # In turn the watchers keep up, are away, and are away during a collection.
        mark, is_away = f"mark{number}", number % 3 > 0
        if is_away:
            crews.work()
        if number % 3 == 2:
            van.run("gc")
        threads = [stage.start(partial(watcher.follow, mark)) for watcher in watchers]
        if not is_away:
            crews.work()
        CommandLine(van).save({MARK: mark})
        for thread in threads:
            thread.join()
    least = min(watcher.quiet_conflicts for watcher in watchers)
    stage.record.claim("each watcher meets conflicts that keep the old value as a side", least, at_least=1)
    for each in (van, rival, van):
        stage.sync(each, depot)
    stage.conclude([depot, van, rival])
