"""The bytes of real syncs, counted outside Larch, beside those of other tools."""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import editions
from .editions import Editions
from .meter import Traffic, metered
from .programs import BENCH, clone, found, larch, require, run, serving
from .replica import day_size
from .results import Results
from .wire_peers import PEERS, PEERS_OF_COMMITS

# Long enough that the time of a sync counts its round trips.
ROUND_TRIP = 1.0
SHAPES = ["scattered", "clustered", "opaque", "features", "inspections", "tags"]
SMALL_COMMITS, SMALL_COMMIT_EDITS = 160, 8

Figure = tuple[str, str, str, float]


def sync(van: Path, address: str, round_trip: float = 0) -> Traffic:
    return metered(address, lambda relay: larch(van, "sync", relay), round_trip)


def fleet(scratch: Path, data: Editions) -> Path:
    scratch.mkdir()
    depot = found(scratch / "depot")
    larch(depot, "import", "-", stdin=data.base_rows)
    larch(depot, "integrate")
    return depot


def larch_figures(name: str, data: Editions, scratch: Path, keys: int) -> list[Figure]:
    """One van sends its day, and another learns it."""
    depot, stranger = fleet(scratch / "fleet", data), fleet(scratch / "stranger", data)
    with serving(depot) as server:
        writer, reader = (clone(depot, server.address, van, depot) for van in ("van-1", "van-2"))
        larch(writer, "import", "-", stdin=data.change_rows)
        sent, learnt = sync(writer, server.address), sync(reader, server.address)
        require(
            editions.parse(larch(reader, "export", "main")) == data.new, "the reader holds the new edition"
        )
        # A replica of another fleet has similar contents, but no history in common.
        unshared = metered(server.address, lambda relay: clone(depot, relay, "van-3", stranger))
        root = larch(reader, "root", "main")
        require(larch(depot.with_name("van-3"), "root", "main") == root, "the clone has the depot's root")
        idle = sync(reader, server.address, ROUND_TRIP)
    figures: list[Figure] = [
        ("wire", name, "raw bytes", data.raw_bytes),
        ("wire", name, "Larch sends", sent.total / data.raw_bytes),
        ("wire", name, "Larch learns", learnt.total / data.raw_bytes),
        ("wire", name, "Larch, no shared version", unshared.total / data.raw_bytes),
    ]
    if name == "scattered":
        with serving(stranger) as server:
            van = clone(stranger, server.address, "van-1", stranger)
            run(BENCH, "save-singly", van, "--keys", keys, "--edits", day_size(keys))
            singly = sync(van, server.address)
        require(larch(stranger, "root", "main") == root, "single saves give the root of the batch")
        figures += [
            ("sync", "single saves, over one batch", "Larch", singly.total / sent.total),
            ("sync", "nothing to do, bytes", "Larch", idle.total),
            ("sync", "nothing to do, round trips with the TLS handshake", "Larch", idle.seconds / ROUND_TRIP),
        ]
    return figures


def small_commits(name: str, scratch: Path, keys: int) -> list[Figure]:
    """One sync delivers many small commits, and each stays a commit."""
    data = editions.generated(name, keys, SMALL_COMMITS * SMALL_COMMIT_EDITS, SMALL_COMMIT_EDITS)
    with tempfile.TemporaryDirectory(dir=scratch) as own:
        depot = fleet(Path(own, "fleet"), data)
        with serving(depot) as server:
            van = clone(depot, server.address, "van-1", depot)
            for rows in data.commits:
                larch(van, "import", "-", stdin=rows)
                larch(van, "commit")
            sizes = {"Larch sends": sync(van, server.address).total}
        require(editions.parse(larch(depot, "export", "main")) == data.new, "the depot holds every commit")
        sizes |= {peer: count(data, Path(own)) for peer, count in PEERS_OF_COMMITS.items()}
    ratios = [("small commits", name, tool, size / data.raw_bytes) for tool, size in sizes.items()]
    return [("small commits", name, "raw bytes", data.raw_bytes), *ratios]


def measure(name: str, scratch: Path, keys: int, cambridge: Path | None) -> list[Figure]:
    def folder() -> tempfile.TemporaryDirectory[str]:
        return tempfile.TemporaryDirectory(dir=scratch)

    with folder() as own:
        data = (
            editions.cambridge(cambridge, Path(own))
            if cambridge
            else editions.generated(name, keys, day_size(keys))
        )
        figures = larch_figures(name, data, Path(own), keys)
    for peer, count in PEERS.items():
        with folder() as own:
            figures.append(("wire", name, peer, count(data, Path(own)) / data.raw_bytes))
    return figures


def compare(results: Results, scratch: Path, keys: int, cambridge: Path | None) -> None:
    with ProcessPoolExecutor(len(SHAPES)) as pool:
        jobs = [pool.submit(measure, kind, scratch, keys, None) for kind in SHAPES]
        jobs += [pool.submit(small_commits, kind, scratch, keys) for kind in SHAPES]
        if cambridge:
            jobs.append(pool.submit(measure, "Cambridge", scratch, keys, cambridge))
        for job in jobs:
            for table, row, column, value in job.result():
                results.table(table).add(row, column, value)
