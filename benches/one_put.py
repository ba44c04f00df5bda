"""Times a run of `larch put` in several builds, which take turns, and checks what they saved.

    python benches/one_put.py DIR LARCH...

DIR must be empty. Each build gets a new replica, and one that has imported 200,000 rows.
"""

import statistics
import sys
import time
from pathlib import Path

from suite.programs import require, run

RUNS = 400


def replica(program: str, path: Path, rows: int) -> list[object]:
    """The start of a command on a new replica."""
    run(program, "init", path)
    if rows:
        file = path.with_suffix(".csv")
        file.write_text("id,area,use\n" + "".join(f"{n:08},{n * 7919 % 10007},farm\n" for n in range(rows)))
        run(program, "-C", path, "import", file, "--key", "id")
    return [program, "-C", path]


def main(scratch: Path, programs: list[str]) -> None:
    keys = [f"{turn * 499:08}" for turn in range(RUNS)]
    for rows in [0, 200_000]:
        commands = [replica(program, scratch / f"{rows}-{at}", rows) for at, program in enumerate(programs)]
        times: list[list[float]] = [[] for _ in commands]
        for key in keys:
            for command, own in zip(commands, times, strict=True):
                start = time.perf_counter()
                run(*command, "put", key, "resurveyed")
                own.append(time.perf_counter() - start)
        for command in commands:
            require(run(*command, "scan").count(b"resurveyed") == RUNS, "every value was saved")
        print(f"{rows} rows, median ms:", *(f"{statistics.median(own) * 1e3:.2f}" for own in times))


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
