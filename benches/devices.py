"""A device's bytes, beside SQLite and pygeodiff: `python -m benches.devices LARCH MODEL_ROWS SCRATCH [KEYS]`.

MODEL_ROWS is the example of `larch-workload` with that name. The device holds 100,000 of the parcels.
"""

import json
import re
import sqlite3
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from itertools import takewhile
from pathlib import Path

import pygeodiff

from checks.harness.network import Link
from checks.harness.replica import Replica
from checks.harness.stage import Options, Stage

HELD = 100_000
Rows = dict[str, str | None]


def rows_of(lines: Iterable[bytes]) -> Rows:
    return {row["key"]: row.get("value") for row in map(json.loads, lines)}


def days_of(maker: Path, keys: int) -> Iterator[Rows]:
    """Days that each edit 0.4% of the keys."""
    command = [str(maker), "scattered", str(keys), str(keys // 250)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as making:
        assert making.stdout
        while True:
            yield rows_of(takewhile(bytes.strip, making.stdout))


def save(depot: Replica, rows: Rows) -> None:
    edits = ({"key": key, **({"value": value} if value else {"delete": True})} for key, value in rows.items())
    depot.must("import", "-", data="\n".join(map(json.dumps, edits)).encode())
    depot.must("integrate")


@contextmanager
def metered(what: str, link: Link) -> Iterator[None]:
    before, started = link.bytes, time.monotonic()
    yield
    print(f"{what}: {link.bytes - before:,} bytes, {time.monotonic() - started:.1f} s", flush=True)


def in_sqlite(rows: Rows, path: Path) -> Path:
    """Each field has a column, so that a changeset holds only those that changed."""
    records = {key: json.loads(value) for key, value in sorted(rows.items()) if value}
    fields = list(next(iter(records.values())))
    with closing(sqlite3.connect(path)) as database, database:
        database.execute(f"create table parcels (key text primary key, {', '.join(fields)}) without rowid")
        for key, record in records.items():
            cells = (record[field] for field in fields)
            row = [
                key,
                *(json.dumps(it, separators=(",", ":")) if isinstance(it, list) else it for it in cells),
            ]
            database.execute(f"insert into parcels values ({', '.join('?' * len(row))})", row)
    return path


def packed(path: Path) -> str:
    size = len(subprocess.run(["zstd", "-19", "-c", path], capture_output=True, check=True).stdout)
    return f"{size:,} bytes with zstd -19"


def measure_a_device(stage: Stage, depot: Replica, rows: Rows, days: Iterator[Rows]) -> None:
    start, end = list(rows)[len(rows) // 3 :: HELD][:2]

    def part(rows: Rows, is_held: bool = True) -> Rows:
        return {key: value for key, value in rows.items() if (start <= key < end) == is_held}

    device, day = stage.replica("device"), next(days)
    link = stage.link(device, depot, rate=250_000, delay=0.1)
    evening = in_sqlite(part(rows), stage.directory / "evening")
    print(f"SQLite: {packed(evening)}")
    with metered("first copy", link):
        device.must(
            "clone",
            link.address,
            "--invite",
            "-",
            "--only-range",
            start,
            end,
            data=stage.invite(depot, device),
        )

    morning, changes = in_sqlite(part(rows | day), stage.directory / "morning"), stage.directory / "changes"
    pygeodiff.GeoDiff().create_changeset(str(evening), str(morning), str(changes))
    print(f"pygeodiff, a day: {packed(changes)}")
    busy = next(days)
    for _ in range(9):
        busy |= part(next(days), is_held=False)
    for what, steps in [
        ("a day", [day]),
        ("ten times as much elsewhere", [busy]),
        ("30 days", [next(days) for _ in range(30)]),
    ]:
        for step in steps:
            save(depot, step)
        with metered(f"{what}, with {sum(len(part(it)) for it in steps)} edits in its keys", link):
            device.must("sync", link.address)

    van = stage.join(depot, "van")
    van.serve()
    to_van = stage.link(device, van, rate=250_000, delay=0.1)
    device.must("sync", to_van.address)
    save(depot, day := next(days))
    stage.sync(van, depot)
    with metered(f"a day from a van, with {len(part(day))} edits in its keys", to_van):
        device.must("sync", to_van.address)
    van.stop()

    device.peers = [link.address]
    device.serve()
    time.sleep(8)
    for misses in [0, 10]:
        with metered(f"a minute with {misses} steps that miss its keys", link):
            until = time.monotonic() + 60
            for _ in range(misses):
                save(depot, part(next(days), is_held=False))
            time.sleep(max(0, until - time.monotonic()))
    device.stop()


def bytes_written() -> int:
    """By this process, and by those of its children that have ended."""
    return int(re.findall(r"^write_bytes: (\d+)", Path("/proc/self/io").read_text(), re.MULTILINE)[0])


def measure_widening(stage: Stage, depot: Replica, first: str) -> None:
    for name, options in [("clone", []), ("widening", ["--first", first])]:
        van = stage.replica(name)
        link, invitation = stage.link(van, depot, rate=250_000, delay=0.1), stage.invite(depot, van)
        before = bytes_written()
        with metered(name, link):
            van.must("clone", link.address, "--invite", "-", *options, data=invitation)
            van.peers = [link.address]
            van.serve()
            while van.must("scope")[0]["partial"]:
                time.sleep(1)
            van.stop()
        print(f"{name}: {bytes_written() - before:,} bytes written")


if __name__ == "__main__":
    program, model_rows, scratch = map(Path, sys.argv[1:4])
    count = int(sys.argv[4]) if sys.argv[4:] else 1_000_000
    base = rows_of(subprocess.check_output([model_rows, "scattered", str(count)]).splitlines())
    with closing(Stage(scratch, Options(program, 0, 0, ["cli"]))) as fleet:
        founder = fleet.found()
        save(founder, base)
        founder.serve()
        measure_a_device(fleet, founder, base, days_of(model_rows, count))
        measure_widening(fleet, founder, list(base)[count // 2][:-5])
