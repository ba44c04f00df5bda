//! What a working copy's edits do to one version.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_formats::feature::excerpt;
use larch_geopackage::{Choice, Doubt, Edit, Edits, Stash, Stashed};

use super::families::{Family, families};
use super::missing_work::MissingWork;
use super::receipts::Copies;
use super::{CheckedIn, as_shown};
use crate::files::overtaken::{Changes, FileEdit, Meeting, are_changes_disputed, changes_of};
use crate::files::rows::Keys;
use crate::replica::Effect;
use crate::{Error, Result, Snapshot, State};

pub struct Plan<'a> {
    stash: &'a Stash,
    pub writes: BTreeMap<Bytes, (Option<Stashed>, Effect)>,
    pub report: CheckedIn,
    /// The keys whose choices settle nothing.
    pub passed_over: BTreeSet<String>,
    taken_back: Keys,
}

impl<'a> Plan<'a> {
    pub fn of(
        found: &'a Edits,
        copies: &Copies,
        missing: &MissingWork,
        version: Snapshot,
    ) -> Result<Plan<'a>> {
        let report = CheckedIn {
            added: 0,
            changed: 0,
            deleted: 0,
            joined: Vec::new(),
            resolved: 0,
            refreshed: 0,
            conflicts: 0,
            notes: found.notes.clone(),
            saved: version,
        };
        let mut plan = Plan {
            stash: &found.stash,
            writes: BTreeMap::new(),
            report,
            passed_over: BTreeSet::new(),
            taken_back: Keys::default(),
        };
        let mut kept = Keys::default();
        missing.kept_keys().for_each(|key| kept.add(key.as_bytes()));
        plan.report.notes.extend(kept.named().map(|keys| {
            format!(
                "this device cannot tell whether the file's rows for {keys} are out of date or have work that the fleet \
                 lacks, so they stay as they are; check the file in on a van"
            )
        }));
        found.choices.iter().try_for_each(|choice| plan.choose(choice))?;
        if copies.is_retry(found, &plan.report.saved)? {
            plan.report.notes.push("these edits were saved when the file was last sent".into());
            return Ok(plan);
        }
        let families = families(&found.edits, &plan.report.saved)?;
        let in_families = BTreeSet::from_iter(families.iter().flat_map(Family::keys));
        for edit in &found.edits {
            let (is_repeat, is_ahead) =
                (copies.may_have_saved(edit)?, missing.values.contains_key(&edit.key));
            plan.add(edit, is_repeat, is_ahead, in_families.contains(&edit.key))?;
        }
        missing.values.iter().try_for_each(|(key, shown)| plan.add_missing(key, shown, found.of(key)))?;
        for edit in &found.edits {
            if copies.was_uploaded || copies.may_have_saved(edit)? {
                plan.take_back(&edit.key, [&edit.base, &edit.edited], copies)?;
            }
        }
        found.restored.iter().try_for_each(|(key, record)| plan.take_back(key, [record; 2], copies))?;
        families.iter().try_for_each(|family| plan.record(family))?;
        plan.explain_doubts(found);
        Ok(plan)
    }

    fn explain_doubts(&mut self, found: &Edits) {
        let mut doubts = BTreeMap::<Doubt, Keys>::new();
        for edit in found
            .edits
            .iter()
            .filter(|edit| self.writes.get(edit.key.as_bytes()).is_some_and(|(_, effect)| effect.joins()))
        {
            edit.doubt.inspect(|doubt| doubts.entry(*doubt).or_default().add(edit.key.as_bytes()));
        }
        self.report.notes.extend(self.taken_back.named().map(|keys| {
            format!("both sides are kept as a conflict on {keys}, since the file lacks edits that it or a copy has checked in")
        }));
        for (doubt, keys) in doubts {
            let cause = match doubt {
                Doubt::UnknownAge => "the rows may be older than what is stored",
                Doubt::TakesBack => {
                    "the rows may take back an edit that was checked in, or may never have had it; read the layer again after each check-in"
                }
                Doubt::MayHaveBeenUnsaved => "other work on them arrived while a program had the file open",
            };
            let keys = keys.named().unwrap_or_default();
            self.report.notes.push(format!("both sides are kept as a conflict on {keys}, since {cause}"));
        }
    }

    pub(super) fn write(&mut self, key: Bytes, value: Option<Bytes>, effect: Effect) -> Result<()> {
        self.write_stashed(key, self.stash.keep(value, None)?, effect);
        Ok(())
    }

    fn write_stashed(&mut self, key: Bytes, value: Option<Stashed>, effect: Effect) {
        let joins = effect.joins();
        let earlier = self.writes.insert(key.clone(), (value, effect));
        self.report
            .joined
            .extend((joins && !earlier.is_some_and(|(_, effect)| effect.joins())).then_some(key));
    }

    /// Makes a side of each value that only the file has `shown`. An `edit` carries the one that it was made from.
    fn add_missing(&mut self, key: &str, shown: &[Option<Stashed>], edit: Option<&Edit>) -> Result<()> {
        let base = edit.map(|it| Stashed::read(&it.base)).transpose()?;
        let mut sides: BTreeSet<_> = shown.iter().map(Stashed::read).collect::<Result<_, _>>()?;
        sides.retain(|side| Some(side) != base.as_ref());
        let planned = self.writes.get(key.as_bytes()).map(|(value, _)| Stashed::read(value)).transpose()?;
        if let Some(first) = sides.first().cloned() {
            let key = Bytes::from(key.to_owned());
            self.write(key, planned.unwrap_or(first), Effect::JoinsWith(sides.into_iter().collect()))?;
        }
        Ok(())
    }

    fn choose(&mut self, choice: &Choice) -> Result<()> {
        let key = Bytes::from(choice.key.clone());
        let chosen = match self.report.saved.state(&key)? {
            State::Conflict(sides) => choice.among(&as_shown(key.clone(), &sides)).cloned(),
            State::Settled(_) => None,
        };
        self.report.resolved += u64::from(chosen.is_some());
        self.passed_over.extend(chosen.is_none().then(|| choice.key.clone()));
        match chosen {
            Some(value) => self.write(key, value, Effect::Replaces)?,
            None => self.report.notes.push(format!(
                "the choice for {:?} is passed over, since its conflict has been settled or has other sides now",
                choice.key
            )),
        }
        Ok(())
    }

    /// A file that never heard of its last check-in, as when an answer over HTTP is lost, may since have taken one of those
    /// edits back. Or it is a copy that never had the edit. So both sides are kept.
    fn take_back(&mut self, key: &str, [base, row]: [&Option<Stashed>; 2], copies: &Copies) -> Result<()> {
        let receipt = copies.receipt(key)?;
        let is_elsewhere = copies.was_edited_elsewhere(key);
        if receipt.is_empty() && !is_elsewhere {
            return Ok(());
        }
        let state = self.report.saved.state(key)?;
        let planned = self.writes.get(key.as_bytes());
        let replaces = planned.is_some_and(|(_, effect)| !effect.joins());
        if replaces && (state.is_conflict() || !copies.was_uploaded) {
            return Ok(());
        }
        let stored = planned.map_or(Ok(state.value().cloned()), |(value, _)| Stashed::read(value))?;
        let side = match (Stashed::read(base)?, Stashed::read(row)?) {
            (_, row) if is_elsewhere => (row != stored).then_some(row),
            (Some(base), Some(row)) => receipt.taken_back(&base, &row, stored.as_ref()).map(Some),
            (None, None) => copies.was_uploaded.then_some(None),
            _ => None,
        };
        if let Some(side) = side.filter(|side| !state.holds(side)) {
            self.write(key.to_owned().into(), side, Effect::Joins(None))?;
            self.taken_back.add(key.as_bytes());
        }
        Ok(())
    }

    /// If an edit `is_repeat` and the branch lacks it, somebody may have corrected it. So it replaces nothing. One that
    /// `is_ahead` rests on work that the branch lacks.
    fn add(&mut self, edit: &Edit, is_repeat: bool, is_ahead: bool, is_in_a_family: bool) -> Result<()> {
        let is_whole = is_ahead || is_in_a_family;
        let (key, [base, edited]) = (Bytes::from(edit.key.clone()), edit.records()?);
        if key.len() > crate::MAX_KEY {
            return Err(Error::Invalid(format!(
                "the key {:?} has over {} bytes; give that feature a shorter one",
                excerpt(&key),
                crate::MAX_KEY
            )));
        }
        let chosen =
            self.writes.get(&key).map(|(chosen, _)| Stashed::read(chosen).map(State::Settled)).transpose()?;
        let (is_chosen, is_doubted) = (chosen.is_some(), is_repeat || edit.doubt.is_some());
        let state = chosen.map_or_else(|| self.report.saved.state(&key), Ok)?;
        if base.is_none() && !is_doubted && state.value().is_some() && !state.holds(&edited) {
            return Err(Error::Invalid(format!(
                "a new feature has the key {:?}, which is taken; give it another",
                edit.key
            )));
        }
        let own = FileEdit {
            base: base.as_ref(),
            edited: edited.as_ref(),
            is_whole: edit.takes_over_key || edit.is_redrawn || is_whole,
            may_be_repeat: is_doubted || is_chosen || is_in_a_family,
        };
        let changes = || {
            let saved = &self.report.saved;
            let are_disputed = are_changes_disputed(saved.nodes(), saved.version(), &edit.key)?;
            Ok(Changes { shown: edit.lineage.clone(), now: changes_of(saved, &edit.key)?, are_disputed })
        };
        let Meeting { value, clashes, effect } = own.meet(&state, changes)?;
        // A value that the branch shows may be only a guess, or a side that will be taken back, so it is saved even so.
        if state.holds(&value)
            && (own.may_be_repeat || !state.is_conflict())
            && matches!(effect, Effect::Replaces)
            && !self.report.saved.must_restate(&key)?
        {
            return Ok(());
        }
        match (&base, &edited) {
            (None, _) => self.report.added += 1,
            (_, None) => self.report.deleted += 1,
            _ => self.report.changed += 1,
        }
        // A split or join has a lineage of its own to say what it was made on.
        let joining = |made_from| match is_whole {
            true => Ok(Effect::Joins(made_from)),
            false => changes().map(|it: Changes| it.joining(made_from)),
        };
        let effect = match state.is_conflict() {
            true => joining(None)?,
            false if (clashes || is_doubted) && !is_chosen => joining(Some(base))?,
            false if is_chosen => Effect::Replaces,
            false => effect,
        };
        self.write_stashed(key, self.stash.keep(value, edit.edited.as_ref())?, effect);
        Ok(())
    }
}
