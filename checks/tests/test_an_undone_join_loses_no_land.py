"""Vans resolve rival splits, after one of them has undone a join."""

from pathlib import Path

import pytest

from checks.harness.scripts import RIGHT, run_script


@pytest.mark.parametrize(
    "script",
    ["an-undone-join-loses-the-winners-piece.sh", "a-repeated-split-after-an-undo-loses-the-parcel.sh"],
)
def test_the_winners_pieces_stand(script: str, program: Path) -> None:
    verdict = run_script(Path(__file__).parent / script, program)
    assert verdict.status == RIGHT, verdict.last_line
