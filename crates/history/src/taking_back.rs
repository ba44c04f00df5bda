//! The marks with which a branch takes writes back, and what it shows once it has.

use std::cell::OnceCell;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::streams::batches;
use larch_store::Session;
use larch_tree::Tree;

use super::change::Measured;
use super::delivered::Delivered;
use super::guesses::lists_any;
use super::imports::ImportedCells;
use super::reader::KeyReader;
use super::settle::{Act, Kind, Sameness, may_be_object};
use super::superseded::LINEAGE_SUFFIX;
use super::{
    BranchHead, Change, CommitId, FormerStates, HeldCommit, Mark, Sight, State, Update, Version, Writers,
    view,
};
use crate::{Error, Result};

/// A key that has had a value many times is put back to one of the last few, or not at all. Each try settles all of
/// the key's pending writes, and an older one could work only where the newer ones were not put-backs themselves.
const MOST_TRIES: usize = 4;

/// A branch's pending commits, on which `author` is about to make one more.
pub struct Draft<'a> {
    pub(super) sight: Sight<'a>,
    pub(super) head: &'a BranchHead,
    author: &'a str,
    /// Among all the pending commits. Few seals need them.
    writers: OnceCell<Writers>,
    imported: OnceCell<ImportedCells<'a>>,
}

impl<'a> Draft<'a> {
    /// `fresh` are commits that `session` does not hold yet.
    pub fn new(session: &'a Session, fresh: &[HeldCommit], head: &'a BranchHead, author: &'a str) -> Self {
        let sight = Sight::new(session, fresh).within(head.mainline.ledger);
        Draft { sight, head, author, writers: OnceCell::new(), imported: OnceCell::new() }
    }

    /// Measures the saves, and marks each that returns a key to its state from before the crew's last pending writes,
    /// if withdrawing those writes makes the branch show that state. Also brings `former` up to date.
    pub fn put_backs(
        &self,
        former: FormerStates,
        may_copy: bool,
        sameness: Sameness,
    ) -> Result<(Measured, Tree, FormerStates)> {
        let (nodes, mut marks) = (self.sight.session, Tree::EMPTY);
        let (former, rest) = former.updated(&self.sight, self.head, sameness)?;
        if self.head.tips.is_empty() && may_copy {
            return Ok((self.head.saves(nodes)?, marks, former));
        }
        let rest = Writers::direct(&self.sight, rest)?;
        let saves = Change { before: self.head.sealed, after: self.head.working }.measure(
            nodes,
            may_copy,
            |batch| {
                let mut returning = Vec::new();
                let keys = batch.iter().map(|update| update.key.clone()).collect_vec();
                for (update, writers) in batch.into_iter().zip(rest.of(&self.sight, &keys)?) {
                    // A save that leaves a conflict is a join, even if the key has had those sides before.
                    if !update.new.is_conflict()
                        && (former.may_hold(&update.key, &update.new, sameness)
                            || self.is_as_before(&update, &writers, sameness)?)
                    {
                        returning.push(update);
                    }
                }
                if !returning.is_empty() {
                    let writers = self.writers_of(returning.iter().map(|update| &update.key))?;
                    let pending = self.head.pending_in(&self.sight)?.into_iter();
                    let delivered = Delivered::new(&self.sight, self.head.mainline.ledger, pending)?;
                    let mut delivered = delivered.writers_of(returning.iter().map(|update| &update.key))?;
                    let found = returning.into_iter().zip(writers).map(|(update, writers)| {
                        let delivered = delivered.remove(&update.key).unwrap_or_default();
                        self.put_back(update, &writers, &delivered, sameness)
                    });
                    marks = Mark::add(nodes, marks, found.flatten_ok().collect::<Result<Vec<_>>>()?)?;
                }
                Ok(())
            },
        )?;
        Ok((saves, marks, former))
    }

    /// Whether the save leaves its key as one of the key's `writers` found it. By text, no large value is read.
    fn is_as_before(&self, save: &Update, writers: &[CommitId], sameness: Sameness) -> Result<bool> {
        let (nodes, Update { key, new, .. }) = (self.sight.session, save);
        let is_by_value = sameness == Sameness::ByValue && new.value().is_some_and(|it| may_be_object(it));
        for &writer in writers {
            let since = Change { before: self.sight.commit(writer)?.change.before, after: self.head.working };
            if since.touches(nodes, std::slice::from_ref(key))? == [false]
                || is_by_value && sameness.equates(&since.before.state(nodes, key)?, new)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn put_back(
        &self,
        update: Update,
        writers: &[CommitId],
        delivered: &[CommitId],
        sameness: Sameness,
    ) -> Result<Option<(Bytes, Mark)>> {
        // A save that only respells a record leaves it where it is.
        if sameness.equates(&update.old, &update.new) {
            return Ok(None);
        }
        // A put-back is final, and a split or join must be reverted whole.
        let lineage = [&update.key[..], LINEAGE_SUFFIX.as_bytes()].concat();
        let since_mainline = Change { before: self.head.mainline.version, after: self.head.working };
        if since_mainline.touches(self.sight.session, &[lineage.into()])? == [true] {
            return Ok(None);
        }
        let reader = KeyReader::new(&self.sight, &update.key);
        let acts: Vec<_> = writers.iter().map(|&id| reader.act(id).map(Act::slimmed)).try_collect()?;
        let saved = reader.shrink(update.new);
        // Over a withdrawal of a merged write, the branch cannot tell what one more would leave.
        for act in &acts {
            if lists_any(self.sight.session, self.head.mainline.ledger, &act.targets)? {
                return Ok(None);
            }
        }
        let returns_to = |act: &&Act| act.is_plain() && sameness.equates(&act.old, &saved);
        let last_import = self.last_import(&update.key, &reader, &acts)?;
        let typed = self.own(&acts).rev().take_while(|act| Some(act.id) > last_import);
        for first in typed.filter(returns_to).take(MOST_TRIES) {
            let mark =
                Mark::PutBack(self.own(&acts).map(|act| act.id).filter(|id| *id >= first.id).collect());
            let gives_saved = |acts| -> Result<bool> {
                Ok(sameness.equates(&self.shows(&reader, acts, delivered, &mark, saved.clone())?, &saved))
            };
            // A write that has come to the branch since may seem to replace mainline's value, and yet not have seen it.
            let mut earlier = Vec::new();
            for act in &acts {
                if mark.targets().binary_search(&act.id).is_ok() || self.sight.saw(first.id, act.id)? {
                    earlier.push(act.clone());
                }
            }
            if (earlier.len() == acts.len() || gives_saved(earlier)?) && gives_saved(acts.clone())? {
                return Ok(Some((update.key.clone(), mark)));
            }
        }
        Ok(None)
    }

    /// The newest of the crew's writes that brought an imported cell. No put-back reaches over it.
    fn last_import(&self, key: &Bytes, reader: &KeyReader, acts: &[Act]) -> Result<Option<CommitId>> {
        let imported = match self.imported.get() {
            Some(imported) => imported,
            None => ImportedCells::read(self.sight.session).map(|it| self.imported.get_or_init(|| it))?,
        };
        if imported.include(key)? {
            for act in self.own(acts).rev() {
                let (old, new) = (reader.restore(act.old.clone())?, reader.restore(act.new.clone())?);
                if imported.were_brought_by(key, old.value(), new.value())? {
                    return Ok(Some(act.id));
                }
            }
        }
        Ok(None)
    }

    /// The version and the marks of a commit that undoes a save, which the pending `commit` holds. The keys that
    /// `commit` first changed with that save are put back. The rest of `undone` is returned.
    pub fn undoing(&self, commit: CommitId, undone: Change) -> Result<(Version, Tree, Change)> {
        let (nodes, mut rest) = (self.sight.session, Change::default());
        let (mut version, mut marks) = (self.head.sealed, Tree::EMPTY);
        for batch in batches(undone.updates(nodes), Update::weight) {
            let (batch, mut states, mut marked, mut others) = (batch?, Vec::new(), Vec::new(), Vec::new());
            let writers = self.writers_of(batch.iter().map(|update| &update.key))?;
            for (update, writers) in batch.into_iter().zip(writers) {
                let reader = KeyReader::new(&self.sight, &update.key);
                let (acts, before) = (acts(&reader, &writers)?, reader.shrink(update.old.clone()));
                // Undoing a put-back is a write like any other, since withdrawal is final.
                let is_first = |act: &Act| act.kind == Kind::Put && act.old.reads_like(&before);
                let (mut targets, mut has_standing) = (Vec::new(), false);
                for act in self.own(&acts) {
                    if act.id == commit || self.sight.saw(act.id, commit)? {
                        targets.push(act.id);
                        has_standing |= act.kind != Kind::PutBack
                            && !acts.iter().any(|other| other.targets.contains(&act.id));
                    }
                }
                // A put-back would not bring the old value back with nothing left to withdraw, or once a later
                // one has withdrawn the write that made it.
                let later = acts.iter().filter(|act| targets.contains(&act.id));
                let is_undermined = later.flat_map(|act| &act.targets).any(|id| !targets.contains(id));
                if is_undermined
                    || !has_standing
                    || !self.own(&acts).any(|act| act.id == commit && is_first(act))
                {
                    others.push(update);
                    continue;
                }
                marked.push((update.key.clone(), Mark::PutBack(targets)));
                states.push(Ok((update.key, update.old)));
            }
            version = version.apply(nodes, states.into_iter())?;
            marks = Mark::add(nodes, marks, marked)?;
            rest = rest.with(nodes, &others)?;
        }
        Ok((version, marks, rest))
    }

    /// The update of a join that gives `key` a `value` which the branch guesses that it has. `None` if the branch
    /// does not show it, or if the last write says so already.
    pub fn restating(&self, key: Bytes, value: Option<Bytes>) -> Result<Option<Update>> {
        let (nodes, reader) = (self.sight.session, KeyReader::new(&self.sight, &key));
        let (shown, new) = (self.head.sealed.state(nodes, &key)?, State::Settled(value.clone()));
        let mut acts = acts(&reader, &self.writers_of([&key].into_iter())?.concat())?;
        let short = reader.shrink(new.clone());
        let says_so = |act: &Act| act.targets.is_empty() && !act.is_by_field && act.new == short;
        if !shown.holds(&value) || acts.last().is_some_and(says_so) {
            return Ok(None);
        }
        // A join replaces nothing, so any other value that the key has had will do as its old state.
        let mut replaced = Vec::new();
        for target in acts.iter().flat_map(|act| act.targets.clone()).collect_vec() {
            let Some(held) = self.sight.find(target)? else { continue };
            acts.push(reader.act(target)?);
            // Saves that cancelled out are in no act.
            if let Some(writes) = held.writes_to(nodes, &key)?.filter(|it| it.is_idle()) {
                replaced.extend([writes.state_after(1)?, writes.old].map(|state| reader.shrink(state)));
            }
        }
        let now = [self.head.mainline.version.state(nodes, &key)?, shown].map(|state| reader.shrink(state));
        let written = acts.iter().rev().filter(|act| act.old != act.new).flat_map(|act| [&act.new, &act.old]);
        let Some(other) =
            now.iter().chain(written).chain(&replaced).flat_map(State::values).find(|it| !short.holds(it))
        else {
            return Err(Error::Invalid(format!(
                "the key \"{}\" is provisional until a depot has merged a withdrawal; sync, and then save it",
                key.escape_ascii()
            )));
        };
        let old = reader.restore(State::Settled(other.clone()))?;
        Ok(Some(Update { key: key.clone(), old, new }))
    }

    /// The marks that make every save a join.
    pub fn joins(&self) -> Result<Tree> {
        let nodes = self.sight.session;
        let saves = Change { before: self.head.sealed, after: self.head.working }.updates(nodes);
        batches(saves, Update::weight).try_fold(Tree::EMPTY, |marks, batch| {
            Mark::add(nodes, marks, batch?.into_iter().map(|update| (update.key, Mark::Join)))
        })
    }

    /// What the branch would show after `acts` and one more, which has that mark and new state.
    fn shows(
        &self,
        reader: &KeyReader,
        mut acts: Vec<Act>,
        delivered: &[CommitId],
        mark: &Mark,
        new: State,
    ) -> Result<State> {
        let (update, mainline) =
            (Update { key: reader.key.clone(), old: new.clone(), new }, self.head.mainline);
        acts.push(Act::draft(self.author, Some(update), Some(mark.clone())));
        view::state(
            reader,
            mainline,
            mainline.version.state(self.sight.session, reader.key)?,
            acts,
            delivered,
        )
    }

    fn writers_of<'k>(&self, sorted_keys: impl Iterator<Item = &'k Bytes>) -> Result<Vec<Vec<CommitId>>> {
        let writers = match self.writers.get() {
            Some(writers) => writers,
            None => {
                let writers = Writers::direct(&self.sight, self.head.pending_in(&self.sight)?)?;
                self.writers.get_or_init(|| writers)
            }
        };
        writers.of(&self.sight, &sorted_keys.cloned().collect_vec())
    }

    /// The crew's own acts that gave the key a value.
    fn own<'b>(&self, acts: &'b [Act]) -> impl DoubleEndedIterator<Item = &'b Act> {
        acts.iter().filter(|act| act.author == self.author && act.kind != Kind::Withdraw)
    }
}

fn acts(reader: &KeyReader, writers: &[CommitId]) -> Result<Vec<Act>> {
    writers.iter().map(|&writer| reader.act(writer)).collect()
}
