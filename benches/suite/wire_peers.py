"""The bytes that other tools need for a change. None is charged for a handshake or for encryption."""

import json
import re
import zlib
from collections.abc import Callable
from itertools import groupby
from pathlib import Path
from typing import Any

import apsw

from . import doltlite
from .editions import Contents, Editions, parse
from .programs import require, run

# Compressing against more old data than this takes zstd -19 many minutes.
LARGEST_REFERENCE = 64 << 20


def lines(contents: Contents) -> bytes:
    return b"".join(b"%s\t%s\n" % entry for entry in contents.items())


def zstd(data: bytes, *options: str) -> int:
    packed = run("zstd", "-qq", "-19", f"--stream-size={len(data)}", *options, stdin=data)
    require(run("zstd", "-qd", *options, stdin=packed) == data, "zstd gives back its input")
    return len(packed)


def zstd_of_change(editions: Editions, _: Path) -> int:
    return zstd(lines({key: value or b"" for key, value in editions.change.items()}))


def zstd_against_old(editions: Editions, scratch: Path) -> int:
    """The new edition against the old, or for large data the changed records against their old values."""
    old, new = editions.old, editions.new
    if len(editions.base_rows) > LARGEST_REFERENCE:
        old = {key: old[key] for key in editions.change if key in old}
        new = {key: value or b"" for key, value in editions.change.items()}
        # The receiver cannot find those old values until it has the keys.
        keys = zstd(b"\n".join(new))
    else:
        keys = 0
    (scratch / "old").write_bytes(lines(old))
    return keys + zstd(lines(new), f"--patch-from={scratch / 'old'}")


def git(editions: Editions, scratch: Path) -> int:
    """The thin pack that a push sends, with a file for each key prefix: up to 1,000 parcels."""
    sender, receiver = scratch / "sender", scratch / "receiver"

    def commit(contents: Contents) -> str:
        stream = [b"commit refs/heads/main\ncommitter bench <> 0 +0000\ndata 0\n"]
        stream.append(b"from refs/heads/main^0\ndeleteall\n" if contents is editions.new else b"")
        for prefix, entries in groupby(
            contents.items(), lambda entry: re.sub(rb"[-/][^-/]*$", b"", entry[0])
        ):
            file = dict(entries)
            text, name = lines(file), prefix if b"/" in prefix else min(file)
            # git pairs files for deltas by a weak hash of the name's end, so the ends must differ well.
            stream.append(b"M 644 inline %s.%08x\ndata %d\n%s" % (name, zlib.crc32(name), len(text), text))
        run(
            "git",
            "-C",
            sender,
            "-c",
            "pack.compression=0",
            "fast-import",
            "--quiet",
            "--depth=0",
            stdin=b"".join(stream),
        )
        return run("git", "-C", sender, "rev-parse", "main").decode().strip()

    run("git", "init", "-q", "--bare", "-b", "main", sender)
    old = commit(editions.old)
    run("git", "clone", "-q", "--bare", sender, receiver)
    new = commit(editions.new)
    options = [
        "-q",
        "--revs",
        "--thin",
        "--stdout",
        "--no-reuse-object",
        "--delta-base-offset",
        "--compression=9",
        "--window=50",
    ]
    pack = run("git", "-C", sender, "pack-objects", *options, stdin=f"{new}\n^{old}\n".encode())
    run("git", "-C", receiver, "index-pack", "--stdin", "--fix-thin", stdin=pack)
    run("git", "-C", receiver, "rev-list", "--objects", "--quiet", new)
    return len(pack)


def rsync(editions: Editions, scratch: Path) -> int:
    """Both ways, on one sorted file, at the best of several block sizes."""
    old, new, source, target = lines(editions.old), lines(editions.new), scratch / "new", scratch / "old"
    source.write_bytes(new)

    def transfer(block: int) -> int:
        target.write_bytes(old)
        options = ["--no-whole-file", "--ignore-times", "--stats", "--no-h", "-z", "--zc=zstd", "--zl=15"]
        report = run("rsync", *options, f"--block-size={block}", source, target)
        require(target.read_bytes() == new, "rsync makes an exact copy")
        return sum(map(int, re.findall(rb"Total bytes (?:sent|received): (\d+)", report)))

    return min(map(transfer, (1024, 2048, 8192)))


def attributes(value: bytes) -> dict[str, Any]:
    """A column for each attribute of a record, or one for a value that is no record."""
    if not value.startswith(b'{"'):
        return {"value": value}
    try:
        record = json.loads(value)
    except ValueError:
        return {"value": value}
    record |= {f"property {name}": item for name, item in record.pop("properties", {}).items()}
    return {
        name: json.dumps(item, separators=(",", ":")) if isinstance(item, list | dict) else item
        for name, item in record.items()
    }


def patchset(editions: Editions, _: Path) -> int:
    """SQLite's session extension, with a patchset for each commit, and zstd -19 over them all."""
    old, new = (
        {key: attributes(contents[key]) for key in editions.change if key in contents}
        for contents in (editions.old, editions.new)
    )
    columns = list(dict.fromkeys(name for rows in (old, new) for row in rows.values() for name in row))

    def database(rows: dict[bytes, dict[str, Any]]) -> apsw.Connection:
        connection = apsw.Connection(":memory:")
        connection.execute(
            f"create table t (key primary key, {', '.join(f'c{i}' for i in range(len(columns)))})"
        )
        fill(connection, rows)
        return connection

    def fill(connection: apsw.Connection, rows: dict[bytes, dict[str, Any]]) -> None:
        values = ([key, *map(row.get, columns)] for key, row in rows.items())
        connection.executemany(f"insert into t values (?{', ?' * len(columns)})", list(values))

    sender, receiver = database(old), database(old)
    patches = []
    for keys in map(parse, editions.commits):
        session = apsw.Session(sender, "main")
        session.attach("t")
        sender.executemany("delete from t where key = ?", [(key,) for key in keys])
        fill(sender, {key: new[key] for key in keys if key in new})
        patches.append(session.patchset())
        session.close()
        apsw.Changeset.apply(patches[-1], receiver)
    everything = "select * from t order by key"
    require(list(receiver.execute(everything)) == list(sender.execute(everything)), "the patchset applies")
    return zstd(b"".join(patches))


def doltlite_push(editions: Editions, scratch: Path) -> int:
    """DoltLite does not compress, so it is given zstd -19 over all that it sent and received."""
    return zstd(doltlite.traffic_of_push(editions, scratch), "--long=27")


Peers = dict[str, Callable[[Editions, Path], int]]
PEERS_OF_COMMITS: Peers = {"SQLite patchset": patchset, "DoltLite": doltlite_push}
PEERS: Peers = {
    **PEERS_OF_COMMITS,
    "zstd against old": zstd_against_old,
    "zstd": zstd_of_change,
    "git": git,
    "rsync": rsync,
}
