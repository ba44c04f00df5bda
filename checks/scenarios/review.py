"""A crew's wipe reaches two depots that are apart. They are killed, and one operator then rejects it."""

import json

from checks.harness.replica import Replica
from checks.harness.stage import Stage

KEYS, WIPED, GOOD = 6000, 4000, 500


def _save(replica: Replica, rows: dict[int, str | None]) -> None:
    lines = (
        {"key": f"lot/{n:05}"} | ({"delete": True} if value is None else {"value": value})
        for n, value in rows.items()
    )
    replica.must(
        "import", "-", "--overwrite", data="".join(json.dumps(line) + "\n" for line in lines).encode()
    )
    replica.must("commit")


def _mainline(replica: Replica) -> dict[str, int]:
    values = [row["value"] for row in replica.must("scan", "main")]
    return {value: values.count(value) for value in set(values)}


def run(stage: Stage) -> None:
    claim, first = stage.record.claim, stage.found()
    _save(first, dict.fromkeys(range(KEYS), "old"))
    first.serve()
    second, van, carrier, other = (stage.join(first, name) for name in ("depot-2", "van-1", "van-2", "van-3"))
    for each in (second, carrier):
        each.serve()

    _save(van, {n: None if n < WIPED else "good" for n in range(WIPED + GOOD)})
    _save(van, {KEYS - 1: "later"})
    outcome, told = van.execute(["sync", f"127.0.0.1:{first.port}"])
    claim("a sync of held work exits with 11", outcome, equals="waiting")
    claim("the crew is told that its work is held", "held for review" in told[0]["message"], equals=True)
    stage.sync(van, carrier)
    carrier.stop()
    stage.sync(carrier, second)
    for depot in (first, second):
        depot.stop()
        depot.must("gc")
        depot.serve()
    held = [[row["commit"] for row in depot.must("held")] for depot in (first, second)]
    claim("held work outlives its depot's process", held, equals=[[held[0][0]]] * 2)

    _save(other, {0: "meanwhile"})
    claim("a hold delays no other crew", stage.sync(other, second).outcome, equals="ok")
    for each in (second, other):
        claim("held work is in no mainline", _mainline(each), equals={"old": KEYS - 1, "meanwhile": 1})

    first.must("reject", held[0][0], "-m", "The district is still there")
    for near, far in ((second, first), (other, second), (second, first), (van, first), (carrier, second)):
        stage.sync(near, far)
    kept = {"old": KEYS - GOOD - 2, "good": GOOD, "later": 1, "meanwhile": 1}
    for each in (first, second, van, carrier, other):
        claim("a rejection keeps every other write", _mainline(each), equals=kept)
    authors = [row["author"] for row in second.must("history", f"lot/{WIPED:05}")]
    claim("the good edits have the crew's name", authors, equals=[van.name, first.name])
    notices = [(it["how"], it["keys"]) for it in van.must("status")[0]["taken_back"]]
    claim("the crew is told of the rejection", notices, equals=[("rejected", WIPED)])
