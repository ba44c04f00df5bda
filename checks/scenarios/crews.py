"""Promise 8, where features meet: undo, revert, merges, imports, bundles, backups, copies and images.

First come histories whose right end is known. Then a seed mixes the same steps. There each value is written
only once, so what a branch showed says exactly which writes a new one replaces.
"""

import json
from itertools import count

from checks.harness.crews import Crews
from checks.harness.stage import Stage

CONFLICT = "v1 put K B; v2 put K C; v1 sync; v2 sync; v1 sync; v3 sync"
OPPOSED = "v1 put K {} --resolve; v2 put K {} --resolve; v2 sync; v1 load"
MERGED = "v1 branch t; v1/t put K B; v1 merge t"

HISTORIES = [
    ("B|C", f"{CONFLICT}; v3 refuses put K D; v3 refuses delete K"),
    ("B|C|D", f"{CONFLICT}; v3 row K D"),
    ("D", f"{CONFLICT}; v3 put K D --resolve"),
    # Until its resolution merges, the van shows its own value, marked. A save replaces only what was shown.
    ("B|D", f"{CONFLICT}; {OPPOSED.format('C', 'B')}; v1 marks K; v1 put K D --resolve"),
    ("C|D", f"{CONFLICT}; {OPPOSED.format('B', 'C')}; v1 marks K; v1 put K D --resolve"),
    ("D", f"{CONFLICT}; {OPPOSED.format('B', 'C')}; v1 sync; v1 refuses put K D; v1 put K D --resolve"),
    ("B", "v2 put K B; v2 send v1; v1 merge crew/van-2; v1 undo"),
    ("B", "v1 branch t; v1/t put K B; v1 merge t; v1 undo; v1 merge t; v1 branch -d t"),
    ("A", "v1 branch t; v1/t put K B; v1 merge t; v1 undo; v1 branch -d t"),
    ("B", "v1 put K C; v1 commit; v1 put K A; v2 put K B"),
    ("B", "v1 put K C; v1 commit; v1 undo; v2 put K B"),
    ("A|C", "v1 put K B; v1 send d; d put K C; v1 put K A"),
    ("B", "v1 put K B; v2 put K C; v2 commit; v2 sync; d revert LAST"),
    ("B", "v1 put K B; v1 commit; v1 sync; d revert LAST; d cherry-pick LAST"),
    ("B|C", "v1 put K B; v1 commit; v1 sync; d revert LAST; d put K C; d cherry-pick LAST"),
    ("B|C", "v1 backup; v1 put K B; v1 sync; v1 put K C; v1 sync; v1 restore; v1 put K B"),
    ("A", "v1 put K B; v1 backup; v1 put K A; v1 sync; v1 restore"),
    ("-", "v1 put K B; v1 backup; v1 sync; v1 delete K; v1 sync; v1 restore; v1 send d"),
    ("A|B", "v1 put K B; v1 image; v1 put K A; v1 put other x; v1 sync; v1 restore; v1 delete other"),
    ("A|B", "v1 put K B; v1 raw; v1 put K A; v1 put other x; v1 sync; v1 restore; v1 delete other"),
    ("A|B", "v1 put K B; v1 raw; v1 restore"),
    ("B", "v1 put K B; v1 image; v1 restore"),
    ("B", "v1 put K B; v1 image; v1 sync; v1 restore"),
    ("A|B", "v1 put K B; v1 image; v1 put K A; v1 sync; v1 restore; v1 send d"),
    # With no message, both would make the very same commit within a second.
    ("A|B", "v1 put K B; v1 image; v1 commit -m first; v1 sync; d revert LAST; v1 restore"),
    ("A|B", "v1 put K B; v1 commit; v1 put K A; v1 image; v1 put K B; v1 sync; v1 restore"),
    ("A|B", f"{MERGED}; v1 image; v1 undo; v1 sync; v1 restore; v1 branch -d t"),
    ("B", f"{MERGED}; v1 image; v1 undo; v1 sync; v1 merge t; v1 sync; v1 restore; v1 branch -d t"),
    ("A|B", f"{MERGED}; v1 raw; v1 restore; v1 branch -d t"),
]
"""How `K` must end, from `A`, and the steps."""

FIELD_HISTORIES = [
    ("Byq", "v2 put K Ayp; v2 sync; v1 put K Bxp; v1 load; v1 put K Byq"),
    ("Byp|Cyp", "v1 put K Bxp; v2 put K Cxp; v3 put K Ayp"),
    ("Ayp", "v1 put K Bxp; v1 commit; v1 sync; d put K Byp; d revert LAST"),
    ("Ayp|Byp", "v1 put K Byp; v1 image; v1 put K Ayp; v1 sync; v1 restore"),
]
"""The same from `Axp`, where three letters stand for a record of three fields."""


def _spell(word: str) -> str:
    if len(word) != 3 or not word[0].isupper():
        return word
    return json.dumps({"owner": word[0], "site": {"use": word[1], "area": word[2]}}, separators=(",", ":"))


def _known(crews: Crews, name: str, start: str, histories: list[tuple[str, str]]) -> None:
    for number, (end, steps) in enumerate(histories):
        crews.key = f"{name}/{number:02}"
        crews.take("d", "put", "K", _spell(start))
        crews.gather()
        for step in steps.split(";"):
            crews.take(*map(_spell, step.split()))
        crews.gather()
        for reader in ("d", "v1"):
            crews.stage.record.claim(steps, crews.shown(reader), equals=list(map(_spell, end.split("|"))))


class Mix:
    """One key, and what was done to it."""

    def __init__(self, crews: Crews, key: str) -> None:
        self.crews, self.chance, self.numbers = crews, crews.stage.random(key), count()
        self.steps: list[str] = []
        self.replaces: dict[str, set[str]] = {"-": set()}
        self.withdrawn: set[str] = set()
        self.copied: set[str] = set()
        self.commits: dict[str, str] = {}
        crews.key = key

    def play(self, steps: str) -> None:
        self.steps.append(steps)
        self.crews.play(steps)

    def write(self, van: str, steps: str, joins: bool = False) -> str:
        """Plays steps that write a new value, `NEW`."""
        value, shown = f"value-{next(self.numbers)}", self.crews.shown(van)
        replaced = [] if joins and len(shown) > 1 else shown
        self.replaces[value] = set(replaced).union(*(self.replaces[each] for each in replaced))
        self.play(steps.replace("NEW", value))
        return value

    def act(self) -> None:
        van, other = self.chance.sample(sorted(self.crews.vans), 2)
        put = f"{van} put K NEW --resolve"
        match self.chance.randrange(12):
            case 0 | 1:
                value = self.write(van, f"{van} commit; {put}; {van} commit")
                self.commits[value] = self.crews.commit
            case 2:
                self.write(van, f"{van} row K NEW", joins=True)
            case 3:
                seal = self.chance.choice(["", f"{van} commit; "])
                self.withdrawn.add(self.write(van, f"{van} commit; {put}; {seal}{van} undo"))
            case 4:
                merges = f"{van} merge t; {van} undo; {van} merge t"
                self.write(van, f"{van} branch t; {van}/t put K NEW --resolve; {merges}; {van} branch -d t")
            case 5 if self.commits:
                value = self.chance.choice(sorted(self.commits))
                self.crews.gather()
                self.play(f"d revert {self.commits.pop(value)}")
                self.withdrawn.add(value)
            case 6:
                self.write(van, f"{van} backup; {put}; {van} sync; {van} restore")
            case 7:
                how = ("raw", "image")[len(self.steps) % 2]
                self.copied.add(
                    self.write(van, f"{van} commit; {put}; {van} {how}; {van} sync; {van} restore")
                )
                self.play(f"{van} commit")
            case 8:
                self.play(f"{van} sync; {other} load; {van} send {other}; {other} merge crew/van-{van[1]}")
            case 9:
                self.write(van, f"{put}; {van} send d; {van} gc")
            case _:
                self.play(f"{van} sync")

    def judge(self) -> None:
        self.crews.gather()
        standing = self.replaces.keys() - self.withdrawn
        due = standing.difference(*(self.replaces[value] for value in standing))
        found, steps = set(self.crews.shown("d")), "; ".join(self.steps)
        self.crews.stage.record.claim(f"no write is lost by {steps}", sorted(due - found), equals=[])
        # A copy makes its saves a second time, as sides.
        extra = found - due - (self.copied if len(found) > 1 else set())
        self.crews.stage.record.claim(f"no write comes back by {steps}", sorted(extra), equals=[])


def run(stage: Stage) -> None:
    crews = Crews(stage)
    _known(crews, "known", "A", HISTORIES)
    for number in range(max(4, int(stage.options.seconds / 2))):
        mix = Mix(crews, f"mixed/{number:04}")
        for _ in range(16):
            mix.act()
        mix.judge()
    crews.take("d", "settings", "--merge-fields", "true")
    _known(crews, "fields", "Axp", FIELD_HISTORIES)
