//! Larch 0.4 gave a split's children no lineage. `history.sh` beside the stored depot shows what it holds.
#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::sync::Arc;

use larchdb::{Branch, Environment, LINEAGE_SUFFIX, Replica, Role};

use super::wrong_land_is_always_a_conflict::{keep, map, open, resolve, sell, supersede};
use crate::review::a_decision_takes_back_just_what_was_meant::{held, reject_saves};
use crate::support::unmoved::Unmoved::SamePlace;
use crate::support::*;

fn thaw() -> (tempfile::TempDir, Replica, Branch) {
    let dir = tempfile::tempdir().unwrap();
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/splits-under-0.4/depot");
    copy_dir(&stored, &dir.path().join("depot"));
    let environment = Environment { disk: Arc::new(SamePlace), ..frozen::environment("depot") };
    let depot = Replica::open_in(environment, &dir.path().join("depot")).unwrap();
    depot.confirm_members().unwrap();
    let main = home(&depot);
    (dir, depot, main)
}

/// The commit that split or renumbered that lot.
fn change_of(main: &Branch, lot: &str) -> String {
    let log = main.snapshot().unwrap().log().unwrap().map(Result::unwrap).collect::<Vec<_>>();
    log.into_iter().find(|it| it.summary.message == lot).unwrap().id.short()
}

/// The lots that begin the road, once the conflict at its other end is settled.
fn first_lots(main: &Branch) -> String {
    keep(main, "21", "[24,0]");
    map(main).split_once(" x=").unwrap().0.into()
}

/// The office reverts the split of `a`, unaware of the `work` on its pieces.
fn revert_beside(work: impl Fn(&Branch)) -> (tempfile::TempDir, Branch) {
    let (dir, depot, main) = thaw();
    depot.integrate().unwrap();
    work(&depot.create_branch("other", "main").unwrap());
    main.revert(&change_of(&main, "a")).unwrap();
    main.merge("other").unwrap();
    depot.integrate().unwrap();
    (dir, main)
}

#[test]
fn keeping_the_split_of_a_reverted_child_takes_the_parent_away() {
    let (_dir, main) = revert_beside(|other| supersede(other, &["a1"], &[("a3", 0..1), ("a4", 1..4)]));
    keep(&main, "a1*", "\"a3\"");
    assert_eq!(first_lots(&main), "a3=0..1 a4=1..4 a2=4..8");
}

#[test]
fn keeping_the_sale_of_a_reverted_child_offers_its_split_again() {
    let (_dir, main) = revert_beside(|other| sell(other, "a1", "Wen"));
    keep(&main, "a1", "Wen");
    assert_eq!(open(&main), ["21", "a*"]);
    keep(&main, "a*", "\"changes\":[{");
    assert_eq!(first_lots(&main), "a1=0..4 a2=4..8");
}

#[test]
fn a_renumbering_is_not_reverted_once_another_lot_has_its_number() {
    let (_dir, _depot, main) = thaw();
    let refusal = main.revert(&change_of(&main, "b")).unwrap_err().to_string();
    assert!(refusal.contains("\"b\", which is no longer as it left it"), "{refusal}");
}

#[test]
fn a_committed_split_is_reverted_and_not_undone() {
    let (_dir, _depot, main) = thaw();
    let refusal = main.expecting(main.snapshot().unwrap().stamp()).undo().unwrap_err().to_string();
    assert!(refusal.contains("by an earlier release"), "{refusal}");
    main.revert(&change_of(&main, "a")).unwrap();
    assert_eq!(first_lots(&main), "a=0..8");
}

#[test]
fn choosing_between_pieces_with_one_number_takes_the_other_split_back() {
    for (side, due) in
        [("[24,0]", "21=24..28 22=28..32 e=32..40"), ("[32,0]", "d=24..32 21=32..36 23=36..40")]
    {
        let (_dir, depot, main) = thaw();
        keep(&main, "21", side);
        depot.integrate().unwrap();
        assert!(map(&main).contains(&format!("..24 {due} f=")), "{}", map(&main));
    }
}

#[test]
fn a_van_cannot_make_that_choice_and_is_told_so_once_a_depot_has_seen_it() {
    let (dir, depot, main) = thaw();
    let served = serve(&depot, &[]);
    let (invitation, folder) = (depot.invite("office", Role::Van).unwrap(), dir.path().join("office"));
    let van = Replica::clone_from(&served.address, folder, &invitation, Default::default()).unwrap();
    keep(&home(&van), "21", "[24,0]");
    van.sync(&served.address).unwrap();
    assert_eq!(open(&home(&van)), ["21"]);
    let refusal = resolve(&home(&van), "21", 0).unwrap_err().to_string();
    assert!(refusal.contains("resolve it on a depot"), "{refusal}");
    keep(&main, "21", "[24,0]");
    depot.integrate().unwrap();
    assert!(map(&main).contains("21=24..28 22=28..32 e=32..40"), "{}", map(&main));
}

#[test]
fn a_forgotten_split_is_not_reverted_beneath_a_later_one() {
    let (_dir, _depot, main) = thaw();
    supersede(&main, &["a1"], &[("a3", 0..1), ("a4", 1..4)]);
    main.commit("").unwrap();
    main.delete(format!("a{LINEAGE_SUFFIX}")).unwrap();
    let refusal = main.revert(&change_of(&main, "a")).unwrap_err().to_string();
    assert!(refusal.contains("\"a1\", which is no longer as it left it"), "{refusal}");
}

#[test]
fn work_on_the_piece_of_a_rejected_split_is_not_accepted() {
    let (_dir, depot, main) = thaw();
    reject_saves(&depot, "0");
    let refusal = depot.accept(&held(&depot)).unwrap_err().to_string();
    assert!(refusal.contains("changes \"f1\""), "{refusal}");
    reject_saves(&depot, "0");
    depot.integrate().unwrap();
    keep(&main, "21", "[24,0]");
    assert!(held(&depot).is_empty() && map(&main).ends_with("..40 f=40..48 g=48..56"), "{}", map(&main));
}
