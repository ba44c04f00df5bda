"""Answers JSON requests on standard input through the Python package, as a process that can be killed.

A request with a `ticket` gets a thread of its own, and its answer ends with that ticket.
"""

import json
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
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
}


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


def _answer(replica: larchdb.Replica, request: dict[str, Any]) -> tuple[str, dict[str, Any]]:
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
