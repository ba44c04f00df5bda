"""A device's bytes on a 2 Mbit/s link at 200 ms: `python -m benches.devices LARCH ROWS.jsonl SCRATCH`.

The device holds the middle third of the rows. Beside it is a full van of a fleet that has only those.
"""

import json
import random
import re
import sqlite3
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from checks.harness.network import Link
from checks.harness.replica import Replica
from checks.harness.stage import Options, Stage

Rows = list[tuple[str, str]]
chance = random.Random(1)


def save(depot: Replica, rows: Rows) -> None:
    lines = (json.dumps({"key": key, "value": value}) + "\n" for key, value in rows)
    depot.must("import", "-", data="".join(lines).encode())
    depot.must("integrate")


def edited(rows: Rows, count: int) -> Rows:
    """So many of the rows, each with one number changed."""

    def edit(value: str) -> str:
        number = chance.choice(list(re.finditer(r"\d+", value)))
        return f"{value[: number.start()]}{chance.randrange(1, 10**6)}{value[number.end() :]}"

    return [(key, edit(value)) for key, value in chance.sample(rows, count)]


@contextmanager
def metered(what: str, link: Link) -> Iterator[None]:
    before, started = link.bytes, time.monotonic()
    yield
    print(f"{what}: {link.bytes - before:,} bytes, {time.monotonic() - started:.1f} s", flush=True)


def packed_in_sqlite(rows: Rows, path: Path) -> int:
    with closing(sqlite3.connect(path)) as database, database:
        database.execute("create table rows (key text primary key, value text) without rowid")
        database.executemany("insert into rows values (?, ?)", rows)
    return len(subprocess.run(["zstd", "-19", "-c", path], capture_output=True, check=True).stdout)


def measure(stage: Stage, rows: Rows) -> None:
    third = len(rows) // 3
    inside, outside = rows[third : 2 * third], rows[:third] + rows[2 * third :]
    only = ["--only-range", rows[third][0], rows[2 * third][0]]
    days = [edited(inside, third // 250) for _ in range(2)]
    print(
        f"{third:,} keys in SQLite with zstd -19: {packed_in_sqlite(inside, stage.directory / 'db'):,} bytes"
    )
    for name, others, options in [("van", [], []), ("device", outside, only)]:
        depot, replica = stage.found(f"depot-of-{name}"), stage.replica(name)
        save(depot, inside + others)
        depot.serve()
        link = stage.link(replica, depot, rate=250_000, delay=0.1)
        with metered(f"{name}, first copy", link):
            replica.must("clone", link.address, "--invite", "-", *options, data=stage.invite(depot, replica))
        for day, elsewhere in zip(days, [len(others) // 250, len(others) // 25], strict=True):
            save(depot, day + edited(others, elsewhere))
            with metered(f"{name}, {len(day)} edits in its keys and {elsewhere} elsewhere", link):
                replica.must("sync", link.address)
        replica.peers = [link.address]
        replica.serve()
        time.sleep(8)
        with metered(f"{name}, idle", link):
            time.sleep(20)
        if others:
            with metered(f"{name}, ten steps that miss its keys", link):
                until = time.monotonic() + 20
                for _ in range(10):
                    save(depot, edited(others, 100))
                time.sleep(max(0, until - time.monotonic()))


if __name__ == "__main__":
    program, source, scratch = map(Path, sys.argv[1:])
    given = sorted((row["key"], row["value"]) for row in map(json.loads, source.read_text().splitlines()))
    with closing(Stage(scratch, Options(program, 0, 0, ["cli"]))) as fleets:
        measure(fleets, given)
