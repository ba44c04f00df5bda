"""Plays forked histories on real programs. Exits with 1 unless every ending is the model's."""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

from checks.forks.histories import KNOWN, History, forked
from checks.forks.replay import replay
from checks.forks.yard import Programs


def main() -> int:
    parser = argparse.ArgumentParser("checks.forks", description=__doc__)
    parser.add_argument("--larch", type=Path, default=Path("target/release/larch"))
    parser.add_argument("--old", type=Path, help="Larch 0.2, for the other crew and the carrier to run")
    parser.add_argument(
        "--histories", type=int, default=20, help="how many random ones follow the known ones"
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--play", help="only this history, such as 'a put x; a image b; a put o'")
    parser.add_argument("--fields", type=int, choices=[1, 2], default=1, help="how many its record has")
    arguments = parser.parse_args()
    programs = Programs(arguments.larch.resolve(), (arguments.old or arguments.larch).resolve())
    if arguments.play:
        histories = [History(arguments.fields, arguments.play)]
    else:
        histories = [it for it, _ in KNOWN.values()] + [*islice(forked(arguments.seed), arguments.histories)]
    played = failed = 0
    with ThreadPoolExecutor(arguments.threads) as pool:
        results = pool.map(lambda history: replay(history, programs), histories)
        for history, (endings, wrong) in zip(histories, results, strict=True):
            played, failed = played + endings, failed + bool(wrong)
            if wrong:
                print(f"--fields {history.fields} --play '{history.text}'")
                print(f"    {len(wrong)} of {endings} endings: {wrong[0]}", flush=True)
    print(f"{failed} of {len(histories)} histories failed, in {played} endings")
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
