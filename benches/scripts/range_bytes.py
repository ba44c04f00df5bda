#!/usr/bin/env python3
"""The bytes that a van downloads when a tenth of the keys moves, or is deleted and then restored."""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path

KEYS = 200_000

Row = dict[str, object]


def cost(larch: str, base: list[Row], changes: list[Iterable[Row] | None]) -> int:
    """The van syncs after each change. `None` reverts the change before."""
    with tempfile.TemporaryDirectory() as scratch:
        depot, van, invite = (Path(scratch, name) for name in ("depot", "van", "invite"))

        def run(replica: Path, *words: str | Path, text: str = "") -> str:
            command = [larch, "-C", replica, *words]
            return subprocess.run(command, input=text, capture_output=True, text=True, check=True).stdout

        def commit(rows: Iterable[Row]) -> str:
            run(depot, "import", "-", "--format", "jsonl", text="\n".join(map(json.dumps, rows)))
            return str(json.loads(run(depot, "commit", "-m", "Edit", "--json"))["commit"])

        run(Path(scratch), "init", depot, "--name", "depot")
        last = commit(base)
        run(depot, "integrate")
        invite.write_text(run(depot, "invite", "van"))

        def visit(*words: str | Path) -> str:
            serve = larch, "-C", depot, "serve", "--listen", "127.0.0.1:0", "--json", "--log", "error"
            with subprocess.Popen(serve, stdout=subprocess.PIPE, text=True) as server:
                assert server.stdout
                try:
                    address = next(it["address"] for it in map(json.loads, server.stdout) if "address" in it)
                    return run(Path(scratch) if words[0] == "clone" else van, words[0], address, *words[1:])
                finally:
                    server.terminate()

        visit("clone", van, "--invite", invite)
        received = 0
        for rows in changes:
            if rows is None:
                run(depot, "revert", last)
            else:
                last = commit(rows)
            run(depot, "integrate")
            received += json.loads(visit("sync", "--json"))["received"]
            assert run(van, "root", "main") == run(depot, "root", "main")
            for replica in depot, van:
                run(replica, "gc")
        return received


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_rows", help="the example of that name in larch-workload")
    parser.add_argument("larch", nargs="+")
    given = parser.parse_args()
    lines = subprocess.check_output([given.model_rows, "scattered", str(KEYS)], text=True).splitlines()
    base: list[Row] = list(map(json.loads, lines))
    tenth = base[KEYS // 2 :][: KEYS // 10]
    gone: list[Row] = [{"key": row["key"], "delete": True} for row in tenth]

    def named(row: Row, key: str) -> Row:
        return {"key": key, "value": f"{key} {row['value']}"}

    keyed = [named(row, str(row["key"])) for row in base]
    cases: dict[str, tuple[list[Row], list[Iterable[Row] | None]]] = {
        "moved": (base, [gone + [{**row, "key": f"sold/{row['key']}"} for row in tenth]]),
        "moved, with keys in values": (keyed, [gone + [named(row, f"sold/{row['key']}") for row in tenth]]),
        "deleted, and reverted": (base, [gone, None]),
        "deleted, and imported again": (base, [gone, tenth]),
    }
    for name, (start, changes) in cases.items():
        print(f"| {name} |", *(f"{cost(larch, start, changes):,} |" for larch in given.larch))


if __name__ == "__main__":
    main()
