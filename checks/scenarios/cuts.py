"""A 6 MB download on a link that is cut every 200 KB costs at most 1.4 times an uncut one."""

from checks.harness.replica import Replica
from checks.harness.stage import Stage, for_each

KEYS = 8000
VALUE_SIZE = 1000
CUT_EVERY = 200_000
MOST_ATTEMPTS = 200


def _download(stage: Stage, depot: Replica, van: Replica, cut: bool) -> int:
    """The bytes on the link, both ways, until the van's sync or clone has succeeded."""
    link = stage.link(van, depot, 2_500_000, 0.01)
    link.cut_every = CUT_EVERY if cut else None
    invitation = b"" if van.directory.exists() else stage.invite(depot, van)
    stage.record.note("excuse", van.name, errors=["not_found"] if invitation else [])
    for _ in range(MOST_ATTEMPTS):
        if invitation:
            done = van.run("clone", link.address, "--invite", "-", data=invitation).ok
            van.run("count", "--prefix", "once/new/", whole=KEYS)
        else:
            done = stage.sync(van, depot, link).ok
        if done:
            break
        van.run("gc")
        depot.run("gc")
    stage.record.claim(f"{van.name} finishes", done, equals=True)
    stage.record.note("excuse", van.name, errors=[])
    return link.bytes


def run(stage: Stage) -> None:
    depot = stage.found()
    stage.load(depot, "once/base/", 40_000, 10)
    depot.must("integrate")
    depot.serve()
    vans = [stage.join(depot, "van-sync"), stage.join(depot, "van-sync-cut")]
    vans += [stage.replica("van-clone"), stage.replica("van-clone-cut")]
    stage.load(depot, "once/new/", KEYS, VALUE_SIZE)
    depot.must("integrate")
    costs = for_each(lambda van: _download(stage, depot, van, van.name.endswith("-cut")), vans)
    for what, uncut, cut in zip(("sync", "clone"), costs[::2], costs[1::2], strict=True):
        stage.record.claim(f"the uncut {what}'s bytes", uncut, at_least=6_000_000)
        stage.record.claim(f"a cut {what}'s bytes over an uncut one's", cut / uncut, at_most=1.4)
        stage.record.note(
            "figure", text=f"{what}: {uncut:,} bytes uncut, {cut:,} cut, {cut / uncut:.3f} times"
        )
    stage.conclude([depot, *vans])
