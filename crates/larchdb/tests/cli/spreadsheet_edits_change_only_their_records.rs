//! A crew exports a table, edits a few cells, and imports it again.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;

const POINT: &str = r#"{"coordinates":[1.50,2],"type":"Point"}"#;

fn feature(geometry: &str, properties: &str) -> String {
    format!(r#"{{"geometry":{geometry},"properties":{{{properties}}},"type":"Feature"}}"#)
}

fn parcels() -> (Scratch, String) {
    let larch = Scratch::with_depot();
    let parcel = |lot| {
        let rest = match lot % 3 {
            0 => r#""area":1.50,"sold":true,"zip":"02139""#,
            1 => r#""area":null,"sold":false,"zip":"a\r\nb""#,
            _ => r#""area":0.12345678901234567,"sold":false"#,
        };
        feature(POINT, &format!(r#""lot":{lot},{rest}"#)) + "\n"
    };
    larch.write("parcels.geojsonl", (1000..6000).map(parcel).collect::<String>());
    larch.ok("import parcels.geojsonl --key lot");
    larch.ok("tag before");
    let table = larch.ok("export --format csv") + "\r\n";
    (larch, table)
}

fn edit(table: &str, lot: u32, from: &str, to: &str) -> String {
    let at = table.find(&format!("\n{lot},")).unwrap();
    table[..at].to_owned() + &table[at..].replacen(from, to, 1)
}

#[test]
fn three_cells_change_three_records() {
    for option in ["", " --replace"] {
        let (larch, table) = parcels();
        let saved = table.replace(",1.50,", ",1.5,").replace("true", "TRUE").replace("34567,", "346,");
        let saved = edit(&edit(&edit(&saved, 1002, "1.5", "2.25"), 1003, ",,", ",7,"), 5999, "false", "TRUE");
        larch.write("edited.csv", saved);
        larch.ok(&format!("import edited.csv --key lot{option}"));
        assert_eq!(larch.ok("diff before --summary"), "0 added, 3 changed, 0 deleted");
        assert_eq!(
            larch.ok("get 1002"),
            feature(POINT, r#""area":2.25,"lot":1002,"sold":true,"zip":"02139""#)
        );
        assert_eq!(
            larch.ok("get 1003"),
            feature(POINT, r#""area":7,"lot":1003,"sold":false,"zip":"a\r\nb""#)
        );
        assert_eq!(
            larch.ok("get 5999"),
            feature(POINT, r#""area":0.12345678901234567,"lot":5999,"sold":true"#)
        );
    }
}

#[test]
fn a_new_row_takes_the_shape_of_the_others_and_a_geometry_needs_no_column() {
    let (larch, _) = parcels();
    larch.write("few.csv", "lot,area,sold,zip\n1002,,true,7\n0,3,,007\n");
    larch.ok("import few.csv --key lot --overwrite");
    assert_eq!(larch.ok("get 1002"), feature(POINT, r#""area":null,"lot":1002,"sold":true,"zip":"7""#));
    assert_eq!(larch.ok("get 0"), feature("null", r#""area":3,"lot":0,"sold":null,"zip":"007""#));
}

#[test]
fn a_cell_of_the_wrong_type_is_refused() {
    let (larch, table) = parcels();
    let root = larch.ok("root");
    larch.write("comma.csv", edit(&table, 5997, "1.50", "\"1,5\""));
    larch.fails(4, "import comma.csv --key lot", "\"5997\": \"area\" holds a number");
    larch.write("cut.csv", edit(&table, 1002, "Point\"\"}", "Po"));
    larch.fails(4, "import cut.csv --key lot", "\"geometry\" holds a JSON object");
    assert_eq!(larch.ok("root"), root);
    larch.ok("import comma.csv --key lot --as-text");
    assert!(larch.ok("get 5997").starts_with(r#"{"area":"1,5","#));
}

#[test]
fn a_column_that_the_export_added_is_not_stored_and_long_numbers_can_be_edited() {
    let larch = Scratch::with_depot();
    larch.ok(r#"put a {"z":1,"n":12345678901234567891}"#);
    larch.ok(r#"put b {"z":2,"n":12345678901234567891}"#);
    larch.write("t.csv", larch.ok("export --format csv").replace("91,2", "92,2"));
    larch.ok("import t.csv --key key");
    assert_eq!(larch.ok("get a"), r#"{"z":1,"n":12345678901234567891}"#);
    assert_eq!(larch.ok("get b"), r#"{"n":12345678901234567892,"z":2}"#);
}

#[test]
fn an_edition_with_a_new_column_gives_the_root_of_a_fresh_import() {
    let larch = Scratch::with_depot();
    larch.write("old.csv", "id,owner,gone\n1,Ines,x\n2,Omar,y\n");
    larch.write("new.csv", "id,owner,note\n1,Ines,\n2,Omar,5\n3,Wen,\n");
    larch.ok("import old.csv --key id");
    larch.ok("import new.csv --key id --replace --overwrite");
    larch.ok("init fresh --name fresh");
    larch.ok("-C fresh import new.csv --key id");
    assert_eq!(larch.ok("root"), larch.ok("-C fresh root"));
}

#[test]
fn a_conflict_stays_open_unless_its_row_was_edited_and_the_import_resolves() {
    for (format, key) in [("csv", " --key lot"), ("jsonl", "")] {
        for option in ["", " --replace"] {
            let larch = Scratch::with_depot();
            larch.ok("branch rival");
            for (branch, owner) in [("main", "Ines"), ("rival", "Omar")] {
                larch.write("t.csv", format!("lot,owner\n1,{owner}\n2,{owner}\n"));
                larch.ok(&format!("-b {branch} import t.csv --key lot"));
            }
            larch.ok("merge rival");
            let file = larch.ok(&format!("export --format {format}")).replacen("Omar", "Wen", 1);
            larch.write("edited", file);
            larch.ok(&format!("import edited --format {format}{key}{option} --resolve"));
            let open = larch.json("conflicts");
            assert!(open.len() == 1 && open[0]["key"] == "2", "{format}{option}: {open:?}");
        }
    }
}
