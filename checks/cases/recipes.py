"""The manual's recipes for a real fleet, followed while it has held work and attachments."""

from checks.cases.scene import Case, Scene, address, one, outcome, put, sync, table
from checks.harness.replica import Replica


def _device(scene: Scene, prefix: str) -> Replica:
    device = scene.replica("tablet")
    invitation = scene.stage.invite(scene.depot, device)
    device.must("clone", address(scene.depot), "--invite=-", "--only", prefix, data=invitation)
    return device


def _attach(scene: Scene, replica: Replica, key: str) -> bytes:
    replica.must("attach", key, "-", data=(photo := scene.chance.randbytes(100_000)))
    return photo


def _has(scene: Scene, replica: Replica, key: str, photo: bytes) -> bool:
    copy = scene.folder / "copy"
    return outcome(replica, "attachment", key, "-o", copy) == "ok" and copy.read_bytes() == photo


def _lots(replica: Replica) -> list[str]:
    return list(table(replica, "--prefix=lot"))


def _allow_one_deletion(depot: Replica) -> None:
    put(depot, lot1="orchard", lot2="meadow")
    depot.must("policy", "--hold-deletes=1")


def _slip(scene: Scene, crew: Replica) -> str:
    """Deletes both lots and adds one, and gives the commit that is held for it."""
    put(crew, lot3="pond")
    for key in ("lot1", "lot2"):
        crew.must("delete", key)
    scene.claim("the slip is held", outcome(crew, "sync", address(scene.depot)), equals="waiting")
    return str(one(scene.depot, "held")["commit"])


def own_slip(scene: Scene) -> None:
    _allow_one_deletion(depot := scene.depot)
    for crew in (scene.join("van"), _device(scene, "lot")):
        _slip(scene, crew)
        for _ in range(2):
            crew.must("undo")
        sync(depot, crew)
        for each in (depot, crew):
            scene.claim(f"{crew.name} frees its work by `undo`", _lots(each), equals=["lot1", "lot2", "lot3"])


def moved_device(scene: Scene) -> None:
    """It drops a range in which it has held work and an unsent photo."""
    _allow_one_deletion(depot := scene.depot)
    held = _slip(scene, device := _device(scene, "lot"))
    photo = _attach(scene, device, "lot3/photo")
    device.must("scope", "set", "--only=road")
    scene.claim("its work still waits", outcome(device, "sync", address(depot)), equals="waiting")
    device.must("gc")
    scene.claim("it keeps the range meanwhile", _lots(device), equals=["lot3", "lot3/photo"])
    depot.must("reject", held)
    scene.claim("two new keys for two deleted ones may be copies", len(depot.must("held")), at_least=1)
    while rest := depot.must("held"):
        depot.must("accept", str(rest[0]["commit"]))
    sync(depot, device, device)
    scene.claim(
        "the rejected deletions stay out", _lots(depot), equals=["lot1", "lot2", "lot3", "lot3/photo"]
    )
    scene.claim("and then lets go", outcome(device, "get", "lot3"), equals="not_held")
    scene.claim("the depot has the photo", _has(scene, depot, "lot3/photo", photo), equals=True)


def retired_depot(scene: Scene) -> None:
    """The founder has the only copy of a destroyed van's photo, and of its held work."""
    _allow_one_deletion(founder := scene.depot)
    heir, (lost, other) = scene.join("depot-heir"), scene.vans(2)
    photo = _attach(scene, lost, "photo")
    held = _slip(scene, lost)
    heir.serve()
    founder.stop()
    sync(heir, founder)
    heir.must("revoke", founder.name)
    heir.must("accept", held)
    sync(heir, other)
    scene.claim("the held work outlives both", _lots(other), equals=["lot3"])
    scene.claim("so does the photo", _has(scene, heir, "photo", photo), equals=True)


def replaced_van(scene: Scene) -> None:
    _allow_one_deletion(depot := scene.depot)
    photo = _attach(scene, van := scene.join("van"), "photo")
    held = _slip(scene, van)
    van.restore(None)
    depot.must("revoke", van.name)
    van.must("clone", address(depot), "--invite=-", data=scene.stage.invite(depot, van))
    put(van, lot4="barn")
    sync(depot, van)
    scene.claim("`status` names the old van's work", held[:12] in str(one(depot, "status")), equals=True)
    depot.must("accept", held)
    scene.claim("its slip is held again", [it["commit"] for it in depot.must("held")], equals=[held])
    scene.claim("and deletes nothing", _lots(depot), equals=["lot1", "lot2", "lot4"])
    depot.must("accept", held)
    scene.claim("both vans' work merges", _lots(depot), equals=["lot3", "lot4"])
    scene.claim("with the photo", _has(scene, depot, "photo", photo), equals=True)


def stolen_van(scene: Scene) -> None:
    _allow_one_deletion(depot := scene.depot)
    stolen, honest = scene.vans(2)
    put(stolen, lot1="false", lot2="false")
    sync(depot, stolen, honest)
    put(honest, lot2="corrected")
    sync(depot, honest)
    _slip(scene, stolen)
    depot.must("revoke", stolen.name)
    depot.must("revert", "--author", stolen.name, "--since=2020-01-01")
    depot.must("policy", "--off")
    sync(depot, honest)
    scene.claim("only honest work stands", table(honest), equals={"lot1": "orchard", "lot2": "corrected"})


def stolen_only_depot(scene: Scene) -> None:
    stolen, van, heir = scene.depot, scene.join("van"), scene.replica("depot-restored")
    stolen.must("backup", str(heir.directory))
    put(van, monday="A")
    photo = _attach(scene, van, "photo")
    sync(stolen, van)
    scene.stage.secret(heir, "rekey")
    heir.must("recover", str(next(scene.folder.glob("*.recovery-key"))))
    heir.must("members", "--confirm")
    heir.serve()
    put(van, tuesday="B")
    sync(heir, van)
    scene.claim("the van brings its work back", list(table(heir)), equals=["monday", "photo", "tuesday"])
    scene.claim("and then shuns the thief", outcome(van, "sync", address(stolen)), equals="refused")
    stolen.stop()
    scene.claim("the photo is back too", _has(scene, heir, "photo", photo), equals=True)


def restored_decisions(scene: Scene) -> None:
    """The only depot goes back to before a rejection and a purge."""
    _allow_one_deletion(depot := scene.depot)
    (van, other), backup = scene.vans(2), scene.folder / "backup"
    _attach(scene, van, "photo")
    sync(depot, van)
    held = _slip(scene, van)
    depot.must("backup", str(backup), "--update")
    depot.must("reject", held)
    depot.must("attachment", "photo", "--purge")
    sync(depot, other)
    depot.restore((backup, 0.0), "backup")
    depot.must("verify")
    scene.claim("the photo stays purged", outcome(depot, "attachment", "photo"), equals="not_found")
    depot.serve()
    sync(depot, other, van)
    for each in (depot, van):
        scene.claim("a van brings the rejection back", _lots(each), equals=["lot1", "lot2", "lot3"])


CASES: list[Case] = [
    own_slip,
    moved_device,
    retired_depot,
    replaced_van,
    stolen_van,
    stolen_only_depot,
    restored_decisions,
]
