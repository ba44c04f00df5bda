"""Each member keeps one backup up to date. It is read like the member itself, and may be restored."""

import shutil
from pathlib import Path

from checks.harness.replica import Replica
from checks.harness.sides import Refused, command, guesses_in, key_of, sides_in
from checks.turmoil.crew import Crew
from checks.turmoil.features.feature import Feature
from checks.turmoil.fleet import Fleet


class Backups(Feature):
    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self._standing: dict[Replica, tuple[Path, int]] = {}
        """Each member's backup, with the life of the disk that last updated it."""

    def use(self, crew: Crew) -> None:
        replica, post = crew.replica, self.fleet.posts[crew.replica]
        began, keys_replaced = self.fleet.record.now(), post.keys_replaced
        if not (path := self._update(replica)):
            return
        self._read(replica, path, began)
        if post.in_trouble.acquire(blocking=False):
            try:
                if keys_replaced == post.keys_replaced:
                    copy = shutil.copytree(path, self.fleet.scratch(f"backup-of-{replica.name}"))
                    post.keep("backup", (copy, began))
            finally:
                post.in_trouble.release()

    def _update(self, replica: Replica) -> Path | None:
        fresh = self.fleet.scratch(f"updated-backup-of-{replica.name}"), replica.life
        path, life = self._standing.setdefault(replica, fresh)
        try:
            with self.fleet.recording("update", replica, path=path.name):
                command(replica, "backup", path, "--update")
        except Refused as refusal:
            if refusal.kind != "invalid" or life == replica.life:
                raise
            # A backup from before a restore may have work that the replica lacks.
            shutil.rmtree(self._standing.pop(replica)[0])
            return None
        self._standing[replica] = path, replica.life
        return path

    def _read(self, replica: Replica, path: Path, began: float) -> None:
        """No fault reaches the backup, so nothing excuses a failure here."""
        stage = self.fleet.stage
        backup = Replica(path.name, path, stage.options.program, stage.record, stage.directory)
        backup.must("verify")
        rows = backup.must("scan") + backup.must("conflicts")
        states = {key_of(row): sides_in(row) for row in rows}
        registers, mixed = self.fleet.registers.read(states)
        registers.setdefault(f"c/{replica.name}", [None])
        with stage.record.timing(replica.event("read", "backup", at=None, floor=began)) as read:
            read.start, read.got = began, {"registers": registers, "mixed": mixed}
            read.got["guesses"] = self.fleet.registers.holding(guesses_in(rows))
