"""Disks that fail, fill up or lose power, programs that hold a lock, and fleets at their very start."""

import shutil
import threading
import time
from collections.abc import Sequence

from checks.cases.scene import Case, Scene, address, one, outcome, put, save, sync, table
from checks.harness.clients import Python
from checks.harness.disks import cached_disk, cut_power, filled, read_only, small_disk
from checks.harness.faults import failing_read
from checks.harness.replica import ERRORS, PATIENCE, Replica
from checks.harness.stage import eventually

POWER_CUTS = 12
FAILED_READS = 40
PHOTO = 5 * 10**6


def _under(prefix: Sequence[str], replica: Replica, *arguments: str) -> tuple[str, str]:
    process = replica.spawn([*prefix, *replica.command(*arguments)])
    errors = process.communicate(timeout=PATIENCE)[1].decode()
    return ERRORS.get(process.returncode, "crashed") if process.returncode else "ok", errors


def _read_in_a_transaction(program: Python) -> None:
    for request in ("begin", "end"):
        program.call(request=request)


def empty_fleet(scene: Scene) -> None:
    """The first night, in which vans meet each other before any of them meets the depot."""
    vans, right = scene.vans(4), dict[str, str]()
    for van in vans:
        save(van, rows := scene.noise(1000, 600, van.name))
        right |= rows
    vans[0].serve()
    sync(vans[0], *vans[1:])
    vans[0].stop()
    sync(scene.depot, *reversed(vans), *vans)
    scene.claim(
        "vans that lack some work", [van.name for van in vans if table(van, "main") != right], equals=[]
    )


def held_lock(scene: Scene) -> None:
    if "python" not in scene.stage.options.faces:
        return
    depot, van, program = scene.depot, scene.join("van"), Python(scene.depot)
    program.call(request="begin")
    put(van, k="A")
    scene.claim("a sync beside an open transaction", outcome(van, "sync", address(depot)), equals="ok")
    scene.claim("its work is in mainline", table(van, "main"), equals={"k": "A"})
    program.call(request="end")
    scene.claim("the depot's branch follows afterwards", eventually(lambda: "k" in table(depot)), equals=True)


def bundles_after_restore(scene: Scene) -> None:
    depot, van = scene.depot, scene.join("van")
    out, back, backup = (scene.folder / name for name in ("out", "back", "backup"))

    def round_trip() -> None:
        van.must("bundle", "create", str(out))
        scene.claim("the depot takes it", outcome(depot, "bundle", "apply", out), among=["ok", "waiting"])
        depot.must("bundle", "create", str(back), "--reply-to", str(out))
        scene.claim("the van takes the reply", outcome(van, "bundle", "apply", back), among=["ok", "waiting"])

    depot.stop()
    depot.must("backup", str(backup))
    put(van, monday="A")
    round_trip()
    depot.restore((backup, 0.0), "backup")
    put(van, tuesday="B")
    for _ in range(3):
        round_trip()
    both = {"monday": "A", "tuesday": "B"}
    scene.claim("bundles bring the lost day back", [table(depot), table(van, "main")], equals=[both, both])


def idle_at_a_cut(scene: Scene) -> None:
    """A program sleeps through a collection, and wakes to read just as another saves."""
    with cached_disk(scene.stage, "idle-disk") as disk:
        if not disk or "python" not in scene.stage.options.faces:
            return
        replica = scene.found("depot-cut", disk)
        idle, saver = Python(replica), Python(replica)
        for number in range(POWER_CUTS):
            for program in (idle, saver):
                program.get("k")
            replica.must("gc")
            saver.get("k")
            waking = threading.Timer(0.001 * (number % 4), _read_in_a_transaction, [idle])
            waking.start()
            saver.save({f"once/{number}": str(number)})
            waking.join()
            replica.kill(replica.processes())
            cut_power(disk)
            scene.stage.record.note("fault", replica.name, fault="power cut")
            scene.claim("confirmed saves", one(replica, "count")["count"], equals=number + 1)


def cut_after_a_restore(scene: Scene) -> None:
    with cached_disk(scene.stage, "restored-disk") as disk:
        if not disk:
            return
        original, photo = scene.found("depot-original"), scene.folder / "restored-photo"
        photo.write_bytes(scene.chance.randbytes(100_000))
        original.must("attach", "photo", str(photo))
        original.must("backup", str(scene.folder / "photo-backup"))
        restored = scene.replica("depot-restored", disk)
        shutil.copytree(scene.folder / "photo-backup", restored.directory)
        restored.must("put", "k", "v")
        cut_power(disk)
        read = restored.spawn(restored.command("attachment", "photo")).communicate(timeout=PATIENCE)[0]
        scene.claim("a restored attachment outlasts a power cut", read == photo.read_bytes(), equals=True)


def full_van(scene: Scene) -> None:
    with small_disk(scene.stage, "full-van-disk", 100) as disk:
        if not disk:
            return
        save(scene.depot, scene.noise(2000))
        van, photos = scene.join("van", disk), 0
        while outcome(van, "put", f"photo/{photos}", "--file=-", data=scene.chance.randbytes(10**6)) == "ok":
            photos += 1
        scene.claim("photos that fit", photos, at_least=20)
        # Mainline may not fit beside them, but they must leave.
        scene.claim("a full van's sync", outcome(van, "sync", address(scene.depot)), among=["ok", "disk"])
        arrived = eventually(lambda: one(scene.depot, "count", "--prefix=photo/")["count"] >= photos)
        scene.claim("work that is larger than the free room reaches mainline", arrived, equals=True)


def copies_give_way(scene: Scene) -> None:
    """A crew replaces one photo until the van's copies of the earlier ones would have filled it twice."""
    with small_disk(scene.stage, "copies-disk", 60) as disk:
        if not disk:
            return
        depot, van = scene.depot, scene.join("van", disk)
        van.must("branch", "draft")
        van.must("-b", "draft", "put", "sketch", "--file=-", data=(sketch := scene.chance.randbytes(PHOTO)))
        van.must("-b", "draft", "commit")
        for _ in range(24):
            van.must("put", "photo", "--file=-", data=(photo := scene.chance.randbytes(PHOTO)))
            sync(depot, van)
        van.must("merge", "draft")
        sync(depot, van)
        van.must("verify")
        for key, value in (("photo", photo), ("sketch", sketch)):
            scene.claim(
                f"the {key} is in mainline", scene.stage.output(depot, "get", key) == value, equals=True
            )


def copies_outlast_a_full_disk(scene: Scene) -> None:
    """Another program fills the van, which has the only copy of the depot's day once that is restored."""
    with small_disk(scene.stage, "ballast-disk", 300) as disk:
        if not disk:
            return
        depot, van = scene.depot, scene.join("van", disk)
        depot.must("backup", str(backup := scene.folder / "backup"))
        depot.must("put", "photo", "--file=-", data=scene.chance.randbytes(2 * PHOTO))
        sync(depot, van)
        put(depot, photo="replaced")
        sync(depot, van)
        for _ in range(3):
            with filled(disk):
                van.must("gc")
        depot.restore((backup, 0.0), "backup")
        depot.serve()
        van.peers = [address(depot)]
        van.serve()
        is_back = eventually(lambda: depot.execute(["get", "photo"])[1][0].get("value") == "replaced")
        scene.claim("the van brings the lost day back", is_back, equals=True)


def failed_reads(scene: Scene) -> None:
    """Each read of a command fails in turn, once. No stored byte is harmed."""
    if not shutil.which("strace"):
        return scene.skip("strace is missing")
    depot, van, bundle = scene.depot, scene.join("van"), str(scene.folder / "bundle")
    right: dict[str, str] = {}
    commands = [
        ["bundle", "create", bundle],
        ["gc"],
        ["sync", address(depot)],
        ["verify", "--repair-from", address(depot)],
    ]
    for number in range(1, FAILED_READS):
        save(van, rows := scene.noise(200, prefix=f"day-{number}/"))
        right |= rows
        van.must("gc")
        for arguments in commands:
            result, errors = _under(failing_read(number), van, *arguments)
            # The loader reads too, before the program starts.
            if "error while loading shared libraries" not in errors:
                scene.claim(
                    f"{arguments[0]} when read {number} fails: {errors}", result, among=["ok", "disk", "peer"]
                )
    van.must("verify")
    sync(depot, van)
    scene.claim("every edit reaches mainline", table(depot) == right, equals=True)


def failed_writes(scene: Scene) -> None:
    if not shutil.which("strace"):
        return scene.skip("strace is missing")
    replica = scene.found("depot-alone")
    for calls in ("fdatasync,fsync", "pwrite64"):
        result, errors = _under(
            ["strace", "-fqq", "-o/dev/null", f"--inject={calls}:error=EIO"], replica, "put", "k", calls
        )
        scene.claim(f"a save whose {calls} fails: {errors}", result, equals="disk")
        put(replica, j=calls)
        replica.must("verify")


def read_only_disk(scene: Scene) -> None:
    source, view = scene.found("depot-alone"), scene.replica("depot-view")
    put(source, k="A")
    with read_only(scene.stage, source.directory, view.directory) as is_mounted:
        if is_mounted:
            scene.claim("it reads", table(view), equals={"k": "A"})
            scene.claim("it verifies", outcome(view, "verify"), equals="ok")


def repair(scene: Scene) -> None:
    claim, depot, van = scene.claim, scene.depot, scene.join("van")
    save(depot, scene.noise(30_000, 200))
    sync(depot, van)
    van.must("gc")
    good = table(van)
    segments = sorted((van.directory / "segments").iterdir())
    spots = [(spot, it) for it in segments for spot in range(500_000, it.stat().st_size - 500_000, 200_000)]
    # Some of those hold history, which a scan does not read.
    for spot, segment in sorted(spots):
        with segment.open("r+b") as file:
            file.seek(spot)
            file.write(b"rot")
        if outcome(van, "scan") != "ok":
            break
        claim("a scan that meets no damage is right", table(van) == good, equals=True)
    claim("damage is reported", [outcome(van, "scan"), outcome(van, "verify")], equals=["damaged"] * 2)
    van.must("verify", "--repair-from", address(depot))
    claim("a peer mends it", table(van) == good, equals=True)
    put(van, unsent="B")
    good["unsent"] = "B"
    (van.directory / "head").unlink()
    claim("a lost head is reported", outcome(van, "get", "unsent"), equals="damaged")
    van.must("salvage")
    claim("`salvage` keeps every save", table(van) == good, equals=True)


def restarts(scene: Scene) -> None:
    for _ in range(30):
        scene.depot.abandon_server()
        scene.depot.serve()
        scene.claim("`serve` starts straight after a kill", bool(scene.depot.port), equals=True)
        time.sleep(0.02)


CASES: list[Case] = [
    failed_reads,
    idle_at_a_cut,
    cut_after_a_restore,
    copies_give_way,
    full_van,
    copies_outlast_a_full_disk,
    empty_fleet,
    held_lock,
    bundles_after_restore,
    failed_writes,
    read_only_disk,
    repair,
    restarts,
]
