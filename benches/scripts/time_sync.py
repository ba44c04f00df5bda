#!/usr/bin/env python3
"""Times `larch sync` over loopback: one van sends a day and waits for the merge, and another learns it.

The depot has the first half of this process's cores, and the vans the second. Builds take turns.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from typing import IO

Figures = dict[str, float]

CORES = sorted(os.sched_getaffinity(0))
DEPOT_CORES, VAN_CORES = CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]


def start(cores: list[int], *command: str | Path) -> subprocess.Popen[str]:
    pinned = ["taskset", "-c", ",".join(map(str, cores)), *command]
    return subprocess.Popen(pinned, stdout=subprocess.PIPE, text=True)


def output(process: subprocess.Popen[str]) -> IO[str]:
    assert process.stdout is not None
    return process.stdout


def finish(process: subprocess.Popen[str]) -> tuple[str, Figures]:
    """What the process printed, and what it used."""
    said = output(process).read()
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise SystemExit(f"failed: {process.args!r}")
    return said, {"CPU s": usage.ru_utime + usage.ru_stime, "MiB": usage.ru_maxrss / 1024}


def run(*command: str | Path) -> tuple[str, Figures]:
    started = time.monotonic()
    said, used = finish(start(VAN_CORES, *command))
    return said, {"s": time.monotonic() - started, **used}


def one_day(larch: str, base: Path, work: Path, is_behind: bool) -> dict[str, Figures]:
    depot, sender, learner = work / "depot", work / "sender", work / "learner"
    shutil.copytree(base / "depot", depot)
    server = start(DEPOT_CORES, larch, "-C", depot, "serve", "--listen", "127.0.0.1:0", "--json")
    try:
        address = next(event["address"] for event in map(json.loads, output(server)) if "address" in event)
        for van in sender, learner:
            (work / "invite").write_text(run(larch, "-C", depot, "invite", van.name)[0])
            run(larch, "clone", address, van, "--invite", work / "invite", "--seed", depot)
        figures = {"import": run(larch, "-C", sender, "import", base / "day.jsonl")[1]}
        saved = run(larch, "-C", sender, "root")[0]
        if is_behind:
            for edit in ("put", "passing", "by"), ("delete", "passing"):
                run(larch, "-C", depot, *edit)
                run(larch, "-C", depot, "integrate")
        for label, van in ("send", sender), ("learn", learner):
            said, used = run(larch, "-C", van, "sync", address, "--json")
            synced = json.loads(said)
            figures[label] = {**used, "KB": (synced["sent"] + synced["received"]) / 1000}
            if run(larch, "-C", van, "root", "main")[0] != saved:
                raise SystemExit(f"{van} ended on the wrong root")
    finally:
        server.terminate()
    return {**figures, "depot": finish(server)[1]}


def brief(figure: float) -> str:
    return f"{figure:.0f}" if figure >= 100 else f"{figure:.3g}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--behind", action="store_true", help="mainline moves on before the day is sent")
    parser.add_argument("load_workload")
    parser.add_argument("scratch", type=Path, help="the loaded depot stays here, for the next time")
    for name in "kind", "keys", "edits":
        parser.add_argument(name)
    parser.add_argument("larch", nargs="+")
    given = parser.parse_args()

    base, work = given.scratch / f"{given.kind}-{given.keys}-{given.edits}", given.scratch / "work"
    if not (base / "day.jsonl").exists():
        base.mkdir(parents=True)
        day = run(given.load_workload, base / "depot", given.kind, given.keys, given.edits)[0]
        (base / "day.jsonl").write_text(day)

    results: dict[tuple[str, str], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for larch in given.larch * given.runs:
        try:
            for label, figures in one_day(larch, base, work, given.behind).items():
                for unit, figure in figures.items():
                    results[label, larch][unit].append(figure)
        finally:
            shutil.rmtree(work)
    for (label, larch), by_unit in sorted(results.items()):
        cells = (" ".join([*map(brief, sorted(runs)), unit]) for unit, runs in by_unit.items())
        print(f"{label:6} {larch}: " + " | ".join(cells))


if __name__ == "__main__":
    main()
