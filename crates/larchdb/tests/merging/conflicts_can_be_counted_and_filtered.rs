//! An operator counts, filters, pages and resolves a night's conflicts, and every interface gives the same answers.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::{Itertools, iproduct};
use larchdb::{Choice, ConflictFilter, Edit, Environment, KeyRange, Replica, date_in_utc};
use serde_json::{Value, json};

use crate::cli_support::Scratch;
use crate::http_support::Served;
use crate::support::{Fleet, home, main_of};

const DAY: u64 = 86_400;
/// Enough for the count to be made in several parts.
const KEYS: usize = 6000;

fn key(number: usize) -> String {
    format!("p{number:04}")
}

fn record(owner: &str, x: u8) -> String {
    format!(r#"{{"geometry":{{"coordinates":[{x},0]}},"properties":{{"owner":"{owner}"}}}}"#)
}

/// What a conflict is known to be, from how it was made.
struct Made {
    key: String,
    authors: [&'static str; 2],
    field: Option<&'static str>,
    time: u64,
}

/// Three vans, whose clocks stand at noon on three days in a row from the one that is returned. Van `a` edits every
/// key. Van `b` gives the first 3,000 another owner, and van `c` moves 2,000 and deletes the rest.
fn night() -> (Fleet, Vec<Made>, u64) {
    let fleet = Fleet::with_keys(0).without_review();
    home(&fleet.depot).save((0..KEYS).map(|it| Edit::put(key(it), record("Old", 0)))).unwrap();
    fleet.depot.integrate().unwrap();
    let first = ((Environment::default().clock)() / DAY + 1) * DAY;
    let noon = |day: u64| first + day * DAY + DAY / 2;
    let van = |name, day| {
        let time = noon(day);
        fleet.van_in(name, Environment { clock: Arc::new(move || time), ..Environment::default() })
    };
    let vans = [van("a", 1), van("b", 0), van("c", 2)];
    let save = |van: &Replica, keys: Range<usize>, value: Option<String>| {
        home(van)
            .save(keys.map(|it| Edit { key: key(it).into(), value: value.clone().map(Into::into) }))
            .unwrap()
    };
    save(&vans[0], 0..KEYS, Some(record("Ann", 0)));
    save(&vans[1], 0..3000, Some(record("Bob", 0)));
    save(&vans[2], 3000..5000, Some(record("Ann", 1)));
    save(&vans[2], 5000..KEYS, None);
    vans.iter().for_each(|van| _ = fleet.sync(van));
    fleet.depot.integrate().unwrap();
    let made = (0..KEYS).map(|number| match number {
        ..3000 => {
            Made { key: key(number), authors: ["a", "b"], field: Some("properties.owner"), time: noon(1) }
        }
        _ => {
            let field = (number < 5000).then_some("geometry.coordinates");
            Made { key: key(number), authors: ["a", "c"], field, time: noon(2) }
        }
    });
    (fleet, made.collect(), first)
}

fn summary_of(all: &[&Made]) -> Value {
    let counted = |names: Vec<String>| BTreeMap::from_iter(names.into_iter().counts());
    json!({
        "conflicts": all.len(),
        "authors": counted(all.iter().flat_map(|it| it.authors).map_into().collect()),
        "fields": counted(all.iter().flat_map(|it| it.field).map_into().collect()),
        "dates": counted(all.iter().map(|it| date_in_utc(it.time)).collect()),
    })
}

fn keys_of(rows: Vec<Value>) -> Vec<String> {
    rows.iter().map(|row| row["key"].as_str().unwrap().into()).collect()
}

#[test]
fn every_filter_lists_and_counts_just_its_conflicts() {
    let (fleet, made, first) = night();
    let (scratch, served) = (Scratch::new(), Served::of(fleet.depot.clone(), tempfile::tempdir().unwrap()));
    let larch = |line: &str| scratch.json(&format!("-C {} conflicts {line}", fleet.depot.dir().display()));
    let last_day = date_in_utc(first + 2 * DAY);
    type Test<'a> = (&'a str, &'a str, &'a dyn Fn(&Made) -> bool);
    let tests: [Test; 8] = [
        ("author", "a", &|_| true),
        ("author", "c", &|it| it.authors[1] == "c"),
        ("field", "owner", &|it| it.field == Some("properties.owner")),
        ("field", "geometry", &|it| it.field == Some("geometry.coordinates")),
        ("field", "own", &|_| false),
        ("from", "p2990", &|it| &it.key[..] >= "p2990"),
        ("since", &last_day, &|it| it.time >= first + 2 * DAY),
        ("until", &last_day, &|it| it.time < first + 2 * DAY),
    ];
    for (one, other) in iproduct!(&tests[..6], &tests[1..]).filter(|(one, other)| one.0 < other.0) {
        let wanted = made.iter().filter(|it| one.2(it) && other.2(it)).collect_vec();
        let query = format!("{}={}&{}={}", one.0, one.1, other.0, other.1);
        let counted = served.client.ok(&format!("GET /v1/conflicts/summary?{query}")).json();
        summary_of(&wanted)
            .as_object()
            .unwrap()
            .iter()
            .for_each(|(name, it)| assert_eq!(&counted[name], it, "{query}"));
        let page = served.client.ok(&format!("GET /v1/conflicts?{query}&after=p2995&limit=9")).column("key");
        let rest = wanted.iter().map(|it| &it.key[..]).filter(|key| *key > "p2995");
        assert_eq!(page, rest.take(9).collect_vec(), "{query}");
    }
    for (name, value, test) in tests {
        let wanted = made.iter().filter(|it| test(it)).collect_vec();
        assert_eq!(larch(&format!("--{name} {value} --summary")), [summary_of(&wanted)], "{name} {value}");
        let rest = wanted.iter().map(|it| &it.key[..]).filter(|key| *key > "p2980");
        let page = keys_of(larch(&format!("--{name} {value} --after p2980 --limit 30")));
        assert_eq!(page, rest.take(30).collect_vec(), "{name} {value}");
    }
    let times =
        larch("--limit 1")[0]["sides"].as_array().unwrap().iter().map(|it| it["time"].as_u64()).collect_vec();
    assert_eq!(times, [Some(first + DAY + DAY / 2), Some(first + DAY / 2)]);
    let text = scratch.ok(&format!("-C {} conflicts --summary", fleet.depot.dir().display()));
    assert!(text.starts_with("6,000 conflicts\nBy author:\n  6,000  a\n  3,000  b\n"), "{text}");
    served.client.call("GET /v1/conflicts?since=yesterday").is(400);
}

#[test]
fn resolve_settles_what_the_same_filter_lists_and_the_count_follows() {
    let (fleet, made, first) = night();
    let (scratch, served) = (Scratch::new(), Served::of(fleet.depot.clone(), tempfile::tempdir().unwrap()));
    let larch = |line: &str| format!("-C {} resolve {line}", fleet.depot.dir().display());
    let assert_open = |is_open: &dyn Fn(usize) -> bool| {
        let wanted = summary_of(&(0..KEYS).filter(|it| is_open(*it)).map(|it| &made[it]).collect_vec());
        let counted = served.client.ok("GET /v1/conflicts/summary").json();
        wanted.as_object().unwrap().iter().for_each(|(name, it)| assert_eq!(&counted[name], it));
    };
    let value = |number| {
        main_of(&fleet.depot).get(key(number)).unwrap().map(|it| String::from_utf8(it.into()).unwrap())
    };
    assert_open(&|_| true);
    assert_eq!(scratch.json(&larch("--field owner --prefix p0 --newest"))[0]["resolved"], 1000);
    assert_eq!(scratch.json(&larch("--author b --prefix p1"))[0]["resolved"], 1000);
    assert_eq!([value(0), value(1000)], [Some(record("Ann", 0)), Some(record("Bob", 0))]);
    assert_open(&|it| it >= 2000);
    scratch.fails(4, &larch("--field owner --author c"), "no side fits");
    scratch.fails(2, &larch("--newest"), "required");
    served.client.call("POST /v1/resolve?newest=true").is(400);
    served.client.call("POST /v1/resolve?all=true&newest=true&provisional=true").is(400);

    let moved = served.client.ok("POST /v1/resolve?field=geometry&author=c&newest=true").json();
    assert_eq!((&moved["resolved"], value(3000)), (&json!(2000), Some(record("Ann", 1))));
    let late = ConflictFilter { since: Some(first + 2 * DAY), ..ConflictFilter::default() };
    assert_eq!(home(&fleet.depot).resolve_matching(&late, &Choice::Newest).unwrap().0, 1000);
    assert_eq!(value(5000), None);
    assert_open(&|it| (2000..3000).contains(&it));
}

#[test]
fn no_side_is_newest_when_two_were_saved_in_one_second() {
    let dir = tempfile::tempdir().unwrap();
    let now = (Environment::default().clock)();
    let environment = Environment { clock: Arc::new(move || now), ..Environment::default() };
    let served =
        Served::of(Replica::init_in(environment, &dir.path().join("depot"), "depot-1").unwrap(), dir);
    served.collide("k", ["one", "two"]);
    let main = main_of(&served.replica);
    assert_eq!(main.stored_conflict(b"k").unwrap().unwrap().times().unwrap(), [Some(now); 2]);
    assert_eq!(home(&served.replica).resolve(KeyRange::ALL, &Choice::Newest).unwrap().0, 0);
    served.client.call("POST /v1/resolve?key=k&newest=true").is(400);
}

#[test]
fn a_conflict_of_lineage_is_in_words() {
    let scratch = Scratch::with_depot();
    let served = Served::of(Replica::open(scratch.path("depot")).unwrap(), tempfile::tempdir().unwrap());
    let main = home(&served.replica);
    main.save(["7", "8"].map(|key| Edit::put(key, "orchard"))).unwrap();
    served.replica.create_branch("rival", "main").unwrap().supersede(["7", "8"], [("9", "farm")]).unwrap();
    main.supersede(["7"], [("7E", "orchard"), ("7W", "house")]).unwrap();
    main.merge("rival").unwrap();
    let words = ["7 and 8 were joined into 9", "7 was split into 7E and 7W"];
    let text = scratch.ok("conflicts");
    assert!(text.starts_with("7\t(split or joined") && words.iter().all(|it| text.contains(it)), "{text}");
    assert!(!text.contains('{'), "{text}");
    let row = served.client.ok("GET /v1/conflicts").json();
    assert_eq!(
        row["sides"].as_array().unwrap().iter().flat_map(|it| it["lineage"].as_str()).sorted().collect_vec(),
        words
    );
    assert_eq!(scratch.json("conflicts"), [row]);
}

#[test]
fn a_device_refuses_to_choose_conflicts_by_date() {
    let scratch = Scratch::with_depot();
    let (_server, address) = scratch.serve("depot");
    scratch.write("invitation", scratch.ok("invite tablet"));
    scratch.ok(&format!("clone {address} tablet --invite invitation --only k"));
    for line in ["put k theirs", "integrate", "-C tablet put k ours", &format!("-C tablet sync {address}")] {
        scratch.ok(line);
    }
    for line in ["conflicts", "conflicts --summary", "resolve --author tablet"] {
        scratch.fails(4, &format!("-C tablet {line} --until 2999-01-01"), "by date");
    }
    let [summary] = &scratch.json("-C tablet conflicts --summary")[..] else { panic!("it is one row") };
    assert_eq!((&summary["conflicts"], &summary["dates"]), (&json!(1), &json!({})));
}
