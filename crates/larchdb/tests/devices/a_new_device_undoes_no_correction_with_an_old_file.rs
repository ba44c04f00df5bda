//! A new range is told of only so many earlier imports. The device doubts any file that may be older than those.
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use larchdb::files::{ExportOptions, Extent, Format, ReadOptions, read};
use larchdb::{Coverage, Edit, KeyRange, Replica};

use crate::devices::a_device_holds_only_its_ranges::device;
use crate::files::a_working_copy_saves_just_its_edits::{Work, lot};
use crate::support::*;

const STAMP_DIGITS: &[u8] = b"bcdfghjkmnpqrstv";

fn edited_export(replica: &Replica, prefix: &str) -> String {
    let how =
        ExportOptions { format: Format::JsonLines, range: KeyRange::prefix(prefix.as_bytes()), name: None };
    let mut text = Vec::new();
    replica.export(replica.default_branch(), &how, &mut text, drop).unwrap();
    String::from_utf8(text).unwrap().replace("\"old\"", "\"edit\"")
}

/// Exports of one version differ in four digits of their stamps. That saves making them.
fn of_its_own_export((number, row): (usize, &str)) -> String {
    let mut row: serde_json::Value = serde_json::from_str(row).unwrap();
    let mut stamp = row["larch_base"].as_str().unwrap().to_owned();
    let digits = [12, 8, 4, 0].map(|shift| char::from(STAMP_DIGITS[number >> shift & 15]));
    stamp.replace_range(13..17, &String::from_iter(digits));
    row["larch_base"] = stamp.into();
    row.to_string()
}

fn import(replica: &Replica, text: &str) -> larchdb::Result<()> {
    let file = read(text.as_bytes(), &ReadOptions::default(), replica.dir())?;
    home(replica).import_file(file, false, || Ok(()))?;
    home(replica).commit("").map(drop)
}

#[test]
fn though_eleven_thousand_later_files_have_buried_it() {
    let fleet = Fleet::with_keys(0).without_review();
    let (depot, main) = (&fleet.depot, home(&fleet.depot));
    let keys = (0..10_100).map(|at| format!("bulk/{at}")).chain((0..1000).map(|at| format!("one/{at}")));
    main.save(keys.chain(["first".into(), "own".into()]).map(|key| Edit::put(key, "old"))).unwrap();
    main.put("lot", lot("lot", "Ines", "wood")).unwrap();
    let [first, bulk, single] = ["first", "bulk/", "one/"].map(|prefix| edited_export(depot, prefix));
    import(depot, &first).unwrap();
    commit_edit(&main, Edit::put("first", "old"));
    for rows in &bulk.lines().enumerate().map(of_its_own_export).chunks(50) {
        import(depot, &rows.into_iter().join("\n")).unwrap();
    }
    single.lines().for_each(|row| import(depot, row).unwrap());
    depot.integrate().unwrap();

    let tablet = device(&fleet, "tablet", &Coverage::from(KeyRange::from("a".."z")));
    let refusal = import(&tablet, &first).unwrap_err().to_string();
    assert!(refusal.contains("has not heard of the fleet's oldest imports"), "{refusal}");

    // These are known to be newer.
    import(&tablet, &edited_export(&tablet, "own")).unwrap();
    let work = Work::of(depot, &Extent { range: KeyRange::prefix(b"lot"), ..Extent::default() });
    let done = Work { branch: home(&tablet), ..work }.set("lot", "use", "farm").checkin();
    assert_eq!((done.changed, done.joined.len()), (1, 0));
}
