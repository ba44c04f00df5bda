"""Old disks, one case at a time, where the right result is known exactly."""

from checks.harness.clients import CommandLine
from checks.harness.replica import Replica
from checks.harness.stage import Stage


def _save(replica: Replica, name: str) -> None:
    CommandLine(replica).save({f"once/{replica.writer}/{name}": f"{replica.writer}/{name}"})


def _sync(stage: Stage, replica: Replica, peer: Replica) -> None:
    """The rules judge what both ends show before and after."""
    CommandLine(peer).scan("once/")
    sync = stage.sync(replica, peer)
    stage.record.claim(f"{replica.name} syncs with {peer.name}: {sync.got}", sync.outcome, equals="ok")
    for each in (replica, peer):
        CommandLine(each).scan("once/")


def _a_van_keeps_both_timelines(stage: Stage, depot: Replica, van: Replica) -> None:
    client = CommandLine(van)
    client.save({"both": "before", "later": "before"})
    _sync(stage, van, depot)
    _save(van, "unsealed")
    copy = van.copy()
    client.save({"both": "first timeline", "later": "first timeline"})
    _save(van, "first")
    _sync(stage, van, depot)
    van.restore(copy)
    client.save({"both": "second timeline"})
    _save(van, "second")
    _sync(stage, van, depot)
    timelines = ["first timeline", "second timeline"]
    stage.record.claim("both timelines are kept", client.get("both").got["sides"], equals=timelines)
    stage.record.claim(
        "an old value hides no newer one", client.get("later").got["sides"], equals=timelines[:1]
    )


def _the_only_depot_takes_its_vans_work_back(stage: Stage, depot: Replica, vans: list[Replica]) -> None:
    copy = depot.copy()
    depot.serve()
    for van in vans * 2:
        _save(van, f"after-the-copy-{stage.record.now():.3f}")
        _sync(stage, van, depot)
    depot.restore(copy)
    depot.serve()
    # The first van's work may wait for the second's, but only until that has come.
    stage.sync(vans[0], depot)
    for van in vans[1:] + vans:
        stage.record.claim("nothing waits once all have called", stage.sync(van, depot).outcome, equals="ok")
    stage.record.claim(
        "the depot has the vans' work again", depot.must("root"), equals=vans[-1].must("root", "main")
    )


def _a_van_returns_the_depots_own_write(stage: Stage, depot: Replica, van: Replica) -> None:
    copy = depot.copy()
    depot.serve()
    CommandLine(depot).save({"only-the-depot-wrote-this": "newer work"})
    _sync(stage, van, depot)
    depot.restore(copy)
    depot.serve()
    _sync(stage, van, depot)
    returned = CommandLine(depot).get("only-the-depot-wrote-this")
    stage.record.claim("a van keeps what only one depot has", returned.got["value"], equals="newer work")


def _a_lost_commit_is_written_off(stage: Stage, depot: Replica, van: Replica, author: Replica) -> None:
    copies = {replica: replica.copy() for replica in (depot, author)}
    depot.serve()
    CommandLine(author).save({"two-lost-disks-had-this": "newer work"})
    _sync(stage, author, depot)
    _sync(stage, van, depot)
    for replica, copy in copies.items():
        replica.restore(copy)
    depot.serve()
    _save(van, "on-a-lost-commit")
    stage.record.claim("work that waits is not called done", stage.sync(van, depot).outcome, equals="waiting")
    kept = CommandLine(van).get("two-lost-disks-had-this")
    stage.record.claim("an old depot takes nothing from a van", kept.got["value"], equals="newer work")
    lost = [commit for waiting in depot.must("status")[0]["waiting"] for commit in waiting["needs"]]
    stage.record.claim("`status` shows the lost commit", len(lost), equals=1)
    depot.must("integrate", "--write-off", lost[0])
    _sync(stage, van, depot)


def _an_old_depot_admits_no_stranger(stage: Stage, depot: Replica, other: Replica) -> None:
    """A used invitation stays used, and a revoked van stays out, once the depot has met another."""
    joiner, stranger, thief = (
        stage.replica("van-joiner"),
        stage.replica("stranger"),
        stage.join(depot, "van-stolen"),
    )
    invitation = stage.invite(depot, joiner)
    copy = depot.copy()
    depot.serve()
    joiner.must("clone", f"127.0.0.1:{depot.port}", "--invite", "-", data=invitation)
    depot.must("revoke", thief.name)
    _sync(stage, other, depot)
    depot.restore(copy)
    depot.serve()
    _sync(stage, other, depot)
    for replica in (stranger, thief):
        stage.record.note("excuse", replica.name, errors=["refused"])
    reuse = stranger.run("clone", f"127.0.0.1:{depot.port}", "--invite", "-", data=invitation)
    stage.record.claim("an invitation works once, even after a restore", reuse.outcome, equals="refused")
    stage.record.claim("a revocation outlives a restore", stage.sync(thief, depot).outcome, equals="refused")


def run(stage: Stage) -> None:
    depot = stage.found()
    stage.load(depot, "once/base/", 500)
    depot.serve()
    vans = [stage.join(depot, f"van-{number}") for number in (1, 2)]
    _a_van_keeps_both_timelines(stage, depot, vans[0])
    _the_only_depot_takes_its_vans_work_back(stage, depot, vans)
    _a_van_returns_the_depots_own_write(stage, depot, vans[0])
    _a_lost_commit_is_written_off(stage, depot, *vans)
    other = stage.join(depot, "depot-2")
    _an_old_depot_admits_no_stranger(stage, depot, other)
    for replica in [*vans, other] * 2:
        stage.sync(replica, depot)
    stage.conclude([depot, other, *vans])
