"""Every relative link in the repository's Markdown names a file that exists, and a heading that it has."""

import os
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).parents[2]


def pages(root: Path) -> Iterator[Path]:
    for folder, folders, files in os.walk(root):
        # Cargo, pytest and virtual environments mark the folders that they make.
        if "CACHEDIR.TAG" in files or "pyvenv.cfg" in files:
            folders.clear()
            continue
        folders[:] = [name for name in folders if name != "target" and not name.startswith(".")]
        yield from (Path(folder, name) for name in files if name.endswith(".md"))


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(page: Path) -> set[str]:
    """As GitHub derives them from headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    slugs = Counter(re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {f"{slug}-{n}" if n else slug for slug, count in slugs.items() for n in range(count)}


def broken_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
            yield link


def test_no_link_is_broken() -> None:
    found = list(pages(ROOT))
    assert ROOT / "docs/architecture.md" in found
    broken = [f"{page.relative_to(ROOT)}: {link}" for page in found for link in broken_links(page)]
    assert not broken, "\n".join(broken)


def test_a_missing_file_and_a_missing_heading_are_noticed(tmp_path: Path) -> None:
    page = tmp_path / "a.md"
    page.write_text("# A van's `day`\n[1](a.md#a-vans-day) [2](#night) [3](b.md)\n```\n# night\n```\n")
    assert list(broken_links(page)) == ["#night", "b.md"]
