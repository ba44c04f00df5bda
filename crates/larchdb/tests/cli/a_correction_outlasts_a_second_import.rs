//! One van imports an edit and puts the old value back. Another, which has not heard of that, imports the same file.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support::Scratch;

/// The gate is stored as `old`, and a file has it shut. Van `u` acts first, and then van `v`. Gives the sides of the
/// gate's conflict on mainline, or nothing if it has none.
fn sides_after(old: &str, on_u: &[&str], on_v: &[&str]) -> String {
    let larch = Scratch::with_depot();
    larch.write("old.jsonl", serde_json::json!({"key": "gate", "value": old}).to_string());
    larch.ok("import old.jsonl");
    larch.ok(&format!("settings --merge-fields {}", old.starts_with('{')));
    let (_server, address) = larch.serve("depot");
    for van in ["u", "v"] {
        larch.add_van(van, &address);
    }
    for file in ["w.csv", "w.jsonl"] {
        larch.ok(&format!("-C u export -o {file}"));
        larch.edit(file, file, &[("open", "shut")]);
    }
    for (van, lines) in [("u", on_u), ("v", on_v)] {
        for line in lines {
            if *line == "pick side" {
                let commit = larch.json(&format!("-C {van} commit -b side"))[0]["commit"].take();
                larch.ok(&format!("-C {van} cherry-pick {}", commit.as_str().unwrap()));
            } else {
                larch.ok(&format!("-C {van} {line}"));
            }
        }
        larch.ok(&format!("-C {van} sync {address}"));
    }
    String::from_iter(larch.json("conflicts").iter().map(|conflict| conflict["sides"].to_string()))
}

fn assert_has_both(sides: String, case: &[&str]) {
    assert!(sides.contains("open") && sides.contains("shut"), "{case:?}");
}

#[test]
fn the_correction_is_a_side_however_the_import_reached_the_branch() {
    let long_message = format!("commit -m {}", "m".repeat(4090));
    for on_u in [
        &["import w.csv", "put gate open"][..],
        &["import w.csv", "import old.jsonl"],
        &["import w.csv", "commit", "put gate open"],
        &["import w.csv", &long_message, "put gate open"],
        &["import w.csv", "put gate ajar", "put gate open"],
        &["branch side", "import w.csv -b side", "pick side", "put gate open"],
        &["branch side", "import w.csv -b side", "merge side", "branch -d side", "gc", "put gate open"],
    ] {
        assert_has_both(sides_after("open", on_u, &["import w.csv"]), on_u);
    }
    let on_v = ["branch side", "import w.csv -b side", "pick side"];
    assert_has_both(sides_after("open", &["import w.csv", "put gate open"], &on_v), &on_v);
}

#[test]
fn also_for_a_field_or_a_long_value() {
    let long = format!("open{}", "x".repeat(100_000));
    for (old, import) in
        [(r#"{"id":"gate","is":"open"}"#, "import w.csv --key id"), (&long, "import w.jsonl")]
    {
        for between in ["root", "commit"] {
            let on_u = [import, between, "import old.jsonl"];
            assert_has_both(sides_after(old, &on_u, &[import]), &on_u);
        }
    }
}

#[test]
fn a_typed_mistake_or_an_undone_import_still_conflicts_with_nobody() {
    for on_u in [
        &["branch side", "import w.csv -b side", "put gate typo", "commit", "put gate open"][..],
        &["import w.csv", "undo"],
        &["import w.csv", "commit", "undo"],
    ] {
        assert_eq!(sides_after("open", on_u, &["put gate theirs"]), "", "{on_u:?}");
    }
}
