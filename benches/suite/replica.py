"""One replica's operations, on each engine in turn."""

import os
import sysconfig
import tempfile
from pathlib import Path

from .programs import BENCH, run
from .results import Table

ENGINES = ["larch", "doltlite", "prolly-map", "prolly-map-4k", "redb", "lmdb", "rocksdb", "sqlite"]
DOLTLITE = Path(sysconfig.get_path("platlib"), "doltlite/_lib/libdoltlite.so")


def day_size(keys: int) -> int:
    """Denser edits would share leaves, which flatters every design."""
    return min(10_000, keys // 250)


def compare(table: Table, scratch: Path, engines: list[str], keys: int) -> None:
    for engine in engines:
        # No engine should wait for the disk on account of the one before.
        os.sync()
        with tempfile.TemporaryDirectory(dir=scratch) as folder:
            sizes = ["--keys", keys, "--edits", day_size(keys)]
            table.add_lines(engine, run(BENCH, "replica", engine, folder, *sizes, "--doltlite", DOLTLITE))
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        table.add_lines("floor", run(BENCH, "floors", folder, "--keys", keys))
