//! A write to a key in conflict is refused unless it says `resolve`, and a guard covers the sides.
#![cfg(feature = "cli")]

use crate::cli_support;
use crate::http_support;

use cli_support::Scratch;
use http_support::Served;
use larchdb::{Branch, Choice, Edit, Error, ErrorKind, KeyRange, Snapshot};

type Write = fn(&Branch) -> larchdb::Result<Snapshot>;

const WRITES: [Write; 7] = [
    |branch| branch.put("k", "three"),
    |branch| branch.put("k", "two"),
    |branch| branch.delete("k"),
    |branch| branch.save([Edit::put("a", "1"), Edit::put("k", "three")]),
    |branch| branch.import([Ok(Edit::put("a", "1")), Ok(Edit::put("k", "three"))]),
    |branch| branch.replace([Ok(Edit::put("a", "1"))]),
    |branch| {
        branch.transaction(|entries| {
            entries.put("a", "1");
            entries.put("k", entries.get("k")?.unwrap_or_default());
            Ok(())
        })
    },
];

#[test]
fn every_kind_of_write_is_refused_whole_until_it_says_so() {
    for write in WRITES {
        let served = Served::new();
        served.collide("k", ["one", "two"]);
        let main = served.replica.branch("main").unwrap();
        let read = main.snapshot().unwrap();
        for branch in [main.clone(), main.expecting(read.root()), main.expecting(read.stamp())] {
            assert!(matches!(write(&branch), Err(Error::InConflict { key }) if key == "k"));
        }
        let blind = write(&main.resolving().expecting(read.root()));
        assert!(matches!(blind, Err(Error::RootHidesSides { key }) if key == "k"));
        assert_eq!(main.snapshot().unwrap().stamp(), read.stamp());
        assert_eq!(write(&main.resolving().expecting(read.stamp())).unwrap().conflict_count(), 0);
    }
}

#[test]
fn a_refusal_leaves_the_saves_that_share_its_write_alone() {
    let served = Served::new();
    served.collide("k", ["one", "two"]);
    let main = &served.replica.branch("main").unwrap();
    std::thread::scope(|threads| {
        for thread in 0..8 {
            threads.spawn(move || {
                for round in 0..20 {
                    main.resolving().put(format!("{thread}/{round}"), "saved").unwrap();
                    assert_eq!(main.put("k", "three").unwrap_err().kind(), ErrorKind::Conflict);
                }
            });
        }
    });
    let after = main.snapshot().unwrap();
    assert_eq!((after.len(), after.conflict_count()), (8 * 20 + 1, 1));
}

#[test]
fn a_stamp_fails_once_a_conflict_opens_under_the_same_root() {
    let served = Served::new();
    let main = served.replica.branch("main").unwrap();
    served.replica.create_branch("late", "main").unwrap().put("k", "one").unwrap();
    let read = main.put("k", "two").unwrap();
    assert_eq!(main.merge("late").unwrap().root(), read.root());
    let guarded = main.expecting(read.stamp());
    assert_eq!(guarded.put("copy", "two").unwrap_err().kind(), ErrorKind::HeadMoved);
    assert_eq!(guarded.resolve(KeyRange::ALL, &Choice::Side(0)).unwrap_err().kind(), ErrorKind::HeadMoved);
    main.expecting(read.root()).put("other", "1").unwrap();
}

#[test]
fn the_command_line_resolves_exactly_the_sides_that_were_read() {
    let larch = Scratch::with_depot();
    for line in ["branch b", "branch a", "-b b put k B", "-b a put k A", "put k C", "merge b"] {
        larch.ok(line);
    }
    larch.fails(10, "put k D", "the key \"k\" is in conflict");
    larch.fails(10, "delete k", "--resolve");
    larch.exits(4, "resolve --prefix= --provisional");
    let name = |member: &str| larch.json("root")[0][member].as_str().unwrap().to_owned();
    let (root, stamp) = (name("root"), name("stamp"));
    larch.ok("merge a");
    assert_eq!(name("root"), root);
    for line in ["resolve k --side 1", "resolve --all --provisional", "put k D --resolve"] {
        larch.fails(10, &format!("{line} --expect {root}"), "stamp");
        larch.exits(5, &format!("{line} --expect {stamp}"));
    }
    larch.ok(&format!("put k D --resolve --expect {}", name("stamp")));
    assert_eq!((larch.ok("get k"), larch.ok("conflicts")), ("D".into(), String::new()));
}

#[test]
fn http_answers_409_until_the_request_says_so() {
    let row = r#"{"key":"k","value":"three"}"#;
    for (line, body) in
        [("PUT /v1/value?key=k", "three"), ("DELETE /v1/value?key=k", ""), ("POST /v1/save?", row)]
    {
        let served = Served::new();
        served.collide("k", ["one", "two"]);
        let refusal = served.client.send(line, &[], body).is(409).json();
        assert_eq!(refusal["error"], "conflict");
        assert!(refusal["message"].as_str().unwrap().contains("resolve=true"));
        assert_eq!(
            served.client.send(&format!("{line}&resolve=true"), &[], body).is(200).json()["conflicts"],
            0
        );
    }
}
