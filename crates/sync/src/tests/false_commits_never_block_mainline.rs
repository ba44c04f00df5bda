//! A member may write any keys, but nothing that it signs may stop a depot from merging other crews' work.

use larch_history::{Change, HeldCommit, Ledger};
use larch_store::Session;
use larch_tree::Tree;

use super::rogue::forge;
use super::support::*;
use crate::bundle::{Bundle, Scope};
use crate::sync::Event;
use crate::{Bytes, CommitId, Edit, Hash, MAX_VALUE, Replica, Result, Side, State, Tally, tables};

fn with(session: &Session, tree: Tree, key: &str, value: &'static str) -> Result<Tree> {
    Ok(tree.apply(session, [Ok(Edit::put(key.to_owned(), value))])?)
}

/// The commit is refused over a link and in a bundle, and another crew then edits the same key.
fn is_refused(alter: impl FnOnce(&Session, &mut HeldCommit) -> Result<()>) {
    let fleet = Fleet::with_keys(10);
    let (rogue, honest) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&rogue).put(key(1), "forged").unwrap();
    let id = forge(&rogue, alter);

    let mut bundle = Vec::new();
    rogue.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    assert!(fleet.depot.apply_bundle(&bundle[..]).is_err());
    let _served = serve(&rogue, &[&fleet.served.address]);
    let is_refusal =
        |event| matches!(event, Event::Refused { .. } | Event::Failed { task: "fetching a commit", .. });
    eventually("the depot refused it", || fleet.served.events.try_iter().any(is_refusal));
    assert!(!tables::COMMITS.has(&fleet.depot.session().unwrap(), &id).unwrap());
    still_merges(&fleet, &honest);
}

fn still_merges(fleet: &Fleet, honest: &Replica) {
    fleet.sync(honest);
    for value in ["first", "second"] {
        home(honest).put(key(1), value).unwrap();
        fleet.sync(honest);
    }
    assert_eq!(main_of(&fleet.depot).state(key(1)).unwrap(), State::Settled(Some("second".into())));
    fleet.depot.status().unwrap();
}

/// Makes the change whole versions, as a bulk commit's is, and spoils the new one.
fn bulk(
    spoil: impl FnOnce(&Session, &mut larch_history::Version) -> Result<()>,
) -> impl FnOnce(&Session, &mut HeldCommit) -> Result<()> {
    |session, held| {
        let before = larch_core::replica::current(session)?.mainline.version;
        let mut after = before.write(session, [Ok(Edit::put(key(1), "forged"))].into_iter())?;
        spoil(session, &mut after)?;
        (held.commit.bulk, held.change) = (true, Change { before, after });
        Ok(())
    }
}

fn conflict_of(values: impl IntoIterator<Item = Bytes>) -> State {
    State::from_sides(values.into_iter().map(|value| Side { value: Some(value), ..Side::default() }))
}

#[test]
fn a_ledger_with_a_key_that_is_no_commit_id_is_refused() {
    is_refused(|session, held| {
        held.ledger = Ledger(with(session, held.ledger.0, "", "entry")?);
        Ok(())
    });
}

#[test]
fn a_false_height_is_refused() {
    is_refused(|_, held| {
        held.commit.height = u32::MAX;
        Ok(())
    });
}

#[test]
fn a_false_count_of_edits_is_refused() {
    for (is_bulk, edits) in [(false, 0), (false, u64::MAX), (true, 0), (true, u64::MAX)] {
        is_refused(|session, held| {
            held.commit.summary.edits = edits;
            if is_bulk { bulk(|_, _| Ok(()))(session, held) } else { Ok(()) }
        });
    }
}

#[test]
fn a_false_count_of_additions_or_deletions_is_refused() {
    for (is_bulk, added, deleted) in [(false, 1, 0), (false, 0, 1), (true, 0, 1)] {
        is_refused(|session, held| {
            held.commit.summary.tally = Some(Tally { added, deleted });
            if is_bulk { bulk(|_, _| Ok(()))(session, held) } else { Ok(()) }
        });
    }
}

#[test]
fn another_crews_name_is_refused() {
    is_refused(|_, held| {
        held.commit.summary.author = "van-2".into();
        Ok(())
    });
}

#[test]
fn a_bulk_commit_with_an_unreadable_conflict_is_refused() {
    is_refused(bulk(|session, after| {
        after.conflicts = with(session, after.conflicts, &key(1), "\x7f")?;
        Ok(())
    }));
}

#[test]
fn a_bulk_commit_whose_conflict_disagrees_with_its_contents_is_refused() {
    is_refused(bulk(|session, after| {
        let state = conflict_of(["a".into(), "b".into()]);
        after.conflicts = after.apply(session, [Ok((key(1).into(), state))].into_iter())?.conflicts;
        Ok(())
    }));
}

/// A depot that merged it alone would keep the stray entry, and one that merged it with others would not.
#[test]
fn a_bulk_commit_with_a_long_side_of_no_conflict_is_refused() {
    is_refused(bulk(|session, after| {
        after.long_sides = with(session, after.long_sides, "stray", "side")?;
        Ok(())
    }));
}

#[test]
fn conflicts_that_outgrow_the_largest_value_when_joined_still_merge() {
    let fleet = Fleet::with_keys(10);
    let [first, second] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let sides = MAX_VALUE / 4096 / 2 + 1;
    for van in [&first, &second] {
        home(van).put(key(1), "forged").unwrap();
        forge(van, |session, held| {
            let value = |side| format!("{:4096}", format!("{} {side}", van.name())).into();
            let states = [Ok((key(1).into(), conflict_of((0..sides).map(value))))];
            // The strong codec would take most of a minute over these.
            let before = larch_core::replica::current(session)?.mainline.version;
            held.change = Change { before, after: before.apply(session, states.into_iter())? };
            held.commit.bulk = true;
            Ok(())
        });
    }
    for van in [&first, &second] {
        let mut bundle = Vec::new();
        van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
        fleet.depot.apply_bundle(&bundle[..]).unwrap();
    }
    let State::Conflict(all) = main_of(&fleet.depot).state(key(1)).unwrap() else { panic!("no conflict") };
    assert_eq!(all.len(), 2 * sides);
    home(&fleet.depot).resolving().put(key(1), "resolved").unwrap();
    let merged = fleet.depot.integrate().unwrap().main;
    assert_eq!(merged.conflict_count(), 0);
    assert!(
        larch_core::replica::current(&fleet.depot.session().unwrap())
            .unwrap()
            .mainline
            .version
            .long_sides
            .is_empty()
    );
}

/// As JSON, the label is longer than the largest value. Vans that have no link get mainline only as a delta.
#[test]
fn a_conflict_with_a_huge_label_still_travels_in_a_step() {
    let fleet = Fleet::with_keys(10);
    let [rogue, linked, unlinked] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    home(&rogue).put(key(1), "forged").unwrap();
    forge(&rogue, |session, held| {
        let side = |value: &'static str, author| Side {
            value: Some(value.into()),
            authors: vec![author],
            commits: Vec::new(),
        };
        let state = State::from_sides([side("a", "\u{1}".repeat(12 << 20)), side("b", "van-1".into())]);
        let before = larch_core::replica::current(session)?.mainline.version;
        let after = before.apply(session, [Ok((key(1).into(), state))].into_iter())?;
        (held.change, held.commit.bulk) = (Change { before, after }, true);
        // A commit of format 1 keeps the authors that it names.
        let summary = &mut held.commit.summary;
        (summary.tally, summary.span, summary.delay, summary.life) = (None, 0, 0, 0);
        Ok(())
    });
    let bundle = |from: &Replica, scope| {
        let mut file = Vec::new();
        from.write_bundle(&scope, &mut file).map(|_| file).unwrap()
    };
    fleet.depot.apply_bundle(&bundle(&rogue, Scope::Commits)[..]).unwrap();
    fleet.depot.accept(&[fleet.depot.status().unwrap().held[0].commit]).unwrap();
    assert_eq!(main_of(&fleet.depot).conflict_count(), 1);

    let asked = Bundle::read(&bundle(&unlinked, Scope::Commits)[..]).unwrap();
    unlinked.apply_bundle(&bundle(&fleet.depot, Scope::Reply(Box::new(asked)))[..]).unwrap();
    fleet.sync(&linked);
    for van in [&linked, &unlinked] {
        assert_eq!(main_of(van).stamp(), main_of(&fleet.depot).stamp());
    }
}

/// In the ledger, such an id would leave no room above it, and no later write could replace another.
#[test]
fn a_parent_of_impossible_height_cannot_be_written_off() {
    let fleet = Fleet::with_keys(10);
    let (rogue, honest) = (fleet.van("van-1"), fleet.van("van-2"));
    let parent = CommitId { height: u32::MAX - 1, hash: Hash::of(b"never made") };
    home(&rogue).put(key(2), "forged").unwrap();
    forge(&rogue, |_, held| {
        (held.commit.parents, held.commit.height) = (vec![parent], u32::MAX);
        Ok(())
    });
    fleet.sync(&rogue);
    assert_eq!(fleet.depot.status().unwrap().waiting[0].needs, [parent]);
    assert!(fleet.depot.write_off(&[parent]).is_err());
    still_merges(&fleet, &honest);
}
