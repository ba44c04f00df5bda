"""What crews and operators do, made up from a seed."""

import random
from dataclasses import dataclass, replace

from checks.taking_back.judge import Value

DISTRICTS = {name: [f"{name}{n}" for n in range(6)] for name in "ab"}
LOTS, FREE = [*DISTRICTS["a"], *DISTRICTS["b"], "c0", "c1"], ["a8", "a9", "b8", *(f"n{n}" for n in range(6))]
FOUNDED: dict[str, Value] = {key: "yes" if key in ("a5", "b5") else f"old-{key}" for key in LOTS}
Edits = dict[str, Value]  # In a step, "<N" is the key's value N saves ago, and "=KEY" another key's.


@dataclass(frozen=True)
class Step:
    verb: str  # A wish, which the player fits to what is there. So any step can be left out.
    who: int  # The van, or the depot.
    edits: tuple[tuple[str, Value], ...] = ()
    meant: bool = True
    dice: tuple[int, int, int] = (0, 0, 0)  # These choose the commit, the span and the length of a run.
    prefix: str = ""
    apart: bool = False  # The depots do not meet afterwards.


@dataclass(frozen=True)
class Story:
    policy: tuple[
        int | None, int | None
    ]  # --hold-deletes and --hold-edits. With neither, van-1 is a held member.
    depots: int
    steps: tuple[Step, ...]
    by_field: bool = False  # The fleet merges by field, and each value is a record of one.
    on_device: bool = False  # The first crew has a device.


def invent(seed: int) -> Story:
    """Every second story also has some of: undo, merging by field, a device, and a depot that is restored."""
    story, dice, steps = plain_story(seed), random.Random(f"more {seed}"), list[Step]()
    if seed % 2 == 0:
        return story
    by_field, on_device, undoes, restores = (dice.random() < 0.4 for _ in range(4))
    for step in story.steps:
        steps.append(step)
        if undoes and step.verb in ("save", "import", "commit", "sync") and dice.random() < 0.15:
            steps.append(Step("undo", step.who))
        if restores and step.verb == "sync" and dice.random() < 0.4:
            steps.append(Step(dice.choice(["backup", "restore"]), 2))
    return replace(story, steps=tuple(steps), by_field=by_field, on_device=on_device)


def plain_story(seed: int) -> Story:
    dice, steps = random.Random(seed), list[Step]()
    home, crews, cuts = DISTRICTS[dice.choice("ab")], dice.choice([1, 1, 2]), dice.choice([0, 0.3, 0.6])

    def save(van: int, edits: Edits, meant: bool, verb: str = "") -> None:
        steps.append(Step(verb or dice.choice(["save", "save", "import"]), van, tuple(edits.items()), meant))
        steps.extend([Step(dice.choice(["commit", "commit", "sync"]), van)] * (dice.random() < cuts))

    def good(van: int) -> None:
        keys, new = dice.sample(home * 3 + LOTS + FREE, dice.choice([1, 1, 2])), f"good{len(steps)}"
        if dice.random() > 0.15:
            return save(van, dict.fromkeys(keys, dice.choice([new] * 5 + [None, "yes", "<1", "<2"])), True)
        land = {key: f"{new}-{key}" for key in dice.sample(FREE + home, dice.choice([1, 1, 2]))}
        save(van, {**dict.fromkeys(dice.sample(LOTS, len(keys))), **land}, True, "supersede")

    def slip(van: int) -> None:
        keys = dice.choice([home] * 4 + [*DISTRICTS.values(), LOTS[:12:2], LOTS[1::2]])[
            dice.choice([0, 0, 0, 1, 2]) :
        ]
        kind = dice.choice(["wipe"] * 5 + ["junk"] * 3 + ["refill", "refill", "move", "join", "back", "back"])
        junk, size = dice.choice([f"junk{len(steps)}"] * 5 + ["yes"]), dice.choice([9, 9, 9, 3, 2])
        if kind == "join":
            return save(
                van, {**dict.fromkeys(keys), dice.choice(FREE): f"joined{len(steps)}"}, False, "supersede"
            )
        values: dict[str, list[Value]] = {"junk": [junk], "refill": [None, junk], "back": ["<1"]}
        for value in values.get(kind, [None]):
            for some in (keys[at : at + size] for at in range(0, len(keys), size)):
                copies = {f"n{key[1]}": f"={key}" for key in some if kind == "move"}
                save(van, {**copies, **dict.fromkeys(some, value)}, False)

    def twice(van: int) -> None:
        start = len(steps)
        slip(van)
        again = steps[start:]
        steps.extend([Step("commit", van)] * dice.randint(0, 1))
        good(van)
        steps.extend(again)

    for _ in range(dice.choice([1, 1, 2, 2, 3])):
        for work in dice.choices([good, slip, twice], [10, 7, 2], k=dice.randint(2, 5)):
            work(dice.choice([1, 1, crews]))
        steps += [Step("sync", van) for van in range(1, crews + 1)]
        verbs = dice.choices(["plain", "saves", "run", "accept", "revert", "pick"], [5, 5, 4, 2, 1, 1], k=3)
        for verb in verbs[dice.randrange(3) :] + dice.choice(
            [[], [], ["revert"], ["pick"], ["revert", "pick"]]
        ):
            prefix = dice.choice([""] * 7 + [home[0][0], dice.choice("abn"), dice.choice(home)])
            rolls = dice.randrange(6), dice.randrange(12), dice.randrange(6)
            steps.append(Step(verb, dice.randint(1, 2), (), True, rolls, prefix, dice.random() < 0.2))
            if dice.random() < 0.25:
                steps += [Step("sync", crews)] * dice.randint(0, 1)
                good(crews)
                steps += [Step("sync", crews)] * dice.randint(0, 1)
    return Story(
        dice.choice([(3, None), (3, 5)] * 4 + [(None, 5), (None, None)]), dice.choice([1, 1, 2]), tuple(steps)
    )
