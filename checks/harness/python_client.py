"""Answers JSON requests on standard input through the Python package, as a process that can be killed.

A request with a `ticket` gets a thread of its own, and its answer ends with that ticket.
"""

import json
import sys
import threading
import time
from base64 import b64decode, b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import cache
from typing import Any

import larchdb

ERRORS: dict[type, str] = {
    larchdb.InvalidError: "invalid",
    larchdb.NotFoundError: "not_found",
    larchdb.ExpiredError: "expired",
    larchdb.HeadMovedError: "head_moved",
    larchdb.ConflictError: "conflict",
    larchdb.RefusedError: "refused",
    larchdb.DamagedError: "damaged",
    larchdb.DiskError: "disk",
    larchdb.NotHeldError: "not_held",
}
OPEN = ExitStack()
"""The transaction that a `begin` has left open."""


def _row(value: bytes | None) -> dict[str, Any]:
    if value is None:
        return {"delete": True}
    row: dict[str, Any] = {"value": value.decode(errors="replace")}
    if isinstance(value, larchdb.Conflicted):
        row |= {"conflict": True, "sides": [_row(side) for side, _authors in value.sides]}
    return row


def _change(change: larchdb.Change) -> dict[str, Any]:
    old, new = _row(change.old), _row(change.new)
    return {"key": change.key.decode(), "old": old.get("value"), "new": new.get("value")} | new


def _bytes(**members: bytes | None) -> dict[str, Any]:
    return {f"{name}_base64": b64encode(it).decode() for name, it in members.items() if it is not None}


def _sides(replica: larchdb.Replica, request: dict[str, Any]) -> dict[str, Any]:
    version = replica.snapshot(request["at"]) if request["at"] else replica.branch().snapshot()
    rows: list[tuple[bytes, bytes | None]]
    if "prefix" in request:
        rows = list(version.scan(b64decode(request["prefix"])))
    else:
        rows = [(key, version.get(key)) for key in map(b64decode, request["keys"])]
        key, value = rows[0]
        if version.coverage is None:
            assert larchdb.check_proof(version.prove(key), version.stamp, key) == value, "a false proof"
    lines = []
    for key, value in rows:
        sides = [side for side, _authors in value.sides] if isinstance(value, larchdb.Conflicted) else [value]
        line = {"sides": [_bytes(value=side) for side in sides], "provisional": version.is_provisional(key)}
        lines.append(_bytes(key=key) | line)
    return {"stamp": version.stamp, "lines": lines}


def _edit(replica: larchdb.Replica, request: dict[str, Any]) -> dict[str, Any]:
    branch = replica.branch(request["branch"]) if request["branch"] else replica.branch()
    guarded = branch.expecting(request["stamp"]) if request["stamp"] else branch
    edits = {
        b64decode(row["key_base64"]): None if "delete" in row else b64decode(row["value_base64"])
        for row in request["rows"]
    }
    if not request["in_transaction"]:
        guarded.save(edits, resolve=request["resolve"])
        return {}
    with guarded.transaction(resolve=request["resolve"]) as entries:
        for key, value in edits.items():
            if value is None:
                entries.pop(key, None)
            else:
                entries[key] = value
    return {}


def _follow(replica: larchdb.Replica, request: dict[str, Any]) -> dict[str, Any]:
    watch, end = replica.branch().watch(since=request["since"]), time.monotonic() + request["seconds"]
    lines: list[dict[str, Any]] = []
    while time.monotonic() < end:
        if moved := watch.wait(0.2):
            changes = (it for it in moved.changes() if it.key.startswith(request["prefix"].encode()))
            lines += [_bytes(key=it.key, old=it.old, new=it.new) | {"change": True} for it in changes]
            lines.append({"cursor": moved.cursor})
    return {"lines": lines}


def _begin(replica: larchdb.Replica, _request: dict[str, Any]) -> dict[str, Any]:
    OPEN.enter_context(replica.branch().transaction())
    return {}


def _end(_replica: larchdb.Replica, _request: dict[str, Any]) -> dict[str, Any]:
    OPEN.close()
    return {}


HANDLERS = {"sides": _sides, "edit": _edit, "follow": _follow, "begin": _begin, "end": _end}


def _answer(replica: larchdb.Replica, request: dict[str, Any]) -> tuple[str, dict[str, Any]]:
    if request["request"] in HANDLERS:
        return "ok", HANDLERS[request["request"]](replica, request)
    if request["request"] == "wait":
        return "ok", {"reached": replica.wait(request["until"], request["timeout"])}
    if request["request"] == "watch":
        moved = replica.branch().watch(since=request["since"]).wait(request["timeout"])
        if moved is None:
            return "hung", {}
        return "ok", {"lines": [_change(change) for change in moved.changes()], "cursor": moved.cursor}
    if request["request"] == "read_through":
        version = replica.branch().snapshot()
        keys = (request["pattern"].format(number) for number in range(request["keys"]))
        return "ok", {"bytes": sum(len(version.get(key) or b"") for key in keys)}
    if request["request"] == "save":
        branch = replica.branch(request["branch"]) if request["branch"] else replica.branch()
        guarded = branch.expecting(request["root"]) if request["root"] else branch
        edits = {row["key"]: row.get("value") for row in request["rows"]}
        version = guarded.save(edits, resolve=request["resolve"])
    else:
        version = replica.snapshot(request["branch"]) if request["branch"] else replica.branch().snapshot()
    answer: dict[str, Any] = {"root": version.root, "origin": version.origin}
    if request["request"] == "get":
        value = version.get(request["key"])
        return ("absent", answer) if value is None else ("ok", answer | _row(value))
    if request["request"] == "scan":
        rows = version.scan(request["prefix"])
        answer["lines"] = [{"key": key.decode(errors="replace")} | _row(value) for key, value in rows]
    return "ok", answer


def main() -> None:
    opened, opening, printing = cache(larchdb.open), threading.Lock(), threading.Lock()

    def reply(request: dict[str, Any], *ticket: int) -> None:
        try:
            with opening:
                replica = opened(sys.argv[1])
            answer = _answer(replica, request)
        except larchdb.LarchError as error:
            answer = ERRORS.get(type(error), type(error).__name__), {"message": str(error)}
        with printing:
            print(json.dumps([*answer, *ticket]), flush=True)

    with ThreadPoolExecutor(32) as threads:
        for request in map(json.loads, sys.stdin):
            if "ticket" in request:
                threads.submit(reply, request, request["ticket"])
            else:
                reply(request)


if __name__ == "__main__":
    main()
