"""A depot is restored behind a relay that has gone silent. What the van last heard is no longer true."""

from checks.harness.clients import FACES, CommandLine
from checks.harness.replica import PATIENCE, Replica
from checks.harness.stage import Stage, for_each
from checks.scenarios.delivery import BRIEFLY, THIN

GOALS = ("delivered", "current")


def _restore_behind_a_relay(stage: Stage, depot: Replica, number: int) -> None:
    face, goal = stage.options.faces[number % len(stage.options.faces)], GOALS[number % len(GOALS)]
    van, relay = (stage.join(depot, f"van-{number}{role}") for role in ("", "-relay"))
    link, client = stage.link(relay, depot, THIN, 0.02), FACES[face](van)
    van.peers, relay.peers = [stage.link(van, relay).address], [link.address]
    copy = depot.copy()
    for each in (depot, relay, van):
        each.serve()
    stage.load(van, f"once/{van.writer}/", 300)
    before = client.wait("current", PATIENCE / 2, depot).outcome
    stage.record.claim("a van becomes current through its neighbour", before, equals="ok")

    link.silent = True
    stage.record.note("fault", relay.name, fault="silence")
    depot.restore(copy)
    depot.serve()
    news = f"once/{depot.writer}/"
    stage.load(depot, news, 300)
    depot.run("integrate")
    CommandLine(depot).scan(news)
    meanwhile = for_each(lambda until: CommandLine(van).wait(until, BRIEFLY, depot).outcome, GOALS)
    stage.record.claim("a neighbour does not answer for its depot", meanwhile, equals=["waiting"] * 2)

    link.silent = False
    after = client.wait(goal, PATIENCE / 2, depot).outcome
    if goal == "current":
        client.scan(news)
    depot.stop()
    for each in (van, relay):
        with each.without_clients():
            each.restore(None)
    stage.record.claim(f"the van is {goal} once the restored depot is in reach", after, equals="ok")
    depot.serve()
    depot.run("integrate")


def run(stage: Stage) -> None:
    depot = stage.found()
    stage.load(depot, "once/base/", 500)
    depot.serve()
    for number in range(4):
        _restore_behind_a_relay(stage, depot, number)
    stage.conclude([depot])
