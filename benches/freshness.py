"""How soon a save shows on a working colleague's branch, and what following costs a van.

    python -m benches.freshness LARCH SCRATCH vans 30
    python -m benches.freshness LARCH SCRATCH steps 4000000    # a day, in few steps and in many

Each crew saves two keys about every six seconds, and shares its area with four others.
`larch-crowd` measures devices.
"""

import json
import random
import statistics
import sys
import threading
import time
from collections.abc import Iterable
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse
from pathlib import Path

from checks.harness.replica import Replica
from checks.harness.stage import Options, Stage, for_each

AREA_KEYS, CREWS_PER_AREA = 5000, 5
SAVE_EVERY, WARM_UP, MEASURED, WIND_DOWN = 6, 100, 120, 130
chance = random.Random(1)


def key(area: int, lot: int) -> str:
    return f"{area:04}-{lot:04}"


def record() -> str:
    ring = [chance.randrange(10**6) for _ in range(18)]
    return json.dumps({"owner": f"Owner {chance.randrange(10**6)}", "ring": ring}, separators=(",", ":"))


def lines(rows: Iterable[tuple[str, str]]) -> bytes:
    return "".join(json.dumps({"key": name, "value": value}) + "\n" for name, value in rows).encode()


def call(replica: Replica, method: str, path: str, body: bytes | None = None) -> HTTPResponse:
    connection = HTTPConnection("127.0.0.1", replica.http_port)
    connection.request(method, path, body, {"Authorization": f"Bearer {replica.token}"})
    response = connection.getresponse()
    if response.status >= 300:
        raise RuntimeError(f"{replica.name}: {path}: {response.read()!r}")
    return response


def spent(replica: Replica) -> tuple[float, int]:
    """The bytes that its server has moved over its links, and written to files."""
    assert replica.server
    metrics = (line.split() for line in call(replica, "GET", "/metrics").read().decode().splitlines())
    names = ("larch_link_sent_bytes_total", "larch_link_received_bytes_total")
    wire = sum(float(words[1]) for words in metrics if words and words[0] in names)
    counters = dict(
        line.split(": ") for line in Path(f"/proc/{replica.server.pid}/io").read_text().splitlines()
    )
    return wire, int(counters["wchar"])


def found(stage: Stage, areas: int) -> Replica:
    depot = stage.found()
    for first in range(0, areas, 100):
        some = range(first, min(areas, first + 100))
        rows = ((key(area, lot), record()) for area in some for lot in range(AREA_KEYS))
        depot.must("import", "-", data=lines(rows))
    depot.must("integrate")
    depot.serve()
    return depot


def join(stage: Stage, depot: Replica, name: str) -> Replica:
    replica, address = stage.replica(name), f"127.0.0.1:{depot.port}"
    replica.must("clone", address, "--invite", "-", data=stage.invite(depot, replica))
    stage.read_token(replica)
    replica.peers = [address]
    replica.environment = {"RAYON_NUM_THREADS": "2", "TOKIO_WORKER_THREADS": "2"}
    return replica


def latency(stage: Stage, count: int) -> None:
    depot = found(stage, 60 + -(-count // CREWS_PER_AREA))
    crews = [join(stage, depot, f"crew-{n}") for n in range(count)]
    for_each(Replica.serve, crews)
    begins = time.monotonic() + WARM_UP
    ends = begins + MEASURED
    saved: dict[str, tuple[int, float]] = {}
    waits: list[float] = []

    def watch(number: int) -> None:
        with suppress(OSError, HTTPException):
            for line in call(crews[number], "GET", f"/v1/watch?branch=crew/crew-{number}"):
                author, when = saved.get(json.loads(line).get("new"), (number, 0))
                is_colleague = author != number and author // CREWS_PER_AREA == number // CREWS_PER_AREA
                if is_colleague and begins <= when < ends:
                    waits.append(time.monotonic() - when)

    def due() -> int:
        return (CREWS_PER_AREA - 1) * sum(begins <= when < ends for _, when in list(saved.values()))

    def goes_on() -> bool:
        return time.monotonic() < ends + (WIND_DOWN if len(waits) < due() else 0)

    def work(number: int) -> None:
        lots = iter(range(number % CREWS_PER_AREA, AREA_KEYS, CREWS_PER_AREA))
        time.sleep(chance.uniform(0, 60))
        while goes_on():
            rows = [(key(number // CREWS_PER_AREA, next(lots)), record()) for _ in range(2)]
            saved.update((value, (number, time.monotonic())) for _, value in rows)
            call(crews[number], "POST", "/v1/save", lines(rows)).read()
            time.sleep(SAVE_EVERY * chance.uniform(0.5, 1.5))

    def reading(at: float) -> tuple[list[tuple[float, int]], int]:
        time.sleep(at - time.monotonic())
        return for_each(spent, crews), len(depot.must("log", "-n", "10000000"))

    for number in range(count):
        threading.Thread(target=watch, args=(number,), daemon=True).start()
    workers = [threading.Thread(target=work, args=(number,), daemon=True) for number in range(count)]
    for worker in workers:
        worker.start()
    (before, first), (after, last) = reading(begins), reading(ends)
    for worker in workers:
        worker.join()
    waits.sort()
    print(f"{len(waits)} of {due()} saved keys were seen", end=": ")
    print(f"median {statistics.median(waits):.1f} s, 99th percentile {waits[len(waits) * 99 // 100]:.1f} s")
    wire, written = (
        statistics.median(b[at] - a[at] for a, b in zip(before, after, strict=True)) for at in (0, 1)
    )
    print(f"{(last - first) / MEASURED:.1f} commits a second", end="; ")
    print(f"a crew moves {wire * 60 / MEASURED:,.0f} B and writes {written * 60 / MEASURED:,.0f} B a minute")


def steps(stage: Stage, keys: int) -> None:
    """A day is 0.4% of the keys, scattered. One linked van takes four such days."""
    areas, edits = keys // AREA_KEYS, keys // 250
    depot = found(stage, areas)
    van = join(stage, depot, "van")
    office = join(stage, depot, "office")
    van.serve()
    for count in (1, 4, 20, 400):
        before = spent(van)
        for _ in range(count):
            some = chance.sample(range(keys), edits // count)
            office.must("import", "-", data=lines((key(*divmod(at, AREA_KEYS)), record()) for at in some))
            office.must("sync", office.peers[0])
            van.must("wait", "--current")
        wire, written = (b - a for a, b in zip(before, spent(van), strict=True))
        print(f"{count} steps: {wire / edits:.0f} B moved and {written / edits:,.0f} B written for each edit")


if __name__ == "__main__":
    program, scratch, kind, size = sys.argv[1:]
    with closing(Stage(Path(scratch), Options(Path(program), 0, 0, ["cli"]))) as fleet:
        if kind == "steps":
            steps(fleet, int(size))
        else:
            latency(fleet, int(size))
