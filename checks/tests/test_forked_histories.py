"""A van's disk is copied, and both copies go on. No order or route of delivery may change the result."""

from itertools import islice
from pathlib import Path

import pytest

from checks.forks import rule
from checks.forks.histories import KNOWN, History, forked, invent
from checks.forks.replay import replay
from checks.forks.yard import Programs

PLAYED = {name: history for name, (history, _) in KNOWN.items()}
PLAYED |= {f"random {number}": history for number, history in enumerate(islice(forked(0), 6))}


def faults_of(history: History) -> set[str]:
    model = history.modelled()
    return model.faults(rule.settle(model.mainline))


@pytest.mark.parametrize("name", KNOWN)
def test_the_model_ends_a_known_history_rightly(name: str) -> None:
    history, end = KNOWN[name]
    assert rule.show(rule.settle(history.modelled().mainline)) == end


def test_the_model_loses_no_value_and_brings_none_back() -> None:
    assert not [history for history in map(invent, range(3000)) if faults_of(history)]


def test_the_oracle_sees_both_faults_without_the_rule(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(rule, "doubts", lambda *_: False)
    assert faults_of(KNOWN["S41"][0]) == {"a value is lost", "a value came back"}


@pytest.mark.parametrize("text", ["a put x; a seal; a put y", "a put x; a image b; a sync; w get; w put y"])
def test_the_oracle_sees_a_side_with_no_cause(text: str) -> None:
    model = History(1, f"{text}; a sync; w sync; w put z").modelled()
    assert model.faults((frozenset("z"),)) == set()
    assert model.faults((frozenset("yz"),)) == {"a side has no cause"}


@pytest.mark.parametrize("name", PLAYED)
def test_real_programs_end_as_the_model_does(name: str, program: Path) -> None:
    endings, wrong = replay(PLAYED[name], Programs(program, program))
    assert not wrong
    assert endings >= 3
