//! An import over HTTP takes the options of `larch import`, and gives its report.
#![cfg(feature = "http")]
#![allow(clippy::unwrap_used)]

use crate::http_support;

use http_support::Served;
use larchdb::KeyRange;
use larchdb::files::{ExportOptions, Format};

#[test]
fn a_stale_district_replaces_only_its_own_edits() {
    let Served { replica, client, .. } = &Served::new();
    let import = |query: &str, file: &str| client.send(&format!("POST /v1/import?key=id&{query}"), &[], file);
    import("format=csv", "id,n\na1,x\na2,x\na3,x\nb1,x\nb2,x\nb3,x\n").is(200);
    let options = ExportOptions { format: Format::Csv, range: KeyRange::prefix(b"a"), name: None };
    let mut file = Vec::new();
    replica.export("main", &options, &mut file, |_| ()).unwrap();
    let file = String::from_utf8(file).unwrap();
    let file: String = file.split_inclusive('\n').filter(|row| !row.starts_with("a2,")).collect();
    let later = replica.branch("main").unwrap().put("a1", r#"{"id":"a1","n":"later"}"#).unwrap();

    assert!(import("replace=true&overwrite=true", &file).is(400).text().contains("4 of 6"));
    import("prefix=a", &file).is(400);
    assert!(import("replace=true&prefix=", &file).is(400).text().contains("empty"));
    let report = import("replace=true&prefix=a&dry_run=true", &file).is(200).json();
    assert_eq!(
        ["changed", "deleted", "unchanged", "stale"].map(|name| report[name].as_u64().unwrap()),
        [0, 1, 2, 1]
    );
    assert_eq!(replica.snapshot("main").unwrap().root(), later.root());
    import("replace=true&prefix=a", &file).is(200);
    assert_eq!(client.ok("GET /v1/scan").column("key"), ["a1", "a3", "b1", "b2", "b3"]);
    assert_eq!(replica.snapshot("main").unwrap().get("a1").unwrap(), later.get("a1").unwrap());
    assert_eq!(import("overwrite=true", &file).is(200).json()["changed"], 1);

    let mut dump = Vec::new();
    replica
        .export("main", &ExportOptions { format: Format::JsonLines, ..options }, &mut dump, |_| ())
        .unwrap();
    let refusal = client.send("POST /v1/save", &[], str::from_utf8(&dump).unwrap()).is(400).text();
    assert!(refusal.contains("send them to import"));

    let plain = "id,n\nb1,y\n";
    assert!(import("name=plain.csv", plain).is(400).text().contains("plain.csv"));
    assert_eq!(import("dry_run=true", plain).is(200).json()["doubted_keys"][0], "b1");
    assert_eq!(import("keep_newer=true", plain).is(200).json()["changed"], 0);
    assert_eq!(import("keep_mine=true&list_respelt=true", plain).is(200).json()["changed"], 1);
}
