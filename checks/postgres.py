"""A PostgreSQL table follows a depot through the example program, while all three are killed at random.

Whenever the table is read it must equal the version that its cursor names, and it must end equal to mainline.
It needs `psycopg` and PostgreSQL's programs, and starts a server of its own on a private socket.
"""

import base64
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import psycopg

from checks.harness.network import Link
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually
from checks.record import Json
from checks.run import play_alone

EXAMPLE = Path(__file__).parent.parent / "crates/larchdb/examples/follow_into_postgres.py"
KEYS = 20_000
HOT_KEYS = 20

Table = dict[bytes, tuple[bytes, bool]]


class Postgres:
    def __init__(self, directory: str) -> None:
        found = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
        self.programs, self.directory = Path(found).parent, directory
        self.address = f"host={directory} user=larch dbname=postgres"
        # It refuses to run as root.
        self.user = "postgres" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(directory, self.user)
        self.spawn("initdb", "--username=larch", "--auth=trust", "--no-sync", "--locale=C").wait()
        self.server: subprocess.Popen[bytes] | None = None

    def spawn(self, program: str, *arguments: str) -> subprocess.Popen[bytes]:
        command, quiet = [str(self.programs / program), "-D", "data", *arguments], subprocess.DEVNULL
        return subprocess.Popen(command, cwd=self.directory, user=self.user, stdout=quiet, stderr=quiet)

    def start(self) -> None:
        """It ends at once while a process of the last one is left."""
        if not self.server or self.server.poll() is not None:
            self.server = self.spawn("postgres", "-k", self.directory, "-h", "")

    def end(self, ending: signal.Signals) -> None:
        if self.server:
            self.server.send_signal(ending)
            self.server.wait()

    def read(self) -> tuple[str, Table] | None:
        self.start()
        with (
            suppress(psycopg.OperationalError, psycopg.errors.UndefinedTable),
            psycopg.connect(self.address) as database,
        ):
            if rows := database.execute("SELECT * FROM larch_position, larch_records").fetchall():
                return rows[0][0], {key: (value, conflict) for _, key, value, conflict in rows}
        return None


def table_of(rows: list[Json]) -> Table:
    def field(row: Json, name: str) -> bytes:
        return str(row[name]).encode() if name in row else base64.b64decode(row[f"{name}_base64"])

    return {field(row, "key"): (field(row, "value"), row.get("conflict", False)) for row in rows}


class Following:
    def __init__(self, stage: Stage, postgres: Postgres) -> None:
        self.stage, self.postgres, self.random = stage, postgres, stage.random("following")
        self.depot = stage.found()
        self.depot.must("policy", "--off")
        stage.load(self.depot, "lot/", KEYS)
        self.depot.serve()
        self.vans = [stage.join(self.depot, name) for name in ("van-1", "van-2")]
        self.links = {van: stage.link(van, self.depot) for van in self.vans}
        # The depot has a new port after each kill, and the follower has one address.
        self.gateway = stage.network.add(Link(("follower", "http"), lambda: self.depot.http_port, 1e9, 0.0))
        self.follower: subprocess.Popen[bytes] | None = None
        self.versions_compared = 0

    def work(self, van: Replica) -> None:
        keys = [
            self.random.randrange(among) for among in [HOT_KEYS] * 2 + [KEYS] * self.random.randrange(400)
        ]
        noise = base64.b64encode(self.random.randbytes(12)).decode()
        edits: list[Json] = [{"delete": True}, {"value": "orchard"}, {"value_base64": noise}]
        rows = [{"key": f"lot/{key:06}"} | self.random.choice(edits) for key in set(keys)]
        van.must("import", "-", "--overwrite", "--resolve", data="\n".join(map(json.dumps, rows)).encode())
        van.execute(["sync", self.links[van].address])

    def restart_follower(self) -> None:
        self.kill_follower()
        command = [sys.executable, str(EXAMPLE), f"http://{self.gateway.address}", self.postgres.address]
        token = self.stage.secret(self.depot, "token", "--read-only").decode()
        with (self.stage.directory / "follower.log").open("ab") as log:
            self.follower = subprocess.Popen(command, env={"LARCH_TOKEN": token}, stderr=log)

    def kill_follower(self) -> None:
        if self.follower:
            self.stage.record.claim("the follower ends only if killed", self.follower.poll(), equals=None)
            self.follower.kill()
            self.follower.wait()

    def expire_cursor(self) -> None:
        """As if the depot had been restored from before it."""
        with suppress(psycopg.Error), psycopg.connect(self.postgres.address) as database:
            self.kill_follower()
            self.follower = None
            database.execute("UPDATE larch_position SET cursor = repeat('0', 64)")
        self.restart_follower()

    def strike(self) -> None:
        faults: dict[str, Callable[[], object]] = {
            "depot killed": self.depot.stop,
            "follower killed": self.restart_follower,
            "PostgreSQL killed": partial(self.postgres.end, signal.SIGKILL),
            "PostgreSQL aborted": partial(self.postgres.end, signal.SIGQUIT),
            "collection": partial(self.depot.must, "gc"),
            "cursor expired": self.expire_cursor,
        }
        fault = self.random.choice(list(faults))
        faults[fault]()
        self.stage.record.note("fault", self.depot.name, fault=fault)
        self.depot.serve()
        self.postgres.start()

    def compare_with_cursor(self) -> None:
        """A cursor's second part is its mainline. A scan's stamp has none."""
        if (found := self.postgres.read()) and "." in found[0]:
            outcome, rows = self.depot.execute(["scan", found[0].split(".")[1]])
            if outcome == "ok":
                self.stage.record.claim("the table is its cursor's", found[1] == table_of(rows), equals=True)
                self.versions_compared += 1

    def run(self) -> None:
        stage = self.stage
        self.restart_follower()
        for van in self.vans:
            stage.repeat(van, partial(self.work, van), 0.02)
        deadline = time.monotonic() + stage.options.seconds
        while time.monotonic() < deadline:
            time.sleep(self.random.uniform(0, 2.5))
            self.compare_with_cursor()
            self.strike()
        stage.rest()
        for van in self.vans:
            van.must("put", "disputed", van.name)
        for van in self.vans:
            van.must("sync", self.links[van].address)
        mainline = table_of(self.depot.must("scan", "main"))
        is_equal = eventually(lambda: (self.postgres.read() or ("", {}))[1] == mainline)
        stage.record.claim("the table ends equal to mainline", is_equal, equals=True)
        stage.record.claim("versions are compared on the way", self.versions_compared, at_least=1)
        commits = self.depot.must("status")[0]["mainline"]["commits"]
        stage.record.note("figure", text=f"{commits} commits, {self.versions_compared} versions compared")


def run(stage: Stage) -> None:
    with tempfile.TemporaryDirectory(prefix="larch-postgres-") as directory:
        following = Following(stage, Postgres(directory))
        try:
            following.run()
        finally:
            following.kill_follower()
            following.postgres.end(signal.SIGQUIT)


if __name__ == "__main__":
    sys.exit(play_alone("postgres", run, __doc__))
