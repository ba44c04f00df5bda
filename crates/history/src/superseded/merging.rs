//! What rules [12](Successions), [16](MovedLand) and [18](WholeLots) make of the writes to a parent and to its lineage.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::Nodes;
use larch_trust::Role;

use super::{Lineage, is_a_feature, lineage_key, parent_of};
use crate::reader::KeyReader;
use crate::rules::{MovedLand, Successions, WholeLots};
use crate::saves::CarriesSaves;
use crate::settle::{Act, Kind, LandMove, LotRole};
use crate::{CommitId, HeldCommit, Mark, Purpose, Result, Sight, State, Stint, Update, Version};

/// A write that may lose or double land, depending on the key's other writes.
#[derive(Clone, Copy)]
pub enum Risk {
    /// Larch 0.2 resolves a lineage, and cannot take the other splits back.
    HalfResolved,
    /// A van chooses between new records. It cannot see whether an earlier release's split made one of them.
    DropsAPiece,
    /// A ruling brings a parent back. A van cannot see whether somebody had deleted it too.
    GivesBack,
}

impl Risk {
    pub fn of(sight: &Sight, held: &HeldCommit, key: &[u8], [old, new]: [&State; 2]) -> Result<Option<Risk>> {
        let rules = &held.commit.rules;
        Ok(match (old, new) {
            (State::Conflict(_), State::Settled(_))
                if rules.has::<WholeLots>()
                    && held.commit.certificate.role() == Role::Van
                    && are_rival_creations(key, old) =>
            {
                changed_lineage(sight, held, key)?.is_none().then_some(Risk::DropsAPiece)
            }
            (State::Conflict(_), State::Settled(_)) => {
                (parent_of(key).is_some() && !rules.has::<Stint>()).then_some(Risk::HalfResolved)
            }
            // A plain bulk commit may be taken whole, with no look at its keys.
            (State::Settled(None), State::Settled(Some(_)))
                if rules.has::<Successions>() && !(held.commit.bulk && held.change.is_plain()) =>
            {
                let lineage = changed_lineage(sight, held, key)?;
                let before = lineage.map(|it| held.change.before.contents.get_unloaded(sight.session, &it));
                before.transpose()?.flatten().map(|_| Risk::GivesBack)
            }
            _ => None,
        })
    }

    /// Whether any write of the commit can have one.
    pub fn is_possible_in(held: &HeldCommit) -> bool {
        let rules = &held.commit.rules;
        rules.has::<Successions>()
            || !held.change.is_plain() && (rules.has::<WholeLots>() || !rules.has::<Stint>())
    }

    /// What `act` counts as, given all the key's `writers`.
    pub(crate) fn judge(self, reader: &KeyReader, act: Act, writers: &[CommitId]) -> Result<Act> {
        let sight = reader.sight;
        let others = writers.iter().filter(|id| **id != act.id);
        let seen = others.map(|&id| sight.saw(act.id, id).map(|saw| saw.then_some(id)));
        let seen: Vec<_> = seen.flatten_ok().try_collect()?;
        match self {
            Risk::HalfResolved => {
                for id in seen {
                    if sight.commit(id)?.commit.rules.has::<Successions>() {
                        return Ok(Act::new(&*sight.commit(act.id)?, None, None));
                    }
                }
                Ok(act)
            }
            Risk::DropsAPiece => {
                let mut is_a_piece = false;
                for &id in &seen {
                    // A bulk load is too large to search in a merge.
                    is_a_piece |= !sight.commit(id)?.commit.bulk
                        && sight.unlisted_children(id)?.contains_key(reader.key)
                        && is_in_dispute(sight, id, &act.old, &seen)?;
                }
                let lot = LotRole { is_half_a_resolution: true, ..act.lot };
                let is_a_side = act.old.holds(&act.new.value().cloned());
                Ok(match is_a_side {
                    _ if !is_a_piece => act,
                    true => Act { lot, ..Act::new(&*sight.commit(act.id)?, None, None) },
                    false => Act { lot, kind: Kind::Join, is_by_field: false, ..act },
                })
            }
            Risk::GivesBack if was_also_deleted(sight, reader.key, &seen)? => {
                Ok(Act { kind: Kind::Join, ..act })
            }
            Risk::GivesBack => Ok(act),
        }
    }
}

/// Whether `state` is a conflict between records, under a key that was free.
pub fn are_rival_creations(key: &[u8], state: &State) -> bool {
    let mut records = state.values().filter(|it| it.is_some());
    let has_rivals = records.next().is_some() && records.next().is_some();
    has_rivals && state.base() == Some(None) && parent_of(key).is_none()
}

/// Whether some side of `state` was written without a sight of `commit`. Its `writers` are among those given.
fn is_in_dispute(sight: &Sight, commit: CommitId, state: &State, writers: &[CommitId]) -> Result<bool> {
    let named = state.sides(None).into_iter().flat_map(|side| side.commits).collect_vec();
    let others = writers.iter().filter(|&&id| id != commit && named.contains(&id.short()));
    others.map(|&id| sight.saw(id, commit)).process_results(|mut all| all.contains(&false))
}

/// Larch 0.4 and 0.3 gave a child no lineage. For such a commit, these are its changes' children, each with a parent.
pub fn unlisted_children(nodes: &dyn Nodes, held: &HeldCommit) -> Result<BTreeMap<Bytes, String>> {
    let mut parents = BTreeMap::new();
    let is_old = may_write_lineage(held) && !held.commit.rules.has::<WholeLots>();
    for update in held.change.updates(nodes).take_while(|_| is_old) {
        let Update { key, new, .. } = update?;
        let Some(parent) = parent_of(&key) else { continue };
        let changes = new.values().flat_map(|side| Lineage::read(side.as_ref()).changes);
        parents
            .extend(changes.flat_map(|it| it.into.0.into_keys()).map(|child| (child.into(), parent.into())));
    }
    Ok(parents)
}

/// What `act`, which `held` does to `key`, does with that key's land.
pub fn land_move(reader: &KeyReader, held: &HeldCommit, act: &Act) -> Result<Option<LandMove>> {
    let (sight, key, rules) = (reader.sight, reader.key, &held.commit.rules);
    if !rules.has::<MovedLand>() && !rules.has::<WholeLots>() {
        return Ok(None);
    }
    let lineage = || if rules.has::<Successions>() { changed_lineage(sight, held, key) } else { Ok(None) };
    if act.is_a_deletion() {
        let Some(lineage) = lineage()? else { return Ok(None) };
        let record = if rules.has::<WholeLots>() { handed_on(reader, held, &lineage)? } else { None };
        return Ok(Some(LandMove::HandsOn { lineage, record }));
    }
    // Larch 0.4 gave a child no lineage, so any key that is taken back with a split may be one.
    let is_taken_back = rules.has::<Successions>() && !act.targets.is_empty();
    let replaces = act.may_hide_a_move()
        && match rules.has::<WholeLots>() {
            false => is_taken_back || lineage()?.is_some() || act.changes_an_outline(),
            true if act.targets.is_empty() => act.changes_an_outline(),
            true if act.lot.takes_a_use_back => false,
            true => act.brings_an_outline() || is_taken_back && act.new.value().is_none(),
        };
    Ok(replaces.then_some(LandMove::Replaces))
}

/// The key's record just before the first save of `held` that also wrote its `lineage`, if an earlier save had edited it.
fn handed_on(reader: &KeyReader, held: &HeldCommit, lineage: &[u8]) -> Result<Option<Bytes>> {
    let [own, lineage] = [reader.key, lineage].map(|key| held.writes_to(reader.sight.session, key));
    let Some((own, lineage)) = own?.zip(lineage?) else { return Ok(None) };
    let edits = own.saves.iter().position(|it| lineage.saves.contains(it)).filter(|&edits| edits > 0);
    let edited = edits.map(|edits| own.state_after(edits)).transpose()?;
    Ok(edited.and_then(|it| reader.shrink(it).value().cloned()))
}

/// What `act`, which `held` does to `key`, has to do with the lot there.
pub fn lot_role(sight: &Sight, held: &HeldCommit, key: &[u8], act: &Act) -> Result<LotRole> {
    let (rules, is_of_lineage) = (&held.commit.rules, parent_of(key).is_some());
    let has_lineage =
        may_write_lineage(held) && (is_of_lineage || changed_lineage(sight, held, key)?.is_some());
    let mut role = LotRole { has_lineage, is_of_lineage, ..LotRole::default() };
    if !rules.has::<WholeLots>() {
        return Ok(role);
    }
    role.keeps_lots_whole = true;
    role.is_screened = is_of_lineage && !held.commit.certificate.restrictions().is_empty();
    if act.targets.is_empty() {
        role.starts_a_use = act.is_plain()
            && !is_of_lineage
            && (has_lineage || act.cuts_fields && creates_a_feature(sight, held, key, act)?);
        role.adds_an_absence = has_lineage
            && !is_of_lineage
            && act.adds_sides()
            && act.new.holds(&None)
            && !act.old.holds(&None);
    } else if let Ok(key) = str::from_utf8(key) {
        let mark = || Mark::of(sight.session, held.marks, &lineage_key(key));
        role.takes_a_use_back = is_of_lineage || mark()?.is_some_and(|it| !it.targets().is_empty());
        role.rejects = role.takes_a_use_back && Purpose::of(&held.commit).rejected().is_some();
    }
    Ok(role)
}

/// Larch 0.3 wrote lineage with no rule to say so.
fn may_write_lineage(held: &HeldCommit) -> bool {
    held.commit.rules.has::<Successions>() || !held.commit.rules.has::<CarriesSaves>()
}

/// Whether `act` freed the key by a change whose rival in `version` has freed it too, or has taken back the change that made
/// its lot. The two absences agree, so only the lineage shows a van that withdrawing one brings nothing back.
pub fn is_also_freed_by_a_rival(sight: &Sight, version: Version, key: &[u8], act: &Act) -> Result<bool> {
    let (Ok(key), true) = (str::from_utf8(key), act.is_a_deletion() && act.lot.has_lineage) else {
        return Ok(false);
    };
    let State::Conflict(sides) = version.state(sight.session, &lineage_key(key))? else { return Ok(false) };
    let found = sight.commit(act.id)?.change.before.state(sight.session, &lineage_key(key))?;
    let is_absent = version.state(sight.session, key.as_bytes())? == State::Settled(None);
    let maker = Lineage::read(found.value()).last_id().filter(|_| is_absent).cloned();
    let frees_it = |lineage: Lineage| {
        lineage.changes.last().is_some_and(|it| Some(&it.id) == lineage.last_id() && it.after(key).is_none())
            || maker.as_ref().is_some_and(|id| !lineage.ids().contains(id))
    };
    let mut rivals = sides.iter().filter(|side| !side.commits.contains(&act.id.short()));
    Ok(rivals.any(|side| frees_it(Lineage::read(side.value.as_ref()))))
}

/// Whether the key was absent before `act` gave it a feature, if only between two saves of the commit.
pub(super) fn creates_a_feature(sight: &Sight, held: &HeldCommit, key: &[u8], act: &Act) -> Result<bool> {
    let mut was_absent = act.old == State::Settled(None);
    if !was_absent && act.new.value().is_some() {
        let log = held.save_log(sight.session)?;
        if let Some(found) = (log.count() > 1).then(|| log.of_key(key)).transpose()?.flatten() {
            for &save in found.saves.iter().skip(1) {
                was_absent |= log.state_before(&found, save)? == State::Settled(None);
            }
        }
    }
    Ok(was_absent && act.new.value().is_some_and(is_a_feature))
}

impl HeldCommit {
    /// Whether `key` is one of lineage, or the commit changes its lineage.
    pub fn changes_lot(&self, nodes: &dyn Nodes, key: &[u8]) -> Result<bool> {
        Ok(parent_of(key).is_some() || changed_lineage_in(nodes, self, key)?.is_some())
    }
}

fn changed_lineage(sight: &Sight, held: &HeldCommit, key: &[u8]) -> Result<Option<Bytes>> {
    changed_lineage_in(sight.session, held, key)
}

fn changed_lineage_in(nodes: &dyn Nodes, held: &HeldCommit, key: &[u8]) -> Result<Option<Bytes>> {
    let Ok(lineage) = str::from_utf8(key).map(lineage_key) else { return Ok(None) };
    Ok((held.change.touches(nodes, std::slice::from_ref(&lineage))? == [true]).then_some(lineage))
}

/// Whether one of `writers` deleted `parent` while another split or joined it, and nobody has put it back by hand.
/// The two deletions agreed, so no conflict shows that.
pub fn was_also_deleted(sight: &Sight, parent: &Bytes, writers: &[CommitId]) -> Result<bool> {
    let reader = KeyReader::new(sight, parent);
    let (mut withdrawn, mut deletions, mut successions, mut values) = (vec![], vec![], vec![], vec![]);
    let mut refills = Vec::new();
    for &id in writers {
        let act = reader.act(id)?;
        withdrawn.extend(&act.targets);
        match (changed_lineage(sight, &*sight.commit(id)?, parent)?, act.new.value()) {
            _ if !act.is_plain() => {}
            (None, None) if !act.old.is_conflict() => deletions.push(id),
            (None, Some(_)) => values.push(id),
            (Some(_), None) => successions.push(id),
            (Some(_), Some(_)) if act.lot.starts_a_use && act.old == State::Settled(None) => refills.push(id),
            _ => {}
        }
    }
    deletions.retain(|id| !withdrawn.contains(id));
    values.retain(|id| !withdrawn.contains(id));
    refills.retain(|id| !withdrawn.contains(id));
    for (deletion, succession) in deletions.into_iter().cartesian_product(successions) {
        // A rival change that has given the key another lot is no ruling, and has the deletion on record.
        let rivals = refills.iter().map(|&id| Ok(sight.saw(id, deletion)? && !sight.saw(id, succession)?));
        let knowing = values.iter().chain([&succession]).map(|&id| sight.saw(id, deletion)).chain(rivals);
        if !sight.saw(deletion, succession)? && !knowing.process_results(|mut all| all.contains(&true))? {
            return Ok(true);
        }
    }
    Ok(false)
}
