"""Imports and exports."""

import csv
import json
import shutil
from pathlib import Path

from checks.cases.scene import Case, Scene, one, outcome, put, save, sides, sync, table
from checks.harness.replica import Replica

AS_TABLE = ("import", "-", "--format=csv", "--key=r/{id}")
TABLE = "id,zip,n\n1,02138,1.50\n 2 ,=1+1,é\n3,x,y\n".encode()
FEATURE = (
    b'{"type":"FeatureCollection","crs":{"type":"name","properties":{"name":"EPSG:27700"}},"features":'
    b'[{"type":"Feature","properties":{"id":"g"},"geometry":{"type":"Point","coordinates":[530000.10,180000]}}]}'
)


def tables(scene: Scene) -> None:
    claim, depot, exported = scene.claim, scene.depot, scene.folder / "out.csv"
    claim("a repeated id", outcome(depot, *AS_TABLE, data=b"id,a\n1,x\n1,y\n"), equals="invalid")
    claim("text that is not UTF-8", outcome(depot, *AS_TABLE, data=b"id,a\n1,\xe9\n"), equals="invalid")
    added = one(depot, *AS_TABLE, "--dry-run", data=TABLE)["added"]
    claim("a dry run counts, and saves nothing", [added, table(depot)], equals=[3, {}])
    root = one(depot, *AS_TABLE, data=TABLE)["root"]
    respelt = "n;id;zip\r\ny;3;x\r\né; 2 ;=1+1\r\n1.50;1;02138\r\n".encode("cp1252")
    elsewhere = one(scene.found("depot-other"), *AS_TABLE, "--encoding=windows-1252", data=respelt)
    claim("order, delimiter and encoding leave the root alone", elsewhere["root"], equals=root)
    depot.must("export", "-o", str(exported))
    claim("a zero is guarded", "'02138" in exported.read_text(), equals=True)
    claim(
        "an unedited export is no edit", one(depot, "import", exported, "--key=r/{id}")["root"], equals=root
    )
    claim("nor is a respelling", one(depot, *AS_TABLE, data=b"id,zip,n\n1,2138,1.5\n")["root"], equals=root)
    part = b"id,n\n3,z\n"
    claim(
        "a row with no stamp replaces nothing unasked", outcome(depot, *AS_TABLE, data=part), equals="invalid"
    )
    depot.must(*AS_TABLE, "--overwrite", data=part)
    claim("other columns stay", json.loads(table(depot)["r/3"]), equals={"id": "3", "n": "z", "zip": "x"})
    put(depot, outside="A")
    replacing = (*AS_TABLE, "--overwrite", "--replace", "--prefix=r/")
    claim("deleting more than half", outcome(depot, *replacing, data=part), equals="invalid")
    depot.must(*replacing, "--force", data=part)
    claim("--replace keeps to its range", sorted(table(depot)), equals=["outside", "r/3"])


def rows(scene: Scene) -> None:
    depot = scene.depot
    refusal = depot.execute(["import", "-"], b'{"key":"a","value":"1"}\n{"key":"b","valu":"1"}\n')
    scene.claim(f"the wrong row is named: {refusal}", "2" in refusal[1][0]["message"], equals=True)
    depot.must("import", "-", data=b'{"key":"k","value":"Z"}\n{"key":"k","value":"A"}\n')
    scene.claim("a key's last row wins", table(depot), equals={"k": "A"})


def features(scene: Scene) -> None:
    depot, exported = scene.depot, scene.folder / "out.geojson"
    put(depot, plain="A")
    depot.must("import", "-", "--key=id", data=FEATURE)
    scene.claim("what is left out is counted", one(depot, "export", "-o", exported)["left_out"], equals=1)
    kept = [text in exported.read_text() for text in ("27700", "530000.10")]
    scene.claim("the coordinate system and the digits stay", kept, equals=[True, True])
    deleted = one(depot, "import", exported, "--key=id", "--replace")["deleted"]
    scene.claim("what was left out is not deleted", deleted, equals=0)


def cut_export(scene: Scene) -> None:
    depot, folder = scene.depot, scene.folder / "exports"
    save(depot, scene.noise(50_000))
    folder.mkdir()
    (path := folder / "out.jsonl").write_text("old")
    limited = ["sh", "-c", "trap '' XFSZ; ulimit -f 1000; exec \"$@\"", "sh"]
    export = depot.spawn([*limited, *depot.command("export", "-o", str(path))])
    export.communicate()
    scene.claim("an export that does not fit fails", export.returncode, among=[1, 9])
    scene.claim(
        "and leaves all as it was",
        {it.name: it.read_text() for it in folder.iterdir()},
        equals={path.name: "old"},
    )


def _edit(path: Path, lot: str, **cells: str) -> None:
    with path.open(newline="", encoding="utf-8-sig") as file:
        records = [row | cells if row["lot"] == lot else row for row in csv.DictReader(file)]
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(records[0]))
        writer.writeheader()
        writer.writerows(records)


def _record(lot: str, owner: str = "Ines", use: str = "field") -> str:
    return json.dumps({"lot": lot, "owner": owner, "use": use}, separators=(",", ":"))


def many_files(scene: Scene) -> None:
    """Two districts, a second clerk's copy and another van's file of the same name, while a crew works."""
    depot, lots = scene.depot, [f"{district}{number}" for district in "ns" for number in range(20)]
    right = {lot: _record(lot) for lot in lots}
    save(depot, right)
    office, other_office, crew = scene.vans(3)

    def export(replica: Replica, name: str, district: str) -> Path:
        (path := scene.folder / name).parent.mkdir(exist_ok=True)
        replica.must("export", "--prefix", district, "-o", str(path))
        return path

    north, south = export(office, "north.csv", "n"), export(office, "a/work.csv", "s")
    elsewhere, copy = (
        export(other_office, "b/work.csv", "s"),
        Path(shutil.copy(north, scene.folder / "copy.csv")),
    )
    crews_work = {lot: _record(lot, owner="Omar") for lot in ("n1", "n9", "s1", "s9", "n-new", "s-new")}
    save(crew, crews_work)
    right |= crews_work
    sync(depot, crew, office, other_office)
    for path, lot, importer in [
        (north, "n1", office),
        (south, "s2", office),
        (copy, "n3", office),
        (elsewhere, "s4", office),
    ]:
        _edit(path, lot, use="pond")
        importer.must("import", str(path), "--key=lot", "--keep-newer", "--replace", "--prefix", lot[0])
        right[lot] = _record(lot, json.loads(right[lot])["owner"], "pond")
        scene.claim(f"{path.name} saves its edit of {lot}, and no more", table(importer), equals=dict(right))
    _edit(north, "n9", owner="Wen")
    office.must("import", str(north), "--key=lot", "--keep-newer")
    sync(depot, office)
    clash = [_record("n9", "Omar"), _record("n9", "Wen")]
    scene.claim("an edit of what has changed since is a conflict", sides(depot, "n9"), equals=clash)
    scene.claim("the rest reaches mainline", table(depot), equals=right | {"n9": clash[1]})


def no_stamps(scene: Scene) -> None:
    depot, van = scene.depot, scene.join("van")
    van.must(*AS_TABLE, data=b"id,owner\n1,A\n2,B\n3,C\n4,D\n")
    sync(depot, van)
    depot.must("delete", "r/4")
    sync(depot, van)
    refused = {
        "a change": (b"id,owner\n1,Z\n", []),
        "a deletion": (b"id,owner\n1,A\n2,B\n", ["--replace"]),
        "a deleted record": (b"id,owner\n4,D\n", []),
    }
    for replica in (depot, van, scene.join("van-late")):
        before = table(replica)
        for what, (file, options) in refused.items():
            result = outcome(replica, *AS_TABLE, *options, data=file)
            scene.claim(f"{replica.name} refuses {what}", result, equals="invalid")
        scene.claim(f"{replica.name} has saved nothing", table(replica), equals=before)
    for file, options in refused.values():
        van.must(*AS_TABLE, *options, "--overwrite", data=file)
    scene.claim("`--overwrite` saves them", list(table(van)), equals=["r/1", "r/2", "r/4"])


CASES: list[Case] = [tables, no_stamps, rows, features, cut_export, many_files]
