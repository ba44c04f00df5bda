import os
from pathlib import Path

import pytest


@pytest.fixture(scope="session")
def program() -> Path:
    """The `larch` under test: `$LARCH`, or else the release build."""
    path = Path(os.environ.get("LARCH", Path(__file__).parent.parent / "target/release/larch")).resolve()
    if not path.exists():
        pytest.fail(f"{path} is missing: run `cargo build --release -p larchdb`")
    return path
