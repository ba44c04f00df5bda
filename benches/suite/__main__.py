"""Measures Larch beside its peers, checks every answer, and prints tables."""

import argparse
import tempfile
from pathlib import Path

from . import replica, scale, wire
from .results import Results

SUITES = ["replica", "small", "wire", "scale", "scale-cli"]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("benches/run", description=__doc__)
    parser.add_argument(
        "suites", nargs="*", metavar="SUITE", help=f"{', '.join(SUITES)}; default: the first three"
    )
    parser.add_argument("--runs", type=int, default=3, help="of each timed suite; engines take turns")
    parser.add_argument("--keys", type=int, help="default: 5 million, or 100 million for the scale suites")
    parser.add_argument("--engines", nargs="+", choices=replica.ENGINES, default=replica.ENGINES)
    parser.add_argument("--cambridge", type=Path, help="the folder of cambridge-parcels-{2013,2014}.geojson")
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to measure")
    parser.add_argument("--save", type=Path, help="write every run's figures here, as JSON")
    options = parser.parse_args()
    if unknown := set(options.suites) - set(SUITES):
        parser.error(f"no such suite: {', '.join(unknown)}")
    return options


def run_once(suite: str, options: argparse.Namespace, scratch: Path, results: Results) -> None:
    keys = options.keys or (100_000_000 if suite.startswith("scale") else 5_000_000)
    if suite == "replica":
        replica.compare(results.table(suite), scratch, options.engines, keys)
    elif suite == "small":
        replica.compare(results.table(suite), scratch, options.engines, 10_000)
    elif suite == "wire":
        wire.compare(results, scratch, keys, options.cambridge)
    elif suite == "scale":
        scale.through_the_library(results.table(suite), scratch, keys)
    else:
        scale.through_the_program(results.table(suite), scratch, keys)


def main() -> None:
    options, results = arguments(), Results()
    for suite in options.suites or SUITES[:3]:
        # Bytes do not depend on the machine's load.
        for _ in range(1 if suite == "wire" else options.runs):
            with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
                run_once(suite, options, Path(scratch), results)
    if options.save:
        results.save(options.save)
    print(results.markdown())


if __name__ == "__main__":
    main()
