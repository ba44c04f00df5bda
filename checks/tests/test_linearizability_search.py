"""The search agrees with trying every order of every subset of the unanswered writes."""

import random
from itertools import combinations, permutations

from checks.record import Event
from checks.rules.linearizable import registers_are_linearizable
from checks.tests.events import get, save, swap

KEY = "register/van.0"


def _is_legal(order: tuple[Event, ...]) -> bool:
    value = None
    for index, event in enumerate(order):
        if any(later.outcome != "unknown" and later.end < event.start for later in order[index + 1 :]):
            return False
        expected = event.got["value"] if event.kind == "get" else event.sent.get("saw", [value])[0]
        if (value == expected) == (event.outcome == "head_moved"):
            return False
        if event.kind == "save" and event.outcome != "head_moved":
            value = event.sent["rows"][KEY]
    return True


def _has_an_order(history: list[Event]) -> bool:
    certain = [event for event in history if event.outcome != "unknown"]
    unknown = [event for event in history if event.outcome == "unknown"]
    subsets = (subset for size in range(len(unknown) + 1) for subset in combinations(unknown, size))
    return any(_is_legal(order) for subset in subsets for order in permutations([*certain, *subset]))


def _history(chance: random.Random) -> list[Event]:
    """As in the workload, values are unique, and a swap expects what an earlier read gave."""
    history: list[Event] = []
    written: list[str | None] = [None]
    for number, start in enumerate(sorted(chance.uniform(0, 5) for _ in range(6))):
        reads = [event for event in history if event.kind == "get" and event.end < start]
        kind = chance.choice(["read", "write", "swap", "swap"] if reads else ["read", "write"])
        if kind == "read":
            history.append(get(start, KEY, chance.choice(written[-2:]), chance.random()))
            continue
        written.append(str(number))
        if kind == "write":
            history.append(save(start, {KEY: str(number)}, chance.choice(["ok", "unknown"])))
        else:
            outcome = chance.choice(["ok", "unknown", "head_moved"])
            history.append(swap(start, KEY, [chance.choice(reads).got["value"]], str(number), outcome))
    return history


def test_the_search_agrees_with_brute_force() -> None:
    verdicts = []
    for seed in range(3000):
        history = _history(random.Random(seed))
        verdicts.append(_has_an_order(history))
        assert verdicts[-1] == (not list(registers_are_linearizable(history))), seed
    assert 500 < sum(verdicts) < 2500
