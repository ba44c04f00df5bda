"""Values that name themselves, so that a record holds a short stamp and still vouches for every byte."""

import base64
import hashlib
import json
from collections.abc import Iterable, Mapping

from checks.record import Json


def expand(stamp: str, size: int) -> str:
    """The stamp, then `size` characters that depend on it and compress to three quarters."""
    noise = hashlib.shake_128(stamp.encode()).digest(size)
    return f"{stamp}|{size}|{base64.b64encode(noise).decode()[:size]}"


def stamp_of(row: Json) -> str | None:
    """The stamp of a row's value, None for a deletion, or a mark that no writer uses if any byte is off."""
    if row.get("delete"):
        return None
    value = str(row.get("value", row.get("value_base64")))
    parts = value.split("|")
    if len(parts) == 3 and expand(parts[0], len(parts[2])) == value:
        return parts[0]
    return f"GARBLED {value[:80]}"


def as_lines(rows: Mapping[str, str | None], size: int) -> bytes:
    """JSON Lines that give each key its stamp's value, or delete it."""
    return "".join(
        json.dumps(
            {"key": key, "delete": True} if stamp is None else {"key": key, "value": expand(stamp, size)}
        )
        + "\n"
        for key, stamp in rows.items()
    ).encode()


def parse_lines(text: bytes) -> list[Json]:
    return [json.loads(line) for line in text.splitlines()]


def digest(rows: Iterable[Json]) -> str:
    return hashlib.sha256(
        json.dumps([(row.get("key"), row.get("value")) for row in rows]).encode()
    ).hexdigest()
