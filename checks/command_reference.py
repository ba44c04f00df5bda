"""Writes docs/reference/commands.md from the program's own help: python -m checks.command_reference LARCH"""

import argparse
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

PAGE = Path(__file__).parent.parent / "docs/reference/commands.md"
OPENING = """\
# Commands

This page is the program's own help, which `larch COMMAND --help` prints.
[The command line](command-line.md) covers what all commands share: ranges, revisions, exit codes and JSON.

<!-- Generated. Edit the help in crates/larchdb/src/bin, and run: python -m checks.command_reference LARCH -->
"""


def help_of(program: Path, words: list[str]) -> str:
    # With no terminal on any stream, the width is that of COLUMNS.
    run = [str(program), *words, "--help"]
    return subprocess.run(
        run, input="", capture_output=True, text=True, check=True, env={"COLUMNS": "110"}
    ).stdout


def subcommands(text: str) -> list[str]:
    listing = text.partition("\nCommands:\n")[2].partition("\n\n")[0]
    return [name for name in re.findall(r"^  (\S+)", listing, re.MULTILINE) if name != "help"]


def without_common_options(text: str) -> str:
    text = re.sub(r"\nFor every command:\n(\n* .*\n)+", "", text)
    text = re.sub(r"  -h, --help\s+Print help.*\n", "", text)
    return re.sub(r"\nOptions:\n(?! )", "", text)


def fenced(text: str) -> str:
    return "```text\n" + "".join(line.rstrip() + "\n" for line in text.strip().splitlines()) + "```\n"


def sections(program: Path, words: list[str]) -> Iterator[str]:
    text = help_of(program, words)
    yield f"{'#' * (len(words) + 1)} {' '.join(words)}\n\n{fenced(without_common_options(text))}"
    for name in subcommands(text):
        yield from sections(program, [*words, name])


def page(program: Path) -> str:
    overview = help_of(program, [])
    commands = [section for name in subcommands(overview) for section in sections(program, [name])]
    return "\n".join([OPENING, fenced(overview), *commands])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larch", type=Path, help="the program, built from this checkout")
    PAGE.write_text(page(parser.parse_args().larch.resolve()))
