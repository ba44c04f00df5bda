"""The README's tour and the crew's guide are followed as they stand, but for the depot's port."""

import re
from pathlib import Path

from checks.harness.scripts import RIGHT, run_script

ROOT = Path(__file__).parent.parent.parent

ON_ANY_PORT = r"""#!/bin/bash
case "$*" in
*serve*) exec "$LARCH" "${@//:7400/:0}" ;;
*:7400*) until port=$(grep -soPm1 '127\.0\.0\.1:\K\d+' depot.log); do sleep 0.1; done ;;
esac
exec "$LARCH" "${@//:7400/:$port}"
"""


def blocks(language: str, page: str) -> str:
    return "".join(re.findall(f"```{language}\n(.*?)```", page, re.DOTALL))


def follow(page: str, folder: Path, program: Path) -> str:
    """Returns all that the page's commands print. Each must succeed."""
    tour = f"#!/bin/bash -e\ncd {folder}\nPATH=$PWD:$PATH\nexec > printed\n{blocks('sh', page)}"
    for name, text in [("larch", ON_ANY_PORT), ("tour", tour)]:
        (folder / name).write_text(text)
        (folder / name).chmod(0o700)
    verdict = run_script(folder / "tour", program)
    assert verdict.status == RIGHT, verdict.last_line
    return (folder / "printed").read_text()


def test_the_readmes_tour_brings_the_vans_edit_to_mainline(tmp_path: Path, program: Path) -> None:
    section = (ROOT / "README.md").read_text().split("\n## A tour\n")[1].split("\n## ")[0]
    then = "```sh\nlarch -C depot root\nlarch -C depot get 7\n```"
    *_, at_van, at_depot, lot = follow(section + then, tmp_path, program).splitlines()
    assert at_van == at_depot
    assert "vineyard" in lot


def test_the_crews_guide_prints_what_it_shows(tmp_path: Path, program: Path) -> None:
    guide = (ROOT / "docs/reference/crews.md").read_text()
    printed = follow(guide, tmp_path, program)
    assert blocks("text", guide) in printed
    assert re.findall(r"--dry-run +# (.*)", guide)[0] in printed
