"""Measures Larch beside its peers, checks every answer, and prints tables."""

import argparse
import tempfile
from pathlib import Path

from . import replica, scale, shapes, wire
from .results import Results

SUITES = ["shapes", "writes", "wire", "cambridge", "replica", "scale", "scale-cli"]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("benches/run", description=__doc__)
    parser.add_argument(
        "suites", nargs="*", metavar="SUITE", help=f"{', '.join(SUITES)}; default: the first three"
    )
    parser.add_argument("--runs", type=int, default=3, help="of each timed suite; engines take turns")
    parser.add_argument("--keys", type=int, help="of replica and wire (5 million), or scale (100 million)")
    parser.add_argument("--at-once", type=int, default=1, help="how many shapes run side by side")
    parser.add_argument("--engines", nargs="+", choices=replica.ENGINES, default=replica.ENGINES)
    parser.add_argument("--shapes", nargs="+", choices=shapes.SHAPES, default=list(shapes.SHAPES))
    parser.add_argument("--cambridge", type=Path, help="the folder of cambridge-parcels-{2013,2014}.geojson")
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to measure")
    parser.add_argument("--save", type=Path, help="write every run's figures here, as JSON")
    options = parser.parse_args()
    if unknown := set(options.suites) - set(SUITES):
        parser.error(f"no such suite: {', '.join(unknown)}")
    if "cambridge" in options.suites and not options.cambridge:
        parser.error("that suite needs --cambridge FOLDER")
    return options


def run_once(suite: str, options: argparse.Namespace, scratch: Path, results: Results) -> None:
    keys = options.keys or (100_000_000 if suite.startswith("scale") else 5_000_000)
    if suite == "replica":
        replica.compare(results.table(suite), scratch, options.engines, keys)
    elif suite == "shapes":
        shapes.compare(results, scratch, options.engines, options.shapes, options.runs, options.at_once)
    elif suite == "writes":
        shapes.writes(results, scratch, options.engines, options.shapes)
    elif suite == "cambridge":
        shapes.real_parcels(results, scratch, options.engines, options.runs, options.cambridge)
    elif suite == "wire":
        wire.compare(results, scratch, keys, options.cambridge)
    elif suite == "scale":
        scale.through_the_library(results.table(suite), scratch, keys)
    else:
        scale.through_the_program(results.table(suite), scratch, keys)


def main() -> None:
    options, results = arguments(), Results()
    for suite in options.suites or SUITES[:3]:
        # Bytes do not depend on the machine's load, and two suites repeat their runs on data that they keep.
        for _ in range(1 if suite in ("wire", "shapes", "cambridge") else options.runs):
            with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
                run_once(suite, options, Path(scratch), results)
    if options.save:
        results.save(options.save)
    print(results.markdown())


if __name__ == "__main__":
    main()
