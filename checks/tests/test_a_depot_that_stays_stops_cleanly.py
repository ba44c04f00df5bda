"""A depot that has said that it stays owes no handover when its server stops."""

from pathlib import Path

from checks.harness.scripts import RIGHT, run_script


def test_except_local_ends_an_earlier_handover(program: Path) -> None:
    verdict = run_script(Path(__file__).parent / "stop-a-depot-that-stays.sh", program)
    assert verdict.status == RIGHT, verdict.last_line
