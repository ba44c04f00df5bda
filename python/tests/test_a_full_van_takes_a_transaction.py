"""Second copies give way to a transaction, as they do to a plain save."""

import subprocess
import sys
from pathlib import Path

import pytest
from larchdb import Replica

# Each day it replaces one photo of 3 MB, on a disk of 60 MB.
CREW = """
import os, sys, larchdb
address, folder, invitation = sys.argv[1:]
van = larchdb.clone(address, folder + "/van", invitation)
for day in range(24):
    photo = os.urandom(3 << 20)
    with van.branch().transaction() as transaction:
        transaction["photo"] = photo
    assert van.branch()["photo"] == photo
    try:
        transaction.get("other")
    except larchdb.InvalidError as error:
        print(error)
    del transaction
    van.sync(address)
"""


@pytest.mark.skipif(
    subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0,
    reason="a small file system needs root",
)
def test_it_lets_go_of_its_start_to_make_room(depot: Replica, tmp_path: Path) -> None:
    disk = tmp_path / "disk"
    disk.mkdir()
    mounted = [
        "unshare",
        "--mount",
        "sh",
        "-ec",
        'mount -t tmpfs -o size=60m tmpfs "$0"; exec "$@"',
        str(disk),
    ]
    with depot.serve("127.0.0.1:0") as server:
        crew = [sys.executable, "-c", CREW, str(server.address), str(disk), depot.invite("van")]
        done = subprocess.run(mounted + crew, capture_output=True, text=True, timeout=1500)
    assert done.returncode == 0, done.stderr
    assert "a full disk needed the room" in done.stdout
