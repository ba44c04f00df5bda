"""A van that starts work in one area, and takes the rest later."""

import subprocess
from contextlib import suppress
from pathlib import Path

from checks.cases.scene import Case, Scene, one, outcome, put, save, sides, sync, table
from checks.harness.stage import eventually

AREAS = "abcd"
KEYS = 2500
SIZE = 64
NOISE_IN_AN_AREA = KEYS * SIZE // 2


def _load(scene: Scene) -> None:
    for area in AREAS:
        save(scene.depot, scene.noise(KEYS, SIZE, area))
    crews = scene.vans(2)
    for crew in crews:
        put(crew, a000001=crew.name, c000001=crew.name, d000001=crew.name)
    sync(scene.depot, *crews)


def _fill_from(scene: Scene, seed: Path) -> None:
    """The seed is older than the van's first area, and the fleet moves on again before it is used."""
    depot, van, claim = scene.depot, scene.replica("van-new"), scene.claim
    put(depot, a000002="newer", b000002="newer", e="newer")
    depot.must("delete", "c000002")
    depot.must("resolve", "d000001", "--side=1")
    depot.must("integrate")
    link, invitation = scene.stage.link(van, depot), scene.folder / "invitation"
    invitation.write_bytes(scene.stage.invite(depot, van))
    clone = ("clone", link.address, "--invite", str(invitation))
    van.must(*clone, "--first=a")
    put(van, a000003="mine", a000004="mine")
    put(depot, a000004="theirs", b000004="newest")
    depot.must("integrate")
    before = link.downloaded
    for seconds in (0.02, 0.04, 0.08):
        seeding = van.spawn(van.command(*clone, "--seed", str(seed)))
        with suppress(subprocess.TimeoutExpired):
            seeding.wait(seconds * scene.chance.uniform(1, 2))
        van.kill([seeding])
        claim("a cut seeding keeps the crew's save", sides(van, "a000003"), equals=["mine"])
        claim("it takes no area back in time", sides(van, "a000002"), equals=["newer"])
        claim("it calls no newer key absent", outcome(van, "get", "e"), among=["ok", "not_held"])
        claim("it brings no key back", outcome(van, "get", "c000002"), among=["not_found", "not_held"])
    van.must(*clone, "--seed", str(seed))
    van.peers = [link.address]
    van.serve()
    claim("it becomes a full van", eventually(lambda: not one(van, "scope")["partial"]), equals=True)
    claim("it ends on mainline", eventually(lambda: scene.stage.agreed([depot, van])), equals=True)
    claim("with every row", table(van) == table(depot), equals=True)
    claim(
        "its conflicts",
        [row["key"] for row in van.must("conflicts")],
        equals=["a000001", "a000004", "c000001"],
    )
    claim("its save reaches mainline", sides(depot, "a000003"), equals=["mine"])
    claim("and replaces nothing unseen", sides(depot, "a000004"), equals=["mine", "theirs"])
    claim("the bytes for three areas from a seed", link.downloaded - before, at_most=NOISE_IN_AN_AREA)
    van.must("verify")


def seed_in_a_bundle(scene: Scene) -> None:
    _load(scene)
    scene.depot.must("bundle", "create", str(scene.folder / "seed"))
    _fill_from(scene, scene.folder / "seed")


def seed_on_a_disk(scene: Scene) -> None:
    _load(scene)
    _fill_from(scene, scene.join("van-seed").directory)


CASES: list[Case] = [seed_in_a_bundle, seed_on_a_disk]
