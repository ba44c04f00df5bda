"""Plays one scenario, and reports on its record."""

from collections import Counter
from pathlib import Path

from checks.harness.stage import Options, Stage
from checks.record import load
from checks.rules import EXPECTED_TO_FAIL, judge
from checks.rules.common import of_kind
from checks.rules.lineage import Lineage
from checks.scenarios import SCENARIOS

BREACHES_SHOWN = 6
EVENTS_SHOWN = 40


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
    known = {f"{rule} (a known issue)": found for rule, found in judge(record, EXPECTED_TO_FAIL).items()}
    for rule, found in (breaches | known).items():
        lines.append(f"  {rule}: {len(found)} breaches")
        for breach in found[:BREACHES_SHOWN]:
            lines.append(f"    {breach}")
        # A breach about one key starts with its name. This report may be all that is left of the run.
        lines += [f"      {event}" for event in Lineage(record).story_of(found[0].split()[0])[:EVENTS_SHOWN]]
    print("\n".join(lines), flush=True)
    return not breaches


def play(name: str, directory: Path, options: Options) -> bool:
    stage = Stage(directory, options)
    try:
        stage.start(lambda: SCENARIOS[name](stage)).join()
    finally:
        stage.close()
    return report(name, directory / "record.jsonl")
