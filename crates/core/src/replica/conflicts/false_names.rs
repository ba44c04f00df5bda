//! A van with an altered program cannot put another member's name on a value of its own.

use larch_history::{CommitId, Rules, Side, State, Summary, Version};
use larch_tree::Tree;

use crate::Result;
use crate::replica::HeadEdit;
use crate::test_van::{TestVan, key};

const DEPOT: &str = "depot-1";

fn side(value: Option<&'static str>, author: &str) -> Side {
    Side { value: value.map(Into::into), authors: vec![author.into()], commits: Vec::new() }
}

/// Has the van sign a commit that takes its one key from `old` to `new`, whatever its branch shows.
fn forge(test: &TestVan, old: State, new: State, is_format_1: bool) -> Result<CommitId> {
    let van = &test.replica;
    let mut edit = HeadEdit::begin(van, van.default_branch())?;
    let (session, identity) = (edit.session.clone(), van.identity(&edit.session)?);
    let only = |state| Version::default().apply(&session, [Ok((key(0).into(), state))].into_iter());
    let saves = (larch_history::Change::between(&session, only(old)?, only(new)?)?, Tree::EMPTY);
    let summary = Summary { author: "van".into(), branch: edit.name.clone(), ..Summary::default() };
    let mut held = edit.head.seal(&session, &identity, summary, Vec::new(), Rules::default(), saves)?;
    if is_format_1 {
        (held.commit.summary.tally, held.commit.rules) = (None, Rules::default());
        (held.id, held.signature) = (held.commit.id(), held.commit.sign(&identity));
    }
    let id = edit.keep_own(held)?;
    edit.head.tips = vec![id];
    edit.finish().map(|_| id)
}

/// The authors of that side on mainline, once the van has synced. `None` if the key has no such side.
fn authors_of(test: &TestVan, value: Option<&str>) -> Option<Vec<String>> {
    test.sync();
    let main = test.replica.snapshot("main").unwrap();
    let sides = main.head.working.state(&main.session, key(0).as_bytes()).unwrap().sides(None);
    sides.into_iter().find(|it| it.value.as_deref() == value.map(str::as_bytes)).map(|it| it.authors)
}

fn naming(author: &str) -> State {
    State::from_sides([side(Some("false"), author), side(Some("own"), "van")])
}

/// What a file's deletion of that record saves, once the lot has left its key.
fn dispute_of(record: &'static str) -> State {
    State::from_sides([side(None, "van"), side(Some(record), DEPOT)]).with_base(Some(Some(record.into())))
}

#[test]
fn each_side_that_a_commit_brings_is_credited_to_its_signer() {
    let test = TestVan::new();
    forge(&test, State::Settled(None), naming(DEPOT), false).unwrap();
    assert_eq!(authors_of(&test, Some("false")).unwrap(), ["van"]);
}

#[test]
fn a_commit_of_format_1_may_name_its_signer() {
    let test = TestVan::new();
    forge(&test, State::Settled(None), naming("van"), true).unwrap();
    assert_eq!(authors_of(&test, Some("false")).unwrap(), ["van"]);
}

#[test]
fn one_that_names_another_member_waits_for_an_operator() {
    let test = TestVan::new();
    test.depot().review().set_policy(larchdb::ReviewPolicy::OFF).unwrap();
    let id = forge(&test, State::Settled(None), naming(DEPOT), true).unwrap();
    assert_eq!(authors_of(&test, Some("false")), None);
    test.depot().accept(&[id]).unwrap();
    assert_eq!(authors_of(&test, Some("false")).unwrap(), [DEPOT]);
}

#[test]
fn nor_can_a_van_vouch_for_it_by_a_false_ledger() {
    let test = TestVan::new();
    let id = forge(&test, State::Settled(None), naming(DEPOT), true).unwrap();
    let mut edit = HeadEdit::begin(&test.replica, test.replica.default_branch()).unwrap();
    let real = edit.head.clone();
    let forged = larch_history::held(&edit.session, id).unwrap();
    edit.head.mainline.ledger = real.mainline.ledger.with(&edit.session, &[forged]).unwrap();
    edit.head.tips.clear();
    edit.commit("", Vec::new()).unwrap();
    edit.head = real;
    edit.finish().unwrap();
    assert_eq!(authors_of(&test, Some("false")), None);
    assert_eq!(test.depot().status().unwrap().inbox.len(), 2);
}

#[test]
fn a_member_that_deleted_a_key_is_not_credited_with_a_record_that_disputes_that() {
    for is_a_move in [false, true] {
        let test = TestVan::new();
        let main = test.depot().branch("main").unwrap();
        if is_a_move { main.supersede([key(0)], [("new", "lot")]) } else { main.delete(key(0)) }.unwrap();
        test.depot().integrate().unwrap();
        test.sync();
        forge(&test, State::Settled(None), dispute_of("false"), false).unwrap();
        assert_eq!(authors_of(&test, Some("false")).unwrap(), [""; 0], "{is_a_move}");
    }
}

#[test]
fn nor_with_a_deletion_in_the_place_of_its_edit() {
    let test = TestVan::new();
    test.depot().branch("main").unwrap().put(key(0), "edited").unwrap();
    test.depot().integrate().unwrap();
    test.home.delete(key(0)).unwrap();
    test.home.commit("").unwrap();
    forge(&test, State::Settled(None), dispute_of("edited"), false).unwrap();
    assert_eq!(authors_of(&test, None).unwrap(), ["van"]);
}

#[test]
fn nor_with_the_record_that_a_deletion_claims_to_have_found() {
    let test = TestVan::new();
    let main = test.depot().branch("main").unwrap();
    main.supersede([key(0)], [(key(0), "west"), ("other".into(), "east")]).unwrap();
    main.commit("").unwrap();
    main.delete(key(0)).unwrap();
    test.depot().integrate().unwrap();
    forge(&test, State::Settled(Some("false".into())), State::Settled(None), false).unwrap();
    assert!(!authors_of(&test, Some("false")).unwrap().contains(&DEPOT.into()));
}
