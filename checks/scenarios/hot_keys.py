"""A program whose cache is full reads the same keys again and again, while saves and steps change them."""

import json

from checks.harness.clients import CommandLine, Http
from checks.harness.replica import PATIENCE
from checks.harness.stage import Stage
from checks.harness.threads import Threads

BALLAST, BALLAST_KEYS, BALLAST_SIZE = "hot/{:06}", 170_000, 1900
"""More than the 256 MiB of a cache, in values that lie in the leaves and take little room on disk."""

HOT_KEYS = 30
ROUNDS = 8


def run(stage: Stage) -> None:
    if "python" not in stage.options.faces:
        stage.record.note("skipped", text="it needs the Python face")
        return
    depot = stage.found()
    depot.serve()
    van = stage.join(depot, "van-1")
    rows = (
        json.dumps({"key": BALLAST.format(n), "value": f"{n}".ljust(BALLAST_SIZE)}) + "\n"
        for n in range(BALLAST_KEYS)
    )
    depot.must("import", "-", data="".join(rows).encode())
    van.peers = [stage.link(van, depot).address]
    stage.keep_least(van)
    van.serve()
    reader, chance = Threads(van), stage.random("keys")

    def catch_up() -> None:
        outcome = CommandLine(van).wait("current", PATIENCE / 2, depot).outcome
        stage.record.claim("the van becomes current", outcome, equals="ok")

    catch_up()
    filling = reader.call(request="read_through", pattern=BALLAST, keys=BALLAST_KEYS)[1]
    stage.record.claim("the bytes read to fill the cache", filling.get("bytes", 0), at_least=300 << 20)
    keys = [BALLAST.format(n) + "/key" for n in chance.sample(range(BALLAST_KEYS), HOT_KEYS)]
    stage.repeat(van, lambda: reader.get(chance.choice(keys)), 0.005)
    stage.repeat(van, lambda: van.run("gc"), 1)
    writers = [CommandLine(depot), reader, Http(van), CommandLine(van)]
    latest: dict[str, str | None] = {}
    changes = stage.random("changes")
    for round_ in range(ROUNDS):
        changed = changes.sample(keys, HOT_KEYS // 2) if round_ else keys
        news = {key: None if changes.random() < 0.2 else f"{round_}/{key}" for key in changed}
        writer = writers[round_ % len(writers)]
        stage.record.claim("the keys are saved", writer.save(news).outcome, equals="ok")
        latest |= news
        # A van's own save must show at once, and also once it has come back in a step.
        for has_caught_up in (True,) if writer.replica is depot else (False, True):
            if has_caught_up:
                catch_up()
            stale = [key for key in keys * 3 if reader.get(key).got.get("value") != latest[key]]
            stage.record.claim(f"stale keys in round {round_}", stale, equals=[])
    stage.rest()
