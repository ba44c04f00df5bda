"""Clients that are threads of one Python process."""

import itertools
import json
import threading
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress

from checks.harness.clients import Answer, Python, start_python
from checks.harness.replica import PATIENCE, Process, Replica


class _Program:
    """One life of the process, with the requests that it has yet to answer."""

    def __init__(self, replica: Replica) -> None:
        self.process: Process = start_python(replica)
        self.ending: Future[Answer] = Future()
        self._replica = replica
        self._open: dict[int, Future[Answer]] = {}
        self._tickets = itertools.count()
        self._lock = threading.Lock()
        threading.Thread(target=self._follow, daemon=True).start()

    def ask(self, request: dict[str, object]) -> Future[Answer]:
        assert self.process.stdin
        answer: Future[Answer] = Future()
        ticket = next(self._tickets)
        self._open[ticket] = answer
        with self._lock, suppress(BrokenPipeError):
            self.process.stdin.write(json.dumps(request | {"ticket": ticket}).encode() + b"\n")
            self.process.stdin.flush()
        return answer

    def _follow(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            if line.endswith(b"\n"):
                outcome, got, ticket = json.loads(line)
                self._open.pop(ticket).set_result((outcome, got))
        self.ending.set_result((self._replica.death(self.process), {}))


class Threads(Python):
    """Any number of callers share this client. Their requests run side by side in one process."""

    face = "python thread"

    def __init__(self, replica: Replica) -> None:
        super().__init__(replica, resolves=False)
        self._program: _Program | None = None
        self._starting = threading.Lock()

    def call(self, **request: object) -> Answer:
        with self._starting:
            if self._program is None or self._program.process.poll() is not None:
                self._program = _Program(self.replica)
            program = self._program
        answer = program.ask(request)
        if not wait([answer, program.ending], PATIENCE, FIRST_COMPLETED).done:
            return "hung", {}
        return (answer if answer.done() else program.ending).result()
