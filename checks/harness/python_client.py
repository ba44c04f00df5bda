"""Answers JSON requests on standard input through the Python package, as a process that can be killed."""

import json
import sys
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
    if request["request"] == "save":
        branch = replica.branch(request["branch"]) if request["branch"] else replica.branch()
        guarded = branch.expecting(request["root"]) if request["root"] else branch
        version = guarded.save({row["key"]: row.get("value") for row in request["rows"]}, resolve=True)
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
    replica = None
    for line in sys.stdin:
        try:
            replica = replica or larchdb.open(sys.argv[1])
            answer = _answer(replica, json.loads(line))
        except larchdb.LarchError as error:
            answer = ERRORS.get(type(error), type(error).__name__), {"message": str(error)}
        print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    main()
