"""Runs the scenarios, and judges their records. Exits with 1 if a promise was broken."""

import argparse
import importlib.util
import os
import shutil
import sys
import tempfile
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from pathlib import Path

from checks.harness.clients import FACES
from checks.harness.stage import Options
from checks.run import play, report
from checks.scenarios import ONLY_BY_NAME, SCENARIOS, cores_for


def _play_side_by_side(names: Sequence[str], directory: Path, options: Options) -> list[bool]:
    """Starts each scenario as soon as it has the cores, the largest first."""
    cores = len(os.sched_getaffinity(0))
    runs: dict[Future[bool], float] = {}
    with ProcessPoolExecutor(len(names), max_tasks_per_child=1) as pool:
        for name in sorted(names, key=cores_for, reverse=True):
            while (busy := [run for run in runs if not run.done()]) and (
                sum(runs[run] for run in busy) + cores_for(name) > cores
            ):
                wait(busy, return_when=FIRST_COMPLETED)
            runs[pool.submit(play, name, directory / name, options)] = cores_for(name)
    return [run.result() for run in runs]


def main() -> int:
    parser = argparse.ArgumentParser("python -m checks", description=__doc__)
    parser.add_argument(
        "scenarios",
        nargs="*",
        help=f"any of {', '.join(SCENARIOS)}; by default all but {', '.join(ONLY_BY_NAME)}",
    )
    parser.add_argument(
        "--seed", type=int, default=1, help="fixes the workloads and the faults, but not their timing"
    )
    parser.add_argument("--seconds", type=float, default=10, help="the least time for which faults go on")
    parser.add_argument("--larch", type=Path, default=Path(__file__).parent.parent / "target/release/larch")
    parser.add_argument("--faces", default=",".join(FACES), help="the clients to use (default: %(default)s)")
    parser.add_argument("--vans", type=int, default=Options.vans, help="in many-vans (default: %(default)s)")
    parser.add_argument("--keep", type=Path, help="a new directory for the records, logs and replicas")
    parser.add_argument(
        "--judge", type=Path, metavar="RECORD", help="only judge an earlier run's record.jsonl"
    )
    arguments = parser.parse_args()
    if arguments.judge:
        return 0 if report(str(arguments.judge), arguments.judge) else 1
    options = Options(
        arguments.larch.resolve(),
        arguments.seed,
        arguments.seconds,
        arguments.faces.split(","),
        arguments.vans,
    )
    if unknown := (set(arguments.scenarios) - set(SCENARIOS)) | (set(options.faces) - set(FACES)):
        parser.error(f"no such scenario or face: {', '.join(unknown)}")
    if not options.program.exists():
        parser.error(f"{options.program} is missing: run `cargo build --release -p larchdb`")
    if "python" in options.faces and not importlib.util.find_spec("larchdb"):
        parser.error("the Python package is missing: run `pip install .`")
    directory = (arguments.keep or Path(tempfile.mkdtemp(prefix="larch-checks-"))).resolve()
    names = arguments.scenarios or [name for name in SCENARIOS if name not in ONLY_BY_NAME]
    if not all(_play_side_by_side(names, directory, options)):
        print(f"Seed {options.seed} broke a promise. The evidence is in {directory}")
        return 1
    if not arguments.keep:
        shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
