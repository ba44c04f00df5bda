"""The same requests through the command line, HTTP and Python, each recorded in one form."""

import http.client
import json
import sys
from abc import ABC, abstractmethod
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from checks.harness.replica import PATIENCE, Process, Replica
from checks.harness.values import as_lines, digest, expand, parse_lines, stamp_of
from checks.record import Event, Json

Answer = tuple[str, Json]


def _last(lines: list[Json]) -> Json:
    return lines[-1] if lines else {}


class Client(ABC):
    face: str

    def __init__(self, replica: Replica, resolves: bool = True) -> None:
        """Only saves that do not resolve conflicts share a rewrite of the tree with others."""
        self.replica = replica
        self.resolves = resolves

    @abstractmethod
    def _get(self, key: str, branch: str | None) -> Answer: ...

    @abstractmethod
    def _scan(self, prefix: str, branch: str | None) -> Answer: ...

    @abstractmethod
    def _save(self, lines: bytes, branch: str | None, root: str | None) -> Answer: ...

    @abstractmethod
    def _wait(self, until: str, timeout: float) -> Answer: ...

    def wait(self, until: str, timeout: float, depot: Replica) -> Event:
        """Ends as "ok" only if the goal was reached. `depot` is the only one in the van's reach."""
        with self.replica.record.timing(
            self.replica.event("wait", self.face, until=until, depot=depot.name)
        ) as event:
            event.outcome, event.got = self._wait(until, timeout)
            # The command line has one exit code for these two ways of saying no.
            is_overtaken = event.outcome == "refused" and "a program that keeps saving" in str(event.got)
            if is_overtaken or (event.ok and not event.got["reached"]):
                event.outcome = "waiting"
        return event

    def get(self, key: str, branch: str | None = None) -> Event:
        with self.replica.record.timing(
            self.replica.event("get", self.face, key=key, branch=branch)
        ) as event:
            event.outcome, event.got = self._get(key, branch)
            if event.answered:
                value = stamp_of(event.got) if event.ok else None
                sides = [stamp_of(side) for side in event.got.get("sides", [])] or [value]
                event.got |= {"value": value, "sides": sides}
        return event

    def scan(self, prefix: str, branch: str | None = None, listed: bool = True) -> Event:
        """Reads a range. Unless `listed`, only its digest and length are recorded."""
        with self.replica.record.timing(
            self.replica.event("scan", self.face, prefix=prefix, branch=branch)
        ) as event:
            event.outcome, event.got = self._scan(prefix, branch)
            if event.ok:
                rows = event.got.pop("lines")
                keys = [row["key"] for row in rows]
                event.got |= {
                    "digest": digest(rows),
                    "count": len(rows),
                    "ordered": keys == sorted(set(keys)),
                }
                if listed:
                    event.got["rows"] = {row["key"]: stamp_of(row) for row in rows}
                    event.got["conflicted"] = [row["key"] for row in rows if row.get("conflict")]
        return event

    def save(
        self,
        rows: Mapping[str, str | None],
        size: int = 40,
        branch: str | None = None,
        after: Event | None = None,
    ) -> Event:
        """Saves rows at once; with `after`, only if the branch still has the root that this `get` saw."""
        with self.replica.record.timing(self._saving(rows, branch, after, "root")) as event:
            event.outcome, event.got = self._save(
                as_lines(rows, size), branch, after.got["root"] if after else None
            )
            # A root does not show conflicts, so a key in conflict fails the condition too.
            # Only one disk writes a register, so that is no excuse there.
            may_conflict = after and not after.sent["key"].startswith("register/")
            if may_conflict and event.outcome == "conflict":
                event.outcome = "head_moved"
        return event

    def swap(self, after: Event, stamp: str, beside: Mapping[str, str] | None = None) -> Event:
        """Replaces what a `get` saw, by the face's own kind of compare-and-swap."""
        return self.save(
            {after.sent["key"]: stamp, **(beside or {})}, branch=after.sent["branch"], after=after
        )

    def _saving(
        self, rows: Mapping[str, str | None], branch: str | None, after: Event | None, guard: str
    ) -> Event:
        condition: dict[str, Any] = {}
        if after:
            condition = {"guard": guard, "key": after.sent["key"], "saw": after.got["sides"]}
        return self.replica.event("save", self.face, rows=dict(rows), branch=branch, **condition)


class CommandLine(Client):
    face = "cli"

    def _run(self, branch: str | None, *arguments: str, data: bytes = b"") -> tuple[str, list[Json]]:
        return self.replica.execute([*(["-b", branch] if branch else []), *arguments], data)

    def _read(self, branch: str | None, *arguments: str) -> tuple[str, list[Json], Json]:
        """Also gives the version that standard error names."""
        notes: list[Json] = []
        outcome, lines = self.replica.execute([*(["-b", branch] if branch else []), *arguments], notes=notes)
        return outcome, lines, _last([note for note in notes if "origin" in note])

    def _get(self, key: str, branch: str | None) -> Answer:
        outcome, lines, version = self._read(branch, "get", key)
        if outcome == "not_found" and "has no key" in lines[0]["message"]:
            return "absent", version
        return outcome, _last(lines)

    def _scan(self, prefix: str, branch: str | None) -> Answer:
        outcome, lines, version = self._read(branch, "scan", "--prefix", prefix)
        return outcome, version | {"lines": lines} if outcome == "ok" else _last(lines)

    def _save(self, lines: bytes, branch: str | None, root: str | None) -> Answer:
        condition = ["--expect", root] if root else []
        condition += ["--resolve"] if self.resolves else []
        if lines.count(b"\n") == 1 and len(lines) < 4096:
            row = json.loads(lines)
            words = ["delete", row["key"]] if row.get("delete") else ["put", row["key"], row["value"]]
            outcome, answer = self._run(branch, *words, *condition)
        else:
            outcome, answer = self._run(branch, "import", "-", "--overwrite", *condition, data=lines)
        return outcome, _last(answer)

    def _wait(self, until: str, timeout: float) -> Answer:
        outcome, lines = self._run(None, "wait", f"--{until}", "--timeout", f"{timeout:g}")
        return outcome, _last(lines) | {"reached": outcome == "ok"}


class Http(Client):
    face = "http"

    def request(
        self, method: str, path: str, query: Json, body: bytes | None = None, **headers: str
    ) -> Answer:
        port = self.replica.http_port
        if port is None:
            return "unsent", {}
        target = f"/v1/{path}?" + urlencode(
            {name: value for name, value in query.items() if value is not None}
        )
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE)
        token = self.replica.token
        try:
            connection.request(method, target, body, {"Authorization": f"Bearer {token}"} | headers)
            response = connection.getresponse()
            lines = parse_lines(response.read())
        except TimeoutError:
            return "hung", {}
        except http.client.IncompleteRead as cut:
            tail = cut.partial.rstrip().rpartition(b"\n")[2]
            if tail.startswith(b'{"error"') and tail.endswith(b"}"):
                return json.loads(tail)["error"], json.loads(tail)
            return "unknown", {}
        except (OSError, http.client.HTTPException):
            return "unknown", {}
        finally:
            connection.close()
        if token == self.replica.void_token and "Authorization" not in headers:
            what = f"{self.replica.writer} refuses the token from before its restore"
            self.replica.record.claim(what, response.status, equals=401)
        if response.status == 401 and "Authorization" not in headers and self.replica.has_replaced(token):
            return self.request(method, path, query, body, **headers)
        names = {"root": "Larch-Root", "stamp": "Larch-Stamp", "origin": "Larch-Origin", "etag": "ETag"}
        version = {name: response.getheader(header) for name, header in names.items()}
        if response.status == 200:
            return "ok", version | (
                {"lines": lines} if path in ("scan", "conflicts", "find", "show") else _last(lines)
            )
        if response.status == 404 and version["root"]:
            return "absent", version
        return _last(lines).get("error", f"status {response.status}"), _last(lines)

    def _get(self, key: str, branch: str | None) -> Answer:
        return self.request("GET", "entry", {"key": key, "branch": branch})

    def _scan(self, prefix: str, branch: str | None) -> Answer:
        return self.request("GET", "scan", {"prefix": prefix, "branch": branch})

    def _resolving(self) -> Json:
        return {"resolve": "true"} if self.resolves else {}

    def _save(self, lines: bytes, branch: str | None, root: str | None) -> Answer:
        condition = {"If_Match": f'"{root}"'} if root else {}
        return self.request("POST", "save", {"branch": branch} | self._resolving(), lines, **condition)

    def _wait(self, until: str, timeout: float) -> Answer:
        outcome, answer = self.request("POST", "wait", {"until": until, "timeout": f"{timeout:g}"})
        return "waiting" if outcome == "not_reached" else outcome, answer

    def swap(self, after: Event, stamp: str, beside: Mapping[str, str] | None = None) -> Event:
        if not beside and stamp[-1] in "13579":
            # Half of the lone swaps name the whole version, if it is still the one that was read.
            version = self.request("GET", "root", {"branch": after.sent["branch"]})[1]
            if version.get("root") == after.got["root"]:
                return super().swap(
                    replace(after, got=after.got | {"root": version["etag"].strip('"')}), stamp
                )
        condition = {"If_Match": after.got["etag"]} if after.ok else {"If_None_Match": "*"}
        saving = self._saving({after.sent["key"]: stamp}, after.sent["branch"], after, "key")
        with self.replica.record.timing(saving) as event:
            event.outcome, event.got = self.request(
                "PUT", "value", after.sent | self._resolving(), expand(stamp, 40).encode(), **condition
            )
        return event


def start_python(replica: Replica) -> Process:
    script = str(Path(__file__).with_name("python_client.py"))
    with replica.log.open("ab") as log:
        return replica.spawn([sys.executable, script, str(replica.directory)], log)


class Python(Client):
    """A long-lived process that holds the replica open through the Python package."""

    face = "python"
    _process: Process | None = None

    def call(self, **request: object) -> Answer:
        if self._process is None or self._process.poll() is not None:
            self._process = start_python(self.replica)
        process = self._process
        assert process.stdin and process.stdout
        try:
            process.stdin.write(json.dumps(request).encode() + b"\n")
            process.stdin.flush()
        except BrokenPipeError:
            return self.replica.death(process), {}
        line = process.stdout.readline()
        if not line.endswith(b"\n"):
            return self.replica.death(process), {}
        outcome, answer = json.loads(line)
        return outcome, answer

    def _get(self, key: str, branch: str | None) -> Answer:
        return self.call(request="get", key=key, branch=branch)

    def _scan(self, prefix: str, branch: str | None) -> Answer:
        return self.call(request="scan", prefix=prefix, branch=branch)

    def _save(self, lines: bytes, branch: str | None, root: str | None) -> Answer:
        return self.call(
            request="save", rows=parse_lines(lines), branch=branch, root=root, resolve=self.resolves
        )

    def _wait(self, until: str, timeout: float) -> Answer:
        return self.call(request="wait", until=until, timeout=timeout)


FACES: dict[str, type[Client]] = {"cli": CommandLine, "http": Http, "python": Python}
