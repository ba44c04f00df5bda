"""What clients do. Each write records the tokens that its branch showed."""

import json
import time
from contextlib import ExitStack, suppress
from random import Random

from checks.harness import clients
from checks.harness.replica import Replica
from checks.harness.sides import (
    FACES,
    ByHttp,
    Gone,
    Refused,
    command,
    encoded,
    key_of,
    member,
    request,
    sides_in,
)
from checks.record import Event, Json
from checks.turmoil.fleet import OUT_OF_DEPOTS_REACH, Fleet
from checks.turmoil.registers import GROUP_SIZES, RECORDS, SHARED, name_of, new_mark, token

ACTIONS = {
    "write": 22,
    "count": 8,
    "write_own": 14,
    "write_group": 6,
    "write_bulk": 1.2,
    "write_large": 0.2,
    "read": 8,
    "resolve": 3,
    "undo": 4,
    "commit": 5,
    "revert": 4,
    "branch": 2,
    "adopt": 1.5,
    "export": 2,
    "tag": 1,
    "collect": 3,
    "verify": 0.5,
    "sync": 1.5,
    "bundle": 1.5,
    "wait": 1.5,
}
"""How often each method of `Crew` is called."""

NOT_ON_DEVICES = ("write_group", "write_large", "read", "adopt")
BULK_WRITERS = ("depot-2", "van-2", "van-6")
LARGE_VALUES = 6


class Crew:
    """One client of a replica."""

    def __init__(self, fleet: Fleet, replica: Replica, number: int, chance: Random) -> None:
        self.fleet, self.replica, self.number, self.chance = fleet, replica, number, chance
        self.faces = [FACES[name](replica) for name in fleet.stage.options.faces]
        self.http = ByHttp(replica)
        self.scanners = [face for face in self.faces if face.name == "python"] + [self.http]
        self.writers = fleet.posts[replica].writers
        emphasis = fleet.stage.random("actions")
        left_out = () if replica.is_whole else NOT_ON_DEVICES
        self.weights = [
            weight * emphasis.choice([0.3, 1, 1, 2]) * (action not in left_out)
            for action, weight in ACTIONS.items()
        ]

    def step(self) -> None:
        with self.fleet.tolerating(self.replica):
            getattr(self, self.chance.choices(list(ACTIONS), self.weights)[0])()

    def _run(self, *arguments: object, data: bytes = b"") -> list[Json]:
        return command(self.replica, *arguments, data=data)

    def _keys(self, count: int) -> list[bytes]:
        """A few keys are far more likely than the rest."""
        pool = self.chance.choice([SHARED, SHARED, RECORDS])
        return sorted(
            {pool[int(len(pool) * self.chance.random() ** 2.5) * 7 % len(pool)] for _ in range(count)}
        )

    def _swap(self, keys: list[bytes], may_delete: bool = True) -> Event:
        face = self.chance.choice(self.faces)
        view = self.fleet.get(face, keys)
        edits, puts = self.fleet.registers.plan(self.chance, view.states, may_delete)
        in_conflict = any(len(sides) > 1 for sides in view.states.values())
        # The command line saves several keys by an import, which joins a conflict and is not refused.
        plain = in_conflict and self.chance.random() < 0.15 and (face.name != "cli" or len(keys) == 1)
        how = {"puts": puts, "guarded": True, "plain_on_conflict": plain}
        with self.fleet.recording("write", self.replica, face.name, **how) as write:
            face.save(edits, view, resolve=in_conflict and not plain)
        return write

    def _some_keys(self) -> list[bytes]:
        return self._keys(self.chance.choice([1, 1, 1, 2, 4]))

    def write(self) -> None:
        with self.writers.held():
            self._swap(self._some_keys())

    def count(self) -> None:
        with self.writers.held():
            self._swap([f"c/{self.replica.name}".encode()])

    def write_large(self) -> None:
        if next(self.fleet.large_values) < LARGE_VALUES:
            with self.writers.held():
                self._swap([b"large/%d" % self.chance.randrange(2)])

    def write_own(self) -> None:
        """A save with no guard, to a key that only this client writes."""
        face = self.chance.choice(self.faces)
        key = f"o/{self.replica.name}/{self.number}/{int(self.chance.paretovariate(0.5)) % 500}".encode()
        with self.writers.held():
            states = self.fleet.get(face, [key]).states
            edits, puts = self.fleet.registers.plan(self.chance, states)
            with self.fleet.recording("write", self.replica, face.name, puts=puts, blind=True):
                face.save(edits, None, resolve=len(states[key]) > 1)

    def write_group(self, kind: str = "g") -> None:
        chance, registers, blind = self.chance, self.fleet.registers, kind == "bulk"
        owner = self.replica if blind or chance.random() < 0.5 else chance.choice(self.fleet.replicas[2:5])
        group, alone, face = f"{kind}/{owner.name}", chance.random() < 0.4, chance.choice(self.faces)
        with self.writers.held(alone):
            if alone:
                self._run("commit")
            view = self.fleet.scan(chance.choice(self.scanners), f"{group}/")
            mark = None if view.states and chance.random() < 0.25 else new_mark(chance)
            edits = {
                f"{group}/{index:06}".encode(): registers.group_value(mark, index) if mark else None
                for index in range(GROUP_SIZES[kind])
            }
            puts = {group: {"value": mark, "saw": registers.read(view.states)[0].get(group, [None])}}
            how = {"puts": puts, "blind": blind, "guarded": not blind}
            with self.fleet.recording("write", self.replica, face.name, **how) as write:
                face.save(edits, None if blind else view, resolve=True)
            if alone and (commit := self._run("commit")[-1]["commit"]):
                self.fleet.revertible.append(made := (write.sent["id"], commit, self.replica))
                if blind and chance.random() < 0.6:
                    time.sleep(chance.uniform(0, 3))
                    self._revert(made)

    def write_bulk(self) -> None:
        # Under review, `features.review` makes the bulk edits, so that it can tell which must be held.
        if self.replica.name in BULK_WRITERS and self.number == 0 and not self.fleet.plot.has_review:
            self.write_group("bulk")

    def read(self) -> None:
        prefix = self.chance.choice(
            ["s/", "r/", "g/", "g/", "c/"] * 4 + [f"bulk/{self.chance.choice(BULK_WRITERS)}/"]
        )
        self.fleet.scan(self.chance.choice(self.scanners), prefix, self.chance.choice([None, None, "main"]))

    def resolve(self) -> None:
        with self.writers.held():
            view = self.fleet.scan(self.http, "s/")
            for key, sides in [item for item in view.states.items() if len(item[1]) > 1][:1]:
                side, tokens = self.chance.randrange(len(sides)), [token(side) for side in sides]
                puts = {name_of(key): {"value": tokens[side], "saw": tokens}}
                with self.fleet.recording("write", self.replica, puts=puts, keeps_a_side=True):
                    self._run("resolve", "--base64", encoded(key), "--side", side + 1, "--expect", view.stamp)

    def _undo(self, write: Event, *guard: object) -> None:
        """It is refused if mainline already has the write."""
        with (
            self.fleet.tolerating(self.replica, "invalid"),
            self.fleet.recording("withdraw", self.replica, of=write.sent["id"]),
        ):
            self._run("undo", *guard)

    def undo(self) -> None:
        with self.writers.held(alone=True):
            write = self._swap(keys := self._some_keys())
            if self.chance.random() < 0.5:
                self._run("commit")
            time.sleep(self.chance.choice([0, 0, 0.3]))
            # The save may have come by another interface.
            self._undo(write, "--expect", self._run("root")[0]["stamp"])
            self.fleet.get(self.http, keys[:1])

    def commit(self) -> None:
        with self.writers.held(alone=True):
            self._run("commit")
            write = self._swap(self._some_keys(), may_delete=False).sent["id"]
            if commit := self._run("commit", "-m", f"write {write}")[-1]["commit"]:
                self.fleet.revertible.append((write, commit, self.replica))

    def revert(self) -> None:
        if choices := [
            it for it in self.fleet.revertible[-12:] if it[2] is self.replica or self.replica.is_depot
        ]:
            with self.writers.held():
                self._revert(self.chance.choice(choices))

    def _revert(self, made: tuple[int, str, Replica]) -> None:
        try:
            self.fleet.revertible.remove(made)
        except ValueError:
            return
        write, commit, _author = made
        with self.fleet.tolerating(self.replica, "invalid", "not_found"):
            with self.fleet.recording("withdraw", self.replica, of=write, commit=commit):
                self._run("revert", commit)
            if self.chance.random() < 0.4:
                with self.fleet.recording("pick", self.replica, of=write):
                    self._run("cherry-pick", commit)

    def branch(self) -> None:
        name, face = f"side{next(self.fleet.numbers)}", self.chance.choice(self.faces)
        asked = self.fleet.record.now()
        self._run("branch", name)
        how = {"branch": name, "forked": [asked, self.fleet.record.now()]}
        view = self.fleet.get(face, self._keys(2), at=name)
        edits, puts = self.fleet.registers.plan(self.chance, view.states)
        undoes = self.chance.random() < 0.3
        with ExitStack() as held:
            with self.fleet.recording("write", self.replica, face.name, puts=puts, **how) as write:
                face.save(edits, view, resolve=True, branch=name)
                time.sleep(self.chance.uniform(0, 2))
                held.enter_context(self.writers.held(alone=undoes))
                write.sent["merged_after"] = self.fleet.record.now()
                self._run("merge", name)
            if undoes:
                self._undo(write)
        with self.fleet.recording("drop_branch", self.replica, branch=name):
            self._run("branch", "-d", name)

    def adopt(self) -> None:
        if not self.replica.is_depot:
            other = self.chance.choice([van for van in self.fleet.vans if van is not self.replica])
            with (
                self.writers.held(),
                self.fleet.tolerating(self.replica, "invalid", "not_found", "peer"),
                self.fleet.recording("adopt", self.replica),
            ):
                self._run("merge", f"crew/{other.name}")

    def export(self) -> None:
        """Exports, lets the fleet move on, edits one row, and imports the file."""
        path = self.fleet.scratch("export.jsonl")
        self._run("export", "--prefix", "s/", "-o", path)
        rows = [json.loads(line) for line in path.read_bytes().split(b"\n") if line]
        time.sleep(self.chance.uniform(0, 2))
        if keyed := [row for row in rows if key_of(row)]:
            row, typed = self.chance.choice(keyed), f"typed {new_mark(self.chance)}"
            puts = {
                name_of(key_of(row)): {"value": token(typed.encode()), "saw": [token(member(row, "value"))]}
            }
            row.pop("value_base64", None)
            row["value"] = typed
            path.write_text("".join(json.dumps(row) + "\n" for row in rows))
            with self.writers.held(), self.fleet.tolerating(self.replica, "invalid"):
                with self.fleet.recording("write", self.replica, puts=puts, may_join=True):
                    report = self._run(
                        "import", path, *self.chance.choice([[], ["--replace", "--prefix=s/"]])
                    )[-1]
                edits = report["added"] + report["changed"] + report["deleted"]
                self.fleet.record.claim(f"one edited row is one edit: {report}", edits, at_most=1)
        path.unlink()

    def tag(self) -> None:
        """A tag reads the same for good, and scans, diffs, pages and counts of it agree."""
        content, stem = self.fleet.content, f"t{self.number}-"
        tags = [row["tag"] for row in self._run("tag") if row["tag"].startswith(stem)]
        if len(tags) > 2:
            self._run("tag", "-d", tags.pop(self.chance.randrange(len(tags))))
        tags.append(f"{stem}{next(self.fleet.numbers)}")
        self._run("tag", tags[-1], *self.chance.choice([[], ["main"]]))
        scans = [self.chance.choice(self.scanners).scan(b"s/", tag).states for tag in tags]
        for tag, states in zip(tags, scans, strict=True):
            content(f"tag {tag}", self.replica.name, states)
        old, new, name = scans[0], scans[-1], f"changes from {tags[0]} to {tags[-1]}"
        changed = {key: new.get(key, [None]) for key in old | new if old.get(key) != new.get(key)}
        content(name, "two scans", changed)
        lines = [it for it in self._run("diff", tags[0], tags[-1], "--prefix=s/") if key_of(it) in changed]
        content(
            name, "diff", {key_of(it): sides_in(it) if "sides" in it else [member(it, "new")] for it in lines}
        )
        reverse, paged = self.chance.random() < 0.5, list[bytes]()
        query = {"at": tags[-1], "prefix": "s/", "limit": 17, "reverse": str(reverse).lower(), "keys": "true"}
        while page := request(self.replica, "GET", "scan", query | {"after": paged[-1] if paged else None})[
            "lines"
        ]:
            paged += map(key_of, page)
        count = self._run("count", tags[-1], "--prefix=s/")[0]["count"]
        content(f"keys of {tags[-1]}", "a scan", {len(new): sorted(new, reverse=reverse)})
        content(f"keys of {tags[-1]}", "pages and a count", {count: paged})

    def collect(self) -> None:
        self._run("gc")

    def verify(self) -> None:
        self._run("verify")

    def sync(self) -> None:
        reach = self.fleet.vans if self.replica.name in OUT_OF_DEPOTS_REACH else self.fleet.replicas
        peer = self.chance.choice([it for it in reach if it is not self.replica])
        with self.fleet.tolerating(self.replica, "peer", "waiting", "refused"):
            self._run("sync", self.fleet.links[self.replica.name, peer.name].address)

    def bundle(self) -> None:
        other = self.chance.choice([it for it in self.fleet.replicas if it is not self.replica])
        out, back, on_the_way = (
            self.fleet.scratch("out"),
            self.fleet.scratch("back"),
            self.fleet.bundles_on_the_way,
        )
        with self.fleet.tolerating(self.replica, "refused", "invalid", "not_found", "waiting"):
            if on_the_way and self.chance.random() < 0.3:
                self._run("bundle", "apply", "-", data=self.chance.choice(on_the_way))
                return
            self._run("bundle", "create", out, "--commits")
            on_the_way[:] = [*on_the_way[-9:], out.read_bytes()]
            if self.fleet.posts[other].in_trouble.acquire(blocking=False):
                try:
                    command(other, "bundle", "apply", out)
                    command(other, "bundle", "create", back, "--reply-to", out)
                finally:
                    self.fleet.posts[other].in_trouble.release()
                time.sleep(self.chance.uniform(0, 1))
                self._run("bundle", "apply", back)
        for path in (out, back):
            path.unlink(missing_ok=True)

    def wait(self, timeout: float = 3) -> None:
        if self.replica.is_depot:
            return
        goal, asked, depots_had = self.chance.choice(["delivered", "current"]), self.fleet.record.now(), 0
        if goal == "current":
            with suppress(Gone, Refused):
                statuses = [request(depot, "GET", "status", {}) for depot in self.fleet.depots]
                depots_had = min(status["mainline"]["commits"] for status in statuses)
        client = self.chance.choice([clients.CommandLine, clients.Http])(self.replica)
        wait = client.wait(goal, timeout, self.fleet.depots[0])
        if wait.ok and goal == "current":
            has = self._run("status")[0]["mainline"]["commits"]
            self.fleet.record.note(
                "current", self.replica.name, during=[asked, wait.end], has=has, depots_had=depots_had
            )
            self.fleet.scan(self.http, f"o/{self.replica.name}", "main", floor=wait.start)
