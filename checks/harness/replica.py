"""One replica's directory, and every process that works on it."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO

from checks.harness.values import parse_lines
from checks.record import Event, Json, Recorder

PATIENCE = 180
"""Seconds after which anything counts as hung. Nothing else in the checks depends on speed."""

ERRORS = {
    1: "file",
    3: "not_found",
    4: "invalid",
    5: "head_moved",
    6: "refused",
    7: "peer",
    8: "damaged",
    9: "disk",
    10: "conflict",
    11: "waiting",
    12: "expired",
    13: "not_held",
}
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("LARCH_")}
# Unbuffered, Python drops the rest of a long line when a pause interrupts the write.
ENVIRONMENT.pop("PYTHONUNBUFFERED", None)
ENVIRONMENT |= {"RAYON_NUM_THREADS": "4", "TOKIO_WORKER_THREADS": "4"}

Process = subprocess.Popen[bytes]


class Replica:
    def __init__(self, name: str, directory: Path, program: Path, record: Recorder, logs: Path) -> None:
        self.name = name
        self.directory = directory
        self.record = record
        self.life = 0
        self.is_whole = True
        """A device's root is that of its ranges, so it cannot be compared with another replica's."""
        self.peers: list[str] = []
        self.port: int | None = None
        self.http_port: int | None = None
        self.token = ""
        self.void_token: str | None = None
        self._may_replace_token = True
        self._token_turn = threading.Lock()
        self.server: Process | None = None
        self.log = logs / f"{name}.log"
        self.environment: dict[str, str] = {}
        """What its processes get beyond the usual."""
        self._program = program
        self._servers_started = 0
        self._processes: list[Process] = []
        self._latest: dict[threading.Thread, Process] = {}
        self._killed: set[int] = set()
        self._state = threading.Condition()
        self._users = 0
        self._shut = False

    @property
    def is_depot(self) -> bool:
        return self.name.startswith("depot")

    @property
    def writer(self) -> str:
        """Names this disk in the keys that only it writes."""
        return f"{self.name}.{self.life}"

    def spawn(self, command: Sequence[str], errors: int | IO[bytes] = subprocess.PIPE) -> Process:
        pipe, environment = subprocess.PIPE, ENVIRONMENT | self.environment
        process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=errors, env=environment)
        with self._state:
            self._processes = [*self.processes(), process]
            self._latest[threading.current_thread()] = process
        return process

    def processes(self) -> list[Process]:
        return [process for process in self._processes if process.returncode is None]

    def started_by(self, threads: Sequence[threading.Thread]) -> list[Process]:
        latest = [self._latest.get(thread) for thread in threads]
        return [process for process in self.processes() if process in latest]

    def kill(self, processes: Sequence[Process]) -> None:
        for process in processes:
            self._killed.add(process.pid)
            if process is self.server:
                self.port = self.http_port = None
            process.kill()
        for process in processes:
            process.wait()

    def death(self, process: Process) -> str:
        """The outcome of a request whose process ended without an answer."""
        return "unknown" if process.wait() == -signal.SIGKILL and process.pid in self._killed else "crashed"

    def command(self, *arguments: str) -> list[str]:
        return [str(self._program), "--json", "-C", str(self.directory), *arguments]

    def execute(
        self, arguments: Sequence[str], data: bytes = b"", notes: list[Json] | None = None
    ) -> tuple[str, list[Json]]:
        """Runs a command. Gives its outcome, and its lines or its error. `notes` gets its standard error."""
        process = self.spawn(self.command(*arguments))
        try:
            output, errors = process.communicate(data, PATIENCE)
        except subprocess.TimeoutExpired:
            self.kill([process])
            return "hung", []
        if notes is not None and process.returncode in (0, 3):
            notes += parse_lines(errors)
        if process.returncode == 0:
            return "ok", parse_lines(output)
        outcome = ERRORS.get(process.returncode) or self.death(process)
        return outcome, [{"message": errors.decode(errors="replace")[-600:], "status": process.returncode}]

    def event(self, kind: str, face: str = "cli", **sent: object) -> Event:
        return Event(kind, self.name, self.life, face, sent=sent)

    def run(self, *arguments: str, data: bytes = b"", **context: object) -> Event:
        """Runs and records a command that prints at most one line."""
        with self.record.timing(self.event(arguments[0], "cli", arguments=arguments[1:], **context)) as event:
            event.outcome, lines = self.execute(arguments, data)
            event.got = lines[0] if lines else {}
        return event

    def must(self, *arguments: str, data: bytes = b"") -> list[Json]:
        """Runs a command that sets the scene, and gives its lines."""
        outcome, lines = self.execute(arguments, data)
        if outcome != "ok":
            raise RuntimeError(f"{self.name}: larch {' '.join(arguments)}: {outcome} {lines}")
        return lines

    def note_token(self, token: str) -> None:
        """Takes the present token. Unasked, a replica makes one at first, and one for each restore."""
        if token != self.token:
            what = f"{self.writer} replaces its token only once for each restore"
            self.record.claim(what, self._may_replace_token, equals=True)
            self.token, self._may_replace_token = token, False

    def has_replaced(self, refused_token: str) -> bool:
        """Whether it has a new token, which is then read."""
        with self._token_turn:
            if self.token == refused_token:
                done = subprocess.run(self.command("token"), capture_output=True, env=ENVIRONMENT)
                if done.returncode == 0:
                    self.note_token(json.loads(done.stdout)["token"])
            return self.token != refused_token

    def sync_arguments(self, address: str) -> list[str]:
        """For a replica that stays in the fleet. A depot that is served must say so."""
        return ["sync", address, *self.staying()]

    def staying(self) -> list[str]:
        """The option that a served depot needs to end a sync, or a round of bundles, with another."""
        return ["--except-local"] if self.is_depot and self.server else []

    def serve(self) -> None:
        """Starts `serve` unless it is running, and waits until it listens or ends."""
        if self.server and self.server.poll() is None:
            return
        peers = [word for peer in self.peers for word in ("--peer", peer)]
        command = self.command("serve", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0", *peers)
        with self.log.open("ab") as log:
            self.server = self.spawn(command, log)
        ready = threading.Event()
        self._servers_started += 1
        following = (self.server, self._servers_started, self.life, ready)
        threading.Thread(target=self._follow, args=following, daemon=True).start()
        ready.wait(PATIENCE)

    def stop(self) -> None:
        self.kill([self.server] if self.server else [])

    def abandon_server(self, ending: signal.Signals = signal.SIGKILL) -> None:
        """Signals the server to end, and does not wait for that."""
        server, self.server, self.port, self.http_port = self.server, None, None, None
        if server:
            self._killed.add(server.pid)
            server.send_signal(ending)

    def stop_gently(self) -> None:
        if server := self.server:
            self.abandon_server(signal.SIGTERM)
            server.wait(PATIENCE)

    def _follow(self, server: Process, number: int, life: int, ready: threading.Event) -> None:
        assert server.stdout
        ports: dict[str, int] = {}
        for line in server.stdout:
            if not line.endswith(b"\n"):
                break
            news = json.loads(line)
            if news["event"] in ("listening", "http"):
                ports[news["event"]] = int((news.get("address") or news["url"]).rsplit(":", 1)[1])
                if len(ports) == 2:
                    self.port, self.http_port = ports["listening"], ports["http"]
                    ready.set()
            elif news["event"] in ("failed", "refused") or (news["event"] == "mainline" and self.is_whole):
                self.record.note("serve", self.name, life, server=number, **news)
        if self.server is server:
            self.port = self.http_port = None
        if self.death(server) == "crashed" and not (server.returncode == 0 and server.pid in self._killed):
            with self.record.timing(Event("serve", self.name, life)) as event:
                event.outcome = ERRORS.get(server.returncode, "crashed")
                event.got = {"message": self.log.read_text(errors="replace")[-600:]}
        ready.set()

    @contextmanager
    def in_use(self) -> Iterator[None]:
        """Keeps the disk from being copied or swapped during a client's requests."""
        with self._state:
            self._state.wait_for(lambda: not self._shut)
            self._users += 1
        try:
            yield
        finally:
            with self._state:
                self._users -= 1

    @contextmanager
    def without_clients(self) -> Iterator[None]:
        """Kills the clients in the midst of their requests, and holds new ones back."""
        with self._state:
            self._shut = True
        try:
            done = False
            while not done:
                done = not self._users
                self.kill([process for process in self.processes() if process is not self.server])
                time.sleep(0.01)
            yield
        finally:
            with self._state:
                self._shut = False
                self._state.notify_all()

    def copy(self) -> tuple[Path, float]:
        """Kills the server and copies the disk. No client may be running."""
        self.stop()
        copied_at = self.record.now()
        path = self.directory.with_name(f"{self.name}.copy-{copied_at:.4f}")
        shutil.copytree(self.directory, path)
        return path, copied_at

    def restore(self, copy: tuple[Path, float] | None, how: str = "raw") -> None:
        """Kills the server and puts back an old disk, or an empty one. No client may be running.

        `how` is "backup", "raw" or "image". An image keeps every directory, so the replica cannot tell.
        """
        self.stop()
        if how == "image":
            for path in [each for each in self.directory.rglob("*") if not each.is_dir()]:
                path.unlink()
        else:
            shutil.rmtree(self.directory)
        if copy:
            shutil.copytree(copy[0], self.directory, dirs_exist_ok=True)
        self.record.note("restore", self.name, self.life, copied_at=copy[1] if copy else 0.0, how=how)
        self.life += 1
        # The old disk may bring back an old token, which is not the replica's doing.
        stored = self.directory / "http-token"
        self.token = stored.read_text().strip() if stored.exists() else self.token
        self.void_token = None if how == "image" else self.token
        self._may_replace_token = True
