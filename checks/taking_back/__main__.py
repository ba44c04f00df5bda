"""Plays many stories, and shortens one of each kind that fails. Exits with 0 only if all pass."""

import argparse
import sys
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import replace

from checks.taking_back.player import PREAMBLE, play
from checks.taking_back.stories import Story, invent

MOST_REFUSED = 0.2


def simpler(story: Story, at: int) -> Iterator[Story]:
    step, before, after = story.steps[at], story.steps[:at], story.steps[at + 1 :]
    yield from (replace(story, steps=before[: len(before) - n] + after) for n in (7, 3, 0) if n <= at)
    fewer = [replace(step, edits=step.edits[:n] + step.edits[n + 1 :]) for n in range(len(step.edits))]
    lower = [replace(step, dice=(n, *step.dice[1:])) for n in range(step.dice[0])]
    for other in [replace(step, prefix=""), replace(step, apart=False), *lower, *fewer * (len(fewer) > 1)]:
        yield replace(story, steps=(*before, other, *after))


def shrink(story: Story, kind: str) -> list[str]:
    last = None
    while story != last:
        last, story = story, lone if play(lone := replace(story, depots=1))[0] == kind else story
        for at in reversed(range(len(story.steps))):
            with suppress(StopIteration, IndexError):
                while True:
                    story = next(it for it in simpler(story, at) if it != story and play(it)[0] == kind)
    return play(story)[1]


def share_refused(total: Counter[str]) -> float:
    """Of the decisions that spell out what is to go. A plain `reject` refuses to guess."""
    explicit = [it for it in total if not it.startswith(("vague", "refused", "plain", "accept"))]
    return sum(total["refused " + it] for it in explicit) / max(1, sum(total[it] for it in explicit))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--from", dest="first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=200, help="how many stories to play")
    parser.add_argument("--jobs", type=int, default=2, help="how many processes play them")
    options, total, failed = parser.parse_args(), Counter[str](), dict[str, list[tuple[int, int]]]()
    seeds = range(options.first, options.first + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, (kind, typed, counts) in zip(
            seeds, pool.map(play, map(invent, seeds), chunksize=5), strict=False
        ):
            total += counts
            failed.setdefault(kind, []).append((len(typed), seed))
        passed, kinds = len(failed.pop("", [])), sorted(failed)
        print(PREAMBLE * bool(kinds), flush=True)
        for kind, typed in zip(
            kinds, pool.map(shrink, [invent(min(failed[it])[1]) for it in kinds], kinds), strict=False
        ):
            print(
                f"## Rule {kind}: {len(failed[kind])}, such as {[it[1] for it in sorted(failed[kind])[:5]]}"
            )
            print(*typed, "", sep="\n", flush=True)
    verbs = sorted(it for it in total if it != "vague" and not it.startswith("refused"))
    print("Refused:", ", ".join(f"{total['refused ' + it]} of {total[it]} {it}" for it in verbs))
    print(f"For {total['vague']} commits, the dry run of a plain `reject` left it unclear which keys go.")
    share = share_refused(total)
    print(f"{passed} of {len(seeds)} stories passed; {share:.1%} of explicit decisions refused")
    return int(bool(kinds) or (share > MOST_REFUSED and len(seeds) >= 100))


if __name__ == "__main__":
    sys.exit(main())
