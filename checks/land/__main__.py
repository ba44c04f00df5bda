"""Plays many stories, and prints the shortest of each kind that breaks a rule."""

import argparse
import os
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

from checks.land.play import play, shrink
from checks.land.stories import invent


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("from", 0), ("seeds", 200), ("jobs", 3), ("examples", 1)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument(
        "--without",
        default="",
        help="verbs, gpkg, geojson, by-field, outlines, bare, all, own or fresh, with commas",
    )
    parser.add_argument("--vans-resolve", action="store_true", help="and the office only if they refuse")
    args = vars(parser.parse_args())
    if not os.access(os.environ.get("LARCH", ""), os.X_OK):
        parser.error("set LARCH to the program")
    stories = {
        seed: invent(seed, args["without"].split(","))._replace(vans_resolve=args["vans_resolve"])
        for seed in range(args["from"], args["from"] + args["seeds"])
    }
    total, classes = Counter[str](), defaultdict[str, list[int]](list)
    with ProcessPoolExecutor(args["jobs"]) as pool:
        for seed, outcome in zip(stories, pool.map(play, stories.values()), strict=True):
            total += outcome.counts + Counter(failed=outcome.breach[:1].isdigit())
            classes[outcome.breach].append(seed)
        shortest = {
            name: sorted(seeds, key=lambda it: len(stories[it].steps))[: args["examples"]]
            for name, seeds in classes.items()
        }
        texts = {
            seed: pool.submit(shrink, stories[seed], name)
            for name in classes
            if name
            for seed in shortest[name]
        }
        for name in sorted(filter(None, classes)):
            print(
                f"\n{name}: {len(classes[name])} stories",
                *(f"\n  Seed {it}. {texts[it].result()}" for it in shortest[name]),
                flush=True,
            )
    refused, needless = (
        total["refusals"] / max(total["commands"], 1),
        total["needless"] / max(total["peaceful"], 1),
    )
    print(
        f"\n{total['failed']} of {len(stories)} stories broke the rule; "
        f"{refused:.1%} of {total['commands']} commands refused or warned; "
        f"{needless:.1%} of {total['peaceful']} stories with no rival work had a conflict; "
        f"{total['twins']} compared in both orders"
    )
    return int(total["failed"] > 0 or refused > 0.1 or needless > 0.02)


if __name__ == "__main__":
    sys.exit(main())
