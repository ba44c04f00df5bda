//! A step that adds one large commit to its own mainline takes that commit's blocks, and every other step is encoded.

use std::sync::Arc;

use larch_core::replica::{current, retained};
use larch_history::{State, Update};
use larch_store::Batch;
use larch_tree::Difference;

use super::rogue::forge;
use super::support::*;
use crate::exchange::parcels::Packed;
use crate::exchange::runs;
use crate::exchange::sections::{self, Section, step_blocks};
use crate::sync::Node;
use crate::tables::{HEAD, PACKED};
use crate::{Edit, Replica};

/// Whether `replica` can repack the newest step. If so, that must give what encoding gives and the depot signed.
fn repacks_head(replica: &Replica) -> bool {
    let (node, session) = (Node::brief(replica, Arc::new(drop)).unwrap(), replica.session().unwrap());
    let claim = HEAD.get(&session, &()).unwrap().unwrap().claim;
    let [from, to] = [claim.from, claim.to].map(|id| retained(&session, id).unwrap().unwrap());
    let Some(repacked) = node.repack_as_step(&session, from, to).unwrap() else { return false };
    assert_eq!(Some(repacked), claim.parcel);
    assert_eq!(repacked, node.shelf.put(step_blocks(&session, claim.edits, from, to)).unwrap());
    true
}

fn edit_all(van: &Replica, count: usize, value: &str) {
    home(van).resolving().save((0..count).map(|n| Edit::put(key(n * 3), format!("{value} {n}")))).unwrap();
}

#[test]
fn its_blocks_are_the_steps_at_both_ends() {
    let fleet = Fleet::with_keys(300_000);
    let (writer, reader) = (fleet.van("van-1"), fleet.van("van-2"));
    for count in [runs::MOST_EDITS as usize + 1, 70_000] {
        edit_all(&writer, count, &format!("one of {count}:"));
        fleet.sync(&writer);
        assert!(repacks_head(&fleet.depot) && repacks_head(&writer));
        fleet.sync(&reader);
        assert_eq!(main_of(&reader).root(), main_of(&writer).root());
    }
}

#[test]
fn not_if_it_missed_a_step_or_settles_a_conflict() {
    let fleet = Fleet::with_keys(1_000);
    let (first, second) = (fleet.van("van-1"), fleet.van("van-2"));
    edit_all(&first, 10, "first");
    edit_all(&second, 100, "second");
    fleet.sync(&first);
    fleet.sync(&second);
    assert!(!repacks_head(&fleet.depot));

    edit_all(&second, 50, "settled");
    fleet.sync(&second);
    assert!(!repacks_head(&fleet.depot));
    fleet.sync(&first);
    assert_eq!(states(&main_of(&first)), states(&main_of(&fleet.depot)));
}

#[test]
fn not_if_its_parcel_is_damaged() {
    let fleet = Fleet::with_keys(1_000);
    let van = fleet.van("van-1");
    edit_all(&van, 100, "new");
    fleet.sync(&van);
    for file in std::fs::read_dir(van.dir().join("parcels/whole")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    assert!(!repacks_head(&van));
}

/// The depot signs these blocks as they are, so whatever it accepts must give its mainline at every other van.
#[test]
fn a_faulty_vans_idle_edits_and_odd_blocks_still_lead_to_mainline() {
    let fleet = Fleet::with_keys(1_000);
    let (faulty, reader) = (fleet.van("van-1"), fleet.van("van-2"));
    let edit = |n: usize| {
        let new = if n.is_multiple_of(3) { format!("new {}", n / 3) } else { format!("value {n}") };
        Difference { key: key(n).into(), old: Some(format!("value {n}").into()), new: Some(new.into()) }
    };
    edit_all(&faulty, 10, "new");
    let id = forge(&faulty, |session, held| {
        let updates = (0..30).map(edit).map(|Difference { key, old, new }| Update {
            key,
            old: State::Settled(old),
            new: State::Settled(new),
        });
        held.change = held.change.with(session, &Vec::from_iter(updates))?;
        held.commit.summary.edits = 30;
        Ok(())
    });
    let (node, session) = (Node::brief(&faulty, Arc::new(drop)).unwrap(), faulty.session().unwrap());
    let base = current(&session).unwrap().mainline.version.contents;
    // The encoder leaves out idle edits, so it is shown other old values, and the fast codec, which then spells the new ones.
    let base = base.apply(&session, (0..30).map(|n| Ok(Edit::put(key(n), "")))).unwrap();
    let blocks = (0..30).flat_map(|n| {
        let changes = Box::new(std::iter::once(Ok(Difference { old: Some("".into()), ..edit(n) })));
        let sections = [Section::between(&session, base, base), Section { base, changes }];
        sections::blocks(&session, u64::MAX, sections)
    });
    let (parcel, mut batch) = (node.shelf.put(blocks).unwrap(), Batch::default());
    PACKED.forged().set(&mut batch, &id, &Packed { is_patched: true, parcel, made: faulty.now() });
    session.commit(batch).unwrap();

    fleet.sync(&faulty);
    let signed = HEAD.get(&fleet.depot.session().unwrap(), &()).unwrap().unwrap().claim.parcel.unwrap();
    assert!(signed.bytes > parcel.bytes, "the depot encoded the step itself");
    fleet.sync(&reader);
    assert_eq!(main_of(&reader).root(), main_of(&fleet.depot).root());
    assert_eq!(text(&main_of(&reader), &key(3)).unwrap(), "new 1");
}
