"""Runs Larch under strace. Exits with 1 if it relies on anything that is not yet durable."""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from checks.sync_order.rules import Checker
from checks.sync_order.scenes import PRELUDE, SCENES
from checks.sync_order.trace import STRACE, parse


def holds(scene: str, programs: dict[str, str]) -> bool:
    with tempfile.TemporaryDirectory() as scratch:
        root, trace = Path(scratch).resolve() / "scene", Path(scratch) / "trace"
        root.mkdir()
        subprocess.run(
            [*STRACE, "-o", trace, "bash", "-c", PRELUDE + SCENES[scene]],
            cwd=root,
            env=os.environ | programs,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            check=True,
        )
        checker = Checker(parse(trace), str(root))
    counts = ", ".join(f"{count} {what}" for what, count in sorted(checker.counts.items()))
    print(f"{scene}: {'FAIL' if checker.faults else 'ok'} ({counts})")
    for (rule, command, path, what), count in sorted(checker.faults.items()):
        print(f"  {rule}: `{command}`: {path}: {what} ({count})")
    return checker.counts["commits"] > 0 and not checker.faults


def main() -> int:
    parser = argparse.ArgumentParser("python -m checks.sync_order", description=__doc__)
    parser.add_argument("scenes", nargs="*", help=f"any of {', '.join(SCENES)}; by default all")
    parser.add_argument("--larch", type=Path, default=Path(__file__).parents[2] / "target/release/larch")
    parser.add_argument("--old", type=Path, help="an earlier release, without which `upgrade` is left out")
    arguments = parser.parse_args()
    programs = {"LARCH": arguments.larch, "OLD_LARCH": arguments.old}
    paths = {name: str(path.resolve()) for name, path in programs.items() if path}
    scenes = arguments.scenes or [scene for scene in SCENES if scene != "upgrade" or arguments.old]
    if unknown := set(scenes) - set(SCENES):
        parser.error(f"no such scene: {', '.join(unknown)}")
    verdicts = [holds(scene, paths) for scene in scenes]
    return int(not all(verdicts))


if __name__ == "__main__":
    sys.exit(main())
