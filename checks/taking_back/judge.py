"""What mainline may show, given the writes that were saved and those that decisions named."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import combinations, groupby, takewhile

Value = str | None
State = dict[str, set[Value]]  # Each key's value, or the sides of its conflict.


class BreachError(Exception):
    """Its arguments are the class, the key and what was seen."""


@dataclass(eq=False)
class Write:
    key: str
    value: Value
    commit: str = "C0"
    save: int = 0
    meant: bool = True  # False in a slip.
    old: Value = None  # What its author's branch showed.
    saw: frozenset["Write"] = frozenset()
    trail: tuple["Write", ...] = ()  # The author's unmerged writes to the key.
    split: tuple[str, ...] = ()  # All the keys of its `supersede`.
    uncovers: str = ""  # The commit to whose earlier save an `undo` went back.

    def put_backs(self) -> list[tuple["Write", ...]]:
        return [self.trail[at:] for at, w in enumerate(self.trail) if w.old == self.value]


class Judge:
    """`limits` are the most deletions, replacements and changes that may merge unreviewed."""

    def __init__(self, writes: list[Write], limits: tuple[int, int, int]) -> None:
        self.writes, self.limits, self.accepted = writes, limits, set[str]()
        self.named, self.reverted = set[Write](), set[Write]()
        self.vague = set[Write]()  # The output did not say whether these are named.
        self.spared = set[Write]()  # Meant values in the span of a plain `reject`.

    def name(self, asked: list[Write]) -> None:
        """Rule 1. A range with only part of a split may take all of it or none. Rule 4 then decides."""
        for w in asked:
            split = {x for x in self.writes if w.split and (x.commit, x.save) == (w.commit, w.save)}
            self.named |= {w} if split <= set(asked) else set()
            self.vague |= split - self.named if not split <= set(asked) else set()

    def name_undos(self, asked: list[Write], merged: set[str]) -> set[str]:
        """A revert also takes an undo's write of a save that it names. Gives the commits that have those."""
        found = set[str]()
        for w in [w for w in self.writes if w.uncovers and w.commit in merged]:
            saves = [x for x in asked if (x.commit, x.key) == (w.uncovers, w.key)]
            if saves and sum((x.commit, x.key) == (w.commit, w.key) for x in self.writes) == 1:
                is_sure = not any(x.put_backs() or x in self.named | self.vague for x in [*saves, w])
                (self.named if is_sure else self.vague).add(w)
                self.reverted.add(w)
                found.add(w.commit)
        return found

    def propose(self, span: list[Write], keys: int, only_deletions: bool) -> bool:
        """Rules 1 and 3. Goes by a dry run's span and counts, and says whether those were enough."""
        self.spared |= {w for w in span if w.meant and w.value is not None}
        may, last = set(span) - self.spared - self.named, {(w.commit, w.key): w for w in self.writes}
        sure = {w for w in may if last[w.commit, w.key] is w and (w.value is None or not only_deletions)}
        is_clear = len(sure) == keys and not any(w.split for w in span)
        self.named |= sure if is_clear else set()
        self.vague |= may - self.named
        return is_clear

    def pick(self, commit: str, new: str) -> None:
        """Rule 6. It repeats each withdrawn last write, beside any write that the commit had not seen."""
        for key, w in {w.key: w for w in self.writes if w.commit == commit}.items():
            if w in self.named | self.vague:
                again = Write(key, w.value, new, old=w.value, saw=w.saw | {w})
                rivals = {x for x in self.writes if x.key == key} - again.saw - self.named
                self.vague |= {again} if rivals or w.put_backs() or w not in self.named else set()
                self.writes.append(again)

    def may_cancel(self, w: Write, back: tuple[Write, ...]) -> bool:
        """A put-back may count as no write. But a slip must not so hide a meant value from the operator."""
        hides = not w.meant and any(
            x.meant and x.value and not x.put_backs() and x not in self.named for x in back
        )
        others = [x for x in self.writes if x.key == w.key and x is not w]
        is_raced = any(x in self.reverted or (x not in w.saw and w not in x.saw) for x in others)
        return not hides or is_raced or w.commit in self.accepted

    def last_writes(self, standing: list[Write]) -> Iterator[list[Write]]:
        """Each reading of one key's writes gives its last one, or several that had not seen each other."""
        doubts = [{w} for w in standing if w in self.vague]
        doubts += [{w, *back} for w in standing for back in w.put_backs() if self.may_cancel(w, back)]
        for gone in (some for count in range(len(doubts) + 1) for some in combinations(doubts, count)):
            left = [w for w in standing if not any(w in it for it in gone)]
            yield [w for w in left if not any(w in x.saw for x in left)]

    def deleted_pieces(self, standing: list[Write]) -> set[Value]:
        """A piece that a crew deletes while its split is reverted is a side against that deletion."""
        pieces = {x for x in self.reverted if x.split and x.value}
        deletions = [w for w in standing if w.value is None and not w.split]
        return {w.old for w in deletions if any(x.key == w.key and x.value == w.old for x in pieces & w.saw)}

    def check_keys(self, main: State, merged: set[str]) -> None:
        """Rules 2, 3 and 6."""
        for key in sorted({w.key for w in self.writes}):
            writes, sides = [w for w in self.writes if w.key == key and w.commit in merged], main[key]
            standing = [w for w in writes if w not in self.named]
            offered = {
                None,
                *(w.old for w in writes if w.split),
            }  # A conflict may offer a split's parent, or nothing.
            offered |= self.deleted_pieces(standing) if len(sides) == 2 and None in sides else set()
            is_foreign = not sides <= {w.value for w in standing} | (offered if len(sides) > 1 else set())
            if is_foreign or not any({w.value for w in it} <= sides for it in self.last_writes(standing)):
                last = next(
                    self.last_writes([w for w in standing if w not in self.vague or w.commit[0] == "P"])
                )
                kind = (
                    "3: a meant value is dropped"
                    if self.spared & set(last)
                    else "2: an unnamed write is lost"
                )
                if is_foreign or (writes[-1] in self.named and sides == {writes[-1].value}):
                    kind = "2: a named write is in mainline"
                raise BreachError(
                    kind, key, f"{key} is {sorted(sides, key=str)}, and not {[w.value for w in last]}"
                )

    def check_splits(self, main: State, merged: set[str]) -> None:
        """Rule 4. A write stands if its key has its value, or one that was saved on top of that."""
        splits = [w for w in self.writes if w.split and w.commit in merged]
        for split in [list(some) for _, some in groupby(splits, lambda w: (w.commit, w.save))]:
            stands = went = True
            for w in split:
                later = [x for x in self.writes if x.key == w.key and x is not w and x not in w.saw]
                if w.put_backs() or any(w in back for x in later for back in x.put_backs()):
                    continue  # The crew's own saves cancel out here.
                pairs = zip([w, *later], later, strict=False)
                apart = later[
                    len(list(takewhile(lambda it: it[0] in it[1].saw and it[0].value == it[1].old, pairs))) :
                ]
                stands &= main[w.key] <= {x.value for x in [w, *later]}
                went &= main[w.key] <= {x.value for x in [*w.saw, *apart] if x.key == w.key}
            keys = [key + end for key in split[0].split for end in ("", "\x01lineage")]
            if not (stands or went or any(len(main.get(key, ())) > 1 for key in keys)):
                raise BreachError(
                    "4: a split is cut in two", keys[0], str({w.key: main[w.key] for w in split})
                )

    def check_limits(self, before: State, main: State, new: set[str], one_crews: list[str]) -> None:
        """Rule 5, for one crew's commits that have just merged. An `accept` restarts the count."""
        excused = {w.key for w in self.writes if w.commit in new - (set(one_crews) - self.accepted)}
        for run in [list(run) for is_in, run in groupby(one_crews, self.accepted.__contains__) if not is_in]:
            ours = [
                w for w in self.writes if w.commit in run and w not in self.named and w.key not in excused
            ]
            changed = {w.key for w in ours if main[w.key] == {w.value} != before[w.key]}
            replaced = {key for key in changed if None not in before[key]}
            counts = sum(main[key] == {None} for key in replaced), len(replaced), len(changed)
            if any(count > most for count, most in zip(counts, self.limits, strict=False)):
                raise BreachError("5: work over the limits merged", "", f"{run} changed {sorted(changed)}")
