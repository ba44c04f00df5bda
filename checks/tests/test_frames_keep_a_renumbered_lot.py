"""A GeoPandas frame that was read before a lot was renumbered loses none of that lot's edits."""

from pathlib import Path

import pytest

from checks.harness.scripts import RIGHT, run_script


@pytest.mark.parametrize(
    "script", ["an-old-frame-deletes-a-renumbered-lot.sh", "a-second-frame-overwrites-a-renumbered-lot.sh"]
)
def test_the_new_owner_is_kept(script: str, program: Path) -> None:
    pytest.importorskip("geopandas")
    verdict = run_script(Path(__file__).parent / script, program)
    assert verdict.status == RIGHT, verdict.last_line
