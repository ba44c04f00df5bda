"""Times searches, working copies, conflicts and review through all four interfaces, and checks each count.

    python benches/crews_work.py SCRATCH_FOLDER FEATURES

It needs the package `larchdb`, GDAL, and release builds of `larch` and of the example `time_a_job`.
A fifth of the features get conflicts, and each held commit changes a fifth.
"""

import http.client
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from typing import Any

import larchdb
from working_copies import EDITS, parcel

RELEASE = Path(__file__).parent.parent.resolve() / "target/release"
CHILDREN = b'{"key":"east","value":"{}"}\n{"key":"west","value":"{}"}\n'

# Each job's command, its request, and where the answer has its count. With none, lines are counted.
JOBS = {
    "index": ("index add place", "POST indexes?index=place", None),
    "bbox": ("find --bbox={}", "GET find?bbox={}", None),
    "where": ("find --where={}", "GET find?where={}", None),
    "checkout": ("checkout {}", "GET checkout?name=work.gpkg", "checked_out"),
    "checkin": ("checkin {}", "POST checkin", "changed"),
    "supersede": ("supersede {} --with -", "POST supersede?old=%5B%22{}%22%5D", "keys"),
    "conflicts": ("conflicts", "GET conflicts", None),
    "summary": ("conflicts --summary", "GET conflicts/summary", "conflicts"),
    "resolve": ("resolve --all --author {}", "POST resolve?all=true&author={}", "resolved"),
    "held": ("held", "GET held", "changed"),
    "reject": ("reject {}", "POST reject?commit={}", "withdrawn"),
    "accept": ("accept {}", "POST accept?commit={}", None),
    "revert": ("revert --author {}", "POST revert?author={}", "withdrawn"),
}

Face = Callable[[str, str], int]


def larch(replica: Path, line: str, data: bytes = b"") -> bytes:
    command = [str(RELEASE / "larch"), "--json", "-C", str(replica), *line.split()]
    done = subprocess.run(command, input=data, capture_output=True)
    assert done.returncode in (0, 11), (line, done.stderr)
    return done.stdout


def count_in(answer: bytes, job: str) -> int:
    member = JOBS[job][2]
    return int(json.loads(answer)[member]) if member else answer.count(b"\n")


def serve(depot: Path, stack: ExitStack) -> tuple[str, str]:
    """Gives its addresses for vans and for HTTP."""
    command = [str(RELEASE / "larch"), "--json", "serve", "--listen=127.0.0.1:0", "--http=127.0.0.1:0"]
    server = subprocess.Popen(command, cwd=depot, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    stack.enter_context(server)
    stack.callback(server.terminate)
    told: dict[str, str] = {}
    while server.stdout and not {"address", "url"} <= told.keys():
        told |= json.loads(server.stdout.readline())
    return told["address"], told["url"].split("/")[2]


def command_line(depot: Path, *_: object) -> Face:
    return lambda job, argument: count_in(larch(depot, JOBS[job][0].format(argument), CHILDREN), job)


def over_http(depot: Path, address: str, _: object) -> Face:
    headers = {"Authorization": f"Bearer {json.loads(larch(depot, 'token'))['token']}"}

    def run(job: str, argument: str) -> int:
        method, path = JOBS[job][1].format(argument).split()
        connection = http.client.HTTPConnection(address)
        body = Path(argument).read_bytes() if job == "checkin" else CHILDREN if job == "supersede" else None
        connection.request(method, f"/v1/{path}", body, headers)
        reply = connection.getresponse()
        assert reply.status == 200, reply.read()
        if counts := reply.getheader("Larch-Counts"):
            with Path(argument).open("wb") as file:
                shutil.copyfileobj(reply, file)
        return count_in(counts.encode() if counts else reply.read(), job)

    return run


def python(depot: Path, *_: object) -> Face:
    replica = larchdb.open(depot)
    main = replica.branch()
    jobs: dict[str, Callable[[str], Any]] = {
        "index": lambda _: replica.add_index() is not None,
        "bbox": lambda box: sum(1 for _ in main.find(bbox=list(map(float, box.split(","))))),
        "where": lambda test: sum(1 for _ in main.find(where=dict([test.split("=")]))),
        "checkout": lambda path: main.checkout(path)[0],
        "checkin": lambda path: main.checkin(path).changed,
        "supersede": lambda key: len(main.supersede(key, {"east": "{}", "west": "{}"})),
        "conflicts": lambda _: sum(1 for _ in main.conflicts()),
        "summary": lambda _: main.conflict_summary().conflicts,
        "resolve": lambda author: main.resolve(author=author),
        "held": lambda _: replica.held()[0].keys.changed,
        "reject": lambda commit: replica.reject(commit)[3],
        "accept": lambda commit: replica.accept(commit),
        "revert": lambda author: main.revert_some(author=author)[1],
    }
    return lambda job, argument: int(jobs[job](argument))


def rust(depot: Path, _: str, stack: ExitStack) -> Face:
    command, pipe = [RELEASE / "examples/time_a_job", depot], subprocess.PIPE
    program = stack.enter_context(subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True))

    def run(job: str, argument: str) -> int:
        assert program.stdout
        print(job, argument, file=program.stdin, flush=True)
        return int(program.stdout.readline())

    return run


def measure(folder: Path, features: int, start: Callable[[Path, str, ExitStack], Face]) -> dict[str, float]:
    depot, work, fifth, chance = folder / "depot", folder / "work.gpkg", features // 5, random.Random(1)
    parcels, seconds = [parcel(number, chance) for number in range(features)], {}
    larch(depot, "init --name depot")
    larch(depot, "import - --key ML", "".join(parcels).encode())
    larch(depot, "integrate")

    def deliver(first: int, *vans: str) -> str:
        """Gives the commit that is then held, if any."""
        for van in vans:
            invitation = json.loads(larch(depot, f"invite {van}"))["invitation"]
            larch(folder / van, f"clone {address} --invite - --seed {depot}", invitation.encode())
            edited = "".join(parcels[first::5]).replace('"owner": "', f'"owner": "{van} ')
            larch(folder / van, "import - --key ML --overwrite", edited.encode())
        for van in vans:
            larch(folder / van, f"sync {address}")
            shutil.rmtree(folder / van)
        return str(json.loads(larch(depot, "held") or "{}").get("commit"))

    with ExitStack() as stack:
        address, for_http = serve(depot, stack)
        face = start(depot, for_http, stack)

        def timed(name: str, job: str, argument: object, due: int | None, runs: int = 1) -> None:
            times = []
            for _ in range(runs):
                started = time.perf_counter()
                count = face(job, str(argument))
                times.append(time.perf_counter() - started)
                assert due in (count, None), (name, count, due)
            seconds[name] = median(times)

        timed("index add place", "index", "", 1)
        timed("find a point", "bbox", "-71.5,42,-71.5,42", 1, runs=21)
        timed("find a tenth, by box", "bbox", "-73,41,-71.9005,80", features // 10, runs=3)
        timed("find a field, by scanning", "where", "ML=0-7", 1, runs=3)
        timed("checkout", "checkout", work, features)
        edit = f"UPDATE work SET year = 1 WHERE fid % {features // EDITS} = 0"
        subprocess.run(["ogrinfo", work, "-sql", edit], check=True, capture_output=True)
        timed(f"checkin of {EDITS} edits", "checkin", work, EDITS)
        work.unlink()
        timed("supersede", "supersede", "0-4", features + 2)
        larch(depot, "integrate")
        larch(depot, "policy --off --hold-member rejected --hold-member accepted")
        deliver(0, "van-1", "van-2")
        timed("conflicts", "conflicts", "", fifth)
        timed("conflicts --summary", "summary", "", fifth)
        timed("resolve", "resolve", "van-1", fifth)
        larch(depot, "integrate")
        commit = deliver(1, "rejected")
        timed("held", "held", "", fifth)
        timed("reject", "reject", commit, fifth)
        # The server may merge it first. The revert shows that it has merged.
        timed("accept", "accept", deliver(2, "accepted"), None)
        timed("revert --author", "revert", "accepted", fifth)
    return seconds


if __name__ == "__main__":
    warnings.simplefilter("ignore", larchdb.ScanWarning)
    columns = []
    for start in (rust, python, over_http, command_line):
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
            columns.append(measure(Path(scratch).resolve(), int(sys.argv[2]), start))
    print("| Milliseconds | Rust | Python | HTTP | Command line |\n|---|--:|--:|--:|--:|")
    for name in columns[0]:
        print("|", name, *(f"| {float(f'{column[name] * 1000:.2g}'):,g}" for column in columns), "|")
