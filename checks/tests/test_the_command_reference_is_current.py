from pathlib import Path

from checks.command_reference import PAGE, page


def test_it_has_the_programs_help(program: Path) -> None:
    assert PAGE.read_text() == page(program), f"run `python -m checks.command_reference {program}`"
