//! Files in and out through the program.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;

fn rows(count: u32) -> String {
    (0..count).rev().map(|i| format!("{{\"key\":\"k{i:06}\",\"value\":\"{i}\"}}\n")).collect()
}

#[test]
fn a_bad_file_changes_nothing() {
    let larch = Scratch::with_depot();
    let root = larch.ok("put a 1");
    larch.write("bad.jsonl", rows(50_000) + "{\"key\":\"z\"}\n");
    larch.fails(4, "import bad.jsonl", "line 50001");
    let table: String = (0..50_000).map(|i| format!("{i},x\n")).collect();
    larch.write("repeats.csv", format!("id,a\n{table}9999,y\n"));
    larch.fails(4, "import repeats.csv --key id", "\"9999\" is repeated in lines 10001, 50002");
    larch.write("empty.csv", "id,a\n");
    larch.fails(4, "import empty.csv --key id --replace", "no rows");
    larch.fails(4, "import /dev/zero", "not UTF-8 text");
    assert_eq!(larch.ok("root"), root);
    assert_eq!(larch.json("import repeats.csv --key id --keep last")[0]["repeats"], 1);
}

#[test]
fn a_new_edition_gives_the_root_of_a_fresh_import() {
    let larch = Scratch::with_depot();
    larch.write("old.csv", "id,owner\n1,Ines\n2,Omar\n3,Wen\n");
    larch.write("new.csv", "\u{feff}owner;id\r\nKofi;4\r\nWen;3\r\nOlga;2\r\n");
    larch.ok("import old.csv --key id");
    larch.ok("tag old");
    larch.ok("import new.csv --key id --replace --overwrite");
    larch.ok("init fresh --name fresh");
    larch.ok("-C fresh import new.csv --key id");
    assert_eq!(larch.ok("root"), larch.ok("-C fresh root"));
    assert_eq!(larch.ok("diff old --summary"), "1 added, 1 changed, 1 deleted");
    assert_eq!(larch.ok("diff old --prefix 2"), "~ 2\n    owner: \"Omar\" -> \"Olga\"");
}

#[test]
fn an_export_imports_to_the_same_root() {
    let larch = Scratch::with_depot();
    larch.write("rows", rows(30_000));
    larch.ok("import rows");
    for name in ["out.jsonl", "out.csv"] {
        larch.ok(&format!("export -o {name}"));
        larch.ok(&format!("init {name}.copy --name copy"));
        larch.ok(&format!("-C {name}.copy import {name}"));
        assert_eq!(larch.ok(&format!("-C {name}.copy root")), larch.ok("root"));
    }
}

#[test]
fn ranges_that_are_read_in_parts_lose_and_repeat_nothing() {
    let larch = Scratch::with_depot();
    larch.write("rows", rows(9000));
    larch.ok("import rows");
    for (from, to) in [(0, 9000), (17, 17 + 2048), (1023, 8999), (5000, 5001), (5000, 100)] {
        let keys = larch.ok(&format!("scan --keys --from k{from:06} --to k{to:06}"));
        assert!(keys.lines().eq((from..to).map(|i| format!("k{i:06}"))), "{from} {to}");
    }
}

#[test]
fn a_failed_export_leaves_the_earlier_file() {
    let larch = Scratch::with_depot();
    larch.ok("put a 1");
    larch.write("map.geojson", "earlier");
    larch.fails(4, "export -o map.geojson", "not a GeoJSON feature");
    assert_eq!(std::fs::read_to_string(larch.path("map.geojson")).unwrap(), "earlier");
}

#[test]
fn a_closed_pipe_is_no_error() {
    let larch = Scratch::with_depot();
    larch.write("rows", rows(100_000));
    larch.ok("import rows");
    for command in ["export", "export --format csv", "scan", "diff", "completions bash"] {
        let output = larch.shell(&format!("(larch -C depot {command} || echo failed >&2) | head -c 1"));
        assert_eq!((output.stdout.len(), String::from_utf8(output.stderr).unwrap()), (1, String::new()));
    }
}
