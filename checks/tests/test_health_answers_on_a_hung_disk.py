"""A monitor is answered even if it asks before the replica has noticed that its disk hangs."""

from pathlib import Path

import pytest

from checks.harness.scripts import NOT_SET_UP, RIGHT, run_script


def test_an_early_request_is_answered(program: Path) -> None:
    verdict = run_script(Path(__file__).parent / "ask-health-of-a-disk-that-has-just-hung.sh", program)
    if verdict.status == NOT_SET_UP:
        pytest.skip(f"it could not be set up: {verdict.last_line}")
    assert verdict.status == RIGHT, verdict.last_line
