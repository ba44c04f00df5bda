"""Times each operation through Python and through the Rust API, on the same rows, and prints a table.

cargo build --release -p larchdb --example time_operations
python python/benchmarks/beside_rust.py 10000 5000000
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from itertools import islice
from pathlib import Path
from typing import TypeAlias, TypeVar

import larchdb

RUST = Path(__file__).parents[2] / "target/release/examples/time_operations"
RUNS = 3

T = TypeVar("T")
Rows: TypeAlias = list[tuple[bytes, bytes]]


def once(name: str, work: Callable[[], T]) -> T:
    started = time.perf_counter()
    result = work()
    print(name, time.perf_counter() - started, sep="\t")
    return result


def each(name: str, rows: Rows, work: Callable[[bytes, bytes], object]) -> None:
    started = time.perf_counter()
    for key, value in rows:
        assert work(key, value), f"{name} gave a wrong answer"
    print(name, (time.perf_counter() - started) / len(rows), sep="\t")


def operations(directory: Path, file: Path) -> None:
    with file.open() as lines:
        rows = [(row["key"].encode(), row["value"].encode()) for row in map(json.loads, lines)]
    sample = [rows[i * 1_000_003 % len(rows)] for i in range(10_000)]
    other = larchdb.init(directory / "other", "other").branch()
    once("import a file", lambda: other.import_file(file))
    depot = larchdb.init(directory / "depot", "depot")
    once("update every key", lambda: depot.branch().update(rows))
    assert depot.branch() == other
    depot.integrate()
    each("open", sample[:20], lambda *_: larchdb.open(depot.path).name == "depot")
    reads(depot, sample)
    writes(depot, sample)
    with depot.serve("127.0.0.1:0") as server:
        invitation = depot.invite("van")
        van = once("clone", lambda: larchdb.clone(server.address, directory / "van", invitation))
        van.branch().update((key, "van") for key, _ in sample[7000:8000])
        assert once("sync 1,000 keys", lambda: van.sync(server.address)).commits_gained == 1


def reads(depot: larchdb.Replica, sample: Rows) -> None:
    main, whole = depot.branch(), depot.snapshot()
    each("get, first time", sample, lambda key, value: whole[key] == value)
    each("get, cached", sample, lambda key, value: whole[key] == value)
    each("get from a branch", sample, lambda key, value: main[key] == value)
    each("count a range", sample, lambda key, _: whole.count(start=key))
    each("scan 10 keys", sample, lambda key, value: (key, value) in list(islice(whole.scan(start=key), 10)))
    assert once("scan every key", lambda: sum(1 for _ in whole.items())) == len(whole)
    root = whole.root
    each(
        "prove and check",
        sample,
        lambda key, value: larchdb.check_proof(whole.prove(key), root, key) == value,
    )


def writes(depot: larchdb.Replica, sample: Rows) -> None:
    main, side = depot.branch(), depot.create_branch("side")

    def put(key: bytes, _: bytes) -> bool:
        main[key] = "one"
        return True

    def append(key: bytes, _: bytes) -> bool:
        with main.transaction() as entries:
            entries[key] += b"!"
        return True

    each("set one key", sample[:500], put)
    each("transaction", sample[:500], append)
    before, day = side.snapshot(), [(key, "day") for key, _ in sample[1000:6000]]
    after = once("save 5,000 keys", lambda: side.save(day))
    assert once("diff them", lambda: sum(1 for _ in before.diff(after))) == 5000
    once("commit them", lambda: side.commit("A day"))
    once("merge them", lambda: main.merge(side))
    each("history of a key", sample[:100], lambda key, _: len(main.history(key).writes) == 2)
    each("status", sample[:100], lambda *_: not depot.status().inbox)
    assert once("verify", depot.verify).damaged == 0
    once("gc", depot.gc)


def medians(keys: str) -> dict[str, list[float]]:
    """Each operation's seconds in Rust and in Python. Every run is a new process on new replicas."""
    seconds: dict[str, list[list[float]]] = defaultdict(lambda: [[], []])
    for _ in range(RUNS):
        with tempfile.TemporaryDirectory() as rust, tempfile.TemporaryDirectory() as python:
            commands = [
                [str(RUST), rust, keys],
                [sys.executable, __file__, "--run", python, f"{rust}/rows.jsonl"],
            ]
            for side, command in enumerate(commands):
                for line in subprocess.check_output(command, text=True).splitlines():
                    name, taken = line.split("\t")
                    seconds[name][side].append(float(taken))
    return {name: [statistics.median(runs) for runs in sides] for name, sides in seconds.items()}


def shown(seconds: float) -> str:
    scale, unit = next(
        it for it in [(1, "s"), (1e-3, "ms"), (1e-6, "µs")] if seconds >= it[0] or it[1] == "µs"
    )
    return f"{float(f'{seconds / scale:.2g}'):g} {unit}"


def table(sizes: Sequence[str]) -> None:
    columns = [medians(keys) for keys in sizes]
    print("| Operation", *(f"Rust, {int(keys):,} keys | Python" for keys in sizes), sep=" | ", end=" |\n")
    print("|---" * (1 + 2 * len(sizes)) + "|")
    for name in columns[0]:
        print(f"| {name}", *(shown(it) for column in columns for it in column[name]), sep=" | ", end=" |\n")


if __name__ == "__main__":
    if sys.argv[1] == "--run":
        operations(Path(sys.argv[2]), Path(sys.argv[3]))
    else:
        table(sys.argv[1:])
