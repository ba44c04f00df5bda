"""One replica on each shape of records, on four cores. Reads have a cache for a quarter of the data."""

import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from queue import SimpleQueue

from .editions import cambridge
from .programs import BENCH, run
from .replica import DOLTLITE, day_size
from .results import Results

CORES = 4
# The number of keys, and the cache in MiB.
SHAPES = {
    "scattered": (1_000_000, 45),
    "random-keys": (1_000_000, 49),
    "text": (1_000_000, 54),
    "wkb": (1_000_000, 43),
    "tiny": (3_000_000, 29),
    "large": (50_000, 49),
    "features": (400_000, 50),
    "titles": (450_000, 50),
    "inspections": (1_000_000, 45),
    "tags": (1_000_000, 45),
}


def groups_of_cores() -> list[list[str]]:
    """For each group, the command that confines a program to it."""
    cores = list(map(str, sorted(os.sched_getaffinity(0))))
    starts = range(0, max(1, len(cores) - CORES + 1), CORES)
    return [["taskset", "-c", ",".join(cores[start : start + CORES])] for start in starts]


def timed(confined: list[str], scratch: Path, *arguments: object) -> bytes:
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        return run(*confined, BENCH, "compare", folder, *arguments, "--doltlite", DOLTLITE)


def compare(
    results: Results, scratch: Path, engines: list[str], shapes: list[str], runs: int, at_once: int
) -> None:
    free: SimpleQueue[list[str]] = SimpleQueue()
    for group in groups_of_cores()[:at_once]:
        free.put(group)

    def measure(shape: str) -> bytes:
        (keys, cache), group = SHAPES[shape], free.get()
        sizes = ["--keys", keys, "--edits", day_size(keys), "--cache-mib", cache, "--runs", runs]
        try:
            return timed(group, scratch, *engines, "--shape", shape, *sizes)
        finally:
            free.put(group)

    with ThreadPoolExecutor(at_once) as pool:
        for shape, output in zip(shapes, pool.map(measure, shapes), strict=True):
            results.table(shape).add_lines("", output)


def writes(results: Results, scratch: Path, engines: list[str], shapes: list[str]) -> None:
    """Imports and single saves. They run one at a time, because they share the disk."""
    for shape, engine in product(shapes, engines):
        os.sync()
        with tempfile.TemporaryDirectory(dir=scratch) as folder:
            options = ["--shape", shape, "--keys", SHAPES[shape][0], "--edits", 0, "--doltlite", DOLTLITE]
            output = run(*groups_of_cores()[0], BENCH, "writes", engine, folder, *options)
        results.table(shape).add_lines(engine, output)


def real_parcels(results: Results, scratch: Path, engines: list[str], runs: int, folder: Path) -> None:
    """They fit any cache."""
    rows = scratch / "rows.jsonl"
    rows.write_bytes(cambridge(folder, scratch).base_rows)
    output = timed(groups_of_cores()[0], scratch, *engines, "--rows", rows, "--runs", runs)
    results.table("cambridge").add_lines("", output)
