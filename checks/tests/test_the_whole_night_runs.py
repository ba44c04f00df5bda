"""A tiny run of the benchmark of the whole night. Nothing here judges its times."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

TINY = "--crews 12 --edits 200 --commit-edits 50 --keys-per-edit 20 --age 2 --depots 2 --van-limits cores"


@pytest.fixture
def benchmark() -> Path:
    """The newest build of `larch-night`."""
    builds = list(Path(__file__).parents[2].glob("target/*/larch-night"))
    if not builds:
        pytest.fail("larch-night is missing: run `cargo build -p larch-fleet`")
    return max(builds, key=lambda build: build.stat().st_mtime)


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("tc"), reason="needs root and iproute2")
def test_a_prepared_evening_gives_right_nights(benchmark: Path, program: Path, tmp_path: Path) -> None:
    command = [str(benchmark), str(tmp_path), "--larch", str(program), "--json", *TINY.split()]
    assert subprocess.check_output([*command, "--until", "base"]) == b""

    nights = [json.loads(line) for line in subprocess.check_output([*command, "--nights", "2"]).splitlines()]
    assert len(nights) == 2
    for night in nights:
        verdict = night["verdict"]
        assert verdict["problems"] == []
        assert verdict["conflicts"] > 0
        assert verdict["keys_read"] == 12 * 200 * 20
        # An edit to a parcel holds about 15 bytes of information, so fewer would have gone round the links.
        assert all(van["bytes_down"] > 10 * verdict["changed_keys"] for van in night["vans"])

    other = subprocess.run([*command, "--seed", "2"], capture_output=True, text=True)
    assert other.returncode == 2
    assert "holds another fleet" in other.stderr


def test_a_folder_with_other_files_is_left_alone(benchmark: Path, program: Path, tmp_path: Path) -> None:
    (tmp_path / "notes").touch()
    refused = subprocess.run([benchmark, tmp_path, "--larch", program], capture_output=True, text=True)
    assert refused.returncode == 2
    assert "is not empty" in refused.stderr
    assert [file.name for file in tmp_path.iterdir()] == ["notes"]
