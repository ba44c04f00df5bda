//! A file is exported, other work is saved, and the file comes back.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;

fn lot(id: &str, owner: &str, usage: &str) -> String {
    format!(r#"{{"lot":"{id}","owner":"{owner}","use":"{usage}"}}"#)
}

fn parcels() -> Scratch {
    let larch = Scratch::with_depot();
    let rows =
        ["a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4", "b5"].map(|id| format!("{id},Ines,orchard\n"));
    larch.write("in.csv", format!("lot,owner,use\n{}", rows.concat()));
    larch.ok("import in.csv --key lot");
    larch
}

/// Added, changed, deleted, unchanged, stale and joined.
fn import(larch: &Scratch, line: &str) -> [u64; 6] {
    let report = &larch.json(&format!("import {line}"))[0];
    ["added", "changed", "deleted", "unchanged", "stale", "joined"].map(|name| report[name].as_u64().unwrap())
}

#[test]
fn another_crews_edits_survive_a_renamed_file_after_a_collection() {
    for replace in ["", " --replace --prefix a"] {
        let larch = parcels();
        let (_server, address) = larch.serve("depot");
        for van in ["van-1", "van-2"] {
            larch.add_van(van, &address);
        }
        larch.ok("-C van-1 export --prefix a -o work.csv");
        larch.ok(&format!("-C van-2 put a1 {}", lot("a1", "Omar", "orchard")));
        larch.ok(&format!("-C van-2 put a2 {}", lot("a2", "Omar", "orchard")));
        larch.ok(&format!("-C van-2 put a5 {}", lot("a5", "Omar", "pond")));
        larch.ok("-C van-2 delete a3");
        for van in ["van-2", "van-1"] {
            larch.ok(&format!("-C {van} sync {address}"));
        }
        larch.ok("-C van-1 settings --version-days 0");
        larch.ok("-C van-1 gc");

        larch.edit("work.csv", "renamed.csv", &[("a2,Ines,orchard", "a2,Ines,barn")]);
        let (done, note) = larch.exits(0, &format!("-C van-1 import renamed.csv --key lot{replace}"));
        assert!(done.contains("0 added, 1 changed, 0 deleted") && note.contains("\"a1\""), "{done}{note}");
        larch.ok(&format!("-C van-1 sync {address}"));
        let expected = [
            ("a1", "Omar", "orchard"),
            ("a2", "Omar", "barn"),
            ("a4", "Ines", "orchard"),
            ("a5", "Omar", "pond"),
        ];
        let expected = expected.map(|(id, owner, usage)| format!("{id}\t{}", lot(id, owner, usage)));
        assert_eq!(larch.ok("scan --prefix a"), expected.join("\n"));
        assert!(larch.json("conflicts").is_empty());
    }
}

#[test]
fn an_edit_of_what_has_changed_since_is_a_conflict() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.ok(&format!("put a1 {}", lot("a1", "Omar", "orchard")));
    larch.ok(&format!("put a2 {}", lot("a2", "Omar", "orchard")));
    larch.ok("delete a3");
    larch.ok("export -o backup.jsonl");
    larch.edit("work.csv", "work.csv", &[("a1,Ines", "a1,Wen"), ("a3,Ines,orchard", "a3,Wen,pond")]);
    larch.drop_row("work.csv", "a2,");
    let report = &larch.json("import work.csv --key lot --replace")[0];
    assert_eq!(report["joined_keys"], serde_json::json!(["a1", "a2", "a3"]));
    let sides = larch.ok("conflicts --prefix a1");
    assert!(sides.contains("Omar") && sides.contains("Wen"), "{sides}");
    assert_eq!(larch.json("conflicts").len(), 3);
}

#[test]
fn rows_of_json_lines_are_merged_whole_and_old_values_come_back_only_when_asked() {
    let larch = Scratch::with_depot();
    for key in ["a", "b", "c"] {
        larch.ok(&format!("put {key} old"));
    }
    let root = larch.ok("root");
    larch.write("dump", larch.ok("export"));
    larch.ok("put a new");
    larch.ok("delete b");
    assert_eq!(import(&larch, "dump"), [0, 0, 0, 3, 2, 0]);
    assert_eq!(import(&larch, "dump --overwrite"), [1, 1, 0, 1, 0, 0]);
    assert_eq!(larch.ok("root"), root);

    larch.ok("put a newer");
    larch.write("feed", r#"{"key":"a","value":"from no export"}"#);
    assert_eq!(import(&larch, "feed"), [0, 1, 0, 0, 0, 0]);
}

#[test]
fn one_file_can_be_edited_and_imported_again_and_again() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.ok(&format!("put b1 {}", lot("b1", "Omar", "orchard")));
    larch.edit("work.csv", "work.csv", &[("a1,Ines", "a1,Wen")]);
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 1, 0, 8, 1, 0]);
    larch.ok("commit");
    larch.ok("undo");
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 1, 0, 8, 1, 0]);
    larch.edit("work.csv", "work.csv", &[("a1,Wen,orchard", "a1,Wen,pond")]);
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 1, 0, 8, 1, 0]);
    for (old, new) in [("Wen", "Kofi"), ("Kofi", "Ines"), ("Ines", "Wen")] {
        larch.edit("work.csv", "work.csv", &[(&format!("a1,{old}"), &format!("a1,{new}"))]);
        let (_, refusal) = larch.exits(4, "import work.csv --key lot");
        assert!(refusal.contains("for \"a1\"\n") && !refusal.contains("--overwrite"), "{refusal}");
        assert_eq!(import(&larch, "work.csv --key lot --keep-mine"), [0, 1, 0, 8, 1, 0], "{old} to {new}");
        assert_eq!(larch.ok("get a1"), lot("a1", new, "pond"));
        larch.ok("gc");
    }
    assert_eq!(larch.ok("get b1"), lot("b1", "Omar", "orchard"));
}

#[test]
fn an_edit_that_has_been_corrected_is_not_repeated() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.write("work.csv", larch.text("work.csv").replace("a1,Ines", "a1,Wen") + "c1,Wen,pond\n");
    larch.ok("import work.csv --key lot");
    larch.write("fix.csv", "lot,owner\na1,Kofi\n");
    larch.ok("import fix.csv --key lot --overwrite");
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 0, 0, 10, 1, 0]);
    larch.ok(&format!("put a1 {}", lot("a1", "Ines", "orchard")));
    larch.ok("delete c1");
    larch.fails(4, "import work.csv --key lot", "for \"a1\", \"c1\"\n");
    assert_eq!(import(&larch, "work.csv --key lot --keep-newer"), [0, 0, 0, 9, 2, 0]);
}

#[test]
fn nor_is_it_when_the_clerk_has_typed_in_what_other_rows_have_gained() {
    let larch = parcels();
    larch.ok("export --prefix a -o work.csv");
    larch.edit("work.csv", "work.csv", &[("a1,Ines,orchard", "a1,Ines,pond")]);
    larch.ok("import work.csv --key lot");
    larch.ok(&format!("put a2 {}", lot("a2", "Cy", "wood")));
    larch.write("fix.csv", "lot,owner,use\na1,Ines,lake\n");
    larch.ok("import fix.csv --key lot --overwrite");
    larch.edit("work.csv", "work.csv", &[("a2,Ines,orchard", "a2,Cy,wood")]);
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 0, 0, 4, 1, 0]);
    assert_eq!(larch.ok("get a1"), lot("a1", "Ines", "lake"));
}

#[test]
fn a_fresh_dump_is_not_taken_for_an_earlier_one_of_the_same_data() {
    let larch = Scratch::with_depot();
    larch.ok("put gate open");
    larch.ok("export -o earlier.jsonl");
    larch.ok("commit");
    assert_eq!(larch.ok("export"), larch.text("earlier.jsonl").trim());
    for line in ["put gate shut", "commit", "put gate open", "commit", "export -o fresh.jsonl"] {
        larch.ok(line);
    }
    assert_eq!(larch.ok("export"), larch.text("fresh.jsonl").trim());
    for file in ["earlier.jsonl", "fresh.jsonl"] {
        larch.edit(file, file, &[("open", "shut")]);
    }
    larch.fails(4, "import earlier.jsonl", "saved before");
    assert_eq!(import(&larch, "fresh.jsonl"), [0, 1, 0, 0, 0, 0]);
}

#[test]
fn two_copies_of_one_export_keep_each_others_edits() {
    let larch = parcels();
    larch.ok("export -o out.csv");
    larch.edit("out.csv", "work.csv", &[("a1,Ines", "a1,Wen")]);
    larch.ok("import work.csv --key lot");
    larch.edit("out.csv", "work.csv", &[("a1,Ines,orchard", "a1,Ines,pond"), ("a2,Ines", "a2,Kofi")]);
    larch.fails(4, "import work.csv --key lot", "another copy, for \"a1\"\n");
    assert_eq!(import(&larch, "work.csv --key lot --keep-newer"), [0, 2, 0, 7, 1, 0]);
    assert_eq!(larch.ok("get a1"), lot("a1", "Wen", "pond"));
}

#[test]
fn two_exports_of_one_version_are_not_copies() {
    let larch = parcels();
    for line in ["export -o one.csv", "export -o two.csv"] {
        larch.ok(line);
    }
    larch.edit("one.csv", "one.csv", &[("a1,Ines", "a1,Wen")]);
    larch.edit("two.csv", "two.csv", &[("a2,Ines", "a2,Kofi")]);
    larch.ok("import one.csv --key lot");
    assert_eq!(import(&larch, "two.csv --key lot"), [0, 1, 0, 8, 1, 0]);
}

#[test]
fn files_with_the_same_cells_are_told_apart_by_their_stamps() {
    let larch = Scratch::with_depot();
    let table = |usage| String::from_iter((0..20).map(|n| format!("a{n},{usage}\n")));
    for (usage, export) in [("meadow", "old.csv"), ("mistake", "new.csv")] {
        larch.write("in.csv", format!("lot,use\n{}", table(usage)));
        larch.ok("import in.csv --key lot --overwrite");
        larch.ok("commit");
        larch.ok(&format!("export -o {export}"));
    }
    // The last of them is to the file's own name, as when an export fails to replace it.
    for _ in 0..65 {
        larch.ok("export -o work.csv");
    }
    larch.edit("old.csv", "work.csv", &[]);
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 0, 0, 20, 20, 0]);
    larch.write("work.csv", larch.text("new.csv").replace("mistake", "meadow"));
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 20, 0, 0, 0, 0]);
}

#[test]
fn importing_one_district_does_not_spoil_anothers_file() {
    let larch = parcels();
    for district in ["a", "b"] {
        larch.ok(&format!("export --prefix {district} -o {district}.csv"));
    }
    larch.edit("a.csv", "a.csv", &[("a1,Ines", "a1,Wen")]);
    larch.ok("import a.csv --key lot");
    larch.ok(&format!("put b1 {}", lot("b1", "Omar", "orchard")));
    let monday = larch.text("b.csv");
    larch.ok("export --prefix b -o b.csv");
    larch.write("b.csv", monday);
    assert_eq!(import(&larch, "b.csv --key lot"), [0, 0, 0, 5, 1, 0]);
}

#[test]
fn a_row_with_no_stamp_of_its_own_may_only_add_a_key() {
    let larch = parcels();
    larch.ok("export --prefix a -o out.csv");
    let exported = larch.text("out.csv");
    let copy = |id: &str| exported.lines().nth(1).unwrap().replace("a1,Ines", &format!("{id},Wen"));
    for row in ["b1,Wen,pond".into(), copy("b1")] {
        larch.write("work.csv", format!("{exported}{row}\n"));
        larch.fails(
            4,
            "import work.csv --key lot",
            "no larch_base stamp to show what was exported for \"b1\"",
        );
    }
    larch.write("work.csv", format!("{exported}c1,Wen,pond\n{}\n", copy("c2")));
    assert_eq!(import(&larch, "work.csv --key lot"), [2, 0, 0, 4, 0, 0]);
    assert_eq!(larch.ok("get c2"), lot("c2", "Wen", "orchard"));
    larch.write("work.csv", format!("{exported}c3,Wen,pond,oops\n"));
    larch.fails(4, "import work.csv --key lot", "line 6: larch_base has been changed");
}

#[test]
fn a_row_that_has_lost_its_stamp_does_not_bring_back_a_deleted_record() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.ok("delete a1");
    larch.drop_row("work.csv", "a1,");
    larch.write("work.csv", larch.text("work.csv") + "a1,Ines,orchard\n");
    larch.fails(4, "import work.csv --key lot", "deletion of \"a1\"\n");
}

#[test]
fn a_row_that_is_added_to_json_lines_replaces_no_later_work() {
    let larch = parcels();
    larch.ok("export -o work.jsonl");
    let rows = ["a1", "a2", "c1", "c2"].map(|key| format!("{{\"key\":\"{key}\",\"value\":\"clerk\"}}\n"));
    larch.write("work.jsonl", larch.text("work.jsonl") + &rows.concat());
    larch.ok("put a1 crew");
    larch.ok("put c1 crew");
    larch.fails(4, "import work.jsonl", "for \"a1\", \"c1\"\n");
    larch.ok("import work.jsonl --keep-newer");
    assert_eq!(
        ["a1", "a2", "c1", "c2"].map(|key| larch.ok(&format!("get {key}"))),
        ["crew", "clerk", "crew", "clerk"]
    );
}

#[test]
fn a_files_side_of_a_conflict_has_the_edits_that_were_imported_before() {
    for other_work in ["delete a1", "put a1 plain"] {
        let larch = parcels();
        larch.ok("export -o work.csv");
        larch.edit("work.csv", "work.csv", &[("a1,Ines", "a1,Wen")]);
        larch.ok("import work.csv --key lot");
        larch.ok(other_work);
        larch.edit("work.csv", "work.csv", &[("Wen,orchard", "Wen,pond")]);
        larch.ok("import work.csv --key lot");
        let sides = larch.ok("conflicts");
        assert!(sides.contains(&lot("a1", "Wen", "pond")), "{sides}");
    }
}

#[test]
fn another_fleets_export_does_not_repeat_an_edit_that_was_changed_back() {
    let larch = Scratch::with_depot();
    let county = parcels();
    county.ok("export -o work.csv");
    larch.write("work.csv", county.text("work.csv"));
    larch.ok("import work.csv --key lot");
    larch.edit("work.csv", "work.csv", &[("a1,Ines", "a1,Wen")]);
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 1, 0, 8, 0, 0]);
    larch.ok(&format!("put a1 {}", lot("a1", "Ines", "orchard")));
    larch.fails(4, "import work.csv --key lot", "for \"a1\"\n");
}

#[test]
fn an_export_is_added_under_other_keys_only_when_asked() {
    let larch = parcels();
    larch.ok("export --prefix a -o work.csv");
    larch.fails(4, "import work.csv --key old/{lot}", "a row was exported under another key");
    assert_eq!(import(&larch, "work.csv --key old/{lot} --keep-mine"), [4, 0, 0, 0, 0, 0]);
}

#[test]
fn an_export_of_whole_values_is_not_taken_for_records() {
    let larch = Scratch::with_depot();
    larch.ok("put a orchard");
    larch.ok("export -o work.csv");
    larch.fails(4, "import work.csv --key key", "without --key");
    assert_eq!(import(&larch, "work.csv"), [0, 0, 0, 1, 0, 0]);
}

#[test]
fn text_that_pandas_would_clear_is_exported_with_a_guard() {
    let larch = Scratch::with_depot();
    let words = ["None", "N/A", "NA", "null", "nan", "Infinity"];
    for (id, word) in words.iter().enumerate() {
        larch.ok(&format!("put a{id} {}", lot(&format!("a{id}"), word, "pond")));
    }
    larch.ok("export -o work.csv");
    let table = larch.text("work.csv");
    assert!(words.iter().all(|word| table.contains(&format!(",'{word},"))), "{table}");
    assert_eq!(import(&larch, "work.csv --key lot"), [0, 0, 0, 6, 0, 0]);
}

#[test]
fn members_that_are_kept_against_the_file_are_named() {
    let larch = Scratch::with_depot();
    let crs = r#""crs":{"properties":{"name":"EPSG:27700"},"type":"name"}"#;
    let place = r#""geometry":{"coordinates":[1000,2000],"type":"Point"}"#;
    larch.ok(&format!(
        r#"put a {{"bbox":[1,2,3,4],{crs},{place},"properties":{{"lot":"a"}},"title":"T","type":"Feature"}}"#
    ));
    let passed_over = |file: &str| {
        let report = &larch.json(&format!("import {file} --key lot"))[0];
        assert_eq!(report["changed"], 0);
        Vec::from_iter(report["respelt_cells"].as_array().unwrap().iter().map(|cell| cell["field"].clone()))
    };
    for file in ["work.csv", "work.geojson"] {
        larch.ok(&format!("export -o {file}"));
        assert!(passed_over(file).is_empty(), "{file}");
    }
    larch.edit("work.geojson", "work.geojson", &[("[1,2,3,4]", "[0,0,9,9]"), (r#","title":"T""#, "")]);
    assert_eq!(passed_over("work.geojson"), ["bbox", "title"]);
    let cell = format!("\"{}\"", crs[r#""crs":"#.len()..].replace('"', "\"\""));
    larch.edit("work.csv", "work.csv", &[(&cell, "")]);
    assert_eq!(passed_over("work.csv"), ["crs"]);
}

#[test]
fn a_new_branch_knows_what_its_source_had_imported() {
    let larch = parcels();
    larch.ok("export -o out.csv");
    larch.edit("out.csv", "work.csv", &[("a1,Ines", "a1,Wen")]);
    larch.ok("import work.csv --key lot");
    larch.ok("branch trial");
    larch.fails(4, "import out.csv --key lot -b trial", "saved before");
}

#[test]
fn an_edit_that_was_put_back_by_a_revert_or_lost_can_be_imported_again() {
    let larch = parcels();
    larch.ok("commit");
    larch.ok("export -o work.csv");
    larch.ok(&format!("put b1 {}", lot("b1", "Omar", "orchard")));
    larch.ok("commit");
    larch.edit("work.csv", "work.csv", &[("a1,Ines", "a1,Wen")]);
    larch.ok("import work.csv --key lot");
    larch.ok(&format!("revert {}", larch.json("commit")[0]["commit"].as_str().unwrap()));
    larch.fails(4, "import work.csv --key lot", "--keep-mine");
    assert_eq!(import(&larch, "work.csv --key lot --keep-mine"), [0, 1, 0, 8, 1, 0]);
}

#[test]
fn a_remade_branch_takes_the_files_edits() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.edit("work.csv", "work.csv", &[("a1,Ines", "a1,Wen")]);
    for _ in 0..2 {
        larch.ok("branch trial");
        assert_eq!(import(&larch, "work.csv --key lot -b trial"), [0, 1, 0, 8, 0, 0]);
        larch.ok("branch -d trial");
    }
}

#[test]
fn an_export_with_most_rows_edited_keeps_the_columns_that_it_lacks() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.write("work.csv", larch.text("work.csv").replace("owner,", "").replace("Ines,orchard", "pond"));
    assert_eq!(import(&larch, "work.csv --key lot --replace"), [0, 9, 0, 0, 0, 0]);
    assert_eq!(larch.ok("get a1"), lot("a1", "Ines", "pond"));
    larch.write("cut.csv", "lot,use\na1,wood\n");
    larch.fails(
        4,
        "import cut.csv --key lot --replace --prefix a1",
        "also drops \"owner\" from every record",
    );
}

#[test]
fn overwriting_once_does_not_let_the_file_delete_what_it_never_showed() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.ok(&format!("put a9 {}", lot("a9", "Omar", "pond")));
    larch.edit("work.csv", "work.csv", &[("a1,Ines", "a1,Wen")]);
    larch.ok("import work.csv --key lot --overwrite");
    larch.drop_row("work.csv", "a2,");
    assert_eq!(import(&larch, "work.csv --key lot --replace"), [0, 0, 1, 9, 1, 0]);
}

#[test]
fn a_later_dump_or_export_of_everything_is_not_taken_for_the_districts_file() {
    let larch = parcels();
    larch.ok("export --prefix a -o work.csv");
    for id in ["a1", "a2"] {
        larch.ok(&format!("put {id} {}", lot(id, "Omar", "orchard")));
    }
    larch.ok("export --prefix a");
    larch.ok("export -o report.csv");
    larch.edit("work.csv", "saved.csv", &[("a2,Ines", "a2,Wen")]);
    assert_eq!(import(&larch, "saved.csv --key lot"), [0, 1, 0, 3, 1, 1]);
}

#[test]
fn an_export_whose_old_values_were_let_go_is_refused() {
    let larch = Scratch::with_depot();
    let rows = |value| String::from_iter((0..260_000).map(|key| format!("{key},{value}\n")));
    larch.write("old.csv", format!("key,value\n{}", rows("old")));
    larch.write("new.csv", format!("key,value\n{}", rows("new")));
    for line in ["import old.csv", "export -o work.csv", "undo", "import new.csv --overwrite", "gc"] {
        larch.ok(line);
    }
    larch.edit("work.csv", "renamed.csv", &[]);
    larch.fails(4, "import renamed.csv", "cannot find the record that was exported");
    assert_eq!(import(&larch, "work.csv --overwrite"), [0, 260_000, 0, 0, 0, 0]);
}

#[test]
fn replacing_stays_in_its_range_and_deletes_most_of_it_only_when_forced() {
    let larch = parcels();
    let root = larch.ok("root");
    larch.ok("export --prefix a -o work.csv");
    larch.drop_row("work.csv", "a2,");
    larch.fails(4, "import work.csv --key lot --prefix a", "--replace");
    assert_eq!(import(&larch, "work.csv --key lot --replace --dry-run"), [0, 0, 1, 3, 0, 0]);
    larch.fails(4, "import work.csv --key lot --replace --overwrite", "would delete 6 of 9 keys");
    assert_eq!(larch.ok("root"), root);
    assert_eq!(import(&larch, "work.csv --key lot --replace --prefix a"), [0, 0, 1, 3, 0, 0]);
    for row in ["a3,", "a4,"] {
        larch.drop_row("work.csv", row);
    }
    larch.fails(4, "import work.csv --key lot --replace", "would delete 2 of 3 keys");
    assert_eq!(import(&larch, "work.csv --key lot --replace --force"), [0, 0, 2, 1, 0, 0]);
}

#[test]
fn an_export_keeps_the_values_that_changed_and_not_the_version() {
    let stored_bytes = |keeping: &str| {
        let larch = Scratch::with_depot();
        let rows = |step: usize, night: &str| {
            let value = |key: usize| {
                (0..3)
                    .map(|part| larchdb::Hash::of(format!("{key} {night} {part}").as_bytes()).to_string())
                    .collect::<String>()
            };
            (0..40_000)
                .step_by(step)
                .map(|key| format!("{{\"key\":\"{key:05}\",\"value\":\"{}\"}}\n", value(key)))
                .collect::<String>()
        };
        larch.ok("settings --version-days 0");
        for (step, night) in [(1, "base"), (20, "first"), (20, "second")] {
            if night == "second" {
                larch.ok(keeping);
            }
            larch.write("night", rows(step, night));
            larch.ok("import night");
            larch.ok("commit");
        }
        larch.ok("gc");
        let segments = std::fs::read_dir(larch.path("depot/segments")).unwrap();
        let bytes: u64 = segments.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        if keeping.starts_with("export") {
            assert_eq!(import(&larch, "all.jsonl"), [0, 0, 0, 40_000, 2000, 0]);
        }
        bytes
    };
    let [nothing, export, tag] = ["root", "export -o all.jsonl", "tag kept"].map(stored_bytes);
    assert!(tag > nothing && export < nothing + (tag - nothing) / 4, "{nothing}, {export} and {tag}");
}
