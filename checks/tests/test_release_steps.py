"""Steps that are taken seldom, and must work when they are: packaging, and the manual's restore."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent.parent


def test_no_crate_that_can_be_published_needs_one_that_cannot() -> None:
    command = ["cargo", "metadata", "--no-deps", "--offline", "--format-version=1"]
    packages = json.loads(subprocess.check_output(command, cwd=ROOT))["packages"]
    private = {package["name"] for package in packages if package["publish"] == []}
    # Cargo leaves a dependency out of a package only if it is for tests and has no version.
    assert not [
        (package["name"], needed["name"])
        for package in packages
        for needed in package["dependencies"]
        if package["name"] not in private and needed["name"] in private
        if (needed["kind"], needed["req"]) != ("dev", "*")
    ]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as two users")
def test_the_manual_restores_another_users_backup(program: Path) -> None:
    section = (ROOT / "docs/manual/depots.md").read_text().split("\n## Restore\n")[1]
    steps = section.split("```sh by-hand\n")[1].split("```")[0]
    for real, here in [
        ("/var/lib/larch/", ""),
        ("/mnt/backup/depot-1", "backup"),
        ("larch:", "54322:54322"),
    ]:
        steps = steps.replace(real, here)
    scene = """
        as() { setpriv --reuid=$1 --regid=$1 --clear-groups ./larch "${@:2}"; }
        larch() { as 54322 -C replica "$@"; }
        sudo() { "$@"; }
        systemctl() { :; }
        as 54321 init replica && as 54321 -C replica put k v && as 54321 -C replica backup backup
    """
    # Other users cannot reach pytest's own directories.
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        shutil.copy(program, Path(folder) / "larch")
        subprocess.run(["bash", "-ec", f"{scene}\n{steps}\nlarch get k"], cwd=folder, check=True)
