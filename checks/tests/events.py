"""Short ways to write a record by hand."""

from dataclasses import replace

from checks.harness.values import digest, expand
from checks.harness.waves import VALUE_SIZE
from checks.record import Event


def save(
    start: float, rows: dict[str, str], outcome: str = "ok", replica: str = "van", life: int = 0
) -> Event:
    got = {"root": f"root after {rows}", "origin": "m+saves"}
    return Event(
        "save", replica, life, "http", start, start + 1, outcome, {"rows": rows, "branch": None}, got
    )


def swap(start: float, key: str, saw: list[str | None], stamp: str, outcome: str = "ok") -> Event:
    event = save(start, {key: stamp}, outcome)
    event.sent |= {"key": key, "saw": saw, "guard": "key"}
    return event


def get(start: float, key: str, value: str | None, length: float = 1) -> Event:
    got = {"value": value, "sides": [value], "root": f"root at {start}", "origin": "m+saves"}
    outcome = "absent" if value is None else "ok"
    return Event("get", "van", 0, "http", start, start + length, outcome, {"key": key, "branch": None}, got)


def scan(start: float, rows: dict[str, str], replica: str = "van", life: int = 0) -> Event:
    got = {
        "rows": rows,
        "conflicted": [],
        "digest": str(rows),
        "root": f"root of {rows}",
        "origin": "m+saves",
    }
    return Event("scan", replica, life, "http", start, start + 1, "ok", {"prefix": "", "branch": None}, got)


def glimpse(start: float, prefix: str, wave: dict[str, str], root: str = "") -> Event:
    rows = {key: stamp for key, stamp in wave.items() if key.startswith(prefix)}
    event = scan(start, rows)
    event.sent["prefix"] = prefix
    values = ({"key": key, "value": expand(stamp, VALUE_SIZE)} for key, stamp in rows.items())
    return doctored(event, root=root or next(iter(rows.values())), digest=digest(values))


def note(kind: str, start: float, replica: str = "van", life: int = 0, **got: object) -> Event:
    return Event(kind, replica, life, "", start, start, got=got)


def final(rows: dict[str, str], conflicts: dict[str, list[str]] | None = None, replica: str = "end") -> Event:
    names = {"mainline": "m", "root": f"root of {rows}", "digest": str(rows)}
    return note("final", 99, replica, 0, rows=rows, conflicts=conflicts or {}, **names)


def mainline(start: float, name: str, ledger: list[str], replica: str = "van") -> Event:
    event = note("mainline", start, replica, id=name, root=f"root of {name}", ledger=ledger)
    event.sent = {"asked": [start - 1, start]}
    return event


def wait(start: float, until: str, outcome: str = "ok") -> Event:
    return Event("wait", "van", 0, "cli", start, start + 1, outcome, {"until": until, "depot": "depot"})


def move(start: float, *changes: tuple[str, str | None, list[str]]) -> Event:
    return Event("watch", "van", 0, "cli", start, start + 1, got={"changes": changes})


def look(start: float, **sides: list[str]) -> Event:
    return Event("look", "van", 0, "cli", start, start + 1, got={"sides": sides})


def doctored(event: Event, outcome: str | None = None, **got: object) -> Event:
    return replace(event, outcome=outcome or event.outcome, got=event.got | got)
