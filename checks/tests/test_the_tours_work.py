"""The README's tour and the manual are followed as they stand, but for the depot's ports.

Each command in an `sh` block must succeed, unless it ends with `# exits with N`.
Each line of a `text` block must be printed, and `…` stands for any text.
A block with a second word, such as `sh by-hand`, is not run.
"""

import re
import shutil
from pathlib import Path

import pytest

from checks import command_reference
from checks.harness.scripts import RIGHT, run_script

ROOT = Path(__file__).parents[2]
MANUAL = ROOT / "docs/manual"
ON_THE_PRACTICE_FLEET = ["keys", "crew", "spreadsheets", "devices", "review", "http", "other-systems"]

ON_ANY_PORT = r"""#!/bin/bash
port() { until grep -soPm1 " $1 .*127\.0\.0\.1:\K\d+(?=\D)" depot.log; do sleep 0.1; done; }
links=0 http=0
[[ $* != *--listen* && $* == *:7400* ]] && links=$(port listening)
[[ $* != *--listen* && $* == *:7480* ]] && http=$(port http)
set -- "${@//:7400/:$links}"
no_proxy=127.0.0.1 exec PROGRAM "${@//:7480/:$http}"
"""


def blocks(language: str, page: str) -> str:
    return "".join(re.findall(f"```{language}\n(.*?)```", page, re.DOTALL))


def manual(*names: str) -> str:
    return "".join((MANUAL / f"{name}.md").read_text() for name in names)


def follow(page: str, folder: Path, program: Path) -> str:
    """Returns all that the page's commands print."""
    commands = re.sub(r"(.*?) +# exits with (\d+)", r"\1 && exit 1 || [ $? = \2 ]", blocks("sh", page))
    scripts = {
        "larch": ON_ANY_PORT.replace("PROGRAM", '"$LARCH"'),
        "curl": ON_ANY_PORT.replace("PROGRAM", str(shutil.which("curl"))),
        "tour": f"#!/bin/bash -e\n# seconds: 600\ncd {folder}\nPATH=$PWD:$PATH\nexec &> printed\n{commands}",
    }
    for name, text in scripts.items():
        (folder / name).write_text(text)
        (folder / name).chmod(0o700)
    verdict = run_script(folder / "tour", program)
    printed = (folder / "printed").read_text()
    assert verdict.status == RIGHT, printed[-2000:]
    return printed


def test_the_readmes_tour_brings_the_vans_edit_to_mainline(tmp_path: Path, program: Path) -> None:
    section = (ROOT / "README.md").read_text().split("\n## A tour\n")[1].split("\n## ")[0]
    then = "```sh\nlarch -C depot root\nlarch -C depot get 7\n```"
    *_, at_van, at_depot, lot = follow(section + then, tmp_path, program).splitlines()
    assert at_van == at_depot
    assert "vineyard" in lot


def test_the_manual_prints_what_it_shows(tmp_path: Path, program: Path) -> None:
    shutil.copy(MANUAL / "parcels.geojson", tmp_path)
    pages = manual("getting-started", *ON_THE_PRACTICE_FLEET)
    printed = follow(pages, tmp_path, program)
    for line in blocks("text", pages).splitlines():
        found = re.search(re.escape(line).replace("…", ".*"), printed)
        assert found, f"{line!r} is not in:\n{printed}"
        printed = printed[found.end() :]


def test_no_page_with_commands_is_left_out() -> None:
    with_commands = {page.stem for page in MANUAL.glob("*.md") if blocks("sh", page.read_text())}
    assert with_commands == {"getting-started", *ON_THE_PRACTICE_FLEET}


@pytest.mark.parametrize("name", sorted(page.stem for page in MANUAL.glob("*.md")))
def test_every_command_and_option_that_is_named_exists(name: str) -> None:
    """That covers prose, and the blocks that need a real fleet."""
    overview, *sections = command_reference.PAGE.read_text().split("\n## ")
    helps = {section.split()[0]: overview + section for section in sections}
    named = re.findall(r"(?:^|`)larch (?:-[Cb] \S+ )*([a-z][a-z-]*)([^`#\n]*)", manual(name), re.MULTILINE)
    for command, rest in named:
        assert set(re.findall(r"--[a-z-]+", rest)) <= set(re.findall(r"--[a-z-]+", helps[command])), command
