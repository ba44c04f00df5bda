"""Runs the scenarios, and judges their records. Exits with 1 if a promise was broken."""

import argparse
import importlib.util
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from checks.harness.clients import FACES
from checks.harness.stage import Options, Stage
from checks.record import load
from checks.rules import judge
from checks.rules.common import of_kind
from checks.scenarios import SCENARIOS

BREACHES_SHOWN = 6


def report(name: str, path: Path) -> bool:
    record = load(path)
    breaches = judge(record)
    requests = [event for event in record if event.face]
    faults = [event.got.get("fault", event.kind) for event in of_kind(record, "fault", "restore")]
    print(f"{name}: {'BREACHED' if breaches else 'kept'}, in {record[-1].end:.0f} s")
    for title, counts in (
        ("requests", Counter(event.face for event in requests)),
        ("outcomes", Counter(event.outcome for event in requests)),
        ("faults", Counter(faults)),
    ):
        if counts:
            print(f"  {title}: " + ", ".join(f"{count} {each}" for each, count in counts.most_common()))
    for event in of_kind(record, "figure", "skipped"):
        print(f"  {event.kind}: {event.got['text']}")
    for rule, found in breaches.items():
        print(f"  {rule}: {len(found)} breaches")
        for breach in found[:BREACHES_SHOWN]:
            print(f"    {breach}")
    sys.stdout.flush()
    return not breaches


def play(name: str, directory: Path, options: Options) -> bool:
    stage = Stage(directory, options)
    try:
        stage.start(lambda: SCENARIOS[name](stage)).join()
    finally:
        stage.close()
    return report(name, directory / "record.jsonl")


def main() -> int:
    parser = argparse.ArgumentParser("python -m checks", description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"any of {', '.join(SCENARIOS)}; by default all")
    parser.add_argument(
        "--seed", type=int, default=1, help="fixes the workloads and the faults, but not their timing"
    )
    parser.add_argument("--seconds", type=float, default=10, help="the least time for which faults go on")
    parser.add_argument("--larch", type=Path, default=Path(__file__).parent.parent / "target/release/larch")
    parser.add_argument("--faces", default=",".join(FACES), help="the clients to use (default: %(default)s)")
    parser.add_argument("--keep", type=Path, help="a new directory for the records, logs and replicas")
    parser.add_argument(
        "--judge", type=Path, metavar="RECORD", help="only judge an earlier run's record.jsonl"
    )
    arguments = parser.parse_args()
    if arguments.judge:
        return 0 if report(str(arguments.judge), arguments.judge) else 1
    options = Options(
        arguments.larch.resolve(), arguments.seed, arguments.seconds, arguments.faces.split(",")
    )
    if unknown := (set(arguments.scenarios) - set(SCENARIOS)) | (set(options.faces) - set(FACES)):
        parser.error(f"no such scenario or face: {', '.join(unknown)}")
    if not options.program.exists():
        parser.error(f"{options.program} is missing: run `cargo build --release -p larchdb`")
    if "python" in options.faces and not importlib.util.find_spec("larchdb"):
        parser.error("the Python package is missing: run `pip install .`")
    directory = (arguments.keep or Path(tempfile.mkdtemp(prefix="larch-checks-"))).resolve()
    kept = [play(name, directory / name, options) for name in arguments.scenarios or SCENARIOS]
    if not all(kept):
        print(f"Seed {options.seed} broke a promise. The evidence is in {directory}")
        return 1
    if not arguments.keep:
        shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
