#!/usr/bin/env python3
"""L2396. In Larch 0.4, two vans split lots 11 and 12, and each numbered a piece 21. After the upgrade the
office resolves 21.
Right: the losing lot comes back, or Larch refuses, or says what is lost.
Larch: half of lot 12 is under no key, with no conflict or note.
With CONTROL=1 this program does it all. $LARCH_04 is Larch 0.4.0."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from checks.open_bugs.lib import CONTROL, LARCH, end, must, program, run


def parcel(lot: str, west: float, east: float, owner: str = "Ola") -> dict[str, object]:
    ring = [[west, 0], [east, 0], [east, 1], [west, 1], [west, 0]]
    outline = {"type": "Polygon", "coordinates": [ring]}
    return {"type": "Feature", "properties": {"lot": lot, "owner": owner}, "geometry": outline}


def save(replica: str, words: list[str], *lots: dict[str, object], larch: str = LARCH) -> None:
    text = json.dumps({"type": "FeatureCollection", "features": lots})
    must(replica, *words, "-", "--format", "geojson", "--key", "lot", stdin=text, larch=larch)


def keys(replica: str, command: str) -> list[str]:
    return [json.loads(line)["key"] for line in must(replica, "--json", command).splitlines()]


@contextmanager
def serving(replica: str, larch: str) -> Iterator[str]:
    line = [larch, "-C", replica, "--json", "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            yield next(json.loads(it)["address"] for it in process.stdout or [] if '"listening"' in it)
        finally:
            process.terminate()


old = LARCH if CONTROL else program("LARCH_04")
must("depot", "init", larch=old)
save("depot", ["import"], parcel("11", 0, 4), parcel("12", 4, 8), larch=old)
must("depot", "commit", larch=old)
with serving("depot", old) as address:
    must(
        "van-1",
        "clone",
        address,
        "--invite",
        "-",
        stdin=must("depot", "invite", "van-1", larch=old),
        larch=old,
    )
    must(
        "van-2",
        "clone",
        address,
        "--invite",
        "-",
        stdin=must("depot", "invite", "van-2", larch=old),
        larch=old,
    )
    save("van-1", ["supersede", "11", "--with"], parcel("21", 0, 2), parcel("22", 2, 4), larch=old)
    save("van-2", ["supersede", "12", "--with"], parcel("21", 4, 6), parcel("23", 6, 8), larch=old)
    must("van-1", "sync", address, larch=old)
    must("van-2", "sync", address, larch=old)
done = run("depot", "resolve", "21", "--author", "van-1")
if "12" not in keys("depot", "scan") and not keys("depot", "conflicts") and not done.stderr:
    end(1, f"half of 12 is under no key, with no conflict; verify says: {run('depot', 'verify').stderr!r}")
end(0, "no land is lost without a word")
