#!/usr/bin/env python3
"""Lot 15 is a piece of an earlier split. One crew deletes it, and another splits it into 20 and 15.
A van keeps the deletion, and then the lineage without the second split.

Right: lot 15 is gone, as on a depot. Or it is in conflict, or the van refuses.
Larch: the whole lot is back, with no conflict or note.

With CONTROL=1 a depot makes the same choices.
"""

import json

from checks.open_bugs.lib import CONTROL, NOT_SET_UP, Server, end, must, run


def save(replica: str, words: list[str], lots: dict[str, tuple[int, int]]) -> None:
    features = [
        {
            "type": "Feature",
            "properties": {"lot": lot},
            "geometry": {
                "type": "Polygon",
                "coordinates": [[[west, 0], [east, 0], [east, 1], [west, 1], [west, 0]]],
            },
        }
        for lot, (west, east) in lots.items()
    ]
    text = json.dumps({"type": "FeatureCollection", "features": features})
    must(replica, *words, "-", "--format", "geojson", "--key", "lot", stdin=text)


must("depot", "init")
save("depot", ["import"], {"11": (0, 6)})
must("depot", "commit")
save("depot", ["supersede", "11", "--with"], {"14": (0, 2), "15": (2, 6)})
must("depot", "commit")
depot = Server("depot")
depot.clone("van-1")
depot.clone("van-2")
must("van-1", "delete", "15")
save("van-2", ["supersede", "15", "--with"], {"20": (2, 5), "15": (5, 6)})
for van in ("van-1", "van-2", "van-1"):
    must(van, "sync", depot.address)
chooser = "depot" if CONTROL else "van-1"
if run(chooser, "resolve", "15", "--author", "van-1").returncode:
    end(0, "the van refuses")
sides = [line for line in must(chooser, "conflicts").splitlines() if line.strip().startswith("side")]
unsplit = [number for number, line in enumerate(sides, 1) if "was split" not in line]
if len(unsplit) != 1:
    end(NOT_SET_UP, str(sides))
done = run(chooser, "resolve", "15", "--side", str(unsplit[0]))
must("van-1", "sync", depot.address)
lot = run("depot", "get", "15").stdout
end(
    int(bool(lot) and not must("depot", "--json", "conflicts")),
    f"resolve said {done.stderr!r}; lot 15 is {lot!r}",
)
