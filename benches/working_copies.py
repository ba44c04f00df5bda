"""Times working copies, and GeoPackage imports and exports, against ogr2ogr.

python benches/working_copies.py LARCH SCRATCH_FOLDER [FEATURES] [ROUNDS]
"""

import json
import math
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

EDITS = 100


def parcel(number: int, chance: random.Random) -> str:
    x, y, corners = -72 + number % 1000 / 1000, 42 + number // 1000 / 1000, chance.randint(4, 12)
    angles = [2 * math.pi * (corner + chance.random() / 2) / corners for corner in range(corners)]
    ring = [[round(x + math.cos(angle) / 2500, 6), round(y + math.sin(angle) / 2500, 6)] for angle in angles]
    district, lot = divmod(number, 1000)
    fields = {
        "ML": f"{district}-{lot}",
        "MAP": str(district),
        "LOT": str(lot),
        "area": chance.randrange(9999) / 8,
    }
    fields |= {"owner": f"{chance.getrandbits(64):x}", "year": chance.randint(1900, 2026)}
    geometry = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
    return json.dumps({"type": "Feature", "properties": fields, "geometry": geometry}) + "\n"


def measure(larch: Path, folder: Path, features: int = 1_000_000, rounds: int = 3) -> None:
    seconds = defaultdict[str, list[float]](list)

    def run(*command: object, timed: str = "") -> str:
        start = time.monotonic()
        done = subprocess.run(
            list(map(str, command)), cwd=folder, check=True, stdout=subprocess.PIPE, text=True
        )
        if timed:
            seconds[timed].append(round(time.monotonic() - start, 3))
            print(timed, seconds[timed], flush=True)
        return done.stdout

    chance = random.Random(1)
    with (folder / "in.geojsonl").open("w") as file:
        file.writelines(parcel(number, chance) for number in range(features))
    run(larch, "init", "depot", "--name=depot")
    depot = (larch, "--json", "-C", "depot")
    run(*depot, "import", "in.geojsonl", "--key=ML")
    run(*depot, "integrate")
    for turn in range(rounds):
        run(*depot, "checkout", "work.gpkg", timed="checkout")
        edit = f"UPDATE work SET owner = 'Omar' WHERE fid % {features // EDITS} = {turn}"
        run("ogrinfo", "work.gpkg", "-sql", edit)
        assert (
            json.loads(run(*depot, "checkin", "work.gpkg", timed=f"checkin of {EDITS}"))["changed"] == EDITS
        )
        run("ogrinfo", "work.gpkg", "-sql", "DROP TRIGGER larch_update")
        assert (
            json.loads(run(*depot, "checkin", "work.gpkg", timed="checkin with no triggers"))["changed"] == 0
        )
        run(*depot, "export", "-o", "out.gpkg", timed="export")
        run(larch, "init", "fresh", "--name=fresh")
        imported = run(larch, "--json", "-C", "fresh", "import", "out.gpkg", "--key=ML", timed="import")
        assert json.loads(imported)["added"] == features
        run("ogr2ogr", "copy.gpkg", "out.gpkg", timed="ogr2ogr from a GeoPackage")
        run("ogr2ogr", "converted.gpkg", "in.geojsonl", timed="ogr2ogr from GeoJSON")
        run("ogr2ogr", "out.geojsonl", "out.gpkg", timed="ogr2ogr to GeoJSON")
        shutil.rmtree(folder / "fresh")
        for made in [*folder.glob("*.gpkg"), folder / "out.geojsonl"]:
            print(made.name, made.stat().st_size // 10**6, "MB")
            made.unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as scratch:
        measure(Path(sys.argv[1]).resolve(), Path(scratch), *map(int, sys.argv[3:]))
