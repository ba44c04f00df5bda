"""Faults, and what the manual has an operator do about them."""

import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from random import Random

from checks.harness import faults
from checks.harness.disks import cut_power, filled, flush
from checks.harness.replica import PATIENCE, Replica
from checks.harness.sides import ByPython, Gone, Refused, command
from checks.turmoil.crew import Crew
from checks.turmoil.features import damage
from checks.turmoil.fleet import ANYONE, LIMITED_DEVICE, Fleet

KEEP_LEAST = ("depot-2", "depot-3", "van-2", "van-3", "van-6")


class Operator:
    def __init__(self, fleet: Fleet, chance: Random) -> None:
        self.fleet, self.stage, self.chance = fleet, fleet.stage, chance
        emphasis = fleet.stage.random("faults")
        self.weights = [weight * emphasis.choice([0.3, 1, 1, 3]) for weight in fleet.plot.faults.values()]

    def step(self) -> None:
        fleet = self.fleet
        fault = self.chance.choices(list(fleet.plot.faults), self.weights)[0]
        replica = self.chance.choice(fleet.members + fleet.depots)
        if fault == "lose_a_depots_work":
            # It takes the other depots' locks too, so two operators must not begin at different depots.
            replica = fleet.doomed or fleet.depots[0]
        if fault == "scrap":
            replica = self.chance.choice(list(fleet.wipers))
        if fleet.posts[replica].in_trouble.acquire(blocking=False):
            fleet.record.note("fault", replica.name, replica.life, fault=fault.replace("_", " "))
            with fleet.tolerating(replica):
                getattr(self, fault)(replica)
            fleet.posts[replica].in_trouble.release()
            time.sleep(self.chance.uniform(0, 1.5))

    # Processes

    def _kill_clients(self, replica: Replica) -> None:
        replica.kill([process for process in replica.processes() if process is not replica.server])

    def kill(self, replica: Replica) -> None:
        """The next server may start while the last is still ending."""
        if self.chance.random() < 0.15:
            replica.stop_gently()
        else:
            replica.abandon_server()
        if self.chance.random() < 0.5:
            self._kill_clients(replica)
        time.sleep(self.chance.choice([0, 0, 0, 1, 4]))
        replica.serve()
        if not replica.port:
            # That is recorded as a breach, and the rest of the run should not follow from it.
            self._kill_clients(replica)
            replica.serve()

    def freeze(self, replica: Replica) -> None:
        victims = [it for it in replica.processes() if it is replica.server]
        with faults.frozen(replica.processes() if self.chance.random() < 0.3 else victims):
            time.sleep(self.chance.choice([1, 5, 8, 17]))

    def hold_the_lock(self, replica: Replica) -> None:
        if "python" in self.stage.options.faces:
            program = ByPython(replica)
            program.ask("begin")
            time.sleep(self.chance.choice([2, 6, 17]))
            self._kill_clients(replica)

    def set_the_clock(self, replica: Replica) -> None:
        if not replica.is_depot:
            with self._switched_off(replica):
                offset = self.chance.choice(["+0d", "+3d", "+100d", "-100d", "+4000d", "-9000d"])
                replica.environment = faults.wrong_clock(offset)

    @contextmanager
    def _switched_off(self, replica: Replica) -> Iterator[None]:
        replica.stop()
        with replica.without_clients():
            yield
            self.stage.read_token(replica)
            replica.serve()

    @contextmanager
    def _not_serving(self, replica: Replica) -> Iterator[None]:
        replica.stop_gently()
        yield
        replica.serve()

    # Links

    @contextmanager
    def _split(self, side: Collection[str], others: Collection[str], **setting: object) -> Iterator[None]:
        links = [
            link
            for (near, far), link in self.fleet.links.items()
            if (near in side) != (far in side) and {near, far} <= {*side, *others, ANYONE}
        ]
        for link in links:
            vars(link).update(setting)
        try:
            yield
        finally:
            for link in links:
                link.mend()

    def spoil_links(self, replica: Replica) -> None:
        names = self.fleet.plot.dials
        side = {replica.name, *self.chance.sample(sorted(names), self.chance.choice([0, 0, 2, 4]))}
        settings: list[dict[str, object]] = [
            {"cut": True},
            {"cut": True},
            {"silent": True},
            {"silent_to_dialler": self.chance.random() < 0.5},
            {"rate": 250_000, "delay": 0.03},
            {"cut_every": self.chance.randrange(8000, 60_000)},
        ]
        with self._split(side, names, **self.chance.choice(settings)):
            time.sleep(self.chance.choice([2, 6, 10, 18]))

    def pause(self, replica: Replica) -> None:
        command(replica, "pause")
        time.sleep(self.chance.uniform(0, 5))
        command(replica, "resume")

    # Disks

    def cut_power(self, replica: Replica) -> None:
        with self._switched_off(replica):
            cut_power(replica.directory.parent)

    def _claim_that_it_serves(self, replica: Replica) -> None:
        self.fleet.record.claim(f"{replica.name} serves through a bad disk", bool(replica.port), equals=True)

    def fill_the_disk(self, replica: Replica) -> None:
        with self.fleet.with_a_bad_disk(replica), filled(replica.directory.parent):
            time.sleep(self.chance.choice([2, 5, 10]))
        self._claim_that_it_serves(replica)

    def fail_a_read(self, replica: Replica) -> None:
        if replica.server and shutil.which("strace"):
            with self.fleet.with_a_bad_disk(replica):
                arguments = [
                    *faults.failing_read(self.chance.randrange(1, 40)),
                    "-p",
                    str(replica.server.pid),
                ]
                with subprocess.Popen(arguments, stderr=subprocess.DEVNULL) as tracer:
                    time.sleep(2)
                    tracer.terminate()
            self._claim_that_it_serves(replica)

    def rot(self, replica: Replica) -> None:
        """Two depots stay sound, so that all of it can be mended."""
        if not replica.is_depot or replica is self.fleet.doomed:
            damage.rot(self.fleet, replica, self.chance)

    def copy(self, replica: Replica) -> None:
        how = self.chance.choice(self.fleet.plot.ways_to_copy)
        if how == "backup":
            copy = self.fleet.scratch(f"backup-of-{replica.name}"), self.fleet.record.now()
            command(replica, "backup", copy[0])
        else:
            with self._switched_off(replica):
                copy = replica.copy()
                flush(copy[0])
        self.fleet.posts[replica].keep(how, copy)

    def _may_lose_its_disk(self, replica: Replica) -> bool:
        if self.fleet.plot.restores_all_depots:
            return replica.is_depot
        if replica.is_depot:
            return replica is self.fleet.doomed
        if self.chance.random() < 0.6:
            with self.fleet.tolerating(replica):
                self._deliver(replica)
        return True

    def _deliver(self, replica: Replica) -> None:
        Crew(self.fleet, replica, 0, self.chance).wait(timeout=5)

    def restore(self, replica: Replica) -> None:
        copies = self.fleet.posts[replica].copies
        if not copies or not self._may_lose_its_disk(replica):
            return self.copy(replica)
        if len(copies) > 1 and self.chance.random() < 0.3:
            shutil.rmtree(copies.pop()[1][0])
        how, copy = copies[-1]
        with self._switched_off(replica):
            self.fleet.has_lost_a_disk = True
            replica.restore(copy, how)
            if how == "image":
                flush(replica.directory)

    def lose_a_depots_work(self, replica: Replica) -> None:
        """Cuts depots off from each other while their vans work, and then restores one or all of them."""
        depots = [depot.name for depot in self.fleet.depots]
        victims = self.fleet.depots if self.fleet.plot.restores_all_depots else [replica]
        with ExitStack() as held:
            for victim in victims:
                if victim is not replica:
                    held.enter_context(self.fleet.posts[victim].in_trouble)
                if not self.fleet.posts[victim].copies:
                    self.copy(victim)
                held.enter_context(self._split([victim.name], depots, cut=True))
            time.sleep(self.chance.uniform(2, 8))
            for victim in victims:
                self.restore(victim)

    # Members

    def _sound_depot(self, replica: Replica) -> Replica:
        return self.chance.choice([it for it in self.fleet.depots if it not in (self.fleet.doomed, replica)])

    def _at(self, depot: Replica, *arguments: str | Path) -> bytes:
        """Runs a command that no fault interrupts."""
        with depot.in_use():
            return self.stage.secret(depot, *map(str, arguments))

    def _invite(self, replica: Replica, depot: Replica, flags: Sequence[str]) -> bytes:
        """A depot that has not heard of the van that is being replaced must be told its limits."""
        with depot.in_use():
            is_replaced = "--keep-old-key" in flags and not replica.is_depot
            is_replaced = is_replaced and replica.name != LIMITED_DEVICE
            members = self.stage.secret(depot, "members").decode() if is_replaced else ""
            limits = ["--unlimited"] if is_replaced and replica.name not in members.split() else []
            return self.stage.secret(depot, "invite", replica.name, *flags, *limits)

    def _invite_again(self, replica: Replica, depot: Replica, flags: Sequence[str]) -> bytes:
        """A clone that was killed may have been admitted already, and then holds the name."""
        try:
            return self._invite(replica, depot, flags)
        except RuntimeError as error:
            if f"the name {replica.name} belongs to another replica" not in str(error):
                raise
            return self._invite(replica, depot, [*flags, "--keep-old-key"])

    def _redeem(
        self, replica: Replica, depot: Replica, flags: Sequence[str], use: Callable[[str, bytes], object]
    ) -> None:
        """Tries again after kills and cuts, and invites again after the depot's restore or new key."""
        post = self.fleet.posts[depot]
        deadline, life, invitation = time.monotonic() + PATIENCE, None, b""
        while True:
            if life != depot.life:
                life, keys_replaced = depot.life, post.keys_replaced
                invite = self._invite_again if invitation else self._invite
                invitation = invite(replica, depot, flags)
            is_killed = self.chance.random() < 0.4
            killer = threading.Timer(
                self.chance.expovariate(20) if is_killed else PATIENCE, self._kill_clients, [replica]
            )
            killer.start()
            try:
                use(self.stage.link_from("operator", depot).address, invitation)
                return
            except (Gone, Refused) as error:
                is_final = isinstance(error, Refused) and error.kind not in ("peer", "waiting")
                is_final = is_final and "run this again" not in str(error)
                if is_final and self.fleet.plot.restores_all_depots and self.fleet.has_lost_a_disk:
                    # A revocation that the depot had forgotten cancels its invitation on coming back.
                    life = None
                if "does not know the invitation" in str(error) and keys_replaced != post.keys_replaced:
                    life = None
                if time.monotonic() > deadline or (is_final and life == depot.life):
                    raise
                time.sleep(1)
            finally:
                killer.cancel()
                killer.join()

    def settle_in(self, replica: Replica) -> None:
        if replica.name in KEEP_LEAST:
            replica.must("settings", "--version-days=0")
            if not self.fleet.plot.restores_all_depots:
                replica.must("settings", "--change-days=0")
        if replica.is_depot:
            replica.must("settings", "--public-address", self.fleet.links[ANYONE, replica.name].address)

    def join(
        self, replica: Replica, depot: Replica, flags: Sequence[str] = (), seed: Path | None = None
    ) -> None:
        extent: Sequence[object] = ["--seed", seed] if seed else []
        if not replica.is_whole:
            extent = only = [f"--only={prefix}" for prefix in self.fleet.plot.prefixes_of(replica.name)]
            # With its old key, a member keeps its limits.
            if replica.name == LIMITED_DEVICE and "--keep-old-key" not in flags:
                flags = [*flags, *only]
        self._redeem(
            replica,
            depot,
            ["--role", "depot" if replica.is_depot else "van", *flags],
            lambda address, invitation: command(
                replica, "clone", address, "--invite=-", *extent, data=invitation
            ),
        )
        self.settle_in(replica)

    def replace(self, replica: Replica) -> None:
        """An empty disk joins under the old name, perhaps seeded by a bundle or by a busy replica."""
        if self._may_lose_its_disk(replica):
            self._start_afresh(replica, meanwhile=lambda: None)

    def scrap(self, replica: Replica) -> None:
        """A van is destroyed as soon as it has delivered a wipe, and operators only then decide."""
        with replica.in_use():
            decide = self.fleet.wipers[replica](self.chance)
        if decide:
            self.fleet.record.note(
                "fault", replica.name, replica.life, fault="destroying a van with a held wipe"
            )
            self._start_afresh(replica, meanwhile=decide)

    def _start_afresh(self, replica: Replica, meanwhile: Callable[[], None]) -> None:
        with self._switched_off(replica):
            self.fleet.has_lost_a_disk = True
            replica.restore(None)
            self.fleet.posts[replica].drop_copies()
            meanwhile()
            depot, bundle = self._sound_depot(replica), self.fleet.scratch("seed")
            seed = self.chance.choice([None, bundle, self._sound_depot(replica).directory])
            if seed == bundle:
                self._at(depot, "bundle", "create", bundle, "--whole")
            if revokes := self.chance.random() < 0.4:
                self._revoke_at(depot, replica)
            self.join(replica, depot, [] if revokes else ["--keep-old-key"], seed)
            bundle.unlink(missing_ok=True)

    def rekey(self, replica: Replica, depot: Replica | None = None) -> None:
        with self.chance.choice([self._switched_off, self._not_serving, self._not_serving])(replica):
            self.fleet.posts[replica].drop_copies()
            if replica.is_depot:
                self.stage.secret(replica, "rekey")
            else:
                self._redeem(
                    replica,
                    depot or self._sound_depot(replica),
                    ["--rekey"],
                    lambda address, invitation: command(
                        replica, "rekey", address, "--invite=-", data=invitation
                    ),
                )
            self.fleet.posts[replica].keys_replaced += 1

    def _revoke_at(self, depot: Replica, replica: Replica) -> None:
        self.fleet.posts[replica].was_revoked = True
        self._at(depot, "revoke", replica.name)

    def revoke(self, replica: Replica) -> None:
        """A van is thought stolen. Its crew works on, and when it is found it gets a new key."""
        if not replica.is_depot:
            depot = self._sound_depot(replica)
            self._revoke_at(depot, replica)
            time.sleep(self.chance.uniform(0, 8))
            self.rekey(replica, depot)

    def write_off(self, _replica: Replica) -> None:
        """Writes off whatever a depot waits for, although it may still turn up."""
        for depot in self.fleet.depots:
            with depot.in_use():
                self.write_off_at(depot, self.chance.choice(["needs", "missing"]))

    def write_off_at(self, depot: Replica, which: str) -> None:
        waiting = command(depot, "status")[0]["waiting"]
        for commit in sorted(
            {commit for it in waiting for commit in it[which]} - {it["commit"] for it in waiting}
        ):
            with self.fleet.tolerating(depot, "invalid", "not_found"):
                self.fleet.record.note(
                    "fault", depot.name, depot.life, fault="writing off a commit", commit=commit
                )
                self.fleet.written_off.add(commit)
                command(depot, "integrate", "--write-off", commit)


def make_trouble(operators: Sequence[Operator], seconds: float) -> None:
    deadline = time.monotonic() + seconds

    def work(operator: Operator) -> None:
        while time.monotonic() < deadline:
            operator.step()

    for thread in [it.stage.start(partial(work, it)) for it in operators]:
        thread.join()
