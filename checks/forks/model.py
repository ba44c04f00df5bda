"""A fleet in which histories are played. A step is a line such as `a put x` or `a image b`.

`a`, `b` and `c` are disks of one van, `a/t` is a local branch, and `w` is another crew.
"""

from dataclasses import dataclass, replace
from typing import Any

from checks.forks import oracle
from checks.forks.rule import NONE, Commit, Commits, Save, State, Stint, settle, writers

IDLE = Stint()


@dataclass(frozen=True)
class Head:
    ledger: Commits
    pending: Commits = NONE
    working: str = ""
    """Empty until the stint has saved the record."""
    saves: tuple[Save, ...] = ()
    stint: Stint = IDLE
    merges: tuple[Commits, ...] = ()
    """What each merge that can still be undone brought."""
    told: Commits = NONE
    """The commits that this disk has reported as unmerged."""
    minds: tuple[tuple[Commit, bool], ...] = ()
    """For the oracle: the crew merged this commit, or undid that."""
    seals_as_joins: bool = False
    made: Commits = NONE
    """Its own commits, which are all that a van is sure to be able to revert."""


class Model:
    """A step that is refused, or that does nothing, returns False."""

    def __init__(self, fields: int) -> None:
        saves = tuple(Save(field, "o") for field in range(fields))
        self.mainline = frozenset([Commit(0, "put", (frozenset("-"),) * fields, "o" * fields, saves)])
        self.fields, self.clock = fields, 0
        self.heads = {name: Head(self.mainline) for name in "aw"}
        self.minds: dict[Commit, dict[Commit, bool]] = {}
        self.copied = NONE

    def step(self, text: str) -> bool:
        who, verb, *rest = text.split()
        self.clock += 2
        return who in self.heads and getattr(self, verb)(who, *rest)

    def disks(self) -> list[str]:
        return [name for name in self.heads if "/" not in name]

    def faults(self, state: State) -> set[str]:
        said = [(by, it, is_in) for by in self.mainline for it, is_in in self.minds.get(by, {}).items()]
        outdated = {(by, it) for later, it, _ in said for by in later.seen}
        undone = frozenset(it for by, it, is_in in said if not is_in and (by, it) not in outdated)
        return oracle.faults(self.mainline, undone, self.copied, state)

    def _edit(self, who: str, **changes: Any) -> None:  # noqa: ANN401
        self.heads[who] = replace(self.heads[who], **changes)

    def put(self, who: str, value: str) -> bool:
        """A dot leaves a field as it reads."""
        head = self.heads[who]
        sealed = settle(head.ledger, head.pending)
        shown = tuple(map(frozenset, head.working)) or sealed
        new = "".join(max(shown[field] or "o") if it == "." else it for field, it in enumerate(value))
        changed = [field for field in range(self.fields) if shown[field] != {new[field]}]
        known = [save for it in writers(head.ledger | head.pending) for save in it.saves]
        gone = {save for it in head.ledger | head.pending for target in it.targets for save in target.saves}
        saves = head.saves
        for field in changed:
            visible = shown[field] | sealed[field]
            under = [it for it in [*known, *head.saves] if it.field == field and it.value in visible]
            below = (it.over for it in under if it not in gone or known.count(it) > 1)
            saves += (Save(field, new[field], self.clock, frozenset(under).union(*below)),)
        if changed:
            returned = head.stint.returned or any(sealed[field] == {new[field]} for field in changed)
            stint = replace(head.stint, id=head.stint.id or self.clock, returned=returned)
            self._edit(who, working=new, saves=saves, stint=stint)
        return bool(changed)

    def other(self, who: str) -> bool:
        """Saves some other key."""
        stint = self.heads[who].stint
        self._edit(who, stint=replace(stint, id=stint.id or self.clock))
        return True

    def seal(self, who: str, targets: Commits = NONE) -> bool:
        head, author = self.heads[who], "w" if who == "w" else "van"
        if head.stint == IDLE and not targets:
            return False
        self.clock += 1
        old, saved = settle(head.ledger, head.pending), tuple(map(frozenset, head.working))
        write = "join" if head.seals_as_joins else "put"
        kind = "withdraw" if targets else "" if saved in ((), old) else write
        stint, seen = replace(head.stint, id=head.stint.id or self.clock), head.ledger | head.pending
        made = Commit(
            self.clock, kind, old, head.working, head.saves, author, head.ledger, seen, targets, stint
        )
        own = [it for it in writers(head.pending) if it.author == author and it.kind != "withdraw"]
        for at in (at for at, it in enumerate(own) if kind == it.kind == "put" and it.old == saved):
            back = replace(made, kind="back", targets=frozenset(own[at:]))
            made = back if settle(head.ledger, head.pending | {back}) == saved else made
        self.minds[made] = dict(head.minds)
        told = head.told | stint.unmerged
        self.heads[who] = Head(head.ledger, head.pending | {made}, told=told, made=head.made | {made})
        return True

    def revert(self, who: str, nth: str) -> bool:
        """Counts from the newest write that stands."""
        has_sealed = self.seal(who)
        head = self.heads[who]
        gone = NONE.union(*(it.targets for it in head.ledger | head.pending))
        left = [it for it in writers((head.made | head.pending) - gone)[::-1] if it.kind in ("put", "join")]
        return self.seal(who, frozenset(left[int(nth) :][:1])) or has_sealed

    def fork(self, who: str) -> bool:
        self.seal(who)
        self.heads[who + "/t"] = Head(self.heads[who].ledger, self.heads[who].pending)
        return True

    def merge(self, who: str) -> bool:
        if who + "/t" not in self.heads:
            return False
        self.seal(who + "/t")
        if self.heads[who].stint.id:
            self.seal(who)
        head, old = self.heads[who], self.heads[who].stint
        if new := self.heads[who + "/t"].pending - head.ledger - head.pending:
            stint = replace(old, unmerged=old.unmerged - new, remerged=old.remerged | (new & head.told))
            minds = head.minds + tuple((it, True) for it in new)
            self._edit(who, pending=head.pending | new, merges=(*head.merges, new), stint=stint, minds=minds)
        return bool(new)

    def unmerge(self, who: str) -> bool:
        head = self.heads[who]
        if not head.merges or head.stint.id:
            return False
        out = head.merges[-1]
        stint = replace(head.stint, unmerged=head.stint.unmerged | out, remerged=head.stint.remerged - out)
        minds = head.minds + tuple((it, False) for it in out)
        self._edit(who, pending=head.pending - out, merges=head.merges[:-1], stint=stint, minds=minds)
        return True

    def image(self, who: str, to: str) -> bool:
        """Makes a copy that cannot tell what it is. Whatever was only on the disk `to` is lost."""
        found = {to + name[1:]: head for name, head in self.heads.items() if name[0] == who}
        self.heads = {name: head for name, head in self.heads.items() if name[0] != to} | found
        return who != to

    def copy(self, who: str, to: str) -> bool:
        """Makes a copy in a new place, which notices."""
        Model.image(self, who, to)
        for name, head in [it for it in self.heads.items() if it[0][0] == to]:
            unsent = NONE.union(*head.merges)
            self.copied |= unsent
            self._edit(name, stint=replace(head.stint, doubted=unsent), seals_as_joins=True, merges=())
            self.seal(name)
            self._edit(name, seals_as_joins=False)
        return True

    def send(self, who: str) -> bool:
        self.seal(who)
        self._edit(who, merges=())
        before = self.mainline
        self.mainline |= self.heads[who].pending
        return before != self.mainline

    def get(self, who: str) -> bool:
        if self.heads[who].ledger == self.mainline:
            return False
        self.seal(who)
        self._edit(who, ledger=self.mainline, pending=self.heads[who].pending - self.mainline, merges=())
        return True

    def sync(self, who: str) -> bool:
        return any([Model.send(self, who), Model.get(self, who)])
