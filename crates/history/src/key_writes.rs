//! What one commit's saves did to one key, and what is left of that once some of them are withdrawn.

use bytes::Bytes;
use itertools::Itertools;
use larch_records::streams::join;
use larch_tree::{KeyRange, Nodes};

use super::saves::{KeySaves, SaveLog};
use super::{CommitId, HeldCommit, Mark, State, Update};
use crate::Result;

pub struct KeyWrites<'a> {
    pub commit: CommitId,
    pub key: Bytes,
    /// The commit's old and new state. They are equal if the saves cancelled out.
    pub old: State,
    pub new: State,
    pub mark: Option<Mark>,
    /// The saves that wrote the key, ascending and never empty. A key that is only marked belongs to the last save.
    pub saves: Vec<u32>,
    /// Where to find the states between several saves.
    drafts: Option<(SaveLog<'a>, KeySaves)>,
}

impl KeyWrites<'_> {
    /// The key's state after the first `count` of its saves.
    pub fn state_after(&self, count: usize) -> Result<State> {
        match (&self.drafts, self.saves.get(count)) {
            _ if count == 0 => Ok(self.old.clone()),
            (Some((log, listed)), Some(&next)) => log.state_before(listed, next),
            _ => Ok(self.new.clone()),
        }
    }

    /// How many of its saves stand: all up to the last that is not withdrawn, since that one replaced the others.
    pub fn standing(&self, is_withdrawn: impl Fn(u32) -> bool) -> usize {
        self.saves.iter().rposition(|&save| !is_withdrawn(save)).map_or(0, |last| last + 1)
    }

    /// The same, where `marks` are those that the withdrawing commits have for the key.
    pub fn standing_despite(&self, marks: &[Mark]) -> usize {
        self.standing(|save| marks.iter().any(|it| it.withdraws(self.commit, save)))
    }

    /// Whether `later` only takes the key back over the saves that `marks` withdraw, to an earlier save that stands. That
    /// is how a crew's `undo` of those saves looks, and it says nothing that the marks do not.
    pub fn is_undone_by(&self, later: &KeyWrites, marks: &[Mark]) -> Result<bool> {
        let standing = self.standing_despite(marks);
        Ok((1..self.saves.len()).contains(&standing)
            && self.mark.is_none()
            && later.mark.is_none()
            && later.old == self.new
            && later.new == self.state_after(standing)?)
    }

    /// Whether the key's save at that position deleted it.
    pub fn is_deletion(&self, at: usize) -> Result<bool> {
        Ok(self.state_after(at + 1)?.value().is_none() && self.state_after(at)?.value().is_some())
    }

    /// Whether the commit does nothing to the key, though its saves did.
    pub fn is_idle(&self) -> bool {
        self.mark.is_none() && self.old == self.new
    }

    /// Whether it is a put-back or a revert.
    pub fn takes_back(&self) -> bool {
        self.mark.as_ref().is_some_and(|it| !it.targets().is_empty())
    }
}

impl HeldCommit {
    /// Every key in `range` that the commit marks or that one of its saves wrote, ascending.
    pub fn key_writes<'a>(
        &self,
        nodes: &'a dyn Nodes,
        range: KeyRange,
    ) -> Result<impl Iterator<Item = Result<KeyWrites<'a>>> + use<'a>> {
        let (commit, change, log) = (self.id, self.change, self.save_log(nodes)?);
        let marked = self.marks.range(nodes, range.clone()).map(|entry| Ok(entry?));
        let changed = change.before.diff(nodes, change.after, range.clone());
        let net = join(changed, marked, |update, (key, _)| update.key.cmp(key)).map(move |found| {
            let (update, marked) = found?.left_and_right();
            let mark = marked.as_ref().map(|(_, mark)| Mark::read(mark));
            let update = match (update, marked) {
                (Some(update), _) => update,
                (None, marked) => {
                    let key = marked.unwrap_or_default().0;
                    let state = change.before.state(nodes, &key)?;
                    Update { key, old: state.clone(), new: state }
                }
            };
            Ok((update, mark))
        });
        let listed = (log.count() > 1).then(|| log.keys(range)).into_iter().flatten();
        Ok(join(net, listed, |(update, _), listed| update.key.cmp(&listed.key)).map(move |found| {
            let (net, listed) = found?.left_and_right();
            let (Update { key, old, new }, mark) = match (net, &listed) {
                (Some(net), _) => net,
                (None, listed) => {
                    let listed = listed.as_ref().expect("a join gives one side at least");
                    let state = log.state_before(listed, 0)?;
                    (Update { key: listed.key.clone(), old: state.clone(), new: state }, None)
                }
            };
            let saves = listed.as_ref().map_or_else(|| vec![log.count() - 1], |it| it.saves.clone());
            Ok(KeyWrites { commit, key, old, new, mark, saves, drafts: listed.map(|it| (log, it)) })
        }))
    }

    pub fn writes_to<'a>(&self, nodes: &'a dyn Nodes, key: &[u8]) -> Result<Option<KeyWrites<'a>>> {
        self.key_writes(nodes, KeyRange::from(key..=key))?.next().transpose()
    }

    /// Whether `mark` takes the commit's last write to the key, and so changes what the commit leaves there.
    pub fn loses_to(&self, nodes: &dyn Nodes, key: &[u8], mark: &Mark) -> Result<bool> {
        if mark.withdraws_all_of(self.id) || !mark.targets().contains(&self.id) {
            return Ok(mark.targets().contains(&self.id));
        }
        let writes = self.writes_to(nodes, key)?.map(|it| it.saves.into_iter().tail(1).collect_vec());
        Ok(writes.into_iter().flatten().any(|last| mark.withdraws(self.id, last)))
    }
}
