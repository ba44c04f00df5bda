"""Plays one scenario, and reports on its record."""

import argparse
import shutil
import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from checks.harness.stage import Options, Stage
from checks.record import load
from checks.rules import judge
from checks.rules.common import of_kind
from checks.rules.lineage import Lineage
from checks.scenarios import SCENARIOS

BREACHES_SHOWN = 6
EVENTS_SHOWN = 40

Scenario = Callable[[Stage], None]


def report(name: str, path: Path) -> bool:
    record = load(path)
    breaches = judge(record)
    requests = [event for event in record if event.face]
    faults = [event.got.get("fault", event.kind) for event in of_kind(record, "fault", "restore")]
    lines = [f"{name}: {'BREACHED' if breaches else 'kept'}, in {record[-1].end:.0f} s"]
    for title, counts in (
        ("requests", Counter(event.face for event in requests)),
        ("outcomes", Counter(event.outcome for event in requests)),
        ("faults", Counter(faults)),
    ):
        if counts:
            lines.append(
                f"  {title}: " + ", ".join(f"{count} {each}" for each, count in counts.most_common())
            )
    for event in of_kind(record, "figure", "skipped"):
        lines.append(f"  {event.kind}: {event.got['text']}")
    for rule, found in breaches.items():
        lines.append(f"  {rule}: {len(found)} breaches")
        for breach in found[:BREACHES_SHOWN]:
            lines.append(f"    {breach}")
        # A breach about one key starts with its name. This report may be all that is left of the run.
        lines += [f"      {event}" for event in Lineage(record).story_of(found[0].split()[0])[:EVENTS_SHOWN]]
    print("\n".join(lines), flush=True)
    return not breaches


def play(name: str, directory: Path, options: Options, scenario: Scenario | None = None) -> bool:
    stage = Stage(directory, options)
    try:
        stage.start(lambda: (scenario or SCENARIOS[name])(stage)).join()
    finally:
        stage.close()
    return report(name, directory / "record.jsonl")


def play_alone(name: str, scenario: Scenario, description: str) -> int:
    """The command of a scenario that needs more than Larch, and so is not among the usual ones."""
    parser = argparse.ArgumentParser(f"python -m checks.{name}", description=description)
    parser.add_argument("--larch", type=Path, default=Path(__file__).parent.parent / "target/release/larch")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    options = Options(arguments.larch.resolve(), arguments.seed, arguments.seconds, ["cli"], vans=4)
    directory = Path(tempfile.mkdtemp(prefix="larch-checks-"))
    if not play(name, directory / name, options, scenario):
        print(f"The evidence is in {directory}")
        return 1
    shutil.rmtree(directory)
    return 0
