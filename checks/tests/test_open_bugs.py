"""The scripts in `checks/open_bugs` are expected to fail."""

import os
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

from checks.harness.scripts import NOT_SET_UP, RIGHT, WRONG, Verdict, run_script

FOLDER = Path(__file__).parent.parent / "open_bugs"
SCRIPTS = sorted(
    str(path.relative_to(FOLDER)) for path in FOLDER.rglob("*-*") if path.suffix in (".sh", ".py")
)
AT_ONCE = max(4, len(os.sched_getaffinity(0)) // 2)


@pytest.fixture(scope="module")
def verdicts(request: pytest.FixtureRequest, program: Path) -> Iterator[dict[str, Future[Verdict]]]:
    chosen = [name for name in SCRIPTS if any(f"[{name}]" in item.name for item in request.session.items)]
    with ThreadPoolExecutor(AT_ONCE) as pool:
        yield {name: pool.submit(run_script, FOLDER / name, program) for name in chosen}


def expect_failure(verdict: Verdict) -> None:
    if verdict.status == WRONG:
        pytest.xfail(verdict.last_line)
    if verdict.status == NOT_SET_UP:
        pytest.skip(f"it could not be set up: {verdict.last_line}")
    if verdict.status is None:
        pytest.skip("it had no verdict within its time limit")
    if verdict.status == RIGHT and verdict.is_race:
        pytest.skip("the race did not show in this run")
    if verdict.status == RIGHT:
        pytest.fail("the bug no longer shows: make its script a test, and take it out of the known issues")
    pytest.fail(f"the script ended with {verdict.status}: {verdict.last_line}")


@pytest.mark.parametrize("script", SCRIPTS)
def test_an_open_bug_still_shows(script: str, verdicts: dict[str, Future[Verdict]]) -> None:
    expect_failure(verdicts[script].result())


@pytest.mark.parametrize(
    ("text", "outcome", "reason"),
    [
        ("echo a save was lost; exit 1", pytest.xfail.Exception, "a save was lost"),
        ("exit 0", pytest.fail.Exception, "no longer shows"),
        ("# race: now and then\nexit 0", pytest.skip.Exception, "did not show"),
        ("echo it needs root >&2; exit 99", pytest.skip.Exception, "it needs root"),
        ("# seconds: 0.1\nsleep 1000", pytest.skip.Exception, "no verdict"),
        ("exit 2", pytest.fail.Exception, "ended with 2"),
    ],
)
def test_each_verdict_has_its_outcome(
    text: str, outcome: type[BaseException], reason: str, tmp_path: Path
) -> None:
    script = tmp_path / "bug.sh"
    script.write_text(f"#!/bin/sh\n{text}\n")
    script.chmod(0o700)
    with pytest.raises(BaseException, match=reason) as raised:
        expect_failure(run_script(script, Path("larch")))
    assert raised.type is outcome
