"""Devices whose ranges change, a new van that is filling, a van and two depots. Any may be killed.

Two things must hold. A device's `main` is its ranges of the mainline that it names, as a full replica
reads that. And each saved value ends in mainline, unless a later write was shown it.
"""

import subprocess
from contextlib import suppress

from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually
from checks.record import Json

AREAS = ["a/", "b/", "c/", "d/"]
KEYS_IN_AN_AREA = 1500
HOT_KEYS = 3

View = tuple[list[Json], list[Json]]


def within(ranges: list[Json], key: str) -> bool:
    return any(span["from"] <= key < span["to"] for span in ranges)


def view(replica: Replica, revision: str) -> View | None:
    """The rows and conflicts of a version, if the replica has it."""
    outcome, rows = replica.execute(["scan", revision])
    return None if outcome == "not_found" else (rows, replica.must("conflicts", revision))


def forget_times(whole: list[Json], held: list[Json]) -> None:
    """A device may not know when a side was saved. Any time that it does give must be the depot's."""
    for conflict, seen in zip(whole, held, strict=False):
        for side, seen_side in zip(conflict["sides"], seen["sides"], strict=False):
            if seen_side["time"] is None:
                side["time"] = None


class Devices:
    def __init__(self, stage: Stage) -> None:
        self.stage, self.random = stage, stage.random("devices")
        first = stage.found()
        for area in AREAS:
            stage.load(first, area, KEYS_IN_AN_AREA, size=40)
        first.serve()
        self.depots = [first, stage.join(first, "depot-2")]
        self.servers = [*self.depots, stage.join(first, "van")]
        self.addresses = {server: stage.link_from("anyone", server).address for server in self.servers}
        self.devices = [self.join(f"tablet-{number}", AREAS[number : number + 2]) for number in range(3)]
        self.new_van = self.join("new-van", AREAS[-1:], "--first")
        self.served = [*self.servers, self.devices[0], self.new_van]
        self.depots[1].peers = [self.addresses[first]]
        for replica in self.served[2:]:
            replica.peers = [",".join(self.addresses[depot] for depot in self.depots)]
        for replica in self.served[:-1]:
            replica.serve()
        self.standing: dict[str, set[str]] = {}
        """By key, the saved values that no later write has been shown."""
        self.saves = self.refusals = self.slices = 0

    def join(self, name: str, areas: list[str], option: str = "--only") -> Replica:
        device, depot = self.stage.replica(name), self.depots[0]
        only = [word for area in areas for word in (option, area)]
        device.must(
            "clone", self.addresses[depot], "--invite", "-", *only, data=self.stage.invite(depot, device)
        )
        return device

    def save(self) -> None:
        replica = self.random.choice([*self.devices, *self.devices, *self.servers, self.new_van])
        number = self.random.randrange(self.random.choice([HOT_KEYS, KEYS_IN_AN_AREA]))
        key, value = f"{self.random.choice(AREAS)}{number:06}", f"{replica.name}:{self.saves}"
        outcome, read = replica.execute(["get", key])
        if outcome == "not_held":
            self.refusals += 1
            assert replica in self.served or replica.execute(["put", key, value])[0] == "not_held"
            return
        assert outcome == "ok", f"{replica.name} cannot read {key}, which exists: {read}"
        outcome, saved = replica.execute(["put", key, value, "--resolve", "--expect", read[0]["stamp"]])
        assert outcome in ("ok", "head_moved"), saved
        if outcome == "ok":
            shown = {side["value"] for side in read[0].get("sides", read)}
            self.standing[key] = self.standing.get(key, set()) - shown | {value}
            self.saves += 1

    def sync(self) -> None:
        device, server = self.random.choice(self.devices), self.random.choice(self.servers)
        outcome, lines = device.execute(["sync", self.addresses[server]])
        assert outcome in ("ok", "peer", "waiting"), lines
        self.compare(device)

    def kill_a_sync(self) -> None:
        device, server = self.random.choice(self.devices), self.random.choice(self.servers)
        process = device.spawn(device.command("sync", self.addresses[server]))
        with suppress(subprocess.TimeoutExpired):
            process.wait(self.random.uniform(0.01, 0.15))
        device.kill([process])
        self.compare(device)

    def kill_or_start_a_server(self) -> None:
        stopped = [replica for replica in self.served if replica.port is None]
        if stopped and self.random.random() < 0.7:
            self.random.choice(stopped).serve()
        else:
            self.random.choice(self.served).stop()

    def change_ranges(self) -> None:
        change = self.random.choice(["add", "add", "add", "drop", "set"])
        self.random.choice(self.devices).must("scope", change, self.random.choice(AREAS))

    def collect(self) -> None:
        self.random.choice([*self.devices, *self.servers]).must("gc")

    def compare(self, device: Replica) -> None:
        is_served = device.port is not None
        device.stop()
        mainline, held = device.must("status")[0]["mainline"]["id"], device.must("scope")[0]["held"]
        whole = view(self.depots[0], mainline) or view(self.depots[1], mainline)
        assert whole, f"no depot has had the mainline that {device.name} names"
        expected = tuple([row for row in rows if within(held, row["key"])] for rows in whole)
        found = view(device, "main")
        forget_times(expected[1], found[1] if found else [])
        assert found == expected, f"{device.name} differs from its ranges of {mainline}"
        self.slices += 1
        if is_served:
            device.serve()

    def play(self, steps: int) -> None:
        weights = {self.save: 14, self.sync: 5, self.kill_a_sync: 2, self.kill_or_start_a_server: 3}
        weights |= {self.change_ranges: 2, self.collect: 1}
        for step in self.random.choices(list(weights), list(weights.values()), k=steps):
            step()

    def settle(self) -> None:
        for replica in self.served:
            replica.serve()
        first, others = self.depots[0], [*self.servers[1:], *self.devices, self.new_van]
        assert eventually(lambda: not self.new_van.must("scope")[0]["partial"]), "the new van never fills"

        def agree() -> bool:
            outcomes = {
                replica.execute(replica.sync_arguments(self.addresses[first]))[0] for replica in others
            }
            return outcomes == {"ok"} and self.stage.agreed([first, *others])

        assert eventually(agree), "the fleet never settles"
        assert view(self.new_van, "main") == view(first, "main")
        for device in self.devices:
            self.compare(device)
            scope = device.must("scope")[0]
            assert scope["held"] == scope["wanted"]
            device.must("verify")
        for key, values in self.standing.items():
            read = first.must("get", key)
            lost = values - {side["value"] for side in read[0].get("sides", read)}
            assert not lost, f"{key} has lost {lost}"
