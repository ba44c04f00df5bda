"""A device gets its wiped saves back, however long after the rejection it syncs."""

from pathlib import Path

from checks.harness.scripts import RIGHT, run_script


def test_its_saves_return(program: Path) -> None:
    verdict = run_script(Path(__file__).parent / "a-device-hears-late-of-a-rejection.sh", program)
    assert verdict.status == RIGHT, verdict.last_line
