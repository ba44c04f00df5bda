//! An export comes back with no stamps, or with its stamps on the wrong rows.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;
use serde_json::json;

fn rows(pairs: &[(&str, &str)]) -> String {
    String::from_iter(
        pairs.iter().map(|(key, value)| format!("{{\"key\":\"{key}\",\"value\":\"{value}\"}}\n")),
    )
}

fn parcels() -> Scratch {
    let larch = Scratch::with_depot();
    larch.write("in.csv", "lot,owner\na1,Ines\na2,Ines\na3,Ines\na4,Ines\n");
    larch.ok("import in.csv --key lot");
    larch
}

#[test]
fn an_export_with_none_of_its_rows_left_deletes_no_newer_key() {
    let larch = parcels();
    larch.ok("export --prefix n -o work.jsonl");
    larch.ok("put n1 crew");
    larch.write("work.jsonl", rows(&[("n2", "clerk"), ("n3", "clerk")]));
    let import = "import work.jsonl --replace --prefix n --force";
    for _ in 0..2 {
        larch.fails(4, import, "exported for \"n1\"\n");
        larch.ok(&format!("{import} --keep-newer"));
        assert_eq!(larch.ok("scan --prefix n"), "n1\tcrew\nn2\tclerk\nn3\tclerk");
        larch.ok("gc");
    }
    larch.ok("delete n2");
    larch.fails(4, import, "exported for \"n1\"\n");
    larch.fails(4, import, "deletion of \"n2\"\n");
}

#[test]
fn nor_does_a_district_that_was_empty_in_a_wider_export() {
    let larch = parcels();
    larch.ok("export -o all.jsonl");
    larch.ok("put n1 crew");
    larch.write("district.jsonl", rows(&[("n2", "clerk"), ("n3", "clerk")]));
    larch.fails(4, "import district.jsonl --replace --prefix n --force", "exported for \"n1\"\n");
}

/// Each kind of file with no stamps that needs `--overwrite`: its name and options, and its text for some lots.
fn kinds_of_file(lots: &[(&str, &str)]) -> [(&'static str, &'static str, String); 5] {
    let lines =
        |line: fn(&(&str, &str)) -> String| String::from_iter(lots.iter().map(|lot| line(lot) + "\n"));
    let cells = lines(|(lot, owner)| format!("{lot},{owner}"));
    let feature = |(lot, owner): &(&str, &str)| {
        json!({"type": "Feature", "geometry": null, "properties": {"lot": lot, "owner": owner}}).to_string()
    };
    [
        ("w.jsonl", "--replace", rows(lots)),
        ("w.csv", "--replace", format!("key,value\n{cells}")),
        ("w.csv", "--replace --key lot", format!("lot,owner\n{cells}")),
        (
            "w.jsonl",
            "--replace --key lot",
            lines(|(lot, owner)| json!({"lot": lot, "owner": owner}).to_string()),
        ),
        ("w.geojsonl", "--replace --key lot", lines(feature)),
    ]
}

#[test]
fn it_needs_overwrite_to_change_delete_or_bring_back_a_record_whatever_has_been_dumped() {
    for (kind, tidying) in itertools::iproduct!(0..5, ["root", "export", "commit", "integrate", "gc"]) {
        let larch = Scratch::with_depot();
        let import = |lots: &[(&str, &str)]| {
            let (name, options, text) = &kinds_of_file(lots)[kind];
            larch.ok(tidying);
            larch.write(name, text);
            format!("import {name} {options}")
        };
        larch.ok(&import(&[("a", "Ines"), ("b", "Ines")]));
        let done = larch.ok(&import(&[("a", "Ines"), ("b", "Ines"), ("c", "Ines")]));
        assert!(done.contains("1 added, 0 changed, 0 deleted"), "{done}");
        for (lots, cause, counts) in [
            (
                &[("a", "Wen"), ("b", "Ines"), ("c", "Ines")][..],
                "for \"a\"\n",
                "0 added, 1 changed, 0 deleted",
            ),
            (&[("a", "Wen"), ("b", "Ines")], "for \"c\"\n", "0 added, 0 changed, 1 deleted"),
            (&[("a", "Wen"), ("b", "Ines"), ("c", "Ines")], "of \"c\"\n", "1 added, 0 changed, 0 deleted"),
        ] {
            let (import, root) = (import(lots), larch.ok("root"));
            larch.fails(4, &import, cause);
            assert_eq!(larch.ok("root"), root);
            let done = larch.ok(&format!("{import} --overwrite"));
            assert!(done.contains(counts), "{import}: {done}");
        }
    }
}

#[test]
fn rows_that_replace_no_range_need_proof_only_to_bring_back_a_key() {
    let larch = parcels();
    for line in ["export", "delete a2", "integrate"] {
        larch.ok(line);
    }
    larch.write("w.jsonl", rows(&[("a1", "new"), ("a2", "back")]) + r#"{"key":"a3","delete":true}"#);
    larch.fails(4, "import w.jsonl", "deletion of \"a2\"\n");
    larch.fails(0, "import w.jsonl --keep-newer --dry-run", "the rows for \"a2\" are not saved");
    assert!(larch.ok("import w.jsonl --keep-newer").contains("0 added, 1 changed, 1 deleted, 0 unchanged"));
    assert!(larch.ok("import w.jsonl --overwrite").contains("1 added, 0 changed, 0 deleted"));
}

#[test]
fn a_table_does_not_refill_a_branch_that_was_emptied() {
    let larch = parcels();
    for line in ["integrate", "delete a1", "delete a2", "delete a3", "delete a4", "integrate"] {
        larch.ok(line);
    }
    larch.fails(4, "import in.csv --key lot", "deletion of \"a1\", \"a2\", \"a3\", \"a4\"\n");
}

#[test]
fn a_van_adds_a_record_unless_its_key_may_have_been_deleted() {
    let larch = parcels();
    let (_server, address) = larch.serve("depot");
    larch.write("new.csv", "lot,owner\nb1,Wen\n");
    let on_depot = |lines: &[&str]| lines.iter().for_each(|line| _ = [larch.ok(line), larch.ok("integrate")]);
    let doubted = |van: &str| {
        larch.ok(&format!("-C {van} sync {address}"));
        larch.json(&format!("-C {van} import new.csv --key lot --dry-run"))[0]["doubted"].clone()
    };
    larch.add_van("early", &address);
    assert_eq!(doubted("early"), 0);
    on_depot(&["put x 1", "delete a2"]);
    assert_eq!(doubted("early"), 0);

    on_depot(&["put y 1"]);
    larch.add_van("late", &address);
    larch.ok("-C late settings --version-days 0 --change-days 0");
    larch.ok("-C late gc");
    larch.write("trees.csv", "id,kind\n1,oak\n2,ash\n");
    assert!(larch.ok("-C late import trees.csv --key tree/{id}").contains("2 added"));
    larch.fails(4, "-C late import in.csv --key lot", "deletion of \"a2\"\n");
    assert!(larch.ok("-C late import in.csv --key lot --overwrite").contains("1 added"));
    // A record comes and goes in two commits, which the van may get as one step.
    on_depot(&["import new.csv --key lot", "delete b1"]);
    assert_eq!(doubted("early"), 1);
}

#[test]
fn a_second_clerks_copy_of_an_empty_export_deletes_none_of_the_firsts_rows() {
    for export in ["export", "export --prefix n"] {
        let larch = parcels();
        larch.ok(export);
        larch.write("first.jsonl", rows(&[("n1", "Ines")]));
        larch.write("second.jsonl", rows(&[("n2", "Wen")]));
        larch.ok("import first.jsonl --replace --prefix n");
        larch.fails(4, "import second.jsonl --replace --prefix n", "exported for \"n1\"\n");
    }
}

#[test]
fn a_correction_back_to_an_earlier_run_is_other_work() {
    for second in ["--prefix n --overwrite", "--from n --to n5 --keep-mine"] {
        let larch = parcels();
        larch.ok("export --prefix n");
        larch.write("first.jsonl", rows(&[("n1", "orchard"), ("n2", "wood")]));
        larch.write("work.jsonl", rows(&[("n1", "pond"), ("n2", "wood"), ("n3", "lake")]));
        let second = format!("import work.jsonl --replace {second}");
        for line in
            ["import first.jsonl --replace --prefix n", &second, "put n9 crew", "put n1 orchard", "delete n3"]
        {
            larch.ok(line);
        }
        larch.fails(4, "import work.jsonl --replace --prefix n", "exported for \"n1\", \"n9\"\n");
        larch.fails(4, "import work.jsonl --replace --prefix n", "deletion of \"n3\"\n");
    }
}

#[test]
fn a_run_that_was_undone_vouches_for_no_key() {
    let larch = parcels();
    larch.ok("export --prefix n");
    let import = "import work.jsonl --replace --prefix n";
    larch.write("work.jsonl", rows(&[("n1", "orchard"), ("n2", "wood")]));
    for line in [import, "undo", "put n1 orchard"] {
        larch.ok(line);
    }
    larch.drop_row("work.jsonl", r#"{"key":"n1""#);
    larch.fails(4, import, "exported for \"n1\"\n");
}

#[test]
fn also_after_rows_that_replaced_no_range() {
    let larch = parcels();
    larch.ok("export --prefix n");
    larch.write("first.jsonl", rows(&[("n1", "orchard")]));
    larch.write("work.jsonl", rows(&[("n1", "pond")]));
    for line in ["import first.jsonl --replace --prefix n", "import work.jsonl", "put n1 orchard"] {
        larch.ok(line);
    }
    larch.fails(4, "import work.jsonl --replace --prefix n", "exported for \"n1\"\n");
}

#[test]
fn also_after_an_import_on_another_branch() {
    for tidying in ["root", "integrate", "gc"] {
        let larch = parcels();
        larch.ok("export --prefix n");
        larch.write("first.jsonl", rows(&[("n1", "orchard"), ("n2", "wood"), ("n4", "yard")]));
        larch.write("work.jsonl", rows(&[("n1", "pond"), ("n2", "wood"), ("n3", "lake")]));
        let import = "import work.jsonl --replace --prefix n";
        for line in ["import first.jsonl --replace --prefix n", "commit", "branch side"] {
            larch.ok(line);
        }
        larch.ok(&format!("{import} --overwrite -b side"));
        for line in ["merge side", "put n1 orchard", "delete n3", "put n4 yard", "commit", tidying] {
            larch.ok(line);
        }
        larch.fails(4, import, "exported for \"n1\", \"n4\"\n");
        larch.fails(4, import, "deletion of \"n3\"\n");
        larch.ok(&format!("{import} --keep-newer"));
        assert_eq!(larch.ok("scan --prefix n"), "n1\torchard\nn2\twood\nn4\tyard");
    }
}

#[test]
fn or_on_another_replica_whose_commits_are_not_here() {
    for (clerk, office) in [("depot", "van"), ("van", "depot")] {
        let larch = parcels();
        let (_server, address) = larch.serve("depot");
        larch.add_van("van", &address);
        let sync = format!("-C van sync {address}");
        let import = format!("-C {clerk} import work.jsonl --replace --prefix n");
        larch.ok(&format!("-C {clerk} export --prefix n"));
        larch.write("work.jsonl", rows(&[("n1", "orchard")]));
        larch.ok(&import);
        larch.write("work.jsonl", rows(&[("n1", "pond")]));
        for (replica, line) in [(clerk, "commit"), (office, "import work.jsonl"), (office, "put n1 orchard")]
        {
            for line in [&format!("-C {replica} {line}"), &sync, "-C depot integrate", &sync] {
                larch.ok(line);
            }
        }
        assert_eq!(larch.ok(&format!("-C {clerk} get n1")), "orchard");
        larch.fails(4, &import, "exported for \"n1\"\n");
    }
}

#[test]
fn two_programs_replace_a_range_each() {
    let larch = parcels();
    larch.ok("export");
    for night in ["1", "2", "3"] {
        for prefix in ["m", "n"] {
            larch.write("feed.jsonl", rows(&[(prefix, night)]));
            larch.ok(&format!("import feed.jsonl --replace --overwrite --prefix {prefix}"));
            assert_eq!(larch.ok(&format!("get {prefix}")), night);
        }
    }
}

#[test]
fn a_programs_rows_are_not_booked_as_edits_of_an_export() {
    for option in ["", " --keep-mine"] {
        let larch = parcels();
        larch.ok("export -o work.jsonl");
        larch.write("feed.jsonl", rows(&[("gps/a", "fix")]));
        larch.ok("import feed.jsonl --replace --prefix gps/");
        larch.drop_row("work.jsonl", r#"{"key":"a1""#);
        let done = larch.ok(&format!("import work.jsonl --replace{option}"));
        assert!(done.contains("0 added, 0 changed, 1 deleted"), "{done}");
        assert_eq!(larch.ok("get gps/a"), "fix");
    }
}

#[test]
fn an_empty_bound_replaces_nothing() {
    let larch = parcels();
    larch.write("work.jsonl", rows(&[("a1", "x"), ("a2", "x"), ("a3", "x")]));
    for range in ["--prefix=", "--from= --to=b", "--prefix= --from=a"] {
        larch.fails(4, &format!("import work.jsonl --replace {range}"), "bound of the range is empty");
    }
}

#[test]
fn a_table_that_has_lost_its_stamps_brings_back_no_deleted_record() {
    let larch = parcels();
    larch.ok("export -o work.csv");
    larch.ok("delete a2");
    larch.write("work.csv", larch.text("in.csv") + "a5,Wen\n");
    larch.fails(4, "import work.csv --key lot", "deletion of \"a2\"\n");
    assert!(larch.ok("import work.csv --key lot --keep-newer").contains("1 added"));
    larch.exits(3, "get a2");
    assert!(larch.ok("import work.csv --key lot --keep-mine").contains("1 added"));
}

#[test]
fn history_shows_a_deletion_where_no_export_is_remembered() {
    let larch = parcels();
    let (_server, address) = larch.serve("depot");
    for van in ["van-1", "van-2"] {
        larch.add_van(van, &address);
    }
    larch.ok("-C van-1 delete a2");
    larch.fails(4, "-C van-1 import in.csv --key lot", "deletion of \"a2\"\n");
    for van in ["van-1", "van-2"] {
        larch.ok(&format!("-C {van} sync {address}"));
    }
    for replica in ["depot", "van-1", "van-2"] {
        larch.fails(4, &format!("-C {replica} import in.csv --key lot"), "deletion of \"a2\"\n");
    }
}

#[test]
fn a_table_whose_import_was_undone_adds_its_records_again() {
    let larch = parcels();
    larch.ok("commit");
    larch.write("more.csv", "lot,owner\nb1,Wen\n");
    for steps in [&["undo"][..], &["commit", "undo"], &["commit", "undo", "commit"], &[]] {
        assert!(larch.ok("import more.csv --key lot").contains("1 added"));
        steps.iter().for_each(|step| _ = larch.ok(step));
    }
}

#[test]
fn a_row_with_no_stamp_joins_a_conflict_but_does_not_settle_it() {
    let larch = parcels();
    for line in ["branch rival", r#"put a1 {"owner":"Omar"} -b rival"#, r#"put a1 {"owner":"Li"}"#] {
        larch.ok(line);
    }
    larch.json("merge rival");
    larch.write("day.csv", "lot,owner\na1,Wen\n");
    larch.fails(4, "import day.csv --key lot --resolve", "for \"a1\"\n");
    larch.fails(4, "import day.csv --key lot", "for \"a1\"\n");
    assert_eq!(larch.json("import day.csv --key lot --overwrite")[0]["joined_keys"], json!(["a1"]));
    let sides = larch.ok("conflicts");
    assert!(["Omar", "Li", "Wen"].iter().all(|owner| sides.contains(owner)), "{sides}");
}

#[test]
fn joined_copies_of_json_lines_keep_both_sets_of_edits() {
    let larch = Scratch::with_depot();
    for key in ["a", "b", "c"] {
        larch.ok(&format!("put {key} old-{key}"));
    }
    let export = larch.ok("export") + "\n";
    let first = export.replace("old-a", "first") + &rows(&[("d", "first")]);
    larch.write("both.jsonl", first.clone() + &export.replace("old-a", "second") + &rows(&[("d", "second")]));
    larch.fails(4, "import both.jsonl", "\"a\" is repeated in lines 1, 5\n  \"d\" is repeated");
    larch.write("both.jsonl", first + &export.replace("old-b", "second"));
    larch.ok("import both.jsonl");
    assert_eq!(larch.ok("scan"), "a\tfirst\nb\tsecond\nc\told-c\nd\tfirst");
}

#[test]
fn a_row_whose_id_has_changed_is_neither_added_nor_deleted_unasked() {
    for (range, unchanged) in [("--prefix a1", 1), ("--prefix a", 4)] {
        let larch = parcels();
        larch.ok(&format!("export {range} -o work.csv"));
        larch.edit("work.csv", "work.csv", &[("a1,", "a10,")]);
        larch.fails(4, "import work.csv --key lot", "changed its id, for \"a10\"\n");
        let import = format!("import work.csv --key lot --replace {range}");
        let kept = larch.ok(&format!("{import} --keep-newer"));
        assert!(kept.contains(&format!("0 added, 0 changed, 0 deleted, {unchanged} unchanged")), "{kept}");
        assert!(larch.ok(&format!("{import} --keep-mine")).contains("1 added, 0 changed, 1 deleted"));
    }
}

#[test]
fn whole_values_and_records_are_not_taken_for_each_other() {
    let larch = Scratch::with_depot();
    larch.ok("put a orchard");
    for file in ["work.csv", "work.jsonl"] {
        larch.ok(&format!("export -o {file}"));
        larch.edit(file, file, &[("orchard", "pond")]);
        larch.fails(4, &format!("import {file} --key key"), "without --key");
    }
    larch.ok(r#"put a {"unit":"m","value":"5"}"#);
    larch.ok("export -o work.csv");
    larch.edit("work.csv", "work.csv", &[("unit,", ""), ("a,m,", "a,")]);
    larch.fails(4, "import work.csv", "with --key");
}

#[test]
fn a_row_that_is_added_outside_the_exported_range_replaces_nothing() {
    for tidying in ["root", "gc"] {
        let larch = parcels();
        for line in
            ["commit", "export --prefix a1 -o work.jsonl", "put a2 crew", "delete a3", "commit", tidying]
        {
            larch.ok(line);
        }
        larch.write("work.jsonl", larch.text("work.jsonl") + &rows(&[("a2", "x"), ("a3", "x"), ("a9", "x")]));
        larch.fails(4, "import work.jsonl", "for \"a2\"\n");
        larch.fails(4, "import work.jsonl", "deletion of \"a3\"\n");
        assert!(larch.ok("import work.jsonl --keep-newer").contains("1 added, 0 changed"));
    }
}
