"""Sends exports through GDAL, geopandas and LibreOffice, and checks that only real edits come back.

    python real_programs.py LARCH [PARCELS.geojson]

It needs `ogr2ogr`, `soffice` and the `geopandas` package. Parcels have their id in `ML`, and a text field
`MAP`. Those whose ids start with `106-` are the district that is edited. Without a file it makes up a few.
Each file is imported on the van that exported it, and on a depot.
"""

import csv
import itertools
import json
import random
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

DISTRICT = "106-"
NEW_ID = DISTRICT + "9999"
STEP = 0.000001

Feature = dict[str, Any]


def run(*command: str | Path) -> str:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, f"{command}: {done.stderr}"
    return done.stdout


def gdal(*names: str) -> Callable[[Path], Path]:
    def convert(file: Path) -> Path:
        for name in names:
            options = ["-lco", "GEOMETRY=AS_WKT"] if name.endswith(".csv") else []
            run("ogr2ogr", *options, file.with_name(name), file)
            file = file.with_name(name)
        return file

    return convert


def geopandas(file: Path) -> Path:
    script = (
        "import sys, geopandas; geopandas.read_file(sys.argv[1], on_invalid='ignore').to_file(sys.argv[2])"
    )
    run(sys.executable, "-c", script, file, file.with_name("saved.geojson"))
    return file.with_name("saved.geojson")


def calc(file: Path) -> Path:
    office = ["soffice", f"-env:UserInstallation={(file.parents[1] / 'profile').as_uri()}", "--headless"]
    run(*office, "--infilter=CSV:44,34,76,1,,1033", "--convert-to", "ods", "--outdir", file.parent, file)
    as_csv = "csv:Text - txt - csv (StarCalc):44,34,76"
    run(*office, "--convert-to", as_csv, "--outdir", file.parent / "calc", file.with_suffix(".ods"))
    return (file.parent / "calc" / file.name).rename(file.with_name("saved.csv"))


ROUTES = {
    "ogr2ogr, GeoJSON": ("geojson", gdal("saved.geojson")),
    "ogr2ogr, CSV": ("geojson", gdal("saved.csv")),
    "ogr2ogr, GeoPackage": ("geojson", gdal("work.gpkg", "saved.geojson")),
    "ogr2ogr, GeoPackage and CSV": ("geojson", gdal("work.gpkg", "saved.csv")),
    "geopandas": ("geojson", geopandas),
    "LibreOffice": ("csv", calc),
}


def made_up_parcels() -> list[Feature]:
    draw = random.Random(1)
    sometimes: dict[str, list[Any]] = {
        "area": [3, 1250.5, 0.1 + 0.2, 1e-7],
        "fenced": [True, False],
        "floors": [0, 2, None],
        "note": ["=1+1", "+4416", "-05", "@gate", 'Mühle, "old"', "two\nlines", ""],
        "owners": [["Ines"], ["Omar", "Wen"]],
        "seen": ["2024-03-04T05:06:07Z", "2024-11-30T23:00:00.250Z"],
        "sold": ["2007-06-06", "1999-12-31"],
        "zip": ["02138", "12345"],
    }
    ids = [f"{DISTRICT}{lot}" for lot in range(40)] + ["007", "7", "267E-17", "1-2", "1.10"]
    parcels = []
    for number, parcel in enumerate(ids):
        digits = 6 if number % 2 else 15
        corners = [
            [round(draw.uniform(-72, -71), digits), round(draw.uniform(0, 43), digits)] for _ in range(4)
        ]
        properties = {name: draw.choice(values) for name, values in sometimes.items() if draw.random() < 0.7}
        geometry = {"type": "Polygon", "coordinates": [[*corners, corners[0]]]}
        properties |= {"ML": parcel, "MAP": parcel[:3]}
        parcels.append({"type": "Feature", "id": number + 1, "properties": properties, "geometry": geometry})
    return parcels


def move_a_vertex(geometry: Feature) -> None:
    ring = geometry["coordinates"]
    while isinstance(ring[0][0], list):
        ring = ring[0]
    ring[1][0] = round(ring[1][0] + STEP, 6)


def new_parcel(like: Feature) -> Feature:
    geometry = {
        "type": "Polygon",
        "coordinates": [[[-71.5, 42.5], [-71.25, 42.5], [-71.5, 42.75], [-71.5, 42.5]]],
    }
    return {"type": "Feature", "properties": like["properties"] | {"ML": NEW_ID}, "geometry": geometry}


def edit(file: Path) -> None:
    """Changes an attribute of the first parcel, moves a vertex of the second, and adds a parcel."""
    if file.suffix == ".geojson":
        collection = json.loads(file.read_text())
        features = collection["features"]
        features[0]["properties"]["MAP"] = "edited"
        move_a_vertex(features[1]["geometry"])
        features.append(new_parcel(features[0]))
        file.write_text(json.dumps(collection))
        return
    with file.open(newline="") as table:
        rows = list(csv.DictReader(table))
    rows[0]["MAP"] = "edited"
    geometry = json.loads(rows[1]["geometry"])
    move_a_vertex(geometry)
    rows[1]["geometry"] = json.dumps(geometry)
    rows.append(rows[0] | {"ML": NEW_ID, "geometry": json.dumps(new_parcel({"properties": {}})["geometry"])})
    with file.open("w", newline="") as table:
        writer = csv.DictWriter(table, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


class Fleet:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.folder, self.address = program, folder, ""

    def __call__(self, replica: str, *arguments: str | Path) -> list[Any]:
        lines = run(self.program, "-C", self.folder / replica, "--json", *arguments).splitlines()
        return [json.loads(line) for line in lines]

    def district(self) -> dict[str, Feature]:
        return {row["key"]: json.loads(row["value"]) for row in self("depot", "scan", "--prefix", DISTRICT)}

    def sync(self, *vans: str) -> None:
        for van in vans:
            self(van, "sync", self.address)


@contextmanager
def fleet(program: str, folder: Path, parcels: Path) -> Iterator[Fleet]:
    larch = Fleet(program, folder)
    larch("depot", "init", "--name", "depot")
    larch("depot", "import", parcels, "--key", "ML", "--keep", "first", "--skip-missing")
    serve = [program, "-C", str(folder / "depot"), "--json", "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(serve, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert server.stdout
            events = (json.loads(line) for line in server.stdout)
            larch.address = next(event["address"] for event in events if event["event"] == "listening")
            for van in ["van-1", "van-2"]:
                (folder / "invitation").write_text(run(program, "-C", folder / "depot", "invite", van))
                larch(van, "clone", larch.address, "--invite", folder / "invitation")
            yield larch
        finally:
            server.terminate()


def round_trip(
    larch: Fleet, route: str, importer: str, folder: Path, *keys: str, meanwhile: Callable[[Path], None]
) -> list[int]:
    extension, convert = ROUTES[route]
    folder.mkdir()
    file = folder / f"out.{extension}"
    larch("van-1", "export", "-o", file, *keys)
    meanwhile(file)
    [report] = larch(importer, "import", convert(file), "--key", "ML")
    return [report[name] for name in ["added", "changed", "deleted", "unchanged"]]


def check(larch: Fleet, route: str, importer: str) -> None:
    unedited = round_trip(larch, route, importer, larch.folder / "unedited", meanwhile=lambda _: None)
    assert unedited[:3] == [0, 0, 0], f"{route}: {unedited}\n{larch(importer, 'diff')[:3]}"

    expected = larch.district()
    first, second, third, fourth, *_ = expected

    def both_crews_edit(file: Path) -> None:
        edit(file)
        for key in [second, third]:
            expected[key]["properties"]["MAP"] = "by the other crew"
            larch("van-2", "put", key, json.dumps(expected[key]))
        larch("van-2", "delete", fourth)
        larch.sync("van-2", "van-1")

    edited = round_trip(
        larch, route, importer, larch.folder / "edited", "--prefix", DISTRICT, meanwhile=both_crews_edit
    )
    larch.sync("van-1")
    del expected[fourth]
    expected[first]["properties"]["MAP"] = "edited"
    move_a_vertex(expected[second]["geometry"])
    found = larch.district()
    added, wanted = found.pop(NEW_ID), new_parcel(expected[first])
    assert (added["geometry"], added["properties"]["MAP"]) == (wanted["geometry"], "edited"), (
        f"{route}: {added}"
    )
    assert found == expected, (
        f"{route}: {[(found.get(key), it) for key, it in expected.items() if found.get(key) != it]}"
    )
    assert edited[:3] == [1, 2, 0] and not larch("depot", "conflicts"), f"{route}: {edited}"
    print(f"{route}, on {importer}: added, changed, deleted, unchanged: {unedited} unedited, {edited} edited")


def main(program: str, given: str | None = None) -> None:
    for route, importer in itertools.product(ROUTES, ["van-1", "depot"]):
        with tempfile.TemporaryDirectory() as name:
            parcels = Path(given) if given else Path(name) / "parcels.geojson"
            if not given:
                parcels.write_text(json.dumps({"type": "FeatureCollection", "features": made_up_parcels()}))
            with fleet(program, Path(name), parcels) as larch:
                check(larch, route, importer)


if __name__ == "__main__":
    main(*sys.argv[1:])
