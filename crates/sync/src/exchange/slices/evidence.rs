//! A van's proof that a slice is of a mainline which a depot has signed for.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_core::replica::retained;
use larch_history::{
    CommitId, Ledger, Mainline, MainlineId, Slice, Version, Whole, coverage_of, first_outside,
};
use larch_records::encoding::encode;
use larch_records::tagged;
use larch_store::Session;
use larch_tree::{Coverage, Edit, Hash, KeyRange, Proof, Tree};
use larch_trust::Roster;
use serde::{Deserialize, Serialize};

use super::{Ask, Offer};
use crate::exchange::step::Step;
use crate::{Error, Result};

tagged! {
    pub struct Evidence {
        1 => head: Step,
        2 => roots: [Hash; 4],
        /// The ledger's last entry, which gives the height of the next commit.
        3 => last: Option<(CommitId, Bytes)>,
        /// For the ledger, the contents and the conflicts. A conflict names its long sides by their hashes.
        4 => proofs: [Bytes; 3],
        /// If there is one, the last two of those cover only the ranges that have changed.
        320 => comparison: Option<Comparison>,
    }
}

/// Shows that some of a device's ranges are as they were in the mainline that it holds. Proving a range afresh takes
/// the nodes at its edges, and this takes only those that have changed.
#[derive(Serialize, Deserialize)]
pub struct Comparison {
    /// Of that mainline.
    roots: [Hash; 4],
    /// The places of the other ranges among the device's, in order.
    changed: Vec<u32>,
    /// For the contents and the conflicts.
    proofs: [Bytes; 2],
}

impl Comparison {
    fn between(session: &Session, old: Mainline, new: Mainline, keys: &Coverage) -> Result<Comparison> {
        let mut comparison =
            Comparison { roots: old.roots(), changed: Vec::new(), proofs: Default::default() };
        let (old, new) = (old.version, new.version);
        for (place, range) in (0..).zip(keys.ranges()) {
            let differs = |old: Tree, new| old.diff(session, new, range.clone()).next().transpose();
            if differs(old.contents, new.contents)?.or(differs(old.conflicts, new.conflicts)?).is_some() {
                comparison.changed.push(place);
            }
        }
        let same = keys.without(&comparison.changed_among(keys));
        let prove = |old: Tree, new| old.prove_agreement(session, new, &same).map(|it| it.to_bytes().into());
        comparison.proofs = [prove(old.contents, new.contents)?, prove(old.conflicts, new.conflicts)?];
        Ok(comparison)
    }

    fn changed_among(&self, keys: &Coverage) -> Coverage {
        let changed = (0..).zip(keys.ranges()).filter(|(place, _)| self.changed.binary_search(place).is_ok());
        changed.map(|(_, range)| range).collect()
    }

    /// Fails unless `slice` is right in the `same` keys for the mainline with those `roots`.
    fn check(
        &self,
        session: &Session,
        (held, version): (&Slice, Version),
        (roots, slice): ([Hash; 4], Version),
        same: &Coverage,
    ) -> Result<()> {
        if MainlineId::of(&self.roots) != held.of.id || !held.coverage.covers(same) {
            return Err(unproven());
        }
        for (proof, at) in self.proofs.iter().zip(1..) {
            checked(proof, |proof| proof.check_agreement([self.roots[at], roots[at]], same))?;
            let (old, new) = (version.trees()[at - 1], slice.trees()[at - 1]);
            if same.ranges().flat_map(|range| old.diff(session, new, range)).next().transpose()?.is_some() {
                return Err(unproven());
            }
        }
        Ok(())
    }
}

fn checked(proof: &[u8], check: impl FnOnce(Proof) -> larch_tree::Result<()>) -> Result<()> {
    match check(Proof::from_bytes(proof).map_err(|_| unproven())?) {
        Err(larch_tree::Error::BadProof(_)) => Err(unproven()),
        checked => Ok(checked?),
    }
}

/// The keys of the ledger that an offer speaks for: the commits that were `asked` about or are `listed`, and all from `last` on.
fn ledger_keys(
    asked: &BTreeSet<CommitId>,
    listed: &BTreeMap<CommitId, Bytes>,
    last: Option<CommitId>,
) -> Coverage {
    let end = KeyRange::from(last.map(CommitId::to_bytes).unwrap_or_default()..);
    coverage_of(asked.iter().chain(listed.keys()).map(|id| id.to_bytes())).union(&end.into())
}

impl Evidence {
    /// For an `offer` of `slice`, which is cut from `whole`.
    pub fn gather(
        session: &Session,
        head: Step,
        whole: Mainline,
        slice: Version,
        ask: &Ask,
        offer: &Offer,
    ) -> Result<Evidence> {
        let last = whole.ledger.0.range(session, KeyRange::ALL).next_back().transpose()?;
        let last = last.map(|(id, entry)| CommitId::from_bytes(&id).map(|id| (id, entry))).transpose()?;
        let (commits, keys) =
            (ledger_keys(&ask.commits, &offer.entries, last.as_ref().map(|it| it.0)), ask.keys());
        let prove = |whole: Tree, slice: Tree, keys: &Coverage| -> Result<Bytes> {
            Ok(whole.prove_slice(session, slice.slice(session, keys)?, keys)?.to_bytes().into())
        };
        let of_ledger = prove(whole.ledger.0, whole.ledger.0, &commits)?;
        let with = |comparison: Option<Comparison>| -> Result<Evidence> {
            let keys = comparison.as_ref().map_or_else(|| keys.clone(), |it| it.changed_among(&keys));
            let proofs = [
                of_ledger.clone(),
                prove(whole.version.contents, slice.contents, &keys)?,
                prove(whole.version.conflicts, slice.conflicts, &keys)?,
            ];
            Ok(Evidence { head, roots: whole.roots(), last: last.clone(), proofs, comparison })
        };
        let afresh = with(None)?;
        let held = ask.held.as_ref().filter(|held| ask.takes_comparisons && held.slice.coverage == keys);
        let Some(old) = held.map(|held| retained(session, held.slice.of.id)).transpose()?.flatten() else {
            return Ok(afresh);
        };
        let compared = with(Some(Comparison::between(session, old, whole, &keys)?))?;
        Ok(std::cmp::min_by_key(afresh, compared, |it| encode(it).len()))
    }

    pub fn has_lapsed(&self, roster: &Roster) -> bool {
        !self.head.still_counts(roster)
    }

    /// Fails unless all that `offer` says is true, and `slice` is just what its mainline has of the keys asked for.
    /// The device has `held` until now.
    pub fn check(
        &self,
        session: &Session,
        roster: &Roster,
        held: Option<(&Slice, Version)>,
        slice: Version,
        ask: &Ask,
        offer: &Offer,
    ) -> Result<()> {
        self.head.check(roster)?;
        let mut entries = offer.entries.clone();
        let is_consistent =
            self.last.clone().is_none_or(|(id, last)| *entries.entry(id).or_insert(last.clone()) == last);
        let listed = Tree::EMPTY
            .apply(session, entries.into_iter().map(|(id, it)| Ok(Edit::put(id.to_bytes(), it))))?;
        let signed = Whole {
            id: self.head.claim.to,
            ledger: self.roots[0],
            commits: self.head.claim.commits,
            next_height: Ledger(listed).next_height(session, &[])?,
        };
        let (commits, keys) =
            (ledger_keys(&ask.commits, &offer.entries, self.last.as_ref().map(|it| it.0)), ask.keys());
        let changed = self.comparison.as_ref().map_or_else(|| keys.clone(), |it| it.changed_among(&keys));
        if let Some(comparison) = &self.comparison {
            comparison.check(
                session,
                held.ok_or_else(unproven)?,
                (self.roots, slice),
                &keys.without(&changed),
            )?;
        }
        if first_outside(session, [slice.contents, slice.conflicts], &keys)?.is_some() {
            return Err(unproven());
        }
        let (contents, conflicts) =
            (slice.contents.slice(session, &changed)?, slice.conflicts.slice(session, &changed)?);
        let slices = [(listed, &commits), (contents, &changed), (conflicts, &changed)];
        for (proof, root, (slice, keys)) in itertools::izip!(&self.proofs, self.roots, slices) {
            checked(proof, |proof| proof.check_slice(root, session, slice, keys))?;
        }
        let is_signed = signed == offer.of && signed.id == MainlineId::of(&self.roots);
        if is_consistent && is_signed && slice.is_canonical(session)? { Ok(()) } else { Err(unproven()) }
    }
}

pub fn unproven() -> Error {
    Error::Peer("the peer sent keys that it cannot prove to be mainline's; sync with a depot".into())
}

#[cfg(test)]
mod tests {
    use larch_core::replica::current;

    use super::*;
    use crate::exchange::Exchange;
    use crate::exchange::slices::{Cut, Cutter, Held};
    use crate::{Replica, State};

    #[test]
    fn no_lie_about_a_slice_passes() {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
        let (main, rival) = (depot.branch("main").unwrap(), depot.create_branch("rival", "main").unwrap());
        rival.put("150", [1; 9000]).unwrap();
        main.save((100..900).map(|number| Edit::put(number.to_string(), vec![0; 100]))).unwrap();
        let first = main.commit("").unwrap().unwrap();
        main.put("900", "later").unwrap();
        main.merge("rival").unwrap();
        Exchange::open(&depot).unwrap().publish_all().unwrap();

        let session = &depot.session().unwrap();
        let (whole, roster) = (current(session).unwrap().mainline, depot.roster(session).unwrap());
        let (head, keys) =
            (crate::tables::HEAD.get(session, &()).unwrap().unwrap(), KeyRange::prefix(b"1").into());
        let slice = whole.version.slice(session, &keys).unwrap();
        let ask = Ask { other_keys: Some(keys), commits: [first].into(), ..Ask::default() };
        let entry = whole.ledger.0.get(session, &first.to_bytes()).unwrap().unwrap();
        let passes = |lie: &dyn Fn(&mut Version, &mut Offer, &mut Evidence)| {
            let (of, entries) = (Whole::describing(session, whole).unwrap(), [(first, entry.clone())].into());
            let (mut offer, mut slice) = (
                Offer {
                    of,
                    roots: slice.roots(),
                    entries,
                    delta: None,
                    evidence: None,
                    own_work: Vec::new(),
                    trail_ends: None,
                    trail_begins: Vec::new(),
                    taken_back: Vec::new(),
                    imports: Vec::new(),
                    deletions: None,
                    last_sealed: 0,
                    restored: None,
                },
                slice,
            );
            let mut evidence = Evidence::gather(session, head, whole, slice, &ask, &offer).unwrap();
            lie(&mut slice, &mut offer, &mut evidence);
            evidence.check(session, &roster, None, slice, &ask, &offer).is_ok()
        };
        assert!(passes(&|_, _, _| ()));
        for (key, value) in
            [("101", None), ("101", Some("changed")), ("1011", Some("new")), ("2", Some("outside"))]
        {
            let edit = [Ok((key.into(), State::Settled(value.map(Bytes::from))))];
            let forged = slice.apply(session, edit.into_iter()).unwrap();
            assert!(!passes(&|slice, _, _| *slice = forged));
            assert!(!passes(
                &|slice, _, evidence| (*slice, evidence.roots[1]) = (forged, forged.contents.hash())
            ));
        }
        assert!(!passes(&|slice, _, _| (slice.conflicts, slice.long_sides) = Default::default()));
        assert!(!passes(&|slice, _, _| slice.long_sides = Tree::EMPTY));
        assert!(!passes(&|_, offer, _| offer.entries.clear()));
        assert!(!passes(
            &|_, offer, _| _ = offer.entries.insert(CommitId { hash: Hash([7; 32]), ..first }, entry.clone())
        ));
        assert!(!passes(&|_, offer, _| offer.of.commits += 1));
        assert!(!passes(
            &|_, offer, evidence| (offer.of.next_height, evidence.last) = (2, Some((first, entry.clone())))
        ));
    }

    #[test]
    fn no_changed_range_passes_for_one_that_is_as_it_was() {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
        let (main, key) = (depot.branch("main").unwrap(), |number: usize| format!("{number:04}"));
        let mainline = || {
            depot.integrate().unwrap();
            Exchange::open(&depot).unwrap().publish_all().unwrap();
            current(&depot.session().unwrap()).unwrap().mainline
        };
        main.save((0..4000).map(|number| Edit::put(key(number), vec![0; 100]))).unwrap();
        let old = mainline();
        main.save([1, 3999].map(|number| Edit::put(key(number), "changed"))).unwrap();
        let (new, session) = (mainline(), &depot.session().unwrap());
        let keys: Coverage = (0..20).map(|it| KeyRange::from(key(it * 200)..key(it * 200 + 5))).collect();
        let held = Slice { of: Whole::describing(session, old).unwrap(), coverage: keys.clone() };
        let [before, after] = [old, new].map(|it| it.version.slice(session, &keys).unwrap());
        let stamp = larch_core::proof::stamp_of(&before.roots());
        let ask = Ask {
            held: Some(Held { slice: held.clone(), stamp }),
            takes_comparisons: true,
            ..Ask::default()
        };
        let cutter = Cutter { server: &depot, device: &depot.identity(session).unwrap().certificate };
        let cut = cutter.cut((session, &mut Default::default()), new, &ask, None, Default::default());
        let Ok(Cut::Slice { offer, .. }) = cut else { panic!("there is a newer slice") };
        let passes = |slice, lie: &dyn Fn(&mut Comparison)| {
            let head = crate::tables::HEAD.get(session, &()).unwrap().unwrap();
            let mut evidence = Evidence::gather(session, head, new, after, &ask, &offer).unwrap();
            lie(evidence.comparison.as_mut().unwrap());
            let roster = depot.roster(session).unwrap();
            evidence.check(session, &roster, Some((&held, before)), slice, &ask, &offer).is_ok()
        };
        assert!(passes(after, &|_| ()));
        assert!(!passes(before, &|_| ()));
        assert!(!passes(before, &|it| it.changed.clear()));
        assert!(!passes(before, &|it| (it.changed, it.roots) = (Vec::new(), new.roots())));
        for number in [201, 100] {
            let edit = [Ok((key(number).into(), State::Settled(Some("forged".into()))))];
            assert!(!passes(after.apply(session, edit.into_iter()).unwrap(), &|_| ()));
        }
    }
}
