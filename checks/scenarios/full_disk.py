"""A van and a depot on small file systems that really fill up. Needs the right to mount a tmpfs."""

import os
import shutil
from contextlib import suppress

from checks.harness.clients import Client, CommandLine
from checks.harness.disks import cached_disk, cut_power, enlarge, filled, small_disk
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually
from checks.harness.values import stamp_of
from checks.record import Event

SMALL_MB = 24
LARGE_MB = 600
READERS = 8
OVERWRITES = 300
LARGE_SAVE = 1_000_000


def _fill(stage: Stage, client: Client, round_: int) -> None:
    """Overwrites one large value, beside a new small key each time, until even small saves are refused.

    Larch may make room as fast as that takes it. Another program then takes the room too.
    """
    replica = client.replica
    ballast = replica.directory.parent / "ballast"
    number = 0
    for size in (300_000, 5000):
        while True:
            number += 1
            if number > OVERWRITES:
                with suppress(OSError), ballast.open("ab", buffering=0) as file:
                    file.write(bytes(100_000))
            stamp = f"{replica.writer}/{round_}-{number}"
            save = client.save({f"group/{replica.writer}/0": stamp}, size)
            if save.ok:
                save = client.save({f"once/{stamp}": stamp})
            if not save.ok:
                break
        stage.record.claim(f"the error on a full disk, by {client.face}", save.outcome, equals="disk")
        stage.record.claim(f"it says so: {save.got}", "full" in save.got.get("message", ""), equals=True)
    if number > OVERWRITES:
        stage.record.note("figure", text=f"overwrites alone did not fill {replica.name} in round {round_}")
        ballast.unlink()


def _bytes_of_history(depot: Replica, large_saves: int) -> int:
    """The least that the large values take in a depot's commits, each of which has its old and new values."""
    writes = depot.must("history", f"group/{depot.writer}/0")
    values = [write[side] for write in writes for side in ("old", "new") if write.get(side)]
    for value in values:
        if str(stamp_of({"value": value})).startswith("GARBLED"):
            raise RuntimeError(f"nobody saved {value[:80]}")
    # Each of the large saves is in a commit, and in mainline.
    return (sum(map(len, values)) + 2 * large_saves * LARGE_SAVE) * 3 // 4


def _save_large(replica: Replica, stamp: str) -> Event:
    return CommandLine(replica).save({f"once/{stamp}": stamp}, LARGE_SAVE)


def _fill_and_free(stage: Stage, replica: Replica, depot: Replica) -> list[str]:
    """Gives the stamps of the saves that a depot refused because its disk is too small for its history."""
    record = stage.record
    refused: list[str] = []
    record.note("excuse", replica.name, errors=["disk"])
    for round_, client in enumerate(stage.clients(replica)):
        replica.serve()
        replica.must("settings", "--change-days", "45")
        _fill(stage, client, round_)
        record.claim("reads go on", client.scan("once/").outcome, equals="ok")
        replica.kill(replica.processes())
        record.claim(
            "a full replica opens after a kill", CommandLine(replica).scan("once/").outcome, equals="ok"
        )
        record.claim("it verifies", replica.run("verify").outcome, equals="ok")
        # The way out in docs/manual/runbook.md. A van keeps replaced values until it has sent them.
        if replica is not depot:
            sync = stage.sync(replica, depot)
            has_delivered = sync.ok or (sync.outcome == "disk" and "work was delivered" in str(sync.got))
            record.claim(f"a full van delivers: {sync.got}", has_delivered, equals=True)
        for command in (["gc"], ["settings", "--version-days", "0", "--change-days", "0"], ["gc"]):
            step = replica.run(*command)
            record.claim(
                f"`{' '.join(command)}` on {replica.name}'s full disk: {step.got}", step.outcome, equals="ok"
            )
        stamp = f"{replica.writer}/after-{round_}"
        again = _save_large(replica, stamp)
        if replica is depot and again.outcome == "disk":
            # Nothing gives up a depot's history, and on a slow machine more overwrites get a commit.
            history = _bytes_of_history(depot, round_ - len(refused))
            what = "the bytes of history on a depot that cannot save after `gc`"
            record.claim(what, history, at_least=(SMALL_MB << 20) // 2)
            record.note("figure", text=f"{history:,} bytes of history filled the depot in round {round_}")
            refused.append(stamp)
        else:
            record.claim(f"{replica.name} saves again after `gc`: {again.got}", again.outcome, equals="ok")
    replica.serve()
    if replica is not depot:
        stage.sync(replica, depot)
    return refused


def _read_beside_more_and_more_watchers(replica: Replica) -> None:
    for _ in range(READERS):
        CommandLine(replica).get("once/base/000000")
        watcher = replica.spawn(replica.command("watch"))
        assert watcher.stderr
        watcher.stderr.readline()
    replica.kill(replica.processes())


def _many_read_a_full_disk(stage: Stage) -> None:
    """With more processes than the replica has ever had, and again after a power cut has lost their files."""
    with cached_disk(stage, "readers-disk") as disk:
        if not disk:
            return
        replica = stage.found("depot-read", disk)
        stage.load(replica, "once/base/", 1)
        with filled(disk):
            _read_beside_more_and_more_watchers(replica)
        _read_beside_more_and_more_watchers(replica)
        # Syncing any new file commits the journal, with the sizes of files whose bytes are only cached.
        with (disk / "synced").open("wb") as file:
            os.fsync(file.fileno())
        cut_power(disk)
        stage.record.note("fault", replica.name, fault="power cut")
        with filled(disk):
            _read_beside_more_and_more_watchers(replica)


def run(stage: Stage) -> None:
    _many_read_a_full_disk(stage)
    with (
        small_disk(stage, "depot-disk", SMALL_MB) as depot_disk,
        small_disk(stage, "van-disk", SMALL_MB) as van_disk,
    ):
        if not (depot_disk and van_disk):
            return
        depot = stage.found(parent=depot_disk)
        stage.load(depot, "once/base/", 2000)
        depot.serve()
        van = stage.join(depot, "van-1", van_disk)
        refused = _fill_and_free(stage, depot, depot)
        enlarge(depot_disk, LARGE_MB)
        for stamp in refused:
            again = _save_large(depot, stamp)
            stage.record.claim(f"it saves on a larger disk: {again.got}", again.outcome, equals="ok")
        stage.sync(van, depot)
        _fill_and_free(stage, van, depot)

        # More than the van's whole disk, so that it does not fit whatever gives way.
        stage.load(depot, "once/large/", 1100, 24_000)
        depot.must("integrate")
        van.stop()
        (van_disk / "ballast").write_bytes(bytes(max(0, shutil.disk_usage(van_disk).free - 1_500_000)))
        sync = stage.sync(van, depot)
        stage.record.claim(f"a download that does not fit: {sync.got}", sync.outcome, equals="disk")
        stage.record.claim("the van still verifies", van.run("verify").outcome, equals="ok")
        stage.record.claim("it still reads", CommandLine(van).scan("once/van-1").outcome, equals="ok")
        van.peers = [stage.link(van, depot).address]
        van.serve()
        enlarge(van_disk, LARGE_MB)
        caught_up = eventually(lambda: van.must("root")[0]["root"] == depot.must("root")[0]["root"])
        stage.record.claim("`serve` carries on once there is room", caught_up, equals=True)
        stage.conclude([depot, van])
