//! `revert` and put-backs withdraw writes, which then hold nothing and replace nothing.
#![allow(clippy::unwrap_used)]

use crate::story;
use crate::support;

use larchdb::{Edit, ErrorKind};
use story::{KEY, Story};
use support::{home, main_of, text};

#[test]
fn reverting_one_side_of_a_conflict_leaves_the_other() {
    Story::whole("v1 put B; v2 put C as bad; v2 sync; d revert bad").ends_as("B");
    Story::whole("v1 put B; v2 put C as bad; v1 sync; v2 sync; v2 revert bad; v2 shows B").ends_as("B");
}

#[test]
fn a_write_that_was_built_on_a_withdrawn_one_still_replaces_all_that_it_did() {
    Story::whole("d put B as first; d put C; d revert first").ends_as("C");
    Story::whole("v1 put B as first; v1 put C; v1 revert first; v1 shows C").ends_as("C");
}

#[test]
fn withdrawals_go_back_as_far_as_they_are_asked() {
    Story::whole("d put B as first; d put C as second; d revert first; d revert second").ends_as("A");
    Story::tell(false, "-", "v1 put B as made; v1 sync; v1 revert made; v1 shows -").ends_as("-");
}

#[test]
fn nothing_is_replaced_by_way_of_a_write_that_was_known_to_be_withdrawn() {
    Story::whole("v1 put B; d put C; d put A as second; d put B as third; d revert third; v1 get; v1 put D")
        .then("d revert second")
        .ends_as("C|D");
}

#[test]
fn reverting_a_resolution_reopens_the_conflict() {
    Story::whole("v1 put C; d put B; v1 sync; v1 resolve B as fix; v1 sync; v1 revert fix; v1 shows B|C")
        .ends_as("B|C");
}

#[test]
fn a_mistake_that_is_put_back_conflicts_with_nobody() {
    Story::whole("v1 put C; v1 put A; v2 put B").ends_as("B");
    Story::whole("v1 put C; v1 put -; v1 send; v1 put A; v1 shows A; v2 put B").ends_as("B");
    Story::whole("v1 put C; v1 put D; v1 put C; v2 put B").ends_as("B|C");
}

#[test]
fn an_old_value_is_an_ordinary_write_if_withdrawing_would_not_show_it() {
    Story::whole("v1 put B; d put B; v1 get; v1 put A; v1 shows A").ends_as("A");
}

#[test]
fn a_put_back_is_a_side_against_a_write_that_built_on_the_mistake() {
    Story::whole("v1 put B; v1 send; d put C; v1 put A").ends_as("A|C");
    Story::whole("v1 put B; v1 send; v2 get; v2 put C; v3 put D; v3 send; v1 put A; v1 send; d put E")
        .ends_as("A|C|E");
}

#[test]
fn a_withdrawal_is_final_and_cherry_pick_brings_the_work_back() {
    let mut story = Story::whole("v1 put B as work; v1 put A as back; v1 put C as more; v1 revert more");
    let van = story.replica("v1");
    let withdrawal = home(&van).snapshot().unwrap().log().unwrap().next().unwrap().unwrap().id.short();
    for commit in [&withdrawal, &story.commits["back"]] {
        let error = home(&van).revert(commit).unwrap_err();
        assert!(error.kind() == ErrorKind::Invalid && error.to_string().contains("cherry-pick"), "{error}");
    }
    assert_eq!(home(&van).undo().unwrap_err().kind(), ErrorKind::Invalid);
    story.then("v1 shows A; v1 pick more").ends_as("C");
}

#[test]
fn a_cherry_pick_is_reverted_by_the_commit_that_holds_it() {
    let mut story = Story::whole("d put B");
    let (depot, main) = (story.replica("d"), home(&story.replica("d")));
    let draft = depot.create_branch("draft", "main").unwrap();
    draft.put("k", "C").unwrap();
    let picked = draft.commit("").unwrap().unwrap().short();
    main.cherry_pick(&picked).unwrap();
    story.commits.insert("pick".into(), main.commit("").unwrap().unwrap().short());

    let error = main.revert(&picked).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Invalid);
    assert!(error.to_string().contains("is not on main"), "{error}");
    story.then("d shows C; d revert pick").ends_as("B");
}

#[test]
fn undo_goes_back_a_save_at_a_time_through_a_put_back() {
    let undone = "v1 put B; v1 put C; v1 put A; v1 undo; v1 shows C; v1 undo; v1 shows B";
    Story::whole(undone).ends_as("B");
    Story::whole(&format!("{undone}; v1 undo; v1 shows A")).ends_as("A");
}

#[test]
fn reverting_a_days_work_leaves_its_put_back_standing_and_says_so() {
    let mut story = Story::whole("v1 put B; v1 send; d put C");
    let crew = home(&story.replica("v1"));
    crew.save([Edit::put("other", "wrong"), Edit::put(KEY, "A")]).unwrap();
    let day = crew.commit("").unwrap().unwrap().short();
    let reverted = crew.revert(&day).unwrap();
    assert_eq!(text(&reverted, "other"), None);
    let message = reverted.log().unwrap().next().unwrap().unwrap().summary.message;
    assert_eq!(message, format!("Revert {day}, except for what it put back"));
    story.then("v1 shows A").ends_as("A|C");
}

#[test]
fn undoing_a_put_back_writes_the_value_afresh() {
    Story::whole("v1 put B; v1 put A; v1 undo; v1 shows B; v2 put C").ends_as("B|C");
}

#[test]
fn a_put_back_is_found_under_any_number_of_pending_commits() {
    let mut story = Story::whole("v1 sync; v2 sync");
    let (crew, other) = (home(&story.replica("v1")), home(&story.replica("v2")));
    let (small, large) = (|n: usize| format!("lot/{n}"), |n: usize| format!("road/{n}"));
    crew.save((0..3000).map(|n| Edit::put(large(n), "wrong"))).unwrap();
    for n in 0..70 {
        crew.commit("").unwrap();
        crew.put(small(n), "wrong").unwrap();
    }
    crew.commit("").unwrap();
    let mut keys = vec![small(0), small(40), small(69), large(7)];
    for key in &keys {
        crew.delete(key).unwrap();
        crew.commit("").unwrap();
    }
    // Mainline moves under the pending commits, which stay pending.
    story.then("d put B; v1 get");
    keys.extend([small(1), large(8)]);
    keys[4..].iter().for_each(|key| drop(crew.delete(key).unwrap()));
    other.save(keys.iter().map(|key| Edit::put(key.clone(), "right"))).unwrap();
    story.ends_as("B");
    let main = main_of(&story.fleet.depot);
    assert!(keys.iter().all(|key| text(&main, key).as_deref() == Some("right")));
    assert_eq!(main.conflict_count(), 0);
}

#[test]
fn a_large_commit_is_withdrawn_around_the_keys_that_were_written_since() {
    let story = Story::whole("v1 sync");
    let (van, depot) = (story.replica("v1"), &story.fleet.depot);
    let key = |n: usize| format!("lot/{n:05}");
    home(depot).save((0..3000).map(|n| Edit::put(key(n), "old"))).unwrap();
    story.fleet.sync(&van);
    home(&van).save((0..4000).map(|n| Edit::put(key(n), "wrong"))).unwrap();
    let wrong = home(&van).commit("").unwrap().unwrap().short();
    story.fleet.sync(&van);
    home(depot).save((0..4000).step_by(7).map(|n| Edit::put(key(n), "since"))).unwrap();
    home(&van).revert(&wrong).unwrap();
    story.ends_as("A");

    let main = main_of(&van);
    for n in 0..4000 {
        let expected = if n % 7 == 0 { Some("since") } else { (n < 3000).then_some("old") };
        assert_eq!(text(&main, &key(n)).as_deref(), expected);
    }
    assert_eq!(main.conflict_count(), 0);
}
