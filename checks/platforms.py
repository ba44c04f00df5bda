"""Runs a small fleet on several processors: a native depot, and a van and a device of each other program.

Crews save and sync for some nights, while their commands, their servers and the depot are killed. At the end
each replica must have the root that the native program gives to the acknowledged writes. `.ci/platforms`
builds the programs for ARM, and runs this. Exits with 1 if a replica differs.
"""

import argparse
import json
import random
import shlex
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from checks.harness.replica import ENVIRONMENT, Process
from checks.harness.values import parse_lines
from checks.record import Json

PATIENCE = 900
"""Seconds after which a command counts as hung. An unoptimised program is very slow in an emulator."""
KEYS, EDITS, NIGHTS = 3000, 150, 3
DISTRICT = "lot/0"
"""The prefix that devices hold."""


def record(rng: random.Random) -> str:
    """Text, numbers and an outline, since a delta has a model for each. A few are too large for a leaf."""
    x, y = rng.uniform(-73, -71), rng.uniform(43, 45)
    ring = [[round(x + rng.random() / 999, 7), round(y + rng.random() / 999, 7)] for _ in range(5)]
    note = rng.randbytes(20_000).hex() if rng.random() < 0.003 else rng.choice(["", "wet", "fenced"])
    outline = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
    return json.dumps({"owner": f"Owner {rng.randrange(999)}", "note": note, "geometry": outline})


@dataclass
class Member:
    program: list[str]
    folder: Path
    prefix: str = ""
    seconds: dict[str, float] = field(default_factory=dict)
    """How long each kind of command last took, so that a kill can come in the middle of the next."""
    server: Process | None = None

    def command(self, *words: object) -> list[str]:
        return [*self.program, "--json", "-C", str(self.folder), *map(str, words)]

    def run(self, *words: object) -> list[Json]:
        start = time.monotonic()
        done = subprocess.run(self.command(*words), capture_output=True, env=ENVIRONMENT, timeout=PATIENCE)
        if done.returncode:
            raise RuntimeError(f"{shlex.join(done.args)}: {done.returncode}: {done.stderr.decode()}")
        self.seconds[str(words[0])] = time.monotonic() - start
        return parse_lines(done.stdout)

    def is_killed_in(self, share: float, *words: object) -> bool:
        """False if the command succeeded first."""
        limit = share * self.seconds[str(words[0])]
        with suppress(subprocess.TimeoutExpired):
            command = self.command(*words)
            subprocess.run(command, stdout=subprocess.DEVNULL, env=ENVIRONMENT, timeout=limit, check=True)
            return False
        return True

    def serve(self, *words: object) -> str:
        with self.folder.with_suffix(".log").open("ab") as log:
            command = self.command("serve", "--listen", "127.0.0.1:0", *words)
            self.server = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=ENVIRONMENT)
        assert self.server.stdout
        address: str = next(it["address"] for it in map(json.loads, self.server.stdout) if "address" in it)
        ThreadPoolExecutor(1).submit(self.server.stdout.read)
        return address

    def kill_server(self) -> None:
        server, self.server = self.server, None
        if server:
            server.kill()
            assert server.wait() == -9, f"the server of {self.folder} had ended by itself"

    def import_of(self, values: dict[str, str]) -> list[object]:
        file = self.folder.with_suffix(".jsonl")
        file.write_text("".join(json.dumps({"key": key, "value": it}) + "\n" for key, it in values.items()))
        return ["import", file, "--overwrite"]

    def values(self) -> dict[str, str]:
        return {row["key"]: row["value"] for row in self.run("scan", "--prefix", self.prefix)}


class Fleet:
    def __init__(self, home: Path, native: list[str], others: list[list[str]], seed: int) -> None:
        self.home, self.native, self.rng = home, native, random.Random(seed)
        self.depot = Member(native, home / "depot")
        self.crews = [
            Member(program, home / f"{role}-{number}", prefix)
            for number, program in enumerate(others, 1)
            for role, prefix in [("van", ""), ("device", DISTRICT)]
        ]
        self.values = {f"lot/{number:04}": record(self.rng) for number in range(KEYS)}
        writers = [self.depot, *self.crews]
        # No key has two writers, so the end is known exactly.
        self.keys_of = {
            writer.folder: [
                key for key in list(self.values)[at :: len(writers)] if key.startswith(writer.prefix)
            ]
            for at, writer in enumerate(writers)
        }
        self.address = ""
        self.kills: list[str] = []

    def edits(self, writer: Member, rng: random.Random) -> dict[str, str]:
        return {key: record(rng) for key in rng.sample(self.keys_of[writer.folder], EDITS)}

    def save(self, writer: Member, edits: dict[str, str]) -> None:
        writer.run(*writer.import_of(edits))
        self.values.update(edits)

    def join(self, crew: Member) -> None:
        limits = ["--only", crew.prefix] if crew.prefix else []
        invitation = crew.folder.with_suffix(".invitation")
        invitation.write_text(self.depot.run("invite", crew.folder.name, *limits)[0]["invitation"])
        crew.run("clone", self.address, "--invite", invitation)
        crew.run("sync", self.address)

    def work(self, crew: Member, rng: random.Random) -> None:
        self.save(crew, self.edits(crew, rng))
        edits = self.edits(crew, rng)
        is_killed = crew.is_killed_in(rng.uniform(0.4, 1), *crew.import_of(edits))
        self.kills += ["import"] * is_killed
        saved = len(edits.items() & crew.values().items())
        assert saved == EDITS or (is_killed and saved == 0), f"{crew.folder} has {saved} edits of an import"
        self.values.update(edits if saved else {})
        # Both programs write to one folder at once, so they must lock the same bytes.
        writers = [crew, Member(self.native, crew.folder)] * 2

        def put(writer: Member, keys: list[str]) -> None:
            for key in keys:
                writer.run("put", key, f"put to {key}")
                self.values[key] = f"put to {key}"

        keys = rng.sample(self.keys_of[crew.folder], 12)
        list(ThreadPoolExecutor().map(put, writers, [keys[at::4] for at in range(4)]))
        self.kills += ["sync"] * crew.is_killed_in(rng.uniform(0.4, 1), "sync", self.address)
        crew.serve("--peer", self.address)

    def night(self) -> None:
        self.save(self.depot, self.edits(self.depot, self.rng))
        rngs = [random.Random(self.rng.random()) for _ in self.crews]
        list(ThreadPoolExecutor().map(self.work, self.crews, rngs))
        for member in self.rng.sample([self.depot, *self.crews], len(self.crews) + 1):
            time.sleep(self.rng.random())
            member.kill_server()
            self.kills.append("depot" if member is self.depot else "serve")
        self.address = self.depot.serve()
        self.sync_all()

    def sync_all(self) -> None:
        list(ThreadPoolExecutor().map(lambda crew: crew.run("sync", self.address), self.crews))

    def is_right(self, member: Member) -> bool:
        wanted = {key: value for key, value in self.values.items() if key.startswith(member.prefix)}
        fresh = Member(self.native, self.home / f"model-of-{member.folder.name}")
        fresh.run("init", fresh.folder, "--name", "model")
        fresh.run(*fresh.import_of(wanted))
        member.run("gc")
        member.run("verify")
        Member(self.native, member.folder).run("verify")
        roots = [it.run("root", "main")[0]["root"] for it in (member, fresh)]
        is_right = roots[0] == roots[1] and member.values() == wanted
        print(
            f"{member.folder.name}: {len(wanted)} keys, root {roots[0]}, {'right' if is_right else 'WRONG'}"
        )
        return is_right

    def play(self) -> bool:
        try:
            self.depot.run("init", self.depot.folder, "--name", "depot")
            self.save(self.depot, self.values)
            self.address = self.depot.serve()
            list(ThreadPoolExecutor().map(self.join, self.crews))
            for _ in range(NIGHTS):
                self.night()
            self.sync_all()
            print(f"killed: {dict(Counter(self.kills))}")
            return all(list(ThreadPoolExecutor().map(self.is_right, [self.depot, *self.crews])))
        finally:
            for server in filter(None, (it.server for it in [self.depot, *self.crews])):
                server.kill()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("native", help="this machine's program")
    parser.add_argument("others", nargs="+", help="another program, after its emulator and in one argument")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a new folder for the replicas and their logs")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        home = given.keep or Path(scratch, "fleet")
        home.mkdir()
        return (
            0 if Fleet(home, [given.native], list(map(shlex.split, given.others)), given.seed).play() else 1
        )


if __name__ == "__main__":
    sys.exit(main())
