"""Upgrades a serving fleet of an earlier release by the guide, one replica at a time and in a random order.

Crews work and sync on both sides of the gap throughout. Links across it must be refused, and upgraded copies
of old depots carry the old side's work forward. If the release has them, there are also attachments, held and
rejected work, and a device, which is upgraded last. The last old depot has a draft, and is wiped as soon as
its last sync allows. At the end every replica must have one mainline, with every acknowledged write in it.
Exits with 1 if one does not.
"""

import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.replica import ENVIRONMENT, PATIENCE
from checks.record import Json
from checks.upgrade import DEPOTS, VANS, WAITING, WITNESS, Fleet, found, parse_arguments

NAMES = [*DEPOTS, *VANS]
ROUNDS_TO_SETTLE = 4
DEVICE, HELD_VAN, LAST_OLD_DEPOT = "device", "held-van", WITNESS
HELD_KEY = "held/key"


class MixedFleet:
    """Every replica serves, and all but the first depot stay linked to a depot before them."""

    def __init__(self, old: Fleet, new: Fleet, rng: random.Random) -> None:
        self.old, self.new, self.rng = old, new, rng
        self.release = dict.fromkeys([*NAMES, DEVICE, HELD_VAN, LAST_OLD_DEPOT], old)
        self.has_devices = b"attach" in subprocess.check_output([old.program, "--help"])
        self.uplinks = {name: rng.choice(DEPOTS[:at]) for at, name in enumerate(NAMES) if at}
        self.servers: dict[str, tuple[subprocess.Popen[bytes], str]] = {}
        self.values: dict[str, str] = {}
        self.sides: dict[str, set[str]] = {}
        self.drafts: dict[str, str] = {}
        self.photos: dict[str, bytes] = {}
        self.tally = Counter[str]()

    def run(self, name: str, *words: object) -> list[Json]:
        return self.release[name].run(name, *words)

    def serve_all(self) -> None:
        for name in (it for it in [*NAMES, LAST_OLD_DEPOT] if it not in self.servers):
            self.serve(name)

    def serve(self, name: str) -> None:
        peer = ["--peer", self.servers[self.uplinks[name]][1]] if name in self.uplinks else []
        command = self.release[name].command(name, "serve", "--listen", "127.0.0.1:0", *peer)
        server = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=ENVIRONMENT)
        assert server.stdout
        self.servers[name] = (
            server,
            next(it["address"] for it in map(json.loads, server.stdout) if "address" in it),
        )
        ThreadPoolExecutor(1).submit(server.stdout.read)

    def stop(self, name: str) -> None:
        """Those that dial it stop first, since it will come back on another port."""
        for other in (it for it, uplink in self.uplinks.items() if uplink == name):
            self.stop(other)
        if name in self.servers:
            server, _ = self.servers.pop(name)
            server.terminate()
            server.wait(PATIENCE)

    def join(self, name: str, *limits: str) -> None:
        invitation = self.old.home / "invitation"
        invitation.write_text(self.run(LAST_OLD_DEPOT, "invite", name, *limits)[0]["invitation"])
        self.old.run(
            "", "clone", self.servers[LAST_OLD_DEPOT][1], self.old.home / name, "--invite", invitation
        )

    def hold_work(self) -> None:
        """Only the depot that will be wiped has this work."""
        self.join(HELD_VAN)
        self.run(LAST_OLD_DEPOT, "policy", "--hold-member", HELD_VAN)
        for depot in DEPOTS:
            self.sync(depot, LAST_OLD_DEPOT)
        self.run(HELD_VAN, "put", "rejected/key", "a slip")
        self.sync(HELD_VAN, LAST_OLD_DEPOT)
        self.run(LAST_OLD_DEPOT, "reject", self.run(LAST_OLD_DEPOT, "held")[0]["commit"])
        self.sync(HELD_VAN, LAST_OLD_DEPOT)
        self.run(HELD_VAN, "put", HELD_KEY, "held")
        self.sync(HELD_VAN, LAST_OLD_DEPOT)
        shutil.rmtree(self.old.home / HELD_VAN)

    def put(self, name: str, key: str, value: str) -> None:
        self.run(name, "put", key, value)
        self.values[key] = value

    def attach(self, name: str, key: str) -> None:
        photo = self.old.home / "photo"
        self.photos[key] = self.rng.randbytes(5000)
        photo.write_bytes(self.photos[key])
        self.run(name, "attach", key, photo)

    def upgrade(self, name: str) -> None:
        self.stop(name)
        if self.rng.random() < 0.5:
            # A save that the old program never sealed, and a key that both sides of the gap write unawares.
            key = f"disputed/{name}"
            others = [it for it in NAMES if self.release[it] is self.new]
            for writer in [name, *self.rng.sample(others, min(1, len(others)))]:
                self.run(writer, "put", key, writer)
                self.sides.setdefault(key, set()).add(writer)
        self.run(name, "backup", self.old.home / f"backup-of-{name}")
        self.release[name] = self.new
        is_from_format_1 = self.old.format_of(name) == 1
        if is_from_format_1 and name in DEPOTS:
            self.run(name, "members", "--confirm")
        self.serve_all()

    def work(self) -> None:
        name, roll = self.rng.choice(NAMES), self.rng.random()
        own = [key for key in self.values if key.startswith(f"{name}/")]
        value = f"value {self.tally['actions']}"
        self.tally["actions"] += 1
        if roll < 0.1 and own:
            key = self.rng.choice(own)
            self.run(name, "put", key, "a mistake")
            self.run(name, "commit")
            self.run(name, "put", key, self.values[key])
        elif roll < 0.45:
            self.put(name, self.rng.choice([*own, *[f"{name}/{self.tally['actions']}"] * 3]), value)
        elif roll < 0.55 and own:
            key = self.rng.choice(own)
            self.run(name, "delete", key)
            del self.values[key]
        elif roll < 0.58 and self.has_devices:
            self.attach(name, f"photo/{self.tally['actions']}")
        elif roll < 0.61 and self.has_devices:
            self.put(DEVICE, f"{DEVICE}/{self.rng.randrange(3)}", value)
            self.sync(DEVICE, LAST_OLD_DEPOT)
        elif roll < 0.65:
            self.run(name, "commit")
        elif roll < 0.7 and name not in self.drafts:
            self.run(name, "branch", "draft")
            self.run(name, "-b", "draft", "put", f"draft/{name}", value)
            self.drafts[name] = value
        elif roll < 0.8 and self.release[name] is self.old:
            self.carry(name, self.rng.choice([it for it in DEPOTS if it != name]))
        elif roll < 0.85 and self.release[DEPOTS[0]] is self.new:
            self.carry(LAST_OLD_DEPOT, DEPOTS[0])
        else:
            peers = [*(NAMES if name in VANS else DEPOTS), LAST_OLD_DEPOT]
            self.sync(name, self.rng.choice([it for it in peers if it != name]))

    def merged_at(self, depot: str) -> set[str]:
        return {it["commit"] for it in self.run(depot, "log", "main", "-n", 100_000)}

    def held_at(self, depot: str) -> set[str]:
        return {it["commit"] for it in self.run(depot, "held")} if self.has_devices else set()

    def files_at(self, depot: str) -> set[str]:
        return {it.name for it in (self.old.home / depot).glob("attachments/??/*")}

    def carry(self, maker: str, depot: str) -> None:
        is_across = self.release[depot] is not self.release[maker]
        if is_across and maker not in VANS:
            self.carry_forward(maker, depot)
            return
        bundle = self.old.home / f"bundle-{self.tally['actions']}"
        self.run(maker, "bundle", "create", bundle, "--commits")
        self.run(depot, "bundle", "apply", bundle)
        self.tally["bundles across the gap"] += is_across

    def carry_forward(self, old_depot: str, depot: str) -> None:
        """Step 3 of the guide."""
        merged, held, files = self.merged_at(old_depot), self.held_at(old_depot), self.files_at(old_depot)
        if self.old.format_of(old_depot) == 1:
            self.old.run(old_depot, "commit", may_refuse=True)
        self.run(old_depot, "backup", self.old.home / "forward")
        self.new.run("forward", "members", "--confirm")
        self.new.run("forward", "sync", self.servers[depot][1], "--from-copy")
        shutil.rmtree(self.old.home / "forward")
        for record in self.old.home.glob("forward-*"):
            record.unlink()
        self.run(depot, "integrate")
        left_behind = (
            (merged - self.merged_at(depot)) | (held - self.held_at(depot)) | (files - self.files_at(depot))
        )
        assert not left_behind, f"the copy of {old_depot} did not bring {left_behind} to {depot}"
        self.tally["copies of old depots"] += 1

    def sync(self, name: str, peer: str) -> None:
        command = self.release[name].command(name, "sync", self.servers[peer][1])
        done = subprocess.run(command, capture_output=True, env=ENVIRONMENT, timeout=PATIENCE)
        if self.release[name] is not self.release[peer]:
            assert done.returncode != 0 and b"upgrade the older one" in done.stderr, done
            self.tally["syncs refused"] += 1
        else:
            assert done.returncode in (0, WAITING), done
            self.tally["syncs"] += 1

    def correct_on_the_device(self) -> None:
        """Only the depot that will be wiped has the mainline on which the device makes this correction."""
        key = f"{DEVICE}/office"
        self.run(LAST_OLD_DEPOT, "put", key, "wrong")
        self.sync(DEVICE, LAST_OLD_DEPOT)
        self.put(DEVICE, key, "corrected")

    def wipe_the_last_old_depot(self) -> None:
        """Step 4 of the guide. The draft must keep the disk until it is merged."""
        self.stop(LAST_OLD_DEPOT)
        self.run(LAST_OLD_DEPOT, "branch", "draft")
        self.run(LAST_OLD_DEPOT, "-b", "draft", "put", "draft/last", "rezoned")
        self.new.run(LAST_OLD_DEPOT, "members", "--confirm")
        last_sync = self.new.command(LAST_OLD_DEPOT, "sync", self.servers[DEPOTS[0]][1])
        codes: list[int] = []
        while 0 not in codes:
            assert len(codes) < ROUNDS_TO_SETTLE, f"the last syncs exited with {codes}"
            if len(codes) == 1:
                self.new.run(LAST_OLD_DEPOT, "merge", "draft")
            codes.append(subprocess.run(last_sync, capture_output=True, env=ENVIRONMENT).returncode)
        assert set(codes[:-1]) == {WAITING}, f"the last syncs exited with {codes}"
        self.values["draft/last"] = "rezoned"
        shutil.rmtree(self.old.home / LAST_OLD_DEPOT)
        self.run(DEPOTS[0], "revoke", LAST_OLD_DEPOT)

    def upgrade_the_device(self) -> None:
        self.put(DEVICE, f"{DEVICE}/0", "unsent")
        self.release[DEVICE] = self.new
        self.sync(DEVICE, DEPOTS[0])

    def accept_held_work(self) -> None:
        keys = {row["key"] for row in self.run(DEPOTS[0], "scan", "main")}
        assert HELD_KEY not in keys, "held work merged with no review"
        [held] = self.run(DEPOTS[0], "held")
        self.run(DEPOTS[0], "accept", held["commit"])
        self.values[HELD_KEY] = "held"

    def settle(self) -> None:
        if self.has_devices:
            self.upgrade_the_device()
            self.accept_held_work()
        for name, value in self.drafts.items():
            self.run(name, "merge", "draft")
            self.values[f"draft/{name}"] = value
        for name in [*[DEVICE] * self.has_devices, *NAMES[1:]] * ROUNDS_TO_SETTLE:
            self.sync(name, DEPOTS[0])
        # A serving depot may wait some seconds for its leader before it merges what it has taken.
        deadline = time.monotonic() + PATIENCE
        while len(self.mainlines_of(DEPOTS)) > 1 and time.monotonic() < deadline:
            time.sleep(0.1)
        self.stop(DEPOTS[0])

    def mainlines_of(self, names: list[str]) -> set[str]:
        return {self.run(name, "status")[0]["mainline"]["id"] for name in names}

    def faults(self) -> list[str]:
        found_faults = []
        if len(self.mainlines_of(NAMES)) > 1:
            found_faults.append("the replicas have different mainlines")
        for name in NAMES:
            self.run(name, "verify")
            scanned = self.run(name, "scan", "main")
            rows = {row["key"]: {row["value"]} for row in scanned if row["key"] not in self.photos}
            for conflict in self.run(name, "conflicts", "main"):
                rows[conflict["key"]] = {side.get("value") for side in conflict["sides"]}
            right = {key: {value} for key, value in self.values.items()} | self.sides
            wrong = sorted(key for key in rows.keys() | right.keys() if rows.get(key) != right.get(key))
            found_faults += [f"{name} has {key}={rows.get(key)}, and not {right.get(key)}" for key in wrong]
        for key, photo in self.photos.items():
            read = subprocess.run(self.new.command(DEPOTS[0], "attachment", key), capture_output=True)
            found_faults += [f"the photo at {key} is lost: {read.stderr!r}"] * (read.stdout != photo)
        if self.has_devices:
            own = {key: value for key, value in self.values.items() if key.startswith(DEVICE)}
            shown = {
                row["key"]: row["value"] for row in self.run(DEVICE, "scan", "main", "--prefix", DEVICE + "/")
            }
            found_faults += [f"the device has {shown}, and not {own}"] * (shown != own)
        self.tally.update(photos=len(self.photos))
        self.tally.update(keys=len(self.values), conflicts=sum(len(it) > 1 for it in self.sides.values()))
        return found_faults

    def play(self) -> list[str]:
        try:
            self.serve_all()
            if self.has_devices:
                self.join(DEVICE, "--only", f"{DEVICE}/")
                self.hold_work()
            for name in self.rng.sample(NAMES, len(NAMES)):
                for _ in range(self.rng.randrange(5, 25)):
                    self.work()
                self.upgrade(name)
            if self.has_devices:
                self.correct_on_the_device()
            self.wipe_the_last_old_depot()
            self.settle()
        finally:
            self.stop(LAST_OLD_DEPOT)
            self.stop(DEPOTS[0])
        return self.faults()


def main() -> int:
    arguments = parse_arguments("checks.mixed_fleet", __doc__)

    def check(seed: int) -> Counter[str]:
        with tempfile.TemporaryDirectory() as scratch:
            old = Fleet(arguments.old, Path(scratch))
            found(old)
            fleet = MixedFleet(old, Fleet(arguments.larch, old.home), random.Random(seed))
            faults = fleet.play()
        for fault in faults[:3]:
            print(f"seed {seed}: {fault}", flush=True)
        return fleet.tally + Counter(failed=int(bool(faults)))

    with ThreadPoolExecutor(arguments.threads) as pool:
        total = sum(pool.map(check, arguments.range), Counter[str]())
    print(f"{total['failed']} of {arguments.seeds} fleets failed:", dict(total))
    return int(total["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main())
