from pathlib import Path

import larchdb
import pytest


@pytest.fixture
def depot(tmp_path: Path) -> larchdb.Replica:
    return larchdb.init(tmp_path / "depot")


@pytest.fixture
def main(depot: larchdb.Replica) -> larchdb.Branch:
    return depot.branch()
