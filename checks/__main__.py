"""Runs the scenarios, and judges their records. Exits with 1 if a promise was broken."""

import argparse
import importlib.util
import os
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from checks.harness.clients import FACES
from checks.harness.stage import Options
from checks.run import play, report
from checks.scenarios import CORES_FOR_A_TURMOIL, CROWDED, ONLY_BY_NAME, SCENARIOS, TURMOILS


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
    kept: list[bool] = []
    for group, at_once in (
        ([name for name in names if name not in (*CROWDED, *TURMOILS)], len(names)),
        ([name for name in names if name in TURMOILS], len(os.sched_getaffinity(0)) // CORES_FOR_A_TURMOIL),
    ):
        with ProcessPoolExecutor(max(1, at_once), max_tasks_per_child=1) as pool:
            together = [pool.submit(play, name, directory / name, options) for name in group]
            kept += [run.result() for run in together]
    kept += [play(name, directory / name, options) for name in names if name in CROWDED]
    if not all(kept):
        print(f"Seed {options.seed} broke a promise. The evidence is in {directory}")
        return 1
    if not arguments.keep:
        shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
