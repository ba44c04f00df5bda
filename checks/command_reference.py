"""Writes docs/reference/commands.md from the program's own help: python -m checks.command_reference LARCH"""

import argparse
import re
import subprocess
from collections import Counter
from collections.abc import Collection, Iterator
from pathlib import Path

PAGE = Path(__file__).parent.parent / "docs/reference/commands.md"
OPENING = """\
# Commands

This page is made from the program's help, which `larch COMMAND --help` prints.
`larch --help` sums up each command in a line.
[The command line](command-line.md) covers what all commands share: ranges, revisions, exit codes and JSON.

<!-- Generated. Edit the help in crates/larchdb/src/bin, and run: python -m checks.command_reference LARCH -->
"""
SHARED = """\
## Shared options

These mean the same in many commands. Each command below lists the ones that it takes.

| Option or argument | Meaning |
|---|---|
"""
SHARED_BY = 6
# An option or argument in the help, with the lines that continue its description.
ENTRY = re.compile(r"^ {2,6}(?P<name>[-<\[]\S*(?: \S+)*)  +(?P<about>.*\n(?: {7,}.*\n)*)", re.MULTILINE)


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
    return re.sub(r" +(-h, --help|help) +Print .*\n", "", text)


def fenced(text: str) -> str:
    return "```text\n" + "".join(line.rstrip() + "\n" for line in text.strip().splitlines()) + "```\n"


def helps(program: Path, words: list[str]) -> Iterator[tuple[list[str], str]]:
    text = help_of(program, words)
    yield words, text
    for name in subcommands(text):
        yield from helps(program, [*words, name])


def meaning(entry: re.Match[str]) -> tuple[str, str]:
    return entry["name"], " ".join(entry["about"].split())


def section(words: list[str], text: str, shared: Collection[tuple[str, str]]) -> str:
    names = [entry["name"] for entry in ENTRY.finditer(text) if meaning(entry) in shared]
    text = ENTRY.sub(lambda entry: "" if meaning(entry) in shared else entry[0], text)
    text = re.sub(r"\n.*:\n(?! )", "", text)  # a heading with nothing left under it
    options = ", ".join(f"`{name.split()[0]}`" for name in names if name.startswith("-"))
    also = f"\n[Also](#shared-options): {options}\n" if options else ""
    return f"{'#' * (len(words) + 1)} {' '.join(words)}\n\n{fenced(text)}{also}"


def page(program: Path) -> str:
    (_, overview), *commands = helps(program, [])
    commands = [(words, without_common_options(text)) for words, text in commands]
    uses = Counter(meaning(entry) for _, text in commands for entry in ENTRY.finditer(text))
    shared = sorted(entry for entry, count in uses.items() if count >= SHARED_BY)
    table = "".join(f"| `{name}` | {about} |\n" for name, about in shared)
    sections = [section(words, text, shared) for words, text in commands]
    links = ", ".join(f"[`{name}`](#{name})" for name in subcommands(overview)) + "\n"
    general = re.sub(r"\nCommands:\n(.+\n)+", "", overview)
    return "\n".join([OPENING, links, fenced(general), SHARED + table, *sections])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larch", type=Path, help="the program, built from this checkout")
    PAGE.write_text(page(parser.parse_args().larch.resolve()))
