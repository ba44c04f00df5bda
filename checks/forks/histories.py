"""The histories to play: those of known bugs, and random ones in which some write is doubted."""

import random
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import count

from checks.forks.model import Model
from checks.forks.rule import pairs


@dataclass(frozen=True)
class History:
    fields: int
    text: str

    def steps(self) -> list[str]:
        return self.text.split("; ")

    def modelled(self) -> Model:
        """The fleet once every disk has sent its work."""
        model = Model(self.fields)
        for step in self.steps():
            model.step(step)
        for disk in model.disks():
            model.send(disk)
        return model


_KNOWN = [
    ("S41", "o|x", "a put x; a image b; a put o"),
    ("S41, built on", "y", "a put x; a image b; a put o; b send; w get; w put y"),
    ("S41, by field", "o|x y", "a put x.; a image b; a put o.; b send; w get; w put .y"),
    ("S41, one field", "o|x y", "a put xy; a image b; a put o."),
    ("S41, put back later", "o|x", "a put x; a image b; a seal; a put o"),
    ("S41, reverted", "o|x", "a put x; a image b; a sync; a revert 0"),
    ("S20", "o|x", "a fork; a/t put y; a/t seal; a/t put x; a merge; a image b; a unmerge"),
    ("S20, merged again", "x", "a fork; a/t put x; a merge; a image b; a unmerge; a sync; a merge"),
    ("S47", "x|y", "w put x; w sync; a fork; a/t put x; a get; a merge; a image b; w put y"),
    ("S49", "o|x", "a put x; a seal; a put o; a image b; a put x"),
    ("two put-backs", "o|x|y", "a put x; a seal; a put y; a seal; a put o; a image b; a put x"),
    ("S59", "x|z", "a put x; a image b; a sync; w sync; w put y; w sync; w put z"),
    ("S60", "x", "a image b; a other; a sync; b put x"),
    ("the same value again", "x|y", "a other; a image b; a put x; a sync; a put y; b put x"),
    ("the usual restore", "x", "a put x; a image b"),
    ("a raw copy's save", "o|x", "a put x; a copy a"),
    ("a raw copy's merge", "o|x", "a fork; a/t put x; a merge; a copy a"),
]
KNOWN = {name: (History(len(end.split()), text), end) for name, end, text in _KNOWN}
"""Each with the sides that it must end in."""


def invent(seed: int) -> History:
    rng = random.Random(seed)
    fields, disks = rng.choice([1, 1, 2]), rng.choice(["aab", "aab", "aabc"])
    forms = ["BRANCH put VALUE"] * 5 + ["DISK image DISK", "a image b", "BRANCH seal", "DISK other"]
    forms += ["CREW sync", "CREW send", "CREW get"]
    words = {"DISK": [*disks], "CREW": [*disks, "w"], "BRANCH": [*disks, "w"], "NTH": [*"001"]}
    words["VALUE"] = [*"xxyoo"] if fields == 1 else ["x.", "o.", ".y", ".o", "xy", "y."]
    if rng.random() < 0.4:
        forms += ["DISK fork", "DISK merge", "DISK merge", "DISK unmerge"] * 2
        words["BRANCH"] += [f"{disk}/t" for disk in disks]
    if rng.random() < 0.5:
        forms.append("BRANCH revert NTH")
    if rng.random() < 0.3:
        forms.append("DISK copy DISK")
    steps = [rng.choice(forms).split() for _ in range(rng.choice([8, 14, 22, 30]))]
    return History(
        fields, "; ".join(" ".join(rng.choice(words.get(it, [it])) for it in step) for step in steps)
    )


def forked(first_seed: int) -> Iterator[History]:
    return (it for it in map(invent, count(first_seed)) if pairs(it.modelled().mainline))
