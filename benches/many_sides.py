"""What a key that thousands of devices write at once costs their depot.

    python -m benches.many_sides LARCH SCRATCH [DEVICES]

Each device writes the key and syncs. Then the first of them sync again, and get all the sides that they lack.
It prints the depot's processor time and the device's download for each sync, and checks the sides.
"""

import json
import os
import random
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.replica import Replica
from checks.harness.stage import Options, Stage

KEY = "shared/totals"
AT_ONCE = 8


def value_of(number: int) -> str:
    chance = random.Random(number)
    counts = {name: chance.randrange(10**5) for name in ("lots", "metres", "photos")}
    return json.dumps({"crew": number, "state": chance.choice(["open", "done", "late"]), **counts})


def processor_seconds(depot: Replica) -> float:
    assert depot.server
    fields = Path(f"/proc/{depot.server.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def sides_on(replica: Replica) -> set[str]:
    (conflict,) = replica.must("conflicts")
    return {side["value"] for side in conflict["sides"]}


def main(program: Path, scratch: Path, count: int) -> None:
    stage = Stage(scratch, Options(program.resolve(), seed=1, seconds=0, faces=[]))
    depot, pool = stage.found(), ThreadPoolExecutor(AT_ONCE)
    depot.must("put", KEY, "none yet")
    depot.must("integrate")
    depot.serve()
    address = f"127.0.0.1:{depot.port}"

    def join_and_write(number: int) -> Replica:
        device = stage.replica(f"tablet-{number}")
        device.must("clone", address, "--invite", "-", "--only", "shared/", data=stage.invite(depot, device))
        device.must("put", KEY, value_of(number))
        return device

    def sync_all(what: str, devices: Sequence[Replica]) -> None:
        before = processor_seconds(depot)
        received = sum(pool.map(lambda device: int(device.must("sync", address)[0]["received"]), devices))
        milliseconds = 1000 * (processor_seconds(depot) - before) / len(devices)
        print(f"{what}: {milliseconds:.1f} ms and {received / len(devices) / 1000:.1f} KB a sync", flush=True)

    try:
        devices, eighth = list(pool.map(join_and_write, range(count))), count // 8
        sync_all("the first eighth write", devices[:eighth])
        sync_all("the middle write", devices[eighth:-eighth])
        sync_all("the last eighth write", devices[-eighth:])
        sync_all("the first eighth catch up", devices[:eighth])
        expected = set(map(value_of, range(count)))
        if not all(pool.map(lambda replica: sides_on(replica) == expected, [depot, *devices[:eighth]])):
            sys.exit("wrong answer: some replica has other sides")
        print(f"the depot and {eighth} devices have all {count} sides")
    finally:
        depot.stop()


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]) if sys.argv[3:] else 2000)
