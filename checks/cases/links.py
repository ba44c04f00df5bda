"""Links, bundles and who may use them."""

import signal
import time
from itertools import pairwise

from checks.cases.scene import Case, Scene, address, one, outcome, put, save, sides, sync, table
from checks.harness.replica import PATIENCE, Replica
from checks.harness.stage import eventually, for_each

PATIENTLY = ("--timeout", str(PATIENCE - 10))
LARGEST_VALUE = 64 << 20
CROWD = 200


def _serve(van: Replica, peer: Replica) -> None:
    van.peers = [address(peer)]
    van.serve()


def limits(scene: Scene) -> None:
    (van, other), key, value = scene.vans(2), "K" * 1024, scene.chance.randbytes(LARGEST_VALUE)
    van.must("put", key, "--file=-", data=value)
    scene.claim("a longer key", outcome(van, "put", key + "K", "x"), equals="invalid")
    scene.claim("a larger value", outcome(van, "put", "k", "--file=-", data=value + b"x"), equals="invalid")
    upload = van.spawn(van.command("sync", address(scene.depot)))
    time.sleep(0.4)
    van.kill([upload])
    sync(scene.depot, van, other)
    scene.claim("the largest of both arrive", scene.stage.output(other, "get", key) == value, equals=True)


def hops(scene: Scene) -> None:
    chain = [scene.depot, *scene.vans(7)]
    for peer, van in pairwise(chain):
        _serve(van, peer)
    put(chain[-1], far="1")
    chain[-1].must("wait", "--current", *PATIENTLY)
    scene.claim("work comes through six vans", table(scene.depot), equals={"far": "1"})


def crowd(scene: Scene) -> None:
    vans = scene.vans(CROWD)
    for van in vans:
        save(van, {van.name: "mine", "shared": van.name})
    syncs = [van.spawn(van.command("sync", address(scene.depot))) for van in vans]
    endings = [(it.communicate(timeout=PATIENCE)[1].decode(), it.returncode) for it in syncs]
    failures = [ending for ending in endings if ending[1]]
    scene.claim("all sync at once", failures[:3], equals=[])
    scene.claim("each has a side", sides(scene.depot, "shared"), equals=sorted(van.name for van in vans))
    scene.claim("each has its key", one(scene.depot, "count", "--prefix=van")["count"], equals=CROWD)


def costs(scene: Scene) -> None:
    depot, received = scene.depot, []
    for prefix, keys in (("small", 20_000), ("large", 200_000)):
        save(depot, rows := scene.noise(keys, prefix=prefix))
        writer, reader = for_each(scene.join, [f"van-{prefix}-{part}" for part in ("writer", "reader")])
        save(writer, {key: value[::-1] for key, value in scene.chance.sample(sorted(rows.items()), 100)})
        sync(depot, writer)
        received.append(one(reader, "sync", address(depot))["received"])
    scene.claim("100 edits cost much the same among ten times the keys", received[1], at_most=2 * received[0])
    depot.stop()
    save(depot, dict.fromkeys(list(rows)[: keys // 2]))
    wipe = one(depot, "commit")["commit"]
    depot.serve()
    sync(depot, reader)
    depot.must("revert", wipe)
    scene.claim("a wipe's revert", one(reader, "sync", address(depot))["received"], at_most=100_000)


def standing(scene: Scene) -> None:
    claim, depot, (van, neighbour) = scene.claim, scene.depot, scene.vans(2)
    van.must("branch", "aside")
    van.must("-b", "aside", "put", "s", "1")
    put(van, k="B")
    claim("new work", one(van, "status")["work"], equals="only_here")
    claim("a local branch's work is named", bool(one(van, "status")["local_work"]), equals=True)
    neighbour.serve()
    sync(neighbour, van)
    claim("work that a neighbour has", one(van, "status")["work"], equals="with_van")
    van.must("pause")
    _serve(van, depot)
    claim("a paused van's sync", outcome(van, "sync", address(depot)), equals="refused")
    claim("its wait", outcome(van, "wait", "--delivered", "--timeout=3"), equals="waiting")
    claim("it sends nothing", table(depot), equals={})
    van.must("resume")
    van.must("wait", "--current", *PATIENTLY)
    claim("merged work", [one(van, "status")["work"], table(depot)], equals=["in_mainline", {"k": "B"}])
    claim("a wait with local work", outcome(van, "wait", "--delivered", "--timeout=3"), equals="waiting")
    van.must("branch", "--delete", "aside")
    van.must("settings", "--link-rate=1mbit")
    began = time.monotonic()
    van.must("put", "large", "--file=-", data=scene.chance.randbytes(750_000))
    van.must("wait", "--delivered", *PATIENTLY)
    claim("seconds for 6 Mbit at 1 Mbit/s", time.monotonic() - began, at_least=4.5)
    assert van.server
    van.server.send_signal(signal.SIGHUP)
    put(van, k="C")
    claim("`serve` outlives SIGHUP", outcome(van, "wait", "--delivered", *PATIENTLY), equals="ok")


def learning(scene: Scene) -> None:
    van, second = scene.join("van"), scene.join("depot-second")
    second.must("settings", "--public-address", scene.stage.link(van, second).address)
    _serve(second, scene.depot)
    put(second, linked="yes")
    eventually(lambda: "linked" in table(scene.depot))
    _serve(van, scene.depot)
    van.must("wait", "--current", *PATIENTLY)
    van.stop()
    scene.depot.must("pause")
    van.serve()
    put(van, k="A")
    van.must("wait", "--current", *PATIENTLY)
    scene.claim("a van remembers a depot that it was never given", sides(second, "k"), equals=["A"])


def invitations(scene: Scene) -> None:
    claim, stage, depot, van = scene.claim, scene.stage, scene.depot, scene.join("van")
    joiner, barred, late = (scene.replica(f"van-{name}") for name in ("joiner", "barred", "late"))
    used, cancelled, unused = (stage.invite(depot, it) for it in (joiner, barred, late))
    depot.must("revoke", barred.name)
    for attempt in ("joins", "may be run again"):
        claim(
            f"a clone {attempt}",
            outcome(joiner, "clone", address(depot), "--invite=-", data=used),
            equals="ok",
        )
    for number, invitation in enumerate((used, cancelled)):
        refusal = scene.replica(f"van-{number}").execute(["clone", address(depot), "--invite=-"], invitation)
        claim("a used or cancelled invitation", refusal[0], equals="refused")
        claim("the error repeats the secret", invitation[-30:].decode() in str(refusal), equals=False)
    claim("a name in use is invited", outcome(depot, "invite", van.name) == "ok", equals=False)
    claim("a van sets the fleet's policy", outcome(van, "settings", "--merge-fields=true"), equals="refused")
    backup, bundle = scene.replica("depot-backup"), scene.folder / "bundle"
    depot.must("backup", str(backup.directory))
    van.must("bundle", "create", str(bundle))
    private = [depot.directory, van.directory, backup.directory, bundle, *scene.folder.glob("*.recovery-key")]
    claim("open to others", [str(path) for path in private if path.stat().st_mode & 0o077], equals=[])
    depot.stop()
    backup.serve()
    refused = outcome(late, "clone", address(backup), "--invite=-", data=unused)
    claim("an invitation from before a restore", refused, equals="refused")


def dispute(scene: Scene) -> None:
    claim, depot, van, stolen = scene.claim, scene.depot, scene.join("van"), scene.join("depot-stolen")
    depot.must("revoke", stolen.name)
    stolen.must("revoke", depot.name)
    put(van, k="B")
    claim("a revoked depot's sync", outcome(stolen, "sync", address(depot)), equals="refused")
    stolen.serve()
    sync(stolen, van)
    claim("a van that met the thief first", outcome(van, "sync", address(depot)), equals="refused")
    depot.must("recover", str(next(scene.folder.glob("*.recovery-key"))))
    sync(depot, van)
    claim("its work arrives after the ruling", table(depot), equals={"k": "B"})
    claim("and it shuns the thief", outcome(van, "sync", address(stolen)), equals="refused")


def barring_leader(scene: Scene) -> None:
    """Only a follower has heard that a third depot merged a van's work before that van was revoked."""
    leader, follower, apart = scene.depot, scene.join("depot-second"), scene.join("depot-third")
    revoked, van = scene.vans(2)
    apart.serve()
    put(revoked, k="A")
    sync(apart, revoked)
    leader.must("revoke", revoked.name)
    sync(leader, follower)
    _serve(follower, leader)

    def keep_leading() -> None:
        put(leader, busy=scene.chance.randbytes(8).hex())
        leader.must("commit")

    def sync_beside_steps(peer: Replica, replica: Replica) -> None:
        process = replica.spawn(replica.command(*replica.sync_arguments(address(peer))))

        def has_ended() -> bool:
            keep_leading()
            return process.poll() is not None

        eventually(has_ended)
        scene.claim(f"the sync of {replica.name} ends well", process.returncode, equals=0)

    keep_leading()
    eventually(lambda: "busy" in table(follower))
    sync_beside_steps(apart, follower)
    sync_beside_steps(follower, van)
    scene.claim("the revoked van's work is in mainline", table(van, "--prefix=k"), equals={"k": "A"})


def newer_bundle(scene: Scene) -> None:
    van, bundle = scene.join("van"), scene.folder / "bundle"
    put(van, k="B")
    van.must("bundle", "create", str(bundle))
    first_line, rest = bundle.read_bytes().split(b"\n", 1)
    answer = scene.depot.execute(["bundle", "apply", "-"], first_line + b"\n\x63" + rest[1:])
    scene.claim(f"the error says to upgrade: {answer}", "upgrade" in str(answer), equals=True)
    scene.claim("nothing changes", table(scene.depot), equals={})


CASES: list[Case] = [
    barring_leader,
    limits,
    crowd,
    costs,
    hops,
    standing,
    learning,
    invitations,
    dispute,
    newer_bundle,
]
