"""Keeps a copy of the shared keys from a watch of their range, which it drops and resumes on each face."""

import http.client
import json
import threading
import time
from contextlib import closing, suppress
from random import Random
from urllib.parse import urlencode

from checks.harness.replica import ERRORS, Replica
from checks.harness.sides import ByHttp, ByPython, Gone, Refused, key_of, member
from checks.record import Json
from checks.turmoil.fleet import Fleet
from checks.turmoil.registers import name_of, token

PREFIX = "s/"


class Watcher:
    def __init__(self, fleet: Fleet, replica: Replica, chance: Random) -> None:
        self.fleet, self.replica, self.chance = fleet, replica, chance
        self.python = ByPython(replica)
        self.cursor = ""
        self.copy: dict[bytes, bytes | None] = {}

    def _by_python(self, seconds: float) -> list[Json]:
        return list(self.python.ask("follow", since=self.cursor, prefix=PREFIX, seconds=seconds)["lines"])

    def _by_cli(self, seconds: float) -> list[Json]:
        process = self.replica.spawn(
            self.replica.command("watch", "--prefix", PREFIX, "--since", self.cursor)
        )
        threading.Timer(seconds, self.replica.kill, [[process]]).start()
        output, errors = process.communicate()
        if process.returncode > 0:
            raise Refused(ERRORS.get(process.returncode, "crashed"), errors.decode()[-300:])
        return [json.loads(line) for line in output.split(b"\n")[:-1]]

    def _by_http(self, seconds: float) -> list[Json]:
        if (port := self.replica.http_port) is None:
            raise Gone
        lines, end = [], time.monotonic() + seconds
        target = "/v1/watch?" + urlencode({"prefix": PREFIX, "since": self.cursor})
        with (
            suppress(OSError, http.client.HTTPException),
            closing(http.client.HTTPConnection("127.0.0.1", port, timeout=seconds)) as connection,
        ):
            secret = self.replica.token
            connection.request("GET", target, headers={"Authorization": f"Bearer {secret}"})
            answer = connection.getresponse()
            if answer.status == 401 and self.replica.has_replaced(secret):
                raise Gone
            if answer.status != 200:
                error = json.loads(answer.read())
                raise Refused(error["error"], error["message"])
            while time.monotonic() < end and (line := answer.readline()).endswith(b"\n"):
                if "error" in json.loads(line):
                    break
                lines.append(json.loads(line))
        return lines

    def _scan(self) -> tuple[str, dict[bytes, bytes | None]]:
        view = ByHttp(self.replica).scan(PREFIX.encode())
        return view.stamp, {key: sides[-1] for key, sides in view.states.items()}

    def _take(self, move: list[Json], face: str) -> None:
        for row in move:
            key, new = key_of(row), member(row, "new")
            what = f"a {face} watch at {self.replica.name} last gave {name_of(key)!r}'s old value"
            self.fleet.record.claim(what, token(member(row, "old")), equals=token(self.copy.pop(key, None)))
            if new is not None:
                self.copy[key] = new

    def step(self) -> None:
        face = self.chance.choice(self.fleet.stage.options.faces)
        with self.fleet.tolerating(self.replica, "expired"):
            if not self.cursor:
                self.cursor, self.copy = self._scan()
            try:
                lines = getattr(self, f"_by_{face}")(self.chance.uniform(0.3, 1.5))
            except Refused:
                self.cursor = ""
                raise
            move: list[Json] = []
            for line in lines:
                move += [line] if "change" in line else []
                if "change" not in line or line.get("cursor", self.cursor) != self.cursor:
                    self._take(move, face)
                    move, self.cursor = [], line["cursor"]
            stamp, shown = self._scan()
            if self.cursor.startswith(stamp):
                self.fleet.content(f"shared keys of {stamp}", f"a scan of {self.replica.name}", shown)
                self.fleet.content(
                    f"shared keys of {stamp}", f"a {face} watch of {self.replica.name}", self.copy
                )
