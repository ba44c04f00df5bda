"""Each script says at its top what it plays, and how that must end."""

from pathlib import Path

import pytest

from checks.harness.scripts import RIGHT, run_script


@pytest.mark.parametrize(
    "script",
    [
        "a-one-way-bundle-leaves-a-depot-behind.sh",
        "a-device-cloned-after-a-restore-keeps-a-files-rows.py",
        "a-restored-depot-mends-what-verify-found.py",
        "a-save-that-two-depots-had-is-on-a-van.sh",
        "an-undone-photo-travels-with-a-large-commit.sh",
        "an-unedited-row-brings-back-a-replaced-side.py",
        "backups-by-the-manual-keep-every-photo.py",
    ],
)
def test_it_ends_right(program: Path, script: str) -> None:
    verdict = run_script(Path(__file__).parent / script, program)
    assert verdict.status == RIGHT, verdict.last_line
