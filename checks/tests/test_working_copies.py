"""GeoPackages are edited with real GDAL and geopandas, and only the edits arrive.

`$PARCELS` may name a GeoJSON file of real parcels, with their id in `ML` and the text fields `MAP` and `LOT`.
"""

import contextlib
import itertools
import json
import os
import sqlite3
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import geopandas
import larchdb
import pytest
import shapely

DISTRICT = "106-"
NEW = DISTRICT + "9999"
TRIANGLE = "POLYGON ((-71.1 42.3, -71.09 42.3, -71.09 42.31, -71.1 42.3))"


def run(*command: object) -> str:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=600)
    assert done.returncode == 0 and "ERROR" not in done.stderr, f"{command}: {done.stdout} {done.stderr}"
    return done.stdout


def made_up_parcels() -> str:
    def parcel(district: int, lot: int) -> object:
        x, y = -71.1 + lot / 977, 42.3 + district / 991
        ring = [[x, y], [x + 0.001, y], [x + 0.001, y + 0.001], [x, y + 0.001], [x, y]]
        sparse = {"day": "2007-06-14", "year": lot, "listed": lot % 2 == 0, "tags": ["a", 1], "note": ""}
        fields = {"ML": f"{district}-{lot}", "MAP": f"0{district}", "LOT": str(lot), "area": lot / 7}
        geometry = {"type": "Polygon", "coordinates": [ring[:-1] if lot == 9 else ring]}
        return {"type": "Feature", "properties": fields | (sparse if lot % 3 else {}), "geometry": geometry}

    return "\n".join(json.dumps(parcel(district, lot)) for district in (105, 106) for lot in range(60))


@dataclass
class Fleet:
    program: Path
    folder: Path
    address: str = ""
    url: str = ""
    notes: list[str] = field(default_factory=list)

    @property
    def file(self) -> Path:
        return self.folder / "work.gpkg"

    def larch(self, replica: str, *words: object) -> list[Any]:
        lines = run(self.program, "--json", "-C", self.folder / replica, *words).splitlines()
        return [json.loads(line) for line in lines]

    def values(self, replica: str) -> dict[str, str]:
        return {row["key"]: row["value"] for row in self.larch(replica, "scan")}

    def sync(self, *vans: str) -> None:
        for van in vans:
            self.larch(van, "sync", self.address)

    def fetch(self, path: str, body: bytes | None = None) -> dict[str, int]:
        """Puts the depot's answer in the file, and returns its counts."""
        token = run(self.program, "-C", self.folder / "depot", "token").strip()
        request = urllib.request.Request(f"{self.url}/v1/{path}", body, {"Authorization": f"Bearer {token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            self.file.write_bytes(reply.read())
            self.notes = json.loads(reply.headers.get("Larch-Notes", "[]"))
            return dict(json.loads(reply.headers.get("Larch-Counts", "{}")))

    def checkin(self, replica: str = "van-1", *options: str) -> list[int]:
        done = self.larch(replica, "checkin", self.file, *options)[0]
        return [done[count] for count in ("added", "changed", "deleted", "joined", "refreshed")]


@pytest.fixture
def fleet(program: Path, tmp_path: Path) -> Iterator[Fleet]:
    fleet, made_up = Fleet(program, tmp_path), tmp_path / "parcels.geojsonl"
    made_up.write_text(made_up_parcels())
    run(program, "init", tmp_path / "depot", "--name", "depot")
    fleet.larch(
        "depot", "import", os.environ.get("PARCELS", made_up), "--key=ML", "--keep=last", "--skip-missing"
    )
    serve = [str(program), "--json", "serve", "--listen=127.0.0.1:0", "--http=127.0.0.1:0"]
    with subprocess.Popen(serve, cwd=tmp_path / "depot", stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout
            while not (fleet.address and fleet.url):
                event = json.loads(server.stdout.readline())
                fleet.address = event["address"] if event["event"] == "listening" else fleet.address
                fleet.url = event.get("url", fleet.url).rstrip("/")
            for van in ("van-1", "van-2"):
                (tmp_path / "invitation").write_text(run(program, "-C", tmp_path / "depot", "invite", van))
                run(program, "clone", fleet.address, tmp_path / van, "--invite", tmp_path / "invitation")
            yield fleet
        finally:
            server.kill()


def sql(file: Path, statement: str) -> None:
    run("ogrinfo", file, "-sql", statement)


def validate(file: Path) -> None:
    run("/usr/bin/python3", "-m", "osgeo_utils.samples.validate_gpkg", "--extra", file)
    assert "= 1" in run("ogrinfo", "-ro", file, "-sql", "SELECT HasSpatialIndex('work', 'geom')")
    frame = geopandas.read_file(file, layer="work")
    box = frame.geometry[len(frame) - 1].buffer(0.0005).bounds
    found = geopandas.read_file(file, layer="work", bbox=box)
    assert set(found.ML) == set(frame[frame.intersects(shapely.box(*box))].ML)


def with_a_vertex_moved(polygon: shapely.Polygon) -> shapely.Polygon:
    ring = list(polygon.exterior.coords)
    ring[1] = (round(ring[1][0] + 0.00001, 6), ring[1][1])
    return shapely.Polygon(ring, polygon.interiors)


def edit_with_gdal(file: Path, changed: str, moved: str, deleted: str) -> None:
    outline = with_a_vertex_moved(geopandas.read_file(file, where=f"ML = '{moved}'").geometry[0])
    sql(file, f"UPDATE work SET MAP = 'edited' WHERE ML = '{changed}'")
    sql(file, f"UPDATE work SET geom = AsGPB(GeomFromWKB(x'{outline.wkb_hex}', 4326)) WHERE ML = '{moved}'")
    sql(file, f"DELETE FROM work WHERE ML = '{deleted}'")
    file.with_name("new.csv").write_text(f'ML,WKT\n{NEW},"{TRIANGLE}"\n')
    run("ogr2ogr", "-append", "-nln", "work", file, file.with_name("new.csv"))


def edit_with_geopandas(file: Path, changed: str, moved: str, deleted: str) -> None:
    frame = geopandas.read_file(file)
    crs = frame.crs
    frame.loc[frame.ML.eq(changed), "MAP"] = "edited"
    frame.loc[frame.ML.eq(moved), "geometry"] = frame[frame.ML.eq(moved)].geometry.map(with_a_vertex_moved)
    frame.loc[len(frame), ["ML", "geometry"]] = [NEW, shapely.from_wkt(TRIANGLE)]
    frame[frame.ML.ne(deleted)].set_crs(crs).to_file(file)


def edit_a_converted_copy(file: Path, changed: str, moved: str, deleted: str) -> None:
    edit_with_gdal(file, changed, moved, deleted)
    run("ogr2ogr", file.with_name("copy.geojson"), file)
    run("ogr2ogr", "-overwrite", "-nlt", "PROMOTE_TO_MULTI", file, file.with_name("copy.geojson"))


@pytest.mark.parametrize("edit", [edit_with_gdal, edit_with_geopandas, edit_a_converted_copy])
@pytest.mark.parametrize("is_export", [False, True])
def test_exactly_four_edits_arrive(fleet: Fleet, edit: Callable[..., None], is_export: bool) -> None:
    before = fleet.values("van-1")
    changed, moved, deleted, theirs = [key for key in before if key.startswith(DISTRICT)][:4]
    fleet.larch("van-1", *(["export", "-o"] if is_export else ["checkout"]), fleet.file, "--prefix", DISTRICT)
    validate(fleet.file)
    edit(fleet.file, changed, moved, deleted)
    for key in (changed, moved, theirs):
        before[key] = before[key].replace('"LOT":"', '"LOT":"theirs ')
        fleet.larch("van-2", "put", key, before[key])
    fleet.sync("van-2", "van-1")
    if is_export:
        fleet.larch("van-1", "import", fleet.file, "--key=ML", "--replace", "--prefix", DISTRICT)
    else:
        is_rewritten = edit is not edit_with_gdal
        if is_rewritten:
            with pytest.raises(AssertionError, match=f"written again without .*{deleted}"):
                fleet.checkin()
        assert fleet.checkin("van-1", *["--force"] * is_rewritten) == [1, 2, 1, 0, 3]
        assert fleet.checkin() == [0, 0, 0, 0, 0]
        validate(fleet.file)
        assert geopandas.read_file(fleet.file).LOT.str.startswith("theirs").sum() == 3
    fleet.sync("van-1", "van-2")

    after = fleet.values("van-2")
    added = json.loads(after.pop(NEW))
    assert added["properties"]["ML"] == NEW
    assert shapely.geometry.shape(added["geometry"]).equals(shapely.from_wkt(TRIANGLE))
    expected = json.loads(before.pop(moved))
    vertex = expected["geometry"]["coordinates"][0][1]
    vertex[0] = round(vertex[0] + 0.00001, 6)
    assert json.loads(after.pop(moved)) == expected
    old = json.loads(before[changed])["properties"]["MAP"]
    before[changed] = before[changed].replace(f'"MAP":"{old}"', '"MAP":"edited"')
    del before[deleted]
    assert after == before
    assert fleet.larch("van-2", "conflicts") == []


def test_another_programs_geopackage_is_imported(fleet: Fleet) -> None:
    source = fleet.folder / "roads.csv"
    source.write_text('id,WKT\nr1,"LINESTRING Z (530000.1 180000 5,530001 180002 6)"\n')
    run("ogr2ogr", "-a_srs", "EPSG:27700", "-oo", "KEEP_GEOM_COLUMNS=NO", fleet.file, source)
    run("ogr2ogr", "-update", "-nln", "other", fleet.file, source)
    with pytest.raises(AssertionError, match="choose one with --layer"):
        fleet.larch("depot", "import", fleet.file, "--key=id")
    fleet.larch("depot", "import", fleet.file, "--key=id", "--layer=roads")
    road = json.loads(fleet.values("depot")["r1"])
    assert road["geometry"]["coordinates"] == [[530000.1, 180000, 5], [530001, 180002, 6]]
    fleet.file.unlink()
    fleet.larch("depot", "checkout", fleet.file, "--prefix=r1")
    frame = geopandas.read_file(fleet.file)
    assert frame.crs.to_epsg() == 27700
    frame.to_file(fleet.file)
    assert fleet.checkin("depot") == [0, 0, 0, 0, 0]
    frame.to_crs(4326).to_file(fleet.file)
    with pytest.raises(AssertionError, match="coordinate system"):
        fleet.checkin("depot")


@pytest.mark.parametrize(
    ("edit", "taking_back"),
    [
        (
            "UPDATE work SET MAP = MAP || '?' WHERE fid = 1",
            "UPDATE work SET MAP = rtrim(MAP, '?'), LOT = 'x' WHERE fid = 1",
        ),
        ("INSERT INTO work (ML) VALUES ('new')", "DELETE FROM work WHERE ML = 'new'"),
        ("INSERT INTO work (ML) VALUES ('nwe')", "UPDATE work SET ML = 'new' WHERE ML = 'nwe'"),
    ],
)
@pytest.mark.parametrize("is_rewritten", [False, True])
def test_what_is_taken_back_after_a_lost_answer_is_a_conflict(
    fleet: Fleet, edit: str, taking_back: str, is_rewritten: bool
) -> None:
    fleet.fetch(f"checkout?prefix={DISTRICT}&name=work.gpkg")
    sql(fleet.file, edit)
    sent = fleet.file.read_bytes()
    fleet.fetch("checkin", sent)
    fleet.file.write_bytes(sent)
    sql(fleet.file, taking_back)
    if is_rewritten:
        geopandas.read_file(fleet.file).to_file(fleet.file)
    assert fleet.fetch("checkin", fleet.file.read_bytes())["joined"] == 1
    assert "lacks edits" in fleet.notes[0]
    assert len(fleet.larch("depot", "conflicts")) == 1


def test_only_the_replica_that_issued_a_file_takes_its_upload(fleet: Fleet) -> None:
    fleet.larch("van-1", "checkout", fleet.file, "--prefix", DISTRICT)
    sql(fleet.file, "UPDATE work SET note = 'seen' WHERE fid = 1")
    before = fleet.values("depot")
    with pytest.raises(urllib.error.HTTPError) as refusal:
        fleet.fetch("checkin", fleet.file.read_bytes())
    assert b"of van-1, and if it was sent there before" in refusal.value.read()
    assert fleet.values("depot") == before
    assert fleet.fetch("checkin?force=true", fleet.file.read_bytes())["changed"] == 1
    assert fleet.fetch("checkin", fleet.file.read_bytes())["changed"] == 0


def upload_and_lose_the_answer(fleet: Fleet) -> dict[str, int]:
    sent = fleet.file.read_bytes()
    counts = fleet.fetch("checkin", sent)
    fleet.file.write_bytes(sent)
    return counts


@pytest.mark.parametrize("route", ["forced", "by its path"])
def test_a_typo_does_not_stand_alone_at_another_replica(fleet: Fleet, route: str) -> None:
    key, first = next(it for it in fleet.values("depot").items() if it[0].startswith(DISTRICT))
    fleet.larch("van-1", "checkout", fleet.file, "--prefix", DISTRICT)
    sql(fleet.file, f"UPDATE work SET MAP = MAP || '?' WHERE ML = '{key}'")
    sent = fleet.folder / "sent.gpkg"
    sent.write_bytes(fleet.file.read_bytes())
    fleet.larch("van-1", "checkin", sent)
    fleet.sync("van-1")
    typo = fleet.values("depot")[key]
    sql(fleet.file, f"UPDATE work SET MAP = rtrim(MAP, '?') WHERE ML = '{key}'")
    with pytest.raises(urllib.error.HTTPError) as refusal:
        fleet.fetch("checkin", fleet.file.read_bytes())
    assert b"edits that it has since taken back" in refusal.value.read()
    if route == "forced":
        fleet.fetch("checkin?force=true", fleet.file.read_bytes())
    else:
        fleet.checkin("depot")
    [conflict] = fleet.larch("depot", "conflicts")
    assert (conflict["key"], {side["value"] for side in conflict["sides"]}) == (key, {first, typo})


def test_an_edit_that_is_made_again_after_it_was_taken_back_is_kept(fleet: Fleet) -> None:
    key, first = next(it for it in fleet.values("depot").items() if it[0].startswith(DISTRICT))
    fleet.fetch(f"checkout?prefix={DISTRICT}&name=work.gpkg")
    for cell in ("MAP || '?'", "rtrim(MAP, '?')"):
        sql(fleet.file, f"UPDATE work SET MAP = {cell} WHERE ML = '{key}'")
        upload_and_lose_the_answer(fleet)
    fleet.larch("depot", "put", key, first, "--resolve")
    sql(fleet.file, f"UPDATE work SET MAP = MAP || '?' WHERE ML = '{key}'")
    assert upload_and_lose_the_answer(fleet)["joined"] == 1
    assert json.loads(first)["properties"]["MAP"] + "?" in str(fleet.larch("depot", "conflicts"))


@pytest.mark.parametrize("edited", [0, 1])
def test_a_reverted_split_that_is_sent_again_comes_back_whole(fleet: Fleet, edited: int) -> None:
    parent, first = next(it for it in fleet.values("depot").items() if it[0].startswith(DISTRICT))
    outline, pieces = shapely.from_geojson(first), [parent, NEW]
    west, south, _, north = outline.bounds
    half = shapely.box(west, south, outline.centroid.x, north)
    kept, cut = (f"AsGPB(ST_GeomFromText('{it.wkt}', 4326))" for it in (outline & half, outline - half))
    fleet.fetch(f"checkout?prefix={DISTRICT}&name=work.gpkg")
    copy = f"SELECT {cut}, '{NEW}', larch_key, larch_row FROM work WHERE ML = '{parent}'"
    sql(fleet.file, f"INSERT INTO work (geom, ML, larch_key, larch_row) {copy}")
    sql(fleet.file, f"UPDATE work SET geom = {kept} WHERE ML = '{parent}'")
    upload_and_lose_the_answer(fleet)
    fleet.larch("depot", "integrate")
    fleet.larch("depot", "revert", fleet.larch("depot", "history", NEW)[0]["commit"])
    fleet.larch("depot", "integrate")
    assert NEW not in fleet.values("depot")
    sql(fleet.file, f"UPDATE work SET MAP = 'mine' WHERE ML = '{pieces[edited]}'")
    upload_and_lose_the_answer(fleet)
    sides = [side for it in fleet.larch("depot", "conflicts") if it["key"] in pieces for side in it["sides"]]
    shares = [shapely.from_geojson(side["value"]).area / outline.area for side in sides if "value" in side]
    assert sum(share for share in shares if share < 1) == pytest.approx(1)


def test_an_upload_that_comes_again_leaves_later_work_alone(fleet: Fleet) -> None:
    fleet.fetch(f"checkout?prefix={DISTRICT}&name=work.gpkg")
    sql(fleet.file, "UPDATE work SET ML = 'new', MAP = 'mine' WHERE fid = 1")
    sent = fleet.file.read_bytes()
    fleet.fetch("checkin", sent)
    corrected = fleet.values("depot")["new"].replace("mine", "theirs")
    fleet.larch("depot", "put", "new", corrected)
    assert fleet.fetch("checkin", sent)["joined"] == 0
    assert fleet.values("depot")["new"] == corrected
    assert "theirs" in set(geopandas.read_file(fleet.file).MAP)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a receipt does not say which value a new lot had"
)
def test_so_does_one_that_was_edited_further(fleet: Fleet) -> None:
    fleet.fetch(f"checkout?prefix={DISTRICT}&name=work.gpkg")
    sql(fleet.file, "UPDATE work SET ML = 'new', MAP = 'mine' WHERE fid = 1")
    sent = fleet.file.read_bytes()
    fleet.fetch("checkin", sent)
    fleet.larch("depot", "put", "new", fleet.values("depot")["new"].replace("mine", "theirs"))
    fleet.file.write_bytes(sent)
    sql(fleet.file, "UPDATE work SET MAP = 'later' WHERE fid = 2")
    assert fleet.fetch("checkin", fleet.file.read_bytes())["joined"] == 0


def test_a_tablet_works_over_http(fleet: Fleet) -> None:
    assert fleet.fetch(f"checkout?prefix={DISTRICT}&name=work.gpkg")["checked_out"] > 4
    for text in ("tpyo", "typo"):
        sql(fleet.file, f"UPDATE work SET MAP = '{text}' WHERE fid = 1")
        edited = fleet.file.read_bytes()
        assert fleet.fetch("checkin", edited)["changed"] == 1
        # As if the answer had been lost.
        assert fleet.fetch("checkin", edited)["changed"] == 0
    validate(fleet.file)
    assert sum('"MAP":"typo"' in value for value in fleet.values("depot").values()) == 1
    assert fleet.larch("depot", "conflicts") == []


@pytest.mark.parametrize(("call", "step"), [("fsync", 1), ("fdatasync", 1), ("unlink", 1), ("pwrite64", 7)])
def test_a_crew_carries_on_after_a_kill(fleet: Fleet, call: str, step: int) -> None:
    fleet.larch("van-1", "checkout", fleet.file, "--prefix", DISTRICT)
    before = fleet.values("van-1")
    for number in itertools.count(1, step):
        sql(
            fleet.file,
            "UPDATE work SET MAP = MAP || '?', ML = ML || iif(fid = 3, '?', '') WHERE fid IN (2, 3)",
        )
        kill = ["strace", "-fo", "/dev/null", "-e", f"inject={call}:signal=KILL:when={number}"]
        checkin = [str(fleet.program), "checkin", str(fleet.file)]
        status = subprocess.run([*kill, *checkin], cwd=fleet.folder / "van-1", timeout=600).returncode
        assert status in (0, -9, 137)
        # Whether or not they were saved, the crew takes its edits back.
        sql(fleet.file, "UPDATE work SET MAP = rtrim(MAP, '?'), ML = rtrim(ML, '?') WHERE fid IN (2, 3)")
        assert fleet.checkin() in ([0, 0, 0, 0, 0], [1, 1, 1, 0, 0])
        # The lineage of the renumbered lot tells that it went there and back.
        assert {key: value for key, value in fleet.values("van-1").items() if "\x01" not in key} == before
        assert fleet.larch("van-1", "conflicts") == []
        if status == 0:
            break
    assert number > 1
    validate(fleet.file)


def test_two_splits_of_a_parcel_conflict_and_one_is_left(fleet: Fleet) -> None:
    before = fleet.values("depot")
    parent = next(key for key in before if key.startswith(DISTRICT))
    outline = shapely.from_geojson(before[parent])
    (west, south, east, north), middle = outline.bounds, outline.centroid
    for name, cut in (("WE", (middle.x, north)), ("SN", (east, middle.y))):
        half = shapely.box(west, south, *cut)
        children = {"ML": [parent + side for side in name], "geometry": [outline & half, outline - half]}
        geopandas.GeoDataFrame(children, crs=4326).to_file(fleet.folder / f"{name}.gpkg")
    fleet.larch("van-1", "supersede", parent, "--with", fleet.folder / "WE.gpkg", "--key=ML")
    fleet.fetch(f"supersede?old=%5B%22{parent}%22%5D&key=ML", (fleet.folder / "SN.gpkg").read_bytes())
    fleet.sync("van-1", "van-2")
    assert [conflict["key"] for conflict in fleet.larch("van-2", "conflicts")] == [parent + "\x01lineage"]
    fleet.larch("van-2", "resolve", parent, "--author=van-1")
    fleet.sync("van-2", "van-1")
    after = fleet.values("van-1")
    ends = ("", "\x01lineage", "E", "E\x01lineage", "N\x01lineage", "S\x01lineage", "W", "W\x01lineage")
    assert sorted(after.keys() ^ before.keys()) == [parent + end for end in ends]
    assert sum(
        shapely.from_geojson(after[parent + side]).area for side in "WE"
    ) / outline.area == pytest.approx(1)
    assert fleet.larch("van-1", "conflicts") == fleet.larch("van-1", "verify")[0]["leftovers"] == []
    fleet.larch("van-1", "put", parent, before[parent])
    assert fleet.larch("van-1", "verify")[0]["leftovers"] == [parent]


def test_a_killed_checkins_save_is_found_while_an_idle_program_has_the_replica(fleet: Fleet) -> None:
    fleet.larch("van-1", "checkout", fleet.file, "--prefix", DISTRICT)
    before = fleet.values("van-1")
    idle = larchdb.open(fleet.folder / "van-1")
    assert len(idle.branch()) == len(before)
    sql(fleet.file, "UPDATE work SET MAP = MAP || '?' WHERE fid = 2")
    kill = ["strace", "-fo", "/dev/null", "-e", "inject=fdatasync:signal=KILL:when=1"]
    checkin = [str(fleet.program), "checkin", str(fleet.file)]
    assert subprocess.run([*kill, *checkin], cwd=fleet.folder / "van-1", timeout=600).returncode
    sql(fleet.file, "UPDATE work SET MAP = rtrim(MAP, '?') WHERE fid = 2")
    fleet.checkin()
    assert fleet.values("van-1") == before


def test_no_output_replaces_a_working_copy_or_inherits_a_journal(fleet: Fleet) -> None:
    fleet.larch("van-1", "checkout", fleet.file, "--prefix", DISTRICT)
    before, other = fleet.file.read_bytes(), fleet.folder / "other.gpkg"
    other.with_name("other.gpkg-wal").write_text("left by an editor that was killed")
    for file in (fleet.file, other):
        for command in (["export", "-o"], ["bundle", "create"]):
            with pytest.raises(AssertionError, match="may hold edits"):
                fleet.larch("van-1", *command, file)
        with pytest.raises(larchdb.InvalidError):
            larchdb.open(fleet.folder / "van-1").export(file)
    assert fleet.file.read_bytes() == before and not other.exists()


def test_http_refuses_a_file_without_its_wal_and_passes_on_notes(fleet: Fleet) -> None:
    fleet.fetch(f"checkout?prefix={DISTRICT}&name=work.gpkg")
    sql(fleet.file, "PRAGMA journal_mode = WAL")
    with pytest.raises(urllib.error.HTTPError) as refusal:
        fleet.fetch("checkin", fleet.file.read_bytes())
    assert b"WAL mode" in refusal.value.read()
    sql(fleet.file, "PRAGMA journal_mode = DELETE")
    run("ogr2ogr", "-update", "-nln", "caf\u00e9s", fleet.file, fleet.folder / "parcels.geojsonl")
    fleet.fetch("checkin", fleet.file.read_bytes())
    assert fleet.notes == ['the layer "caf\u00e9s" is not checked in; only "work" is']


def test_a_deleted_feature_waits_for_an_editors_unsaved_edit(fleet: Fleet) -> None:
    fleet.larch("van-1", "checkout", fleet.file, "--prefix", DISTRICT)
    with contextlib.closing(sqlite3.connect(fleet.file)) as editor:
        editor.execute("PRAGMA journal_mode = WAL")
        for (key,) in editor.execute("SELECT larch_key FROM work WHERE fid IN (2, 3)").fetchall():
            fleet.larch("van-1", "delete", key)
        assert "other work has deleted" in fleet.larch("van-1", "checkin", fleet.file)[0]["notes"][0]
        sql(fleet.file, "UPDATE work SET MAP = 'saved late' WHERE fid = 2")
    assert fleet.checkin()[:4] == [0, 1, 0, 1]
    assert key not in set(geopandas.read_file(fleet.file, layer="work").larch_key)


@pytest.mark.parametrize("ending", ["csv", "geojson", "geojsonl", "geojsons", "gpkg"])
def test_gdal_reads_every_feature_of_an_export(fleet: Fleet, ending: str) -> None:
    file = fleet.folder / f"out.{ending}"
    fleet.larch("depot", "export", "-o", file)
    assert len(geopandas.read_file(file, ignore_geometry=True)) == len(fleet.values("depot"))


def peak_of_a_checkin(program: Path, folder: Path, count: int, deed: str) -> int:
    """The most bytes of memory that it takes to check in an edit of every feature."""
    folder.mkdir()
    fleet, lots = Fleet(program, folder), folder / "lots.geojsonl"
    with lots.open("w") as file:
        for lot in range(count):
            fields = {"lot": lot, "owner": "Ines", "deed": deed}
            print(json.dumps({"type": "Feature", "geometry": None, "properties": fields}), file=file)
    run(program, "init", folder / "depot", "--name", "depot")
    fleet.larch("depot", "import", lots, "--key=lot")
    fleet.larch("depot", "checkout", fleet.file)
    sql(fleet.file, "UPDATE work SET owner = 'Town'")
    # A child of this process would start with its peak.
    measure = "import os, sys; os.posix_spawn(sys.argv[1], sys.argv[1:], {}); print(os.wait3(0)[2].ru_maxrss)"
    report = run(
        sys.executable, "-c", measure, program, "--json", "-C", folder / "depot", "checkin", fleet.file
    )
    done, peak_kib = map(json.loads, report.splitlines())
    assert done["changed"] == count
    lots.unlink()
    fleet.file.unlink()
    return int(peak_kib) * 1024


def test_a_checkin_does_not_hold_its_features_in_memory(program: Path, tmp_path: Path) -> None:
    few, many, deed = 900, 3600, "x" * 100_000
    small, large = (peak_of_a_checkin(program, tmp_path / str(count), count, deed) for count in (few, many))
    # Caches are still filling. Holding each record just once would add its whole size.
    assert large - small < (many - few) * len(deed) * 3 // 4
    assert large < 540_000_000
