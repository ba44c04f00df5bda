"""Running the programs under test."""

import json
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

BENCHES = Path(__file__).resolve().parent.parent
LARCH = BENCHES.parent / "target/release/larch"
BENCH = BENCHES / "target/release/larch-bench"


def run(*command: object, stdin: bytes | None = None) -> bytes:
    return subprocess.run(list(map(str, command)), input=stdin, stdout=subprocess.PIPE, check=True).stdout


def larch(replica: Path, *arguments: object, stdin: bytes | None = None) -> bytes:
    return run(LARCH, "-C", replica, *arguments, stdin=stdin)


def require(holds: bool, claim: str) -> None:
    if not holds:
        raise AssertionError(f"wrong answer: expected that {claim}")


def found(depot: Path) -> Path:
    run(LARCH, "init", depot, "--name", "depot-1")
    return depot


def clone(depot: Path, address: str, name: str, seed: Path) -> Path:
    van, invitation = depot.with_name(name), depot.with_name(f"{name}.invite")
    invitation.write_bytes(larch(depot, "invite", name))
    run(LARCH, "clone", address, van, "--invite", invitation, "--seed", seed)
    return van


@dataclass
class Server:
    address: str
    pid: int


@contextmanager
def serving(replica: Path, *arguments: str, under: Sequence[str] = ()) -> Iterator[Server]:
    command = [str(LARCH), "-C", str(replica), "serve", "--listen", "127.0.0.1:0", "--json", *arguments]
    # These runs print too few events to fill the pipe.
    with subprocess.Popen([*under, *command], stdout=subprocess.PIPE) as process:
        try:
            events = map(json.loads, process.stdout or [])
            yield Server(next(it["address"] for it in events if it["event"] == "listening"), process.pid)
        finally:
            process.terminate()
