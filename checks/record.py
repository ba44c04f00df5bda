"""The record of a run: what each client sent and got back, and what was done to the fleet."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass
class Event:
    """One request and its answer, or one fault.

    `outcome` is "ok", "absent", one of the documented error names, "unknown" if the harness took the answer
    away, or "crashed" or "hung". `life` counts the times that the replica's disk was swapped before.
    """

    kind: str
    replica: str = ""
    life: int = 0
    face: str = ""
    start: float = 0.0
    end: float = 0.0
    outcome: str = "ok"
    sent: Json = field(default_factory=dict)
    got: Json = field(default_factory=dict)

    @property
    def ok(self) -> bool:
        return self.outcome == "ok"

    @property
    def answered(self) -> bool:
        return self.outcome in ("ok", "absent")

    def __str__(self) -> str:
        where = f"{self.replica}.{self.life} {self.face}"
        return (
            f"[{self.start:.4f}-{self.end:.4f}] {where} {self.kind} {str(self.sent)[:300]}"
            f" -> {self.outcome} {str(self.got)[:500]}"
        )


class Recorder:
    """Appends events to a JSON Lines file, on one clock, from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self._began = time.monotonic()

    def now(self) -> float:
        return time.monotonic() - self._began

    @contextmanager
    def timing(self, event: Event) -> Iterator[Event]:
        event.start = self.now()
        yield event
        event.end = self.now()
        with self._lock:
            self._file.write(json.dumps(vars(event)) + "\n")

    def note(self, kind: str, replica: str = "", life: int = 0, **got: object) -> Event:
        with self.timing(Event(kind, replica, life, got=got)) as event:
            return event

    def claim(self, what: str, actual: object, **bound: object) -> None:
        """Records a result beside its bound: `equals`, `among`, `at_most` or `at_least`."""
        self.note("claim", "", 0, what=what, actual=actual, **bound)

    def close(self) -> None:
        self._file.close()


def load(path: Path) -> list[Event]:
    with path.open() as lines:
        return sorted((Event(**json.loads(line)) for line in lines), key=lambda event: event.start)
