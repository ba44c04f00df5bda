"""A depot does not say that a device must fetch what lies outside its ranges."""

from pathlib import Path

from checks.harness.scripts import RIGHT, run_script


def test_they_are_not_a_vans(program: Path) -> None:
    verdict = run_script(Path(__file__).parent / "a-devices-bytes-to-fetch-are-a-vans.sh", program)
    assert verdict.status == RIGHT, verdict.last_line
