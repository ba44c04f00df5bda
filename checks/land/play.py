"""Plays a story, with the package larchdb and the program in `$LARCH`."""

import json
import os
import random
import re
import subprocess
import tempfile
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import combinations
from pathlib import Path
from typing import Any, NamedTuple

import larchdb

from checks.land.files import File, read_feature, ring
from checks.land.rule import (
    Act,
    Breach,
    Lot,
    View,
    dropped,
    facts,
    is_newest,
    judge,
    judge_taking_back,
    judge_twins,
    judge_verify,
    land_of,
    number,
)
from checks.land.stories import EDITS, Step, Story, plan

WARNING = re.compile(r"\b(holes?|leftovers?|covered twice|under no (key|lot)|drops|dropped)\b", re.IGNORECASE)


class Save(NamedTuple):
    acts: list[Act]
    before: View


@dataclass
class Member:
    name: str
    replica: larchdb.Replica
    knows: set[Act]
    files: dict[str, File] = field(default_factory=dict)
    undoable: list[Save] = field(default_factory=list)
    uncommitted: list[Save] = field(default_factory=list)
    last_commit: str | None = ""  # None if the story cannot tell which saves the next commit will hold.

    def newest_commit(self) -> str:
        return next((it.id for it in self.replica.branch().log() if it.author == self.name), "")

    def view(self) -> View:
        now = self.replica.branch().snapshot()
        conflicts = {
            it.key.decode(): [
                s.value and (s.value.decode() if b"\1" in it.key else read_feature(json.loads(s.value)))
                for s in it.sides
            ]
            for it in now.conflicts()
        }
        records = {key.decode(): value for key, value in now.items() if b"\1" not in key}
        return View(
            {key: read_feature(json.loads(value)) for key, value in records.items() if key not in conflicts},
            conflicts,
        )


class Play:
    """One run of a story. It notes what each user did and saw, and has the office judged after each step."""

    def __init__(self, story: Story, folder: Path) -> None:
        self.story, self.folder, self.log, self.counts = story, folder, list[str](), Counter[str]()
        self.commits, self.verb = dict[str, tuple[str, list[Save]]](), ""
        lots = {
            str(11 + i): Lot(range(4 * i, 4 * i + 4), f"First{11 + i}", ["meadow", "orchard"][i % 2])
            for i in range(5)
        }
        first = {Act(set(lot.cells), {key}, set(), facts(lot, lot.cells)) for key, lot in lots.items()}
        self.office = Member("office", larchdb.init(folder / "office", "office"), first)
        self.office.replica.set_merges_fields(story.by_field)
        self.office.replica.branch().update(self.records(lots))
        self.commit(self.office, True)
        self.server, self.members = self.office.replica.serve("127.0.0.1:0"), {"office": self.office}
        for name in sorted({step.who for step in story.steps} - {"office"}):
            van = larchdb.clone(self.server.address, folder / name, self.office.replica.invite(name))
            self.members[name] = Member(name, van, set(first))

    def records(self, lots: dict[str, Lot]) -> dict[str, str]:
        def record(key: str, lot: Lot) -> str:
            ground = {} if self.story.outlines else {"ground": f"{lot.cells.start} to {lot.cells.stop}"}
            geometry = {"type": "Polygon", "coordinates": [ring(lot)]} if self.story.outlines else None
            feature = {
                "type": "Feature",
                "geometry": geometry,
                "properties": {"lot": key, "owner": lot.owner, "use": lot.use, **ground},
            }
            return json.dumps(feature, sort_keys=True, separators=(",", ":"))

        return {key: record(key, lot) for key, lot in lots.items()}

    def attempt(self, who: Member, words: str, acts: list[Act], call: Callable[[], Any] | list[str]) -> bool:
        """Runs a call or a command. Unless that is refused, its acts count from now on."""
        before, refusal = who.view(), ""
        if callable(call):
            try:
                said = "\n".join(getattr(call(), "notes", []))
            except (
                larchdb.InvalidError,
                larchdb.ConflictError,
                larchdb.RefusedError,
                larchdb.NotFoundError,
            ) as error:
                said = refusal = str(error)
        else:
            line = [os.environ["LARCH"], "-C", str(self.folder / who.name), *call]
            done = subprocess.run(line, capture_output=True, text=True, timeout=120, check=False)
            said = (done.stdout + done.stderr).strip()
            refusal = said if done.returncode else ""
            if done.returncode not in (0, 3, 4, 6, 10):
                raise Breach("0 a command fails", f"{words} exits with {done.returncode}: {said}")
        self.log.append(
            f"{who.name}: {words}" + (f"  (REFUSED: {refusal.splitlines()[0][:120]})" if refusal else "")
        )
        warned = {
            key for line in said.splitlines() if WARNING.search(line) for key in re.findall(r"\b\d+\b", line)
        }
        self.counts.update(commands=1, refusals=bool(refusal or warned))
        if refusal and who.view() != before:
            raise Breach("0 a refusal changes lots", refusal)
        for act in acts if not refusal else []:
            act.warned = warned
            who.knows.add(act)
        return not refusal

    def save(self, who: Member, words: str, acts: list[Act], call: Callable[[], Any] | list[str]) -> bool:
        save = Save(acts, who.view())
        if is_saved := self.attempt(who, words, acts, call):
            who.uncommitted.append(save)
            who.undoable = [*who.undoable, save] if who.view() != save.before else []
        return is_saved

    def commit(self, who: Member, is_implied: bool = False) -> None:
        is_whole, made = who.last_commit == who.newest_commit(), who.replica.branch().commit()
        if made and is_whole and who.uncommitted:
            self.commits[made] = who.name, who.uncommitted
        self.log += [f"{who.name}: commit"] if made and not is_implied else []
        who.uncommitted, who.last_commit = [], who.newest_commit()

    def sync(self, who: Member) -> None:
        self.commit(who, True)
        self.log.append(f"{who.name}: sync")
        if not any(
            who.replica.sync(self.server.address) and who.view() == self.office.view() for _ in range(5)
        ):
            raise Breach("0 a van and the office differ", str(who.view()))
        self.office.knows |= who.knows
        who.knows, who.undoable, who.last_commit = set(self.office.knows), [], who.newest_commit()

    def edit(self, who: Member, step: Step) -> None:
        branch, path = who.replica.branch(), self.folder / f"{who.name}-{step.id}" / f"work.{step.how}"
        if step.how != "direct" and step.how not in who.files:
            path.parent.mkdir()
            _ = branch.checkout(path, key="lot") if step.how == "gpkg" else who.replica.export(path)
            who.files[step.how] = File(path, set(who.knows), who.view())
            self.log.append(f"{who.name}: {'checkout' if step.how == 'gpkg' else 'export -o'} {path.name}")
        file = who.files.get(step.how)
        lots, saw, view = (
            (file.lots(), file.saw | set(file.acts), file.disputed)
            if file
            else (who.view().lots, set(who.knows), who.view())
        )
        lowest = {"all": 11, "own": 20 * int(who.name[-1]), "fresh": 100 + 2 * step.id}[self.story.numbers]
        free = [str(n) for n in range(lowest, 400) if str(n) not in {*lots, *map(number, view.conflicts)}]
        if not (change := plan(step, lots, free)):
            return
        old, new = {key: lots[key] for key in change[0]}, change[1]
        cells = {cell for lot in [*old.values(), *new.values()] for cell in lot.cells}
        if cells & land_of(view.conflicts, saw) or any(
            cells & set(lots[key].cells) for key in lots.keys() - old
        ):
            return  # A crew leaves alone what it sees to be in dispute.
        was, now = ({fact for lot in it.values() for fact in facts(lot, lot.cells)} for it in (old, new))
        act = Act(cells, {*old, *new}, saw, now - was if new else facts(None, cells))
        words = f"{step.verb} {' '.join(old)}" + "".join(
            f"{',' if i else ' ->'} {key} {new[key]}" for i, key in enumerate(new)
        )
        if not file:
            if old and new and step.verb not in ("sell", "plant"):
                self.save(
                    who,
                    f"{words}, by supersede",
                    [act],
                    lambda: branch.supersede(list(old), self.records(new)),
                )
            else:
                self.save(who, words, [act], lambda: branch.save({**dict.fromkeys(old), **self.records(new)}))
        elif file.edit(old, new, self.story.outlines):
            file.acts.append(act)
            self.log.append(f"{who.name}: in {file.path.name}, {words}")

    def checkin(self, who: Member) -> None:
        branch = who.replica.branch()
        for how, file in sorted(who.files.items()):
            del who.files[how]
            if how == "geojson":
                self.save(
                    who,
                    "import work.geojson --key lot --replace",
                    file.acts,
                    partial(branch.import_file, file.path, key="lot", replace=True),
                )
            elif self.save(who, "checkin work.gpkg", file.acts, partial(branch.checkin, file.path)):
                who.files[how] = File(file.path, set(who.knows), who.view())

    def send(self, who: Member, is_sync_first: bool) -> None:
        if any(file.acts for file in who.files.values()):
            self.commit(who)
            self.counts["sends"] += 1
            if is_sync_first != self.story.flipped:
                self.sync(who)
            self.checkin(who)
        who.files.clear()
        self.sync(who)

    def take_back(self, who: Member, words: str, saves: list[Save], command: list[str]) -> bool:
        acts, now = [act for save in saves for act in save.acts], who.view()
        taker = Act(
            {c for act in acts for c in act.cells},
            {key for act in acts for key in act.keys},
            set(who.knows),
            undoes=acts,
        )
        taker.undoes_newest = words == "undo" or is_newest(acts, who.knows, now)
        before = {
            key: save.before.lots.get(key)
            for save in reversed(saves)
            for act in save.acts
            for key in act.keys
        }
        due = (
            saves[0].before
            if words == "undo"
            else now._replace(lots={key: lot for key, lot in (now.lots | before).items() if lot})
        )
        if (is_done := self.attempt(who, words, [taker], command)) and taker.undoes_newest:
            self.looked_at = who
            judge_taking_back(due, who.view())
        return is_done

    def revert_or_pick(self, who: Member, step: Step) -> None:
        self.commit(who)
        takers = {act: it for it in who.knows for act in it.undoes}
        fitting = [
            (commit, author, saves, acts)
            for commit, (author, saves) in reversed(self.commits.items())
            if (acts := [act for save in saves for act in save.acts])
            and who.name in (author, "office")
            and who.knows >= set(acts)
            if all((act in takers) == (step.verb == "pick") for act in acts) and not self.counts[commit]
        ]
        if not fitting:
            return
        commit, author, saves, acts = fitting[[0, 0, 0, 1, 1, 2][step.n % 6] % len(fitting)]
        own = [it for it in self.commits if self.commits[it][0] == author]
        name = f"{author}'s commit {own.index(commit) + 1}"
        name += f" (of lots {' '.join(sorted({key for act in acts for key in act.keys}))})"
        if step.verb == "revert":
            if self.take_back(who, f"revert {name}", saves, ["revert", commit]):
                who.undoable = []
            return self.commit(who, True)
        again, lots = list[Act](), {cell: lot for lot in who.view().lots.values() for cell in lot.cells}
        if any(it in facts(lots.get(it[0]), [it[0]]) for act in acts for it in act.writes):
            return  # Nobody picks work that is there already.
        for act in acts:
            again.append(replace(act, saw=act.saw | {*acts, takers[act], *again}))
        self.counts[commit] = self.save(who, f"cherry-pick {name}", again, ["cherry-pick", commit])

    def resolve(self, n: int, may_wait: bool) -> None:
        """A van may refuse, and leave the choice to the office."""
        vans = [it for it in self.members.values() if it is not self.office]
        if self.story.vans_resolve and vans:
            self.sync(van := vans[n // 7 % len(vans)])
            if not van.view().conflicts:
                return
            if self.choose(van, n):
                return self.commit(van, True) if may_wait and n % 5 < 2 else self.sync(van)
        if not self.choose(self.office, n):
            raise Breach("0 no side can be chosen", str(list(self.office.view().conflicts)))

    def choose(self, who: Member, n: int) -> bool:
        before = who.view()
        listed = {it.key.decode(): it.sides for it in who.replica.branch().conflicts()}
        keys = [key for key in listed if key == number(key) or number(key) not in listed]
        for turn, key in enumerate(
            it for it in keys[n % len(keys) :] + keys for _ in range(len(listed[it]) + 1)
        ):
            sides, side = before.conflicts[key], (n // 4 + turn) % len(listed[key])
            command, authors = ["resolve", number(key), "--side", str(side + 1)], listed[key][side].authors
            drops = dropped(who.knows, key, sides, sides[side])
            if (
                turn == 0
                and n % 4 < 2
                and authors
                and sum(authors[0] in it.authors for it in listed[key]) == 1
            ):
                command[2:] = "--author", authors[0]
                if n % 4 and key == number(key) and all(sides) and len({it.owner for it in sides}) > 1:
                    command[1:2], drops = (
                        ["--from", key, "--to", key + "!", "--field", "owner"],
                        {it for it in drops if it[1] == "owner"},
                    )
            act = Act(land_of([key], who.knows), {number(key)}, set(who.knows), drops=drops)
            shown = " | ".join(
                ("KEPT " if i == side else "") + str(listed[key][i].lineage or it)
                for i, it in enumerate(sides)
            )
            if (
                self.attempt(who, f"{' '.join(command)}  ({shown})", [act], command)
                and (after := who.view()) != before
            ):
                act.keys |= {
                    key for key in {*before.lots, *after.lots} if before.lots.get(key) != after.lots.get(key)
                }
                return True
            who.knows.discard(act)
        return False

    def take(self, step: Step) -> None:
        who, self.verb, self.looked_at = self.members[step.who], step.verb, self.office
        if step.verb in EDITS:
            return self.edit(who, step)
        if (
            step.verb == "undo"
            and who.undoable
            and self.take_back(
                who, "undo", who.undoable[-1:], ["undo", "--expect", who.replica.branch().stamp]
            )
        ):
            who.last_commit = who.last_commit if who.uncommitted else None
            del who.undoable[-1], who.uncommitted[-1:]
        elif step.verb in ("revert", "pick"):
            self.revert_or_pick(who, step)
        elif step.verb == "resolve" and who.view().conflicts:
            self.resolve(step.n, step in self.story.steps)
        elif step.verb == "send":
            self.send(who, step.n % 2 == 0)
        elif step.verb in ("sync", "checkin", "commit"):
            getattr(self, step.verb)(who)
        self.commit(self.office, True)
        self.office.replica.integrate()
        self.looked_at, view = self.office, self.office.view()
        self.counts["conflicts"] += bool(view.conflicts)
        judge(self.office.knows, view)

    def run(self) -> None:
        for step in self.story.steps:
            self.take(step)
        for name in sorted(self.members.keys() - {"office"}):
            if (
                any(it.acts for it in self.members[name].files.values())
                or self.members[name].knows - self.office.knows
            ):
                self.take(Step(0, name, "send", "", 0, 0))
        rng = random.Random(self.story.steps[-1].n if self.story.steps else 0)
        for _ in range(60):
            if not (view := self.office.view()).conflicts:
                main, self.verb = self.office.replica.branch(), "verify"
                return judge_verify(self.office.knows, view, main.leftovers(), main.holes())
            self.take(Step(0, "office", "resolve", "", 0, rng.randrange(720)))
        raise Breach("0 resolving never ends", "after 60 choices")


class Outcome(NamedTuple):
    breach: str
    text: str
    counts: Counter[str]
    lots: dict[str, Lot]


def play(story: Story) -> Outcome:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        game, breach = Play(story, Path(folder)), ""
        try:
            game.run()
            if game.counts["sends"] and not (
                story.flipped or game.counts["conflicts"] or game.counts["refusals"]
            ):
                if (twin := play(story._replace(flipped=True))).breach[:1].isdigit():
                    return twin
                if (
                    not twin.counts["conflicts"] + twin.counts["refusals"]
                    and twin.counts["commands"] == game.counts["commands"]
                ):
                    game.verb, game.counts["twins"] = "the end", 1
                    judge_twins(game.office.view().lots, twin.lots)
        except Breach as error:
            breach = f"{error.args[0]}, at {game.verb.replace('send', 'sync')}"
            game.log.append(f"WRONG: {error.args[1]}. {game.looked_at.name} has {game.looked_at.view().lots}")
        finally:
            game.server.stop()
        lots = game.office.view().lots
    acts = [it for it in game.office.knows if it.saw and it.drops is None]
    are_rivals = any(a.meets(b) and a not in b.saw and b not in a.saw for a, b in combinations(acts, 2))
    if not are_rivals and all(it.undoes_newest for it in acts if it.undoes):
        game.counts.update(peaceful=1, needless=bool(game.counts["conflicts"]))
    head = f"Lots 11 to 15 have 4 cells each. Outlines: {story.outlines}. Merging by field: {story.by_field}."
    breach = breach or "(a needless conflict)" * game.counts["needless"]
    return Outcome(breach, "\n    ".join([head, *game.log]), game.counts, lots)


def shrink(story: Story, wanted: str) -> str:
    start = None
    while story != start:
        start = story
        for step in reversed(start.steps):
            for simpler in ([], [step._replace(how="direct")]):
                trial = story._replace(
                    steps=[it for old in story.steps for it in (simpler if old == step else [old])]
                )
                story = trial if trial != story and play(trial).breach == wanted else story
        for trial in (
            story._replace(by_field=False),
            story._replace(vans_resolve=False),
            story._replace(outlines=True),
            story._replace(numbers="fresh"),
        ):
            story = trial if trial != story and play(trial).breach == wanted else story
    return play(story).text
