"""A quick sample of the stories of `python -m checks.taking_back`, and some that are written out."""

from collections import Counter
from pathlib import Path

import pytest

from checks.harness.scripts import RIGHT, run_script
from checks.taking_back.__main__ import MOST_REFUSED, share_refused
from checks.taking_back.player import play
from checks.taking_back.stories import invent

SCRIPTS = sorted((Path(__file__).parent / "named_saves").glob("*-*.sh"))


def test_a_sample_of_stories_passes() -> None:
    total = Counter[str]()
    # In the last two, deleting a piece of a split makes a commit.
    for seed in [*range(120), 161, 287]:
        breach, typed, counts = play(invent(seed))
        assert not breach, "\n".join([f"seed {seed} breaks rule {breach}", *typed])
        total += counts
    assert share_refused(total) <= MOST_REFUSED


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda it: it.stem)
def test_a_story_with_named_saves_ends_right(program: Path, script: Path) -> None:
    verdict = run_script(script, program)
    assert verdict.status == RIGHT, verdict.last_line
