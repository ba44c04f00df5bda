//! One deed, with the earlier deeds that it may and must have replaced or taken back.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use larchdb::CommitId;

use super::stint::Doubts;
use super::verdict::open_to_doubt;
use super::{Commits, Deed, Grain, Intent, Occasion};
use crate::value::{FIELDS, IN_SITE};
use crate::{Sides, Value};

/// A deed is judged field by field, and also as a whole, which counts as one more field.
pub const WHOLE: usize = FIELDS;

/// Positions among a key's entries.
pub type Positions = BTreeSet<usize>;
/// An entry's position, and a value that it gave to a field.
pub type Claim = (usize, Value);

#[derive(Clone)]
pub struct Bounds<T> {
    pub may: BTreeSet<T>,
    pub must: BTreeSet<T>,
}

impl<T> Default for Bounds<T> {
    fn default() -> Self {
        Bounds { may: BTreeSet::new(), must: BTreeSet::new() }
    }
}

/// Whether something may be so, and whether it must.
#[derive(Clone, Copy, Default)]
pub struct Whether {
    pub may: bool,
    pub must: bool,
}

impl Bounds<usize> {
    fn has(&self, at: usize) -> Whether {
        Whether { may: self.may.contains(&at), must: self.must.contains(&at) }
    }
}

/// What a deed did to one field.
#[derive(Clone, Default)]
pub struct FieldWrite {
    pub values: Sides,
    /// False if the deed can also be read as leaving this field alone.
    pub is_certain: bool,
    pub replaces: Bounds<Claim>,
}

#[derive(Clone)]
pub struct Entry {
    /// `None` for the key's absence at the start, which everybody knows.
    pub commit: Option<CommitId>,
    pub author: String,
    pub deed: Deed,
    pub grain: Grain,
    /// What its branch's mainline held, if that is known.
    on_mainline: Option<Sides>,
    /// The fields that it may write without changing them.
    may_restate: [bool; FIELDS + 1],
    /// The entries that the branch held, and those of them that its mainline lacked.
    pub knew: Positions,
    pending: Positions,
    /// The pending commits through which it knew them, whatever keys those wrote.
    pub chain: Commits,
    pub takes_back: Bounds<usize>,
    pub fields: [FieldWrite; FIELDS + 1],
    /// If it is an undo that went back to an earlier save of a commit: that commit, and whether that is certain.
    pub uncovers: Option<(CommitId, bool)>,
    pub is_imported: bool,
    pub may_be_imported: bool,
    /// A doubted write keeps its value. What it had replaced is gone only once the write is replaced in its turn.
    pub is_doubted: Whether,
    /// Even a doubted write replaces one whose merge was undone.
    pub is_unmerged: Whether,
    /// Whether it may have been a put-back until it was doubted, or any withdrawal until it was cancelled. Crews may then have been shown neither it nor its targets.
    pub was_put_back: bool,
}

impl Entry {
    pub fn absence() -> Entry {
        let values = Sides::from(Value::Absent);
        let deed =
            Deed { key: "".into(), intent: Intent::Put, shown: Sides::default(), written: values.clone() };
        let write = FieldWrite { values, is_certain: true, ..FieldWrite::default() };
        Entry { fields: std::array::from_fn(|_| write.clone()), ..Entry::bare(deed) }
    }

    fn bare(deed: Deed) -> Entry {
        Entry {
            commit: None,
            author: String::new(),
            deed,
            grain: Grain::Whole,
            on_mainline: None,
            may_restate: Default::default(),
            knew: Positions::new(),
            pending: Positions::new(),
            chain: Commits::new(),
            takes_back: Bounds::default(),
            fields: Default::default(),
            uncovers: None,
            is_imported: false,
            may_be_imported: false,
            is_doubted: Whether::default(),
            is_unmerged: Whether::default(),
            was_put_back: false,
        }
    }

    pub fn new(earlier: &[Entry], occasion: Occasion, deed: Deed, on_mainline: Option<&Sides>) -> Entry {
        let has_record = deed.shown.0.iter().chain(&deed.written.0).any(Value::is_record);
        let mut entry = Entry {
            commit: Some(occasion.commit),
            author: occasion.author.into(),
            grain: if has_record { occasion.grain } else { Grain::Whole },
            knew: among(earlier, |id| occasion.sight.holds(id)),
            pending: &among(earlier, |id| occasion.sight.pending.contains(id)) - &[0].into(),
            on_mainline: on_mainline.cloned(),
            chain: occasion.sight.pending.clone(),
            ..Entry::bare(deed)
        };
        // A van also writes the fields that it has guessed: those that its mainline has otherwise, and any that prove
        // wrong. That takes a withdrawn write to the field, and that the writes in hand may leave something else there.
        if entry.grain == Grain::Fields && entry.may_be_on_a_guess(earlier) {
            let withdrawn = taken_back(earlier, &entry.knew).may;
            match on_mainline {
                Some(held) => {
                    let is_doubtful = open_to_doubt(earlier, occasion.sight, &entry.deed.shown);
                    entry.may_restate = std::array::from_fn(|at| {
                        let wrote_it = |&it: &usize| !earlier[it].fields[at].values.0.is_empty();
                        held.field(at) != entry.deed.shown.field(at)
                            || (is_doubtful.get(at) != Some(&false) && withdrawn.iter().any(wrote_it))
                    })
                }
                None => entry.grain = Grain::Either,
            }
        }
        let gone = taken_back(earlier, &entry.knew);
        entry.takes_back = entry.targets(earlier, &gone, on_mainline);
        entry.fields = std::array::from_fn(|field| entry.write(earlier, &gone, field));
        entry
    }

    /// Whether a commit that passes the test may be all that links it to a pending write to the key.
    pub fn knew_by_way_of(&self, test: impl Fn(&CommitId) -> bool) -> bool {
        !self.pending.is_empty() && self.chain.iter().any(test)
    }

    pub fn may_be_by_field(&self) -> bool {
        self.grain != Grain::Whole
    }

    /// Whether it surely changed only some fields, of a record that was there.
    pub fn edits_fields(&self) -> bool {
        self.grain == Grain::Fields
            && self.deed.shown.0.iter().chain(&self.deed.written.0).all(Value::is_record)
    }

    /// If it made an object around `field` where there was none, the fields of the outermost. Edits of single fields
    /// then rest on its other fields.
    pub fn creation_around(&self, field: usize) -> Option<Range<usize>> {
        let Deed { shown, written, .. } = &self.deed;
        let is_made = |inner| {
            shown.0.iter().any(|it| !it.has_room_for(inner))
                && written.0.iter().any(|it| it.has_room_for(inner))
        };
        [0..FIELDS, IN_SITE].into_iter().find(|object| object.contains(&field) && is_made(object.start))
    }

    /// Whether its branch may have had a pending withdrawal of a merged write.
    fn may_be_on_a_guess(&self, earlier: &[Entry]) -> bool {
        !taken_back(earlier, &self.pending).may.is_subset(&self.pending)
    }

    /// Whether it surely had. A revert passes over a write that mainline has taken back already.
    fn is_on_a_guess(&self, earlier: &[Entry]) -> bool {
        let gone = taken_back(earlier, &(&self.knew - &self.pending)).may;
        !taken_back(earlier, &self.pending).must.is_subset(&(&self.pending | &gone))
    }

    /// The crew's own pending writes.
    fn own<'a>(&'a self, earlier: &'a [Entry]) -> impl DoubleEndedIterator<Item = usize> + 'a {
        let is_own =
            |at: &usize| earlier[*at].author == self.author && !earlier[*at].deed.written.0.is_empty();
        self.pending.iter().copied().filter(is_own)
    }

    fn targets(&self, earlier: &[Entry], gone: &Bounds<usize>, on_mainline: Option<&Sides>) -> Bounds<usize> {
        let is_of = |at: usize, commit| earlier[at].commit == Some(commit);
        let named: Positions = match self.deed.intent {
            Intent::Put => return self.put_back(earlier, gone, on_mainline),
            Intent::Revert(commit) => {
                // A put-back is a withdrawal, and those are final.
                let writes = |takes_back: fn(&Entry) -> &Positions, only_sure: bool| {
                    let is_write = |it: &Entry| !it.deed.written.0.is_empty() && takes_back(it).is_empty();
                    // An undo's write goes with the save that it uncovered. A van may lack another member's.
                    let is_its_undo = |at: usize| {
                        let is_held = self.author == earlier[at].author || self.author.starts_with('d');
                        let uncovers = |(id, is_sure)| id == commit && (is_sure && is_held || !only_sure);
                        self.knew.contains(&at) && earlier[at].uncovers.is_some_and(uncovers)
                    };
                    (0..earlier.len())
                        .filter(|&at| (is_of(at, commit) || is_its_undo(at)) && is_write(&earlier[at]))
                        .collect()
                };
                return Bounds {
                    may: writes(|it| &it.takes_back.must, false),
                    must: writes(|it| &it.takes_back.may, true),
                };
            }
            Intent::Cancel(commit) => (0..earlier.len()).filter(|&at| is_of(at, commit)).collect(),
            Intent::Undo(commit) => self
                .own(earlier)
                .filter(|&at| is_of(at, commit) || earlier[at].knew.iter().any(|&it| is_of(it, commit)))
                .collect(),
            Intent::Unknown(commit) => {
                let named = (0..earlier.len()).filter(|&at| commit.is_some_and(|it| is_of(at, it)));
                return Bounds { may: named.chain(self.own(earlier)).collect(), must: Positions::new() };
            }
            _ => Positions::new(),
        };
        Bounds { may: named.clone(), must: named }
    }

    /// A crew that returns a key to where it stood before its own last writes has taken them back, if nothing
    /// else has happened to the key. If something has, the save can be meant either way.
    fn put_back(
        &self,
        earlier: &[Entry],
        gone: &Bounds<usize>,
        on_mainline: Option<&Sides>,
    ) -> Bounds<usize> {
        // Over a withdrawal of a merged write the branch only guesses, so a save is never a put-back.
        if self.is_on_a_guess(earlier) {
            return Bounds::default();
        }
        let mut may = Positions::new();
        for start in self.own(earlier).rev() {
            let first = &earlier[start];
            let is_plain = |entry: &Entry| entry.deed.intent == Intent::Put;
            let may_be_plain = matches!(first.deed.intent, Intent::Put | Intent::Unknown(_));
            if !may_be_plain || first.deed.shown != self.deed.written || !first.takes_back.must.is_empty() {
                continue;
            }
            // A file can bring its edit again, so correcting one is an ordinary write.
            let mut since = self.own(earlier).filter(|&at| at == start || earlier[at].knew.contains(&start));
            if since.any(|at| earlier[at].is_imported) {
                continue;
            }
            let is_typed =
                self.own(earlier).all(|at| first.knew.contains(&at) || !earlier[at].may_be_imported);
            let run: Positions = self.own(earlier).filter(|&at| at >= start).collect();
            let is_one_line = run
                .iter()
                .all(|&at| is_plain(&earlier[at]) && (at == start || earlier[at].knew.contains(&start)));
            let is_undisturbed = &self.knew ^ &first.knew == run && self.pending.is_superset(&first.pending);
            let is_clear = may.is_empty() && first.takes_back.may.is_empty() && !gone.may.contains(&start);
            // With no other pending write under the first, only mainline's value can be left. A twin's commit can
            // change that without writing the key.
            let rests_on_pending = !first.pending.is_disjoint(&self.pending);
            if !rests_on_pending && on_mainline.is_some_and(|held| *held != self.deed.written) {
                continue;
            }
            // A doubt can put mainline in conflict with no new write, and taking the writes back would then give that.
            let is_newly_disputed = first
                .on_mainline
                .as_ref()
                .zip(on_mainline)
                .is_some_and(|(then, now)| now.is_conflict() && then != now);
            if is_one_line
                && is_undisturbed
                && !is_newly_disputed
                && is_clear
                && is_typed
                && !self.may_be_on_a_guess(earlier)
            {
                return Bounds { may: run.clone(), must: run };
            }
            // The crew's writes on another branch are in no order with these, and so may be among its last.
            may.extend(self.own(earlier).filter(|at| !first.knew.contains(at)).chain(run));
        }
        Bounds { may, must: Positions::new() }
    }

    fn write(&self, earlier: &[Entry], gone: &Bounds<usize>, field: usize) -> FieldWrite {
        let (shown, values) = (self.deed.shown.field(field), self.deed.written.field(field));
        let is_taken_back =
            self.takes_back.may.iter().any(|&at| !earlier[at].fields[field].values.0.is_empty());
        let is_surely_taken_back = self.takes_back.may.iter().any(|&at| earlier[at].fields[field].is_certain);
        let (is_written, is_certain) = match self.deed.intent {
            Intent::Put if shown != values || self.grain == Grain::Whole => (true, true),
            Intent::Put => (
                is_taken_back || self.grain == Grain::Either || self.may_restate[field],
                is_surely_taken_back,
            ),
            Intent::Undo(_) | Intent::Revert(_) | Intent::Cancel(_) => (is_taken_back, is_surely_taken_back),
            Intent::Join => (true, true),
            Intent::Unknown(_) => (true, false),
        };
        if !is_written {
            return FieldWrite::default();
        }
        let mut replaces = Bounds::default();
        if matches!(self.deed.intent, Intent::Put | Intent::Unknown(_)) {
            replaces = self.replaced(earlier, gone, field, &shown);
        }
        if !is_certain || self.deed.intent != Intent::Put || !self.takes_back.may.is_empty() {
            replaces.must.clear();
        }
        FieldWrite { values, is_certain, replaces }
    }

    /// The writes whose values the branch showed, and whatever those had replaced.
    fn replaced(
        &self,
        earlier: &[Entry],
        gone: &Bounds<usize>,
        field: usize,
        shown: &Sides,
    ) -> Bounds<Claim> {
        let mut replaces = Bounds::default();
        // A written-off write can still show, through the fields that a later one carried. It then hides what it replaced.
        let mut is_hidden = self.knew.iter().any(|&at| earlier[at].was_put_back);
        let may_be_carried = self.may_be_by_field() || self.knew.iter().any(|&at| earlier[at].edits_fields());
        for at in written_off_under(earlier, &self.knew) {
            let write = &earlier[at].fields[field];
            if may_be_carried && field != WHOLE && !write.values.0.is_disjoint(&shown.0) {
                replaces.may.extend(write.replaces.may.iter().cloned());
                is_hidden = true;
                // Under rule 10, a resolution replaces that field too, if it had seen an edit on top of it.
                let is_carried = self.knew.iter().any(|&it| earlier[it].knew.contains(&at));
                if is_carried && self.may_be_by_field() && self.deed.shown.is_conflict() {
                    let carried = write.values.0.intersection(&shown.0).map(|it| (at, it.clone()));
                    replaces.must.extend(carried.clone().filter(|_| self.edits_fields()));
                    replaces.may.extend(carried);
                }
            }
            // A field that a new object merely lacked is nothing to keep, once a crew that was shown so has removed the object.
            if earlier[at].creation_around(field).is_some()
                && !self.deed.written.0.iter().any(|it| it.has_room_for(field))
            {
                let lacks = write.values.0.intersection(&shown.0).filter(|it| it.lacks_its_field());
                replaces.may.extend(lacks.map(|it| (at, it.clone())));
            }
        }
        // An edit that agreed with other work was shown its file, and so did not replace that work.
        let is_from_a_file = self
            .on_mainline
            .as_ref()
            .is_some_and(|held| *held != self.deed.shown && *held == self.deed.written);
        for &at in &self.knew {
            let (entry, write) = (&earlier[at], &earlier[at].fields[field]);
            let surely_stands = !gone.may.contains(&at);
            // With no work of its own on this key, the crew was shown mainline's verdict on every write.
            let was_followed =
                self.pending.is_empty() && !is_hidden && surely_stands && entry.takes_back.may.is_empty();
            // Between two writes of whole values, a shared field does not show the one to the other.
            let is_comparable = self.grain == Grain::Fields
                || entry.edits_fields()
                || !entry.deed.written.0.is_disjoint(&self.deed.shown.0);
            for value in &write.values.0 {
                let is_shown = shown.0.contains(value);
                // A put-back only restored its value, so no crew is owed that.
                replaces.may.extend((is_shown || entry.was_put_back).then(|| (at, value.clone())));
                if is_shown {
                    if !gone.must.contains(&at) || entry.creation_around(field).is_some() {
                        replaces.may.extend(write.replaces.may.iter().cloned());
                    }
                    if surely_stands && is_comparable {
                        replaces.must.extend(write.replaces.must.iter().cloned());
                    }
                }
                if (is_shown && is_comparable) || was_followed && !is_from_a_file {
                    replaces.must.insert((at, value.clone()));
                }
            }
        }
        // An edit of fields does not say that their object is there, so it leaves a doubted creation in doubt.
        let has_room = |state: &Sides| state.0.iter().all(|it| it.has_room_for(field));
        if self.may_be_by_field() && has_room(&self.deed.shown) && has_room(&self.deed.written) {
            let known = || self.knew.iter().map(|&at| &earlier[at]);
            for claim in known().filter(|it| it.is_doubted.may).flat_map(|it| &it.fields[field].replaces.may)
            {
                if !has_room(&earlier[claim.0].deed.written) {
                    replaces.must.remove(claim);
                    // It surely leaves the absence, unless it rests on a write that has done away with that.
                    let mut others = known().filter(|it| !it.is_doubted.must);
                    if self.edits_fields() && !others.any(|it| it.fields[field].replaces.may.contains(claim))
                    {
                        replaces.may.remove(claim);
                    }
                }
            }
        }
        // One that makes or removes `site` still says nothing of the record around it.
        let is_record = |state: &Sides| state.0.iter().all(Value::is_record);
        if self.may_be_by_field() && is_record(&self.deed.shown) && is_record(&self.deed.written) {
            let doubted = self.knew.iter().map(|&at| &earlier[at]).filter(|it| it.is_doubted.may);
            for claim in doubted.flat_map(|it| &it.fields[field].replaces.may).filter(|it| !it.1.is_record())
            {
                replaces.must.remove(claim);
            }
        }
        // Any other write does say whether it is there. The absence is one write, and goes whole.
        let is_inside =
            self.grain == Grain::Fields && has_room(&self.deed.shown) && has_room(&self.deed.written);
        for &at in self.knew.iter().filter(|&&at| earlier[at].is_doubted.may) {
            let mut object = earlier[at].creation_around(field).unwrap_or_default();
            let may_write_it = !is_inside || object.clone().all(|inner| self.may_restate[inner]);
            let beneath = earlier[at].fields[field].replaces.may.iter().cloned();
            // That `site` is there is a field of its own, which any record with a `site` shows.
            let was_shown_site =
                object == IN_SITE && self.deed.shown.0.iter().any(|it| it.has_room_for(field));
            if may_write_it && object.any(|inner| self.was_shown_work_on(earlier, at, inner)) {
                replaces.may.extend(beneath);
            } else if may_write_it && was_shown_site {
                replaces.may.extend(beneath.filter(|(by, _)| !has_room(&earlier[*by].deed.written)));
            }
        }
        replaces
    }

    /// Whether the branch showed `field` as that `creation` wrote it, or as an edit inside its object did.
    fn was_shown_work_on(&self, earlier: &[Entry], creation: usize, field: usize) -> bool {
        self.knew.iter().any(|&at| {
            let (entry, write) = (&earlier[at], &earlier[at].fields[field]);
            let edits_it = entry.deed.written.0.iter().all(|it| it.has_room_for(field))
                && write.replaces.may.iter().any(|(by, _)| *by == creation);
            (at == creation || edits_it) && !write.values.0.is_disjoint(&self.deed.shown.field(field).0)
        })
    }
}

/// The entries as those doubts leave them. A doubted put-back withdraws nothing, and is a write of its value.
/// One that is `cancelled` withdraws nothing, and writes nothing. No depot can read one that is `lost` to a write-off, so
/// until it turns up, a write that had seen it may replace what it would have without it.
pub fn under<'a>(
    entries: &'a [Entry],
    doubts: &Doubts,
    cancelled: &Positions,
    mut lost: Positions,
) -> Cow<'a, [Entry]> {
    lost.retain(|&at| !entries[at].takes_back.must.is_empty());
    let Some(&first) = doubts.writes.may.iter().chain(cancelled).chain(&lost).min() else {
        return entries.into();
    };
    let mut earlier = entries[..first].to_vec();
    for (at, entry) in entries.iter().enumerate().skip(first) {
        let mut entry = entry.clone();
        if !matches!(entry.deed.intent, Intent::Join | Intent::Revert(_) | Intent::Cancel(_)) {
            (entry.is_doubted, entry.is_unmerged) = (doubts.writes.has(at), doubts.unmerged.has(at));
        }
        // A side that a pick or an import has added goes with the resolution that was unmerged along with it.
        entry.is_unmerged.may |= entry.deed.intent == Intent::Join && doubts.unmerged.has(at).may;
        if entry.is_doubted.may && !entry.takes_back.may.is_empty() {
            (entry.was_put_back, entry.may_restate) = (true, [true; FIELDS + 1]);
            entry.takes_back.must.clear();
            if let Intent::Undo(_) = entry.deed.intent {
                entry.deed.intent = Intent::Put;
            }
        }
        if entry.is_doubted.must && entry.deed.intent == Intent::Put {
            entry.takes_back.may.clear();
        }
        let must = taken_back(&earlier, &(&entry.knew - &lost)).must;
        let gone = Bounds { must, ..taken_back(&earlier, &entry.knew) };
        entry.fields = std::array::from_fn(|field| entry.write(&earlier, &gone, field));
        if cancelled.contains(&at) {
            (entry.was_put_back, entry.takes_back, entry.fields) =
                (true, Bounds::default(), Default::default());
        }
        earlier.push(entry);
    }
    earlier.into()
}

/// The entries of the commits that pass the test, and the absence that came before them.
pub fn among(entries: &[Entry], test: impl Fn(&CommitId) -> bool) -> Positions {
    (0..entries.len()).filter(|&at| entries[at].commit.as_ref().is_none_or(&test)).collect()
}

/// The entries that `held` lacks, though they rest on them, directly or through one another.
pub fn written_off_under(entries: &[Entry], held: &Positions) -> Positions {
    let mut reached = held.clone();
    for (at, entry) in entries.iter().enumerate().rev() {
        if reached.contains(&at) {
            reached.extend(&entry.knew);
        }
    }
    &reached - held
}

/// The entries that these have taken back.
pub fn taken_back(entries: &[Entry], by: &Positions) -> Bounds<usize> {
    let mut gone = Bounds::default();
    for &at in by {
        gone.may.extend(&entries[at].takes_back.may);
        gone.must.extend(&entries[at].takes_back.must);
    }
    gone
}
