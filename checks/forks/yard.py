"""Real replicas whose disks can be put back as an image is: in place, so that they cannot tell."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from threading import Thread

from checks.harness.replica import ENVIRONMENT, PATIENCE
from checks.record import Json

DEPOT, VAN, CREW, CARRIER = "depot", "van", "crew", "carrier"
Image = dict[Path, bytes]


@dataclass(frozen=True)
class Programs:
    larch: Path
    bystanders: Path
    """What the other crew and the carrier run."""


class RefusedError(Exception):
    pass


class Yard:
    def __init__(self, programs: Programs, home: Path) -> None:
        self.programs, self.home = programs, home

    def _command(self, replica: str, *words: str) -> list[str]:
        program = self.programs.bystanders if replica in (CREW, CARRIER) else self.programs.larch
        return [str(program), "--json", "-C", replica, *words]

    def run(self, replica: str, *words: str, data: str = "") -> list[Json]:
        done = subprocess.run(
            self._command(replica, *words),
            input=data,
            capture_output=True,
            text=True,
            cwd=self.home,
            env=ENVIRONMENT,
            timeout=PATIENCE,
        )
        if done.returncode:
            raise RefusedError(f"{replica}: larch {' '.join(words)}: {done.stderr[-400:]}")
        return [json.loads(line) for line in done.stdout.splitlines()]

    @contextmanager
    def serving(self) -> Iterator[str]:
        """Gives the depot's address."""
        command = self._command(DEPOT, "serve", "--listen", "127.0.0.1:0")
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, cwd=self.home, env=ENVIRONMENT
        ) as server:
            assert server.stdout
            address = next(it["address"] for it in map(json.loads, server.stdout) if "address" in it)
            reader = Thread(target=server.stdout.read)
            reader.start()
            try:
                yield address
            finally:
                server.terminate()
                reader.join()

    def sync(self, replica: str) -> None:
        with self.serving() as address:
            self.run(replica, "sync", address)

    def found(self, value: str, merges_fields: bool) -> None:
        self.run(DEPOT, "init", "--name", DEPOT)
        if merges_fields:
            self.run(DEPOT, "settings", "--merge-fields", "true")
        self.run(DEPOT, "put", "k", value)
        with self.serving() as address:
            for van in (VAN, CREW, CARRIER):
                invitation = self.run(DEPOT, "invite", van)[0]["invitation"]
                self.run(van, "clone", address, van, "--invite", "-", data=invitation)

    def _files(self, replica: str) -> list[Path]:
        """All but the reserve of free space, which is large and says nothing."""
        return [it for it in (self.home / replica).rglob("*") if it.is_file() and it.name != "reserve"]

    def take_image(self, replica: str) -> Image:
        return {it.relative_to(self.home / replica): it.read_bytes() for it in self._files(replica)}

    def restore(self, replica: str, image: Image) -> None:
        for path in self._files(replica):
            path.unlink()
        for path, data in image.items():
            (self.home / replica / path).parent.mkdir(parents=True, exist_ok=True)
            (self.home / replica / path).write_bytes(data)

    def copy(self, replica: str, to: str) -> None:
        shutil.copytree(self.home / replica, self.home / to, ignore=shutil.ignore_patterns("reserve", "run"))
