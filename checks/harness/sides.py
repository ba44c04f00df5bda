"""Reads keys of any bytes with all their sides, and saves them under a stamp, through each face.

Nothing is recorded here, and a request that does not succeed raises.
"""

import base64
import json
import time
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from checks.harness.clients import Answer, Http, Python
from checks.harness.replica import Replica
from checks.record import Json

Sides = list[bytes | None]
States = dict[bytes, Sides]
Edits = Mapping[bytes, bytes | None]


class Gone(Exception):
    """The request's process was killed or its server was away, so its outcome is unknown."""


class Refused(Exception):
    def __init__(self, kind: str, message: str) -> None:
        super().__init__(f"{kind}: {message}")
        self.kind = kind


@dataclass(frozen=True)
class View:
    stamp: str
    states: States
    etag: str | None = None
    guesses: frozenset[bytes] = frozenset()
    """The keys that were marked provisional."""


def encoded(data: bytes) -> str:
    return base64.b64encode(data).decode()


def member(row: Json, name: str) -> bytes | None:
    """The bytes of a JSON member that may be text or base64."""
    if row.get(f"{name}_base64") is not None:
        return base64.b64decode(row[f"{name}_base64"])
    return None if row.get(name) is None else str(row[name]).encode()


def key_of(row: Json) -> bytes:
    return member(row, "key") or b""


def sides_in(row: Json) -> Sides:
    return [member(side, "value") for side in row.get("sides", [row])]


def guesses_in(rows: Sequence[Json]) -> frozenset[bytes]:
    return frozenset(key_of(row) for row in rows if row.get("provisional"))


def as_rows(edits: Edits) -> list[Json]:
    return [
        {"key_base64": encoded(key)}
        | ({"delete": True} if value is None else {"value_base64": encoded(value)})
        for key, value in edits.items()
    ]


def as_file(edits: Edits) -> bytes:
    return "".join(json.dumps(row) + "\n" for row in as_rows(edits)).encode()


def checked(what: object, answer: Answer) -> Json:
    outcome, got = answer
    if outcome in ("unknown", "unsent"):
        raise Gone
    if outcome not in ("ok", "absent"):
        raise Refused(outcome, f"{what}: {got.get('message')}")
    return got


def command(replica: Replica, *arguments: object, data: bytes = b"") -> list[Json]:
    outcome, lines = replica.execute([str(word) for word in arguments], data)
    checked(f"{replica.name} {str(arguments)[:200]}", (outcome, lines[0] if lines else {}))
    return lines


def request(
    replica: Replica, method: str, path: str, query: Json, body: bytes | None = None, **headers: str
) -> Json:
    server, port = replica.server, replica.http_port
    outcome, got = Http(replica).request(method, path, query, body, **headers)
    if outcome == "unknown":
        # A server that is being stopped drops its requests a moment before the harness hears of it.
        time.sleep(0.5)
    if outcome not in ("ok", "absent") and (replica.server is not server or replica.http_port is None):
        raise Gone
    if outcome == "unknown" and port is not None:
        raise Refused("dropped", f"{replica.name} gave no answer to {method} {path}")
    return checked(f"{replica.name} {method} {path}", (outcome, got))


class Face(ABC):
    name: str

    def __init__(self, replica: Replica) -> None:
        self.replica = replica

    @abstractmethod
    def get(self, keys: Sequence[bytes], at: str | None = None) -> View: ...

    @abstractmethod
    def save(self, edits: Edits, guard: View | None, resolve: bool, branch: str | None = None) -> None: ...

    def scan(self, prefix: bytes, at: str | None = None) -> View:
        """Over HTTP, which can ask for the conflicts of the very version that it scanned."""
        query: Json = {"prefix": prefix or None, "at": at}
        scan = request(self.replica, "GET", "scan", query)
        states = {key_of(row): [member(row, "value")] for row in scan["lines"]}
        assert list(states) == sorted(states), "a scan is out of order"
        if marked := [key_of(row) for row in scan["lines"] if row.get("conflict")]:
            rows = request(self.replica, "GET", "conflicts", query, If_Match=f'"{scan["stamp"]}"')["lines"]
            assert marked == [key_of(row) for row in rows], "a scan's marks are not its stamp's conflicts"
            for row in rows:
                sides = sides_in(row)
                assert sides == sorted(set(sides), key=lambda side: (side is not None, side)), (
                    "unsorted sides"
                )
                assert sides[-1:] == states[key_of(row)], "the provisional value is not the last side"
                states[key_of(row)] = sides
        return View(scan["stamp"], states, guesses=guesses_in(scan["lines"]))


def _as_one(views: Sequence[View]) -> View:
    if len({view.stamp for view in views}) > 1:
        raise Refused("head_moved", "between reads")
    states = {key: sides for view in views for key, sides in view.states.items()}
    guesses = frozenset(key for view in views for key in view.guesses)
    return views[0] if len(views) == 1 else View(views[0].stamp, states, guesses=guesses)


class ByCommand(Face):
    name = "cli"

    def _get(self, key: bytes, at: str | None) -> View:
        notes: list[Json] = []
        arguments = ["get", "--base64", "--", encoded(key), *([at] if at else [])]
        outcome, lines = self.replica.execute(arguments, notes=notes)
        if outcome == "not_found" and (stamps := [note["stamp"] for note in notes if "stamp" in note]):
            return View(stamps[0], {key: [None]})
        row = checked(f"{self.replica.name} get", (outcome, lines[0] if lines else {}))
        return View(row["stamp"], {key: sides_in(row)}, guesses=guesses_in([row]))

    def get(self, keys: Sequence[bytes], at: str | None = None) -> View:
        return _as_one([self._get(key, at) for key in keys])

    def save(self, edits: Edits, guard: View | None, resolve: bool, branch: str | None = None) -> None:
        flags = ["--expect", guard.stamp] if guard else []
        flags += ["--resolve"] * resolve + (["-b", branch] if branch else [])
        (key, value), *others = edits.items()
        if others:
            command(self.replica, "import", "-", "--format=jsonl", "--overwrite", *flags, data=as_file(edits))
        elif value is None:
            command(self.replica, "delete", "--base64", *flags, "--", encoded(key))
        else:
            command(self.replica, "put", "--base64", "--file=-", *flags, "--", encoded(key), data=value)


class ByHttp(Face):
    name = "http"

    def _get(self, key: bytes, at: str | None) -> View:
        row = request(self.replica, "GET", "entry", {"key": key, "at": at})
        is_there = "key" in row or "key_base64" in row
        return View(row["stamp"], {key: sides_in(row)}, row["etag"] if is_there else None, guesses_in([row]))

    def get(self, keys: Sequence[bytes], at: str | None = None) -> View:
        return _as_one([self._get(key, at) for key in keys])

    def save(self, edits: Edits, guard: View | None, resolve: bool, branch: str | None = None) -> None:
        query: Json = {"resolve": str(resolve).lower(), "branch": branch}
        (key, value), *others = edits.items()
        if others or (guard and not guard.etag):
            condition = {"If_Match": f'"{guard.stamp}"'} if guard else {}
            request(self.replica, "POST", "save", query, as_file(edits), **condition)
        else:
            condition = {"If_Match": guard.etag} if guard and guard.etag else {}
            method = "DELETE" if value is None else "PUT"
            request(self.replica, method, "value", query | {"key": key}, value, **condition)


class ByPython(Face):
    name = "python"

    def __init__(self, replica: Replica) -> None:
        super().__init__(replica)
        self._program = Python(replica)
        self._saves = 0

    def ask(self, what: str, **details: object) -> Json:
        return checked(f"{self.replica.name} {what} in Python", self._program.call(request=what, **details))

    def _view(self, **details: object) -> View:
        answer = self.ask("sides", **details)
        states = {key_of(row): sides_in(row) for row in answer["lines"]}
        return View(answer["stamp"], states, guesses=guesses_in(answer["lines"]))

    def get(self, keys: Sequence[bytes], at: str | None = None) -> View:
        return self._view(keys=[encoded(key) for key in keys], at=at)

    def scan(self, prefix: bytes, at: str | None = None) -> View:
        view = self._view(prefix=encoded(prefix), at=at)
        assert list(view.states) == sorted(view.states), "a scan is out of order"
        return view

    def save(self, edits: Edits, guard: View | None, resolve: bool, branch: str | None = None) -> None:
        self._saves += 1
        how = {"resolve": resolve, "branch": branch, "in_transaction": self._saves % 2 == 0}
        self.ask("edit", rows=as_rows(edits), stamp=guard and guard.stamp, **how)


FACES: dict[str, type[ByCommand | ByHttp | ByPython]] = {"cli": ByCommand, "http": ByHttp, "python": ByPython}
