//! Holding one key's value, or its sides, to the deeds that led to it.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use larchdb::CommitId;

use super::entry::{Bounds, Claim, Entry, Positions, WHOLE, among, taken_back, written_off_under};
use super::{Commits, Grain, Intent, Sight};
use crate::value::IN_SITE;
use crate::violation::Checked;
use crate::{Fault, Sides, Value};

/// Each field, with the values that it may show and those that it must.
type Claims = [(usize, Bounds<Claim>)];

/// The entries that a version holds.
#[derive(Clone)]
struct Case<'a> {
    entries: &'a [Entry],
    present: Positions,
    /// Entries that are written off, though one that is present rests on them, perhaps by way of others that are.
    /// They may still count through it.
    missing: Positions,
    gone: Bounds<usize>,
    /// The entries of which a write-off hides what they had seen of this key.
    over_holes: Positions,
    /// On a branch, the pending entries. A van cannot see beneath a removal, so beside one their records stay as written.
    carried: Positions,
}

pub fn of_mainline(entries: &[Entry], commits: &Commits, found: &Sides) -> Checked {
    let case = Case::new(entries, |id| commits.contains(id));
    let claims = case.fields().map(|field| (field, case.claims(field))).collect_vec();
    claims.iter().try_for_each(|(field, claims)| require_all(found, *field, claims.must.iter()))?;
    case.require_last_save(found)?;
    case.require_end_of_line(found)?;
    match found.is_conflict() {
        true if case.has_holes() => case.allow_what_holes_hide(found, &claims),
        true => case.allow_only(found, &claims),
        false => case.allow_only(found, &claims).and_then(|()| case.refuse_written_off(found)),
    }
}

pub fn of_branch(
    entries: &[Entry],
    sight: &Sight,
    found: &Sides,
    is_provisional: bool,
    on_mainline: Option<&Sides>,
) -> Checked {
    let mut case = Case::new(entries, |id| sight.holds(id));
    let claims = case.fields().map(|field| (field, case.claims(field))).collect_vec();
    if !is_provisional {
        claims.iter().try_for_each(|(field, claims)| require_all(found, *field, claims.must.iter()))?;
    }
    case.require_end_of_line(found)?;
    let is_own = |(at, _): &&Claim| {
        entries[*at].commit.is_some_and(|id| sight.pending.contains(&id))
            && entries[*at].takes_back.may.is_empty()
    };
    claims
        .iter()
        .try_for_each(|(field, claims)| require_all(found, *field, claims.must.iter().filter(is_own)))?;
    // Only a depot can work out a withdrawal, doubted or not, or tell which fields of mainline's value anybody changed.
    let is_settled = on_mainline.is_some_and(|held| !held.is_conflict());
    let mut pending = entries.iter().filter(|it| it.commit.is_some_and(|id| sight.pending.contains(&id)));
    let is_plain = case.gone.may.is_empty()
        && !entries.iter().any(|it| it.was_put_back)
        && (case.fields().start == WHOLE || (is_settled && pending.all(Entry::edits_fields)));
    case.carried = case
        .present
        .iter()
        .copied()
        .filter(|&at| entries[at].commit.is_some_and(|id| sight.pending.contains(&id)))
        .collect();
    if !found.is_conflict() && !is_provisional {
        return case.allow_only(found, &claims);
    } else if !is_plain || case.has_holes() {
        return case.allow_written(found, &claims, &(&case.present | &case.missing));
    } else if !entries.iter().any(|it| it.is_doubted.may) {
        return case.allow_only(found, &claims);
    }
    // Nor can a branch tell which of mainline's sides a doubted write was keeping, and will take along.
    let own = on_mainline.map(|held| if held.is_conflict() { &found.0 - &held.0 } else { found.0.clone() });
    own.map_or(Ok(()), |own| case.allow_only(&Sides(own), &claims))
}

/// Requires the values that the `delivered` commits have on mainline, unless pending work has replaced them.
pub fn of_delivered(
    entries: &[Entry],
    sight: &Sight,
    delivered: &Commits,
    found: &Sides,
    is_provisional: bool,
) -> Checked {
    let [mainline, branch] =
        [Case::new(entries, |id| sight.merged.contains(id)), Case::new(entries, |id| sight.holds(id))];
    // What lay under or beside a withdrawn write is only guessed.
    let withdrawn = &taken_back(entries, &(&branch.present - &mainline.present)).may & &mainline.present;
    let is_cancelled = |entry: &Entry| {
        entry.commit.is_some_and(|id| entries.iter().any(|it| it.deed.intent == Intent::Cancel(id)))
    };
    let is_own = |(at, _): &&Claim| {
        let entry = &entries[*at];
        entry.commit.is_some_and(|id| delivered.contains(&id))
            && entry.deed.intent == Intent::Put
            && !entry.deed.written.is_conflict()
            && entry.takes_back.may.is_empty()
            && !entry.was_put_back
            && withdrawn.is_subset(&entry.knew)
            // A van cannot read the depot's commit that cancelled its put-back, so it has to mark the key.
            && !(is_provisional && entries.iter().any(|it| it.knew.contains(at) && is_cancelled(it)))
    };
    branch.fields().try_for_each(|field| {
        let [merged, needed] = [&mainline, &branch].map(|case| case.claims(field).must);
        require_all(found, field, needed.intersection(&merged).filter(is_own))
    })
}

/// The fields in which a branch with that `sight` may be wrong to show what it does.
pub fn open_to_doubt(entries: &[Entry], sight: &Sight, shown: &Sides) -> [bool; WHOLE] {
    let case = Case::new(entries, |id| sight.holds(id));
    let possible: [Sides; WHOLE] = std::array::from_fn(|field| values_of(&case.claims(field).may));
    std::array::from_fn(|field| {
        let may_be_gone = possible.iter().flat_map(|it| &it.0).any(|value| !value.has_room_for(field));
        may_be_gone || possible[field].is_conflict() || possible[field] != shown.field(field)
    })
}

fn values_of(claims: &BTreeSet<Claim>) -> Sides {
    Sides(claims.iter().map(|(_, value)| value.clone()).collect())
}

fn require_all<'a>(found: &Sides, field: usize, needed: impl Iterator<Item = &'a Claim>) -> Checked {
    let shown = found.field(field);
    let lacking = Sides(needed.map(|(_, value)| value.clone()).filter(|it| !shown.0.contains(it)).collect());
    Fault::Lost.unless(lacking.0.is_empty(), || format!("{found}, which lacks {lacking}"))
}

impl<'a> Case<'a> {
    fn new(entries: &'a [Entry], holds: impl Fn(&CommitId) -> bool) -> Case<'a> {
        let present = among(entries, &holds);
        let missing = written_off_under(entries, &present);
        let may = taken_back(entries, &(&present | &missing)).may;
        let is_over_a_hole = |&at: &usize| {
            !entries[at].knew.is_disjoint(&missing) || entries[at].knew_by_way_of(|id| !holds(id))
        };
        let over_holes = present.iter().copied().filter(is_over_a_hole).collect();
        Case {
            entries,
            gone: Bounds { may, ..taken_back(entries, &present) },
            present,
            missing,
            over_holes,
            carried: Positions::new(),
        }
    }

    fn has_holes(&self) -> bool {
        !self.over_holes.is_empty()
    }

    fn fields(&self) -> Range<usize> {
        if self.present.union(&self.missing).any(|&at| self.entries[at].may_be_by_field()) {
            0..WHOLE
        } else {
            WHOLE..WHOLE + 1
        }
    }

    fn allow_only(&self, found: &Sides, claims: &Claims) -> Checked {
        let fault = if found.is_conflict() { Fault::FalseConflict } else { Fault::CameBack };
        let mut is_disputed = false;
        for (field, bounds) in claims {
            let mut allowed = values_of(&bounds.may);
            is_disputed |= allowed.is_conflict();
            // Where a deletion meets an edit, the edit's side needs the rest of its object.
            if *field != WHOLE && found.is_conflict() && !found.0.iter().all(|it| it.has_room_for(*field)) {
                allowed.0.extend(self.but_for_removals(*field).0);
                let is_a_party = |side: &&Value| {
                    claims.iter().any(|(other, it)| {
                        values_of(&it.may).0.contains(&side.field(*other)) && !side.has_room_for(*other)
                    })
                };
                let removals = found.0.iter().filter(|it| !it.has_room_for(*field)).filter(is_a_party);
                allowed.0.extend(removals.map(|it| it.field(*field)));
            }
            let is_allowed = |side: &Value| {
                allowed.0.contains(&side.field(*field))
                    || (found.is_conflict()
                        && allowed.is_conflict()
                        && self.is_as_written(side, *field, claims))
            };
            fault.unless(found.0.iter().all(is_allowed), || {
                format!("{found}, where only {allowed} can stand")
            })?;
        }
        fault
            .unless(is_disputed || !found.is_conflict(), || format!("{found}, though no field is in dispute"))
    }

    /// The values that `field` might have, if nothing had removed an object that holds it.
    fn but_for_removals(&self, field: usize) -> Sides {
        let mut entries = self.entries.to_vec();
        for entry in
            entries.iter_mut().filter(|it| !it.deed.written.0.iter().any(|it| it.has_room_for(field)))
        {
            entry.fields[field].replaces.must.clear();
        }
        let mut values = values_of(&Case { entries: &entries, ..self.clone() }.claims(field).may);
        values.0.extend(self.carried.iter().flat_map(|&at| entries[at].deed.written.field(field).0));
        values
    }

    /// Whether the side has `field` from a whole record that is a party in another field. Only a party that merges by
    /// field has the sides brought up to date.
    fn is_as_written(&self, side: &Value, field: usize, claims: &Claims) -> bool {
        let is_by_field = |(at, _): &Claim| {
            self.entries[*at].grain == Grain::Fields && self.entries[*at].deed.intent == Intent::Put
        };
        let is_updated =
            claims.iter().any(|(_, it)| values_of(&it.must).is_conflict() && it.must.iter().any(is_by_field));
        let mut disputes = claims.iter().filter(|(_, it)| values_of(&it.may).is_conflict());
        !is_updated
            && disputes.any(|(other, bounds)| {
                bounds.may.iter().any(|(at, value)| {
                    let entry = &self.entries[*at];
                    entry.grain != Grain::Fields
                        && *value == side.field(*other)
                        && entry.fields[field].values.0.contains(&side.field(field))
                })
            })
    }

    /// Whether the entry was made with all the earlier ones in hand.
    fn follows_all(&self, at: usize) -> bool {
        self.present.range(..at).all(|earlier| self.entries[at].knew.contains(earlier))
    }

    /// A save that was made with every other write in hand is the value or a side, whatever it was sealed as.
    fn require_last_save(&self, found: &Sides) -> Checked {
        let Some(&at) = self.present.last().filter(|&&at| self.follows_all(at) && !self.has_holes()) else {
            return Ok(());
        };
        let deed = &self.entries[at].deed;
        if !matches!(deed.intent, Intent::Put | Intent::Join) || deed.written.is_conflict() {
            return Ok(());
        }
        let is_kept = self.fields().all(|it| deed.written.field(it).0.is_subset(&found.field(it).0));
        Fault::Lost.unless(is_kept, || format!("{found}, which lacks the last save, {}", deed.written))
    }

    /// Where each save or undo followed all before it, as a lone crew's do, the key is as the last one left it.
    fn require_end_of_line(&self, found: &Sides) -> Checked {
        let is_in_line = |&at: &usize| {
            let deed = &self.entries[at].deed;
            self.follows_all(at)
                && !self.entries[at].is_doubted.may
                && matches!(deed.intent, Intent::Put | Intent::Undo(_))
                && !deed.written.is_conflict()
        };
        let Some(&last) =
            self.present.last().filter(|_| !self.has_holes() && self.present.iter().all(is_in_line))
        else {
            return Ok(());
        };
        let left = &self.entries[last].deed.written;
        Fault::CameBack.unless(found == left, || format!("{found}, though one line of saves left {left}"))
    }

    /// No field keeps a value that only a written-off commit gave it, unless a conflict says so.
    fn refuse_written_off(&self, found: &Sides) -> Checked {
        self.fields().try_for_each(|field| {
            let wrote =
                |&at: &usize| found.field(field).0.is_subset(&self.entries[at].fields[field].values.0);
            let detail = || format!("{found}, though only a written-off commit wrote {}", found.field(field));
            Fault::CameBack.unless(self.present.iter().any(wrote), detail)
        })
    }

    /// A write-off excuses a side that was replaced by way of the lost commit, and no other.
    fn allow_what_holes_hide(&self, found: &Sides, claims: &Claims) -> Checked {
        let beneath = self.over_holes.union(&self.missing).flat_map(|&at| &self.entries[at].knew);
        self.allow_written(
            found,
            claims,
            &beneath.chain(&self.over_holes).chain(&self.missing).copied().collect(),
        )
    }

    /// Each field of each side is as it may be, or as one of the `excused` entries wrote it.
    fn allow_written(&self, found: &Sides, claims: &Claims, excused: &Positions) -> Checked {
        claims.iter().try_for_each(|(field, bounds)| {
            let mut known = values_of(&bounds.may);
            known.0.extend(excused.iter().flat_map(|&at| self.entries[at].deed.written.field(*field).0));
            if *field != WHOLE && found.is_conflict() && !found.0.iter().all(|it| it.has_room_for(*field)) {
                known.0.extend(self.but_for_removals(*field).0);
            }
            let detail = || format!("{found}, where only {known} can show");
            Fault::FalseConflict.unless(found.field(*field).0.is_subset(&known.0), detail)
        })
    }

    /// The writes that may hold their values, given which entries `gone` has and which take something back.
    fn standing(&self, gone: &Positions, takes_back: impl Fn(&Entry) -> &Positions) -> Positions {
        let stands = |at: &usize| !gone.contains(at) && takes_back(&self.entries[*at]).is_empty();
        self.present.iter().copied().filter(stands).collect()
    }

    /// Creations that were taken back, but stay because an edit of single fields rests on them.
    fn foundations(&self, field: usize, standing: &Bounds<usize>) -> Bounds<usize> {
        let mut kept = Bounds::default();
        for &at in &self.gone.may {
            let Some(object) = self.entries[at].creation_around(field) else { continue };
            let heirs = |among: &'_ Positions| {
                let is_told = |it: &&usize| {
                    !self.present.contains(&at)
                        || (self.present.contains(it) && !self.is_cut_off(**it, at, object.clone()))
                };
                let all = among.iter().filter(is_told).map(|&it| &self.entries[it]);
                // If the creation was written off, an heir may know only the writes that were built on it.
                let inherits = |heir: &Entry| {
                    heir.fields[object.clone()]
                        .iter()
                        .any(|it| it.replaces.may.iter().any(|(by, _)| *by == at))
                };
                let writes_in_it =
                    |heir: &Entry| heir.fields[object.clone()].iter().any(|it| !it.values.0.is_empty());
                all.filter(|heir| (heir.knew.contains(&at) || inherits(heir)) && writes_in_it(heir))
                    .collect_vec()
            };
            let rests_on_it = |heir: &&Entry| {
                heir.may_be_by_field()
                    && !taken_back(self.entries, &heir.knew).may.contains(&at)
                    && heir.fields[object.clone()]
                        .iter()
                        .any(|it| it.replaces.must.iter().any(|(by, _)| *by == at))
            };
            kept.may.extend((!heirs(&standing.may).is_empty()).then_some(at));
            // A creation that is written off may count through its heirs, as any such write may, but need not.
            let is_needed = self.present.contains(&at) && heirs(&standing.must).iter().any(rests_on_it);
            kept.must.extend(is_needed.then_some(at));
        }
        kept
    }

    /// Whether all that `heir` wrote in `object` rests on its `creation` only by way of commits that are written off.
    /// No depot can then tell that it does.
    fn is_cut_off(&self, heir: usize, creation: usize, object: Range<usize>) -> bool {
        let entry = &self.entries[heir];
        // Whether `site` is there is a field too, and whoever changes it may have found it as the creation left it.
        let has_site =
            |state: &Sides| BTreeSet::from_iter(state.0.iter().map(|it| it.has_room_for(IN_SITE.start)));
        let changed = &has_site(&entry.deed.shown) - &has_site(&entry.deed.written);
        if entry.knew.contains(&creation)
            && !changed.is_disjoint(&has_site(&self.entries[creation].deed.written))
        {
            return false;
        }
        object.filter(|&field| !entry.fields[field].values.0.is_empty()).all(|field| {
            let shown = entry.deed.shown.field(field);
            let leads_there = |&at: &usize| {
                let write = &self.entries[at].fields[field];
                !write.values.0.is_disjoint(&shown.0)
                    && (at == creation || write.replaces.may.iter().any(|(by, _)| *by == creation))
            };
            let mut ways = entry.knew.iter().copied().filter(leads_there).peekable();
            let is_lost = |at| {
                at != creation
                    && (self.missing.contains(&at) || self.is_cut_off(at, creation, field..field + 1))
            };
            ways.peek().is_some() && ways.all(is_lost)
        })
    }

    /// The values that the field may show, and those that it must.
    fn claims(&self, field: usize) -> Bounds<Claim> {
        let standing = Bounds {
            may: &self.standing(&self.gone.must, |entry| &entry.takes_back.must) | &self.missing,
            must: self.standing(&self.gone.may, |entry| &entry.takes_back.may),
        };
        let kept = self.foundations(field, &standing);
        let replaces = |at: &usize| &self.entries[*at].fields[field].replaces;
        let may_replace = |at: &usize| {
            let is_doubted = self.entries[*at].is_doubted.must;
            let is_unmerged = self.entries[*at].is_unmerged.may;
            replaces(at).may.iter().filter(move |(under, _)| {
                let under = &self.entries[*under];
                !is_doubted || under.is_unmerged.may && (is_unmerged || under.deed.intent != Intent::Join)
            })
        };
        let must_replace = |at: &usize| {
            let is_doubted = self.entries[*at].is_doubted.may;
            replaces(at)
                .must
                .iter()
                .filter(move |(under, _)| !is_doubted || self.entries[*under].is_unmerged.must)
        };
        let may_be_replaced: BTreeSet<_> = standing.may.union(&kept.may).flat_map(may_replace).collect();
        let is_replaced: BTreeSet<_> = standing.must.union(&kept.must).flat_map(must_replace).collect();

        let mut claims = Bounds::default();
        for &at in self.present.union(&self.missing) {
            let (entry, write) = (&self.entries[at], &self.entries[at].fields[field]);
            // A put-back is a side only if somebody replaced what it took back without having seen it.
            let Bounds { may: may_take, must: takes } = &entry.takes_back;
            let is_aware = |other: &usize| self.entries[*other].knew.contains(&at);
            let may_build_on_it = |other: &usize| {
                // An edit of a doubted creation leaves the deletion under it standing, and yet rests on that.
                let under = replaces(other).may.iter().filter(|(by, _)| self.entries[*by].is_doubted.may);
                let mut built_on =
                    replaces(other).may.iter().chain(under.flat_map(|(by, _)| &replaces(by).may));
                !is_aware(other) && built_on.any(|(target, _)| may_take.contains(target))
            };
            let builds_on_it = |other: &usize| {
                // If the put-back was written off, the target may be known only through a write that had seen both.
                let is_inherited = |claim| {
                    let knew = &self.entries[*other].knew;
                    // Nothing is known by way of a write that was seen to be withdrawn.
                    let withdrawn = taken_back(self.entries, knew).must;
                    knew.difference(&withdrawn).any(|it| is_aware(it) && replaces(it).may.contains(claim))
                };
                // Following a mainline that hid a write is not building on it.
                let mut built_on = replaces(other).must.intersection(&replaces(other).may);
                // An earlier put-back among the targets only restored a value, so it is nothing to build on.
                let is_target = |at: usize| {
                    let target = &self.entries[at];
                    takes.contains(&at) && target.takes_back.may.is_empty() && target.fields[field].is_certain
                };
                !is_aware(other) && built_on.any(|claim| is_target(claim.0) && !is_inherited(claim))
            };
            let must_count = write.is_certain
                && self.present.contains(&at)
                && !self.gone.may.contains(&at)
                && (may_take.is_empty() || (!self.has_holes() && standing.must.iter().any(builds_on_it)));
            let may_count = kept.may.contains(&at)
                || (!self.gone.must.contains(&at)
                    && (takes.is_empty() || standing.may.iter().any(may_build_on_it)));
            for claim in write.values.0.iter().map(|value| (at, value.clone())) {
                if must_count && !may_be_replaced.contains(&claim) {
                    claims.must.insert(claim.clone());
                }
                if may_count && !is_replaced.contains(&claim) {
                    claims.may.insert(claim);
                }
            }
        }
        claims.may.extend(self.uncovered_by_reverts(field, &standing.must));
        claims
    }

    /// A crew that reverts the write under a put-back is shown what that write had found, and may rely on it. A doubt
    /// of the put-back must not take that away, so it stays a side until one of the `standing` writes replaces it.
    fn uncovered_by_reverts(&self, field: usize, standing: &Positions) -> Vec<Claim> {
        let mut claims = Vec::new();
        for &at in &self.present {
            let Entry { deed, knew, takes_back, .. } = &self.entries[at];
            let hides_it = |it: &Entry| it.was_put_back && it.is_doubted.may && it.deed.written == deed.shown;
            if !matches!(deed.intent, Intent::Revert(_))
                || !knew.iter().any(|&it| hides_it(&self.entries[it]))
            {
                continue;
            }
            let is_replaced = |value: &Value| {
                standing.iter().map(|&it| &self.entries[it]).any(|it| {
                    it.knew.contains(&at)
                        && it.deed.intent == Intent::Put
                        && it.fields[field].is_certain
                        && !it.is_doubted.may
                        && it.deed.shown.field(field).0.contains(value)
                })
            };
            let found = takes_back.may.iter().flat_map(|&it| self.entries[it].deed.shown.field(field).0);
            claims.extend(found.filter(|it| !is_replaced(it)).map(|value| (at, value)));
        }
        claims
    }
}
