"""Plays one story on real replicas, and tells the judge what was done and what mainline shows."""

import json
import tempfile
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import groupby
from pathlib import Path

import larchdb

from checks.taking_back.judge import BreachError, Judge, State, Write
from checks.taking_back.stories import FOUNDED, FREE, LOTS, Edits, Step, Story

FIRST_KEY, END_OF_KEYS = "a", "o"


def words(edits: Edits) -> str:
    return " ".join(key if value is None else f"{key}={value}" for key, value in edits.items())


def state_of(version: larchdb.Snapshot) -> State:
    found: dict[bytes, list[bytes | None]] = {key.encode(): [None] for key in LOTS + FREE}
    found |= {key: [value] for key, value in version.scan(start=FIRST_KEY, stop=END_OF_KEYS)}
    conflicts = version.conflicts(start=FIRST_KEY, stop=END_OF_KEYS)
    found |= {it.key: [side.value for side in it.sides] for it in conflicts}
    return {
        key.decode(): {None if it is None else text_of(it) for it in sides} for key, sides in found.items()
    }


def text_of(value: bytes) -> str:
    return str(json.loads(value)["use"]) if value.startswith(b'{"use"') else value.decode()


PREAMBLE = (
    r"""# Type a story into bash after these lines. KEY=VALUE writes a key, and KEY deletes it.
rows() { printf '%s\n' "$@" |
    sed -E 's/^[^=]*$/{"key":"&","delete":true}/; s/(.*)=(.*)/{"key":"\1","value":"\2"}/'; }
save() { rows "${@:2}" | larch -C $1 import - --format jsonl --overwrite; }
commit() { larch -C $1 --json commit | grep -oE '[0-9]+-[0-9a-f]{64}' | head -1; }
serve() { larch -C $1 serve --listen 127.0.0.1:0 &>$1.log & sleep 3
    read $2 < <(grep -oE '127.0.0.1:[0-9]+' $1.log); }
join() { larch -C depot-1 invite "$@" | larch -C $1 clone $AT1 --invite -; }
found() { larch -C depot-1 init; save depot-1 $LOTS; larch -C depot-1 policy "$@"; serve depot-1 AT1; }
LOTS="""
    + f'"{words(FOUNDED)}"\n'
)


class Player:
    """Commits have the names C1, C2 and so on, and picks P1, P2."""

    def __init__(self, story: Story, stack: ExitStack) -> None:
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (deletes, edits), self.is_member, first = (
            story.policy,
            not any(story.policy),
            larchdb.init(self.folder / "d1"),
        )
        self.by_field, self.device = story.by_field, 1 if story.on_device else None
        first.branch().save(self.stored(FOUNDED))
        first.set_merges_fields(story.by_field)
        first.set_policy(
            "off", hold_deletes=deletes, hold_edits=edits, hold_members=["van-1"] * self.is_member
        )
        first.integrate()
        policy = f" --hold-deletes {deletes}" * bool(deletes) + f" --hold-edits {edits}" * bool(edits)
        self.typed = [f"found --off{policy or ' --hold-member van-1'}"]
        self.depots, self.at = [first], [stack.enter_context(first.serve("127.0.0.1:0")).address]
        if story.depots == 2:
            self.depots.append(
                larchdb.clone(self.at[0], self.folder / "d2", first.invite("depot-2", "depot"))
            )
            self.second_server = stack.enter_context(ExitStack())
            self.at.append(self.second_server.enter_context(self.depots[1].serve("127.0.0.1:0")).address)
            self.typed[0] += "; join depot-2 --role depot; serve depot-2 AT2"
        crews = sorted({it.who for it in story.steps if it.edits or it.verb in ("commit", "sync")})
        self.typed[0] += "".join(f"; join van-{n}" for n in crews)
        self.vans = {n: self.enlist(n) for n in crews}
        self.typed[0] += "    # by field" * story.by_field + "    # van-1 is a device" * story.on_device
        founding = [Write(key, FOUNDED.get(key)) for key in LOTS + FREE]
        self.judge = Judge(founding, (deletes or 99, edits or 99, 0 if self.is_member else 99))
        self.ids, self.names, self.crew, self.office = (
            dict[str, str](),
            dict[str, str](),
            dict[str, int](),
            {"C0"},
        )
        self.open, self.unmerged = {n: list[Write]() for n in crews}, {n: list[Write]() for n in crews}
        self.saw, self.blame, self.counts = (
            {n: set(founding) for n in crews},
            dict[str, str](),
            Counter[str](),
        )
        self.backup: Path | None = None
        self.last_save = dict[int, list[Write]]()
        self.main, self.merged, self.was_apart = state_of(first.snapshot("main")), {"C0"}, False

    def enlist(self, crew: int) -> larchdb.Replica:
        only = [(FIRST_KEY, END_OF_KEYS)] if crew == self.device else None
        return larchdb.clone(
            self.at[0], self.folder / f"v{crew}", self.depots[0].invite(f"van-{crew}"), only=only
        )

    def stored(self, edits: Edits) -> Edits:
        return {key: json.dumps({"use": it}) if it and self.by_field else it for key, it in edits.items()}

    def save(self, step: Step) -> None:
        branch, saw = self.vans[step.who].branch(), self.saw[step.who]
        now = {key: min(sides) for key, sides in state_of(branch.snapshot()).items() if len(sides) == 1}  # type: ignore
        edits, van, is_split = Edits(), f"van-{step.who}", step.verb == "supersede"
        for key, value in (
            (key, it) for key, it in step.edits if key in now and not branch.is_provisional(key)
        ):
            olds = [w.old for w in self.judge.writes if w.key == key and w in saw and w.commit != "C0"] or [
                now[key]
            ]
            value = olds[-int(value[1]) :][0] if value and value[0] == "<" else value
            value = now.get(value[1:]) if value and value[0] == "=" else value
            edits |= {key: value} if value != now[key] else {}
        parents, children = (
            [key for key in edits if not edits[key]],
            {key: it for key, it in edits.items() if it},
        )
        if not edits or (is_split and (not parents or not children or any(now[key] for key in children))):
            return
        line, known = f"save {van} {words(edits)}", {it.id for it in self.vans[step.who].status().inbox}
        if is_split:
            branch.supersede(parents, {key: it for key, it in self.stored(edits).items() if it})
            line = f"rows {words({**children})} | larch -C {van} supersede {' '.join(parents)}"
            line += " --with - --format jsonl"
        elif step.verb == "import":
            rows = [
                {"key": key, "value": it} if it else {"key": key, "delete": True}
                for key, it in self.stored(edits).items()
            ]
            (self.folder / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
            branch.import_file(self.folder / "rows.jsonl", overwrite=True)
        else:
            branch.save(self.stored(edits))
        if {it.id for it in self.vans[step.who].status().inbox} - known:
            raise BreachError("1: a save made a commit", "", line)
        made = self.note_save(step, edits, now)
        self.typed.append(f"{line}    # save {made[0].save}, {'meant' if step.meant else 'a slip'}")
        self.last_save[step.who] = [] if is_split else made

    def note_save(self, step: Step, edits: Edits, shown: Edits) -> list[Write]:
        mine, saw, made = self.open[step.who], frozenset(self.saw[step.who]), list[Write]()
        number, split = mine[-1].save + 1 if mine else 0, tuple(edits) * (step.verb == "supersede")
        for key, value in edits.items():
            trail = tuple(w for w in self.unmerged[step.who] if w.key == key)
            made.append(Write(key, value, "", number, step.meant, shown[key], saw, trail, split))
        for writes in (mine, self.unmerged[step.who], self.judge.writes):
            writes.extend(made)
        self.saw[step.who].update(made)
        return made

    def undo(self, step: Step) -> None:
        """A save that is in no commit is never sent. Any other is taken back by writes of the old values."""
        van, undone = self.vans[step.who], self.last_save.pop(step.who, [])
        if not undone or not set(undone) <= set(self.unmerged[step.who]):
            return
        now = state_of(van.branch().snapshot())
        if any(now[w.key] != {w.value} for w in undone):  # Other work has changed its keys.
            return
        with suppress(larchdb.InvalidError):
            known = {it.id for it in van.status().inbox}
            van.branch().undo()
            self.typed.append(f"larch -C van-{step.who} undo")
            if not undone[0].commit:
                for writes in (self.open[step.who], self.unmerged[step.who], self.judge.writes):
                    writes[:] = [w for w in writes if w not in undone]
                self.saw[step.who] -= set(undone)
                return
            edits, shown = {w.key: w.old for w in undone}, {w.key: w.value for w in undone}
            for made in [it.id for it in van.status().inbox if it.id not in known]:
                then = state_of(van.snapshot(made))
                put_back = [key for key in edits if then[key] != now[key]]
                self.note_save(step, {key: edits.pop(key) for key in put_back}, shown)
                self.note_commit(step.who, made)
            earlier = {(w.key, w.value) for w in self.unmerged[step.who] if w.commit == undone[0].commit}
            for w in self.note_save(step, edits, shown):
                w.uncovers = undone[0].commit * ((w.key, w.value) in earlier)

    def back_up(self, _: Step) -> None:
        if self.depots[1:] and not self.was_apart:
            self.backup = self.folder / f"backup-{len(self.typed)}"
            self.depots[1].backup(self.backup)
            self.typed.append("larch -C depot-2 backup NEW-FOLDER")

    def restore(self, _: Step) -> None:
        """The first depot has every decision by now, so the restore may change nothing."""
        if self.backup and not self.was_apart:
            self.second_server.close()
            self.depots[1], self.backup = larchdb.open(self.backup), None
            self.depots[1].confirm_members()
            self.at[1] = self.second_server.enter_context(self.depots[1].serve("127.0.0.1:0")).address
            self.typed.append("# depot-2 is restored from its backup")
            self.look()

    def commit(self, crew: int) -> None:
        """Saves that cancel out make no commit. They wait for the next one, unless a sync drops them."""
        if self.open[crew] and (made := self.vans[crew].branch().commit()):
            self.note_commit(crew, made)

    def note_commit(self, crew: int, made: str) -> None:
        name = self.names[made] = f"C{len(self.ids) + 1}"
        self.ids[name], self.crew[name] = made, crew
        self.typed.append(f"{name}=$(commit van-{crew})")
        while self.open[crew]:
            self.open[crew].pop().commit = name

    def merged_at(self, replica: larchdb.Replica) -> set[str]:
        return self.office | {
            self.names.get(it.id, "C0") for it in replica.snapshot("main").log() if it.in_mainline
        }

    def sync(self, crew: int) -> None:
        self.commit(crew)
        self.judge.writes[:] = [w for w in self.judge.writes if w not in self.open[crew]]
        self.typed.append(f"larch -C van-{crew} sync $AT{(depot := min(crew, len(self.depots)))}")
        self.vans[crew].sync(self.at[depot - 1])
        # A device's log has only its own commits.
        merged = self.merged_at(self.depots[depot - 1] if crew == self.device else self.vans[crew])
        self.open[crew] = []
        self.saw[crew] |= {w for w in self.judge.writes if w.commit in merged}
        self.unmerged[crew] = [w for w in self.unmerged[crew] if w.commit and w.commit not in merged]
        self.look()

    def look(self) -> None:
        """The depots meet, and the judge reads mainline."""
        self.typed += ["larch -C depot-2 sync $AT1"] * (len(self.depots) - 1)
        for _ in range(4):
            [it.sync(self.at[0]) for it in self.depots[1:]], [it.integrate() for it in self.depots]
            (main, merged), *others = [
                (state_of(it.snapshot("main")), self.merged_at(it)) for it in self.depots
            ]
            if others in ([], [(main, merged)]):
                break
        else:
            raise BreachError("2: replicas differ", "", "the depots have met, and differ")
        if not (
            self.was_apart and self.depots[0].held()
        ):  # One depot's rejection may still wait behind a hold.
            self.judge.check_splits(main, merged)
            self.judge.check_keys(main, merged)
            for crew in [] if self.was_apart else [1] if self.is_member else self.vans:
                ours = [name for name in self.ids if name in merged - self.merged and self.crew[name] == crew]
                self.judge.check_limits(self.main, main, merged - self.merged, ours)
            self.was_apart = False
        self.main, self.merged = main, merged

    def decide(self, step: Step) -> None:
        """Fits the step to a held commit, or to a merged one, and has the operator type it."""
        depot, verb, (which, a, b) = self.depots[step.who % len(self.depots)], step.verb, step.dice
        writes, is_review, gone = (
            self.judge.writes,
            verb not in ("revert", "pick"),
            self.judge.named | self.judge.vague,
        )
        held = {self.names[it.commit]: it.reason for it in depot.held()}
        merged = [
            it
            for it in self.ids
            if it in self.merged and (verb != "pick" or any(w.commit == it for w in gone))
        ]
        if not (choices := [*held] if is_review else [] if self.was_apart else merged):
            return
        first, sent = choices[(which // 4 if is_review else which) % len(choices)], depot.status().inbox
        run = [
            it
            for it in self.ids
            if self.crew[it] == self.crew[first] and any(c.id == self.ids[it] for c in sent)
        ]
        # An undo's commit may change nothing that its crew can see.
        meant = {w.save: w.meant for w in writes if w.commit == first} or {0: True}
        slips = [list(some) for is_meant, some in groupby(meant, meant.get) if not is_meant]
        span = slips[a % len(slips)] if slips and b % 3 else [*meant][a % len(meant) :][: 1 + b % 2]
        if verb == "plain" and held[first] == "member":  # That is documented to mean all the saves.
            verb, span = "saves", [*meant]
        length = {"plain": 99, "run": 2 + b % 3, "accept": 1 + b % 2 * b}.get(verb, 1)
        run, prefix = run[run.index(first) :][:length] if is_review else [first], step.prefix
        saves = (
            (span[0], span[-1]) if verb == "saves" or (verb == "run" and (len(run) == 1 or a % 2)) else None
        )
        prefix, ends = (
            "" if verb in ("accept", "pick") else prefix,
            [first, *run[1:][-1:] * (verb != "plain")],
        )
        asked = [w for w in writes if w.commit in run and w.key.startswith(prefix)]
        asked = [w for w in asked if not saves or w.commit != first or w.save in span]
        if verb not in ("accept", "pick") and set(asked) <= gone:
            return
        command = {"pick": "cherry-pick", "accept": "accept", "revert": "revert"}.get(verb, "reject")
        kind = (
            "plain " * (verb == "plain")
            + command
            + (" FIRST..LAST" if ends[1:] else " --saves" if saves else "")
        )
        line = (
            f"larch -C {depot.name} {command} ${'..$'.join(ends)}"
            + f" --saves {span[0]}-{span[-1]}" * bool(saves)
        )
        self.typed.append(line + f" {'--key' if prefix[1:] else '--prefix'} {prefix}" * bool(prefix))
        self.counts[kind] += 1
        try:
            self.carry_out(depot, verb, "..".join(self.ids[it] for it in ends), prefix or None, saves, asked)
            self.judge.accepted |= set(run if verb == "accept" else [])
            self.blame["5"] = command  # By rule and key: the last decision, which ends the name of a class.
            for w, key in [(x, it) for x in asked if verb != "accept" for it in x.split or [x.key]]:
                self.blame["2" + key] = kind + " of a write that stood" * (verb == "pick" and w not in gone)
                self.blame["4" + key] = command + " with a range" * bool(prefix)
                self.blame |= {"3" + key: f"a hold for {held[first]}"} if verb == "plain" else {}
        except (larchdb.InvalidError, larchdb.RefusedError, larchdb.ConflictError) as error:
            self.counts["refused " + kind] += 1
            self.typed[-1] += f"    # refused: {error}"
        if not is_review:
            depot.branch().commit()
            self.typed.append(f"larch -C {depot.name} integrate")
        if step.apart and is_review and self.depots[1:]:
            self.was_apart = True
        else:
            self.look()

    def carry_out(self, depot: larchdb.Replica, verb: str, target: str, prefix: str | None,
                  saves: tuple[int, int] | None, asked: list[Write]) -> None:  # fmt: skip
        """`asked` has all that the arguments could name. The dry run says how much of that is named."""
        first, branch = self.names[target.split("..")[0]], depot.branch()
        if verb == "accept":
            depot.accept(target)
        elif verb == "pick":
            branch.cherry_pick(target)
            self.office.add(new := f"P{len(self.office)}")
            self.judge.pick(first, new)
        elif verb == "revert":
            told = branch.revert_some(target, prefix=prefix, dry_run=True)
            chosen = {self.ids[it] for it in {first, *self.judge.name_undos(asked, self.merged)}}
            if branch.revert_some(target, prefix=prefix) != told or set(told.commits) - chosen:
                raise BreachError("1: the dry run misleads", "", str(told))
            self.judge.name(
                [w for w in asked if told.commits and not (told.kept_withdrawals and w.put_backs())]
            )
            self.judge.reverted |= set(asked)
        else:
            plan, done = (
                depot.reject(target, prefix=prefix, saves=saves, dry_run=it) for it in (True, False)
            )
            spans = {self.names[it.commit]: range(it.first_save, it.last_save + 1) for it in plan.divisions}
            said = f"{plan.withdrawn} keys" + "".join(
                f", {name} saves {it[0]}-{it[-1]}" for name, it in spans.items()
            )
            self.typed[-1] += f"    # the dry run: {said}"
            is_wider = any(
                not {it[0], it[-1]} <= {w.save for w in asked if w.commit == c} for c, it in spans.items()
            )
            if is_wider or (done.withdrawn, done.divisions) != (plan.withdrawn, plan.divisions):
                raise BreachError("1: the dry run misleads", "", f"it said {said}, and the real run {done}")
            if verb == "plain":
                for (name, numbers), goes in zip(
                    spans.items(), (it.goes for it in plan.divisions), strict=False
                ):
                    span = [w for w in asked if w.commit == name and w.save in numbers]
                    self.counts["vague"] += not self.judge.propose(span, sum(goes), sum(goes) == goes.deleted)
            else:  # A later commit of a run may be left for another decision, but it must not merge.
                depot.integrate()
                taken = {first, *spans, *self.merged_at(depot)}
                self.judge.name([w for w in asked if w.commit in taken])

    def play(self, story: Story) -> None:
        for step in story.steps:
            if step.edits:
                with suppress(
                    larchdb.ConflictError
                ):  # The key's lineage is in conflict, so nothing is saved.
                    self.save(step)
            elif step.verb in ("commit", "sync"):
                (self.commit if step.verb == "commit" else self.sync)(step.who)
            else:
                others = {"undo": self.undo, "backup": self.back_up, "restore": self.restore}
                others.get(step.verb, self.decide)(step)
        for crew in [crew for crew in self.vans if self.open[crew] or self.unmerged[crew]]:
            self.sync(crew)
        for attempt in range(
            3 * len(self.ids) + 3
        ):  # The way forward: accept each held commit, or a run of them.
            self.decide(Step("accept", attempt // 2, dice=(0, 0, attempt % 2 * 99)))
        if any(it.held() for it in self.depots) or self.ids.keys() - self.merged:
            raise BreachError(
                "1: no way forward", "", f"{sorted(self.ids.keys() - self.merged)} cannot be merged"
            )
        for crew, van in self.vans.items():
            self.sync(crew)
            if state_of(van.branch().snapshot()) != self.main:
                raise BreachError("2: replicas differ", "", f"van-{crew} differs from mainline")


def play(story: Story) -> tuple[str, list[str], Counter[str]]:
    """Gives the class of the first breach or "", the story as commands, and counts."""
    with ExitStack() as stack:
        player = Player(story, stack)
        try:
            player.play(story)
            return "", player.typed, player.counts
        except (BreachError, larchdb.LarchError) as error:
            kind, key, seen = (
                error.args if isinstance(error, BreachError) else (f"0: {type(error).__name__}", "", error)
            )
            after = player.blame.get(kind[0] + key, "")
            kind = "6" + kind[1:] if "pick" in after and kind[0] == "2" else kind
            return kind + f", after {after}" * bool(after), [*player.typed, f"# WRONG: {seen}"], player.counts
