"""The bytes that deliver many small commits: `python -m benches.backlog LARCH MODEL_ROWS SCRATCH [KIND]`.

MODEL_ROWS is the example of `larch-workload` with that name. A crew edits 1,267 of 200,000 records,
in no order of keys, and commits after every 8. The bytes of a link include its handshake.
"""

import json
import random
import subprocess
import sys
from contextlib import closing
from itertools import takewhile
from pathlib import Path

from checks.harness.replica import Replica
from checks.harness.stage import Options, Stage

KEYS, EDITS = 200_000, 1267
Row = dict[str, object]


def day_of(maker: Path, kind: str) -> list[Row]:
    command = [str(maker), kind, str(KEYS), str(EDITS)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as making:
        assert making.stdout
        rows = [json.loads(line) for line in takewhile(bytes.strip, making.stdout)]
    random.Random(1).shuffle(rows)
    return rows


def commit(replica: Replica, rows: list[Row], at_a_time: int) -> None:
    for first in range(0, len(rows), at_a_time):
        text = "\n".join(map(json.dumps, rows[first : first + at_a_time]))
        replica.must("import", "-", "--overwrite", data=text.encode())
        replica.must("commit")


def by_link(stage: Stage, sender: Replica, receiver: Replica) -> str:
    link = stage.link(sender, receiver)
    stage.sync(sender, receiver, link, may_wait=True)
    return f"{link.bytes - link.downloaded:,} bytes up, {link.downloaded:,} down"


def deliver(stage: Stage, base: bytes, rows: list[Row], at_a_time: int, route: str) -> str:
    depot = stage.found()
    depot.must("import", "-", data=base)
    depot.must("integrate")
    depot.must("policy", "--off")
    depot.serve()
    crew, only = stage.replica("crew"), ["--only-range", " ", "~"] if "device" in route else []
    crew.must("clone", f"127.0.0.1:{depot.port}", "--invite", "-", *only, data=stage.invite(depot, crew))
    commit(crew, rows, at_a_time)
    if "bundle" in route:
        crew.must("bundle", "create", str(bundle := stage.directory / "bundle"))
        depot.must("bundle", "apply", str(bundle))
        cost = f"{bundle.stat().st_size:,} bytes"
    elif "carrier" in route:
        carrier = stage.join(depot, "carrier")
        carrier.serve()
        cost = by_link(stage, crew, carrier)
        carrier.stop()
        cost += f"; then {by_link(stage, carrier, depot)}"
    else:
        cost = by_link(stage, crew, depot)
    depot.must("integrate")
    if stage.output(depot, "scan") != stage.output(crew, "scan"):
        raise SystemExit("the depot does not hold what the crew saved")
    return cost


if __name__ == "__main__":
    program, model_rows, scratch = map(Path, sys.argv[1:4])
    kind = sys.argv[4] if sys.argv[4:] else "scattered"
    records, day = subprocess.check_output([model_rows, kind, str(KEYS)]), day_of(model_rows, kind)
    ROUTES = ["van", "device", "carrier", "van's bundle", "device's bundle"]
    for number, (size, way) in enumerate([(EDITS, "van"), (EDITS, "device"), *((8, it) for it in ROUTES)]):
        with closing(Stage(scratch / str(number), Options(program, 0, 0, ["cli"]))) as fleet:
            print(
                f"{way}, {-(-len(day) // size)} commits: {deliver(fleet, records, day, size, way)}",
                flush=True,
            )
