"""Crews split, join, renumber and take work back. No land may be lost or doubled, and no value may move."""

from collections.abc import Iterable
from pathlib import Path

import pytest

from checks.land.play import play
from checks.land.rule import Act, Breach, Lot, View, facts, judge
from checks.land.stories import invent

SEEDS_PER_TEST = 25


@pytest.mark.parametrize("first", range(0, 100, SEEDS_PER_TEST))
def test_random_stories_keep_the_land(first: int, program: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LARCH", str(program))
    outcomes = {seed: play(invent(seed, [])) for seed in range(first, first + SEEDS_PER_TEST)}
    assert not [f"Seed {seed}: {it.breach}. {it.text}" for seed, it in outcomes.items() if it.breach]
    assert sum(it.counts["refusals"] for it in outcomes.values()) <= 0.1 * sum(
        it.counts["commands"] for it in outcomes.values()
    )


def breaches(seeds: Iterable[int], vans_resolve: bool) -> list[str]:
    outcomes = {seed: play(invent(seed, [])._replace(vans_resolve=vans_resolve)) for seed in seeds}
    return [f"Seed {seed}: {it.breach}. {it.text}" for seed, it in outcomes.items() if it.breach]


def test_vans_that_resolve_keep_the_land(program: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LARCH", str(program))
    assert not breaches([*range(40), 88, 297, 358, 574, 665, 830925, 831262, 831910], vans_resolve=True)


def test_stories_that_once_ended_wrong(program: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LARCH", str(program))
    seeds = [689, 906, 985, 20479, 100336, 100491, 100685, 101116, 101257, 102039, 102726, 301255, 301989]
    seeds += [600787, 600993, 601800, 601893, 602031, 602278, 610304, 711381]
    seeds += [711062, 711686, 712206, 713177, 713514, 714026, 714923]
    seeds += [800039, 800300, 801532, 802476, 802643, 802750, 803589, 803683, 803761, 804594, 810339, 811884]
    seeds += [815373, 840980, 850261, 851894, 860589, 861527, 905391, 8320180, 713871]
    assert not breaches(seeds, vans_resolve=False)


WEST, EAST = Lot(range(4), "Ana", "meadow"), Lot(range(4, 8), "Ben", "meadow")
SOLD = EAST._replace(owner="Ada")


@pytest.mark.parametrize(
    ("lots", "breach"),
    [
        ({"12": SOLD}, "under no lot"),
        ({"11": WEST, "12": SOLD, "13": WEST}, "covered twice"),
        ({"11": WEST._replace(owner="Ada"), "12": SOLD}, "on other land"),
        ({"11": WEST, "12": EAST}, "an edit is lost"),
    ],
)
def test_the_judge_objects_to_wrong_land(lots: dict[str, Lot], breach: str) -> None:
    first = {
        Act(set(it.cells), {key}, set(), facts(it, it.cells)) for key, it in (("11", WEST), ("12", EAST))
    }
    sale = Act(set(EAST.cells), {"12"}, first, facts(SOLD, EAST.cells) - facts(EAST, EAST.cells))
    judge({*first, sale}, View({"11": WEST, "12": SOLD}, {}))
    with pytest.raises(Breach, match=breach):
        judge({*first, sale}, View(lots, {}))
