//! The one writer, for import, edit, merge and sync alike.
//!
//! Edits are applied in rounds, each of which makes a whole canonical tree. A round goes up a level at a time:
//! the changes to one level's entries rewrite some of its nodes, and those are the changes to the level above.

mod change;
mod large_value;
mod old_tree;
mod rewrite;
mod save;
mod spot;
mod tasks;

use change::Change;
use old_tree::OldTree;
use rewrite::{Outcome, rewrite};

use crate::{Edit, Error, Nodes, Result, Tree, node::Entry, threads::Threads};

/// The most leaves that one round's edits may fall in. With the batch limits it bounds the writer's memory.
const MAX_ROUND_LEAVES: usize = 4096;
const MAX_BATCH_EDITS: usize = 32 * 1024;
const MAX_BATCH_BYTES: usize = 8 << 20;

impl Tree {
    /// The tree that results from `edits`, whose keys must be strictly ascending.
    ///
    /// It streams, in bounded memory. A large job runs on rayon's threads while the caller's thread reads ahead.
    pub fn apply(self, nodes: &dyn Nodes, edits: impl IntoIterator<Item = Result<Edit>>) -> Result<Tree> {
        self.top()?;
        let mut edits = edits.into_iter();
        let (mut tree, mut limit) = (self, MAX_ROUND_LEAVES);
        let mut batch = Batch::read(&mut edits, limit, None)?;
        while !batch.is_last {
            let last_key = batch.edits.last().map(|edit| edit.key.clone());
            let mut applied = Ok((tree, limit));
            batch = rayon::in_place_scope(|scope| {
                scope.spawn(|_| applied = batch.apply(tree, nodes));
                Batch::read(&mut edits, limit, last_key.as_deref())
            })?;
            (tree, limit) = applied?;
        }
        Ok(batch.apply(tree, nodes)?.0)
    }
}

struct Batch {
    edits: Vec<Edit>,
    bytes: usize,
    is_last: bool,
}

impl Batch {
    fn read(
        input: &mut impl Iterator<Item = Result<Edit>>,
        limit: usize,
        after: Option<&[u8]>,
    ) -> Result<Batch> {
        let mut edits: Vec<Edit> = Vec::with_capacity(if after.is_some() { limit } else { 1 });
        let mut bytes = 0;
        while edits.len() < limit && bytes < MAX_BATCH_BYTES {
            let Some(edit) = input.next().transpose()? else {
                return Ok(Batch { edits, bytes, is_last: true });
            };
            edit.check()?;
            if edits.last().map(|last| &*last.key).or(after).is_some_and(|last| *last >= *edit.key) {
                return Err(Error::Unsorted);
            }
            bytes += edit.key.len() + edit.value.as_ref().map_or(0, |value| value.len());
            edits.push(edit);
        }
        Ok(Batch { edits, bytes, is_last: false })
    }

    /// Returns the new tree, and how many edits as dense as these would fill a round.
    fn apply(self, mut tree: Tree, nodes: &dyn Nodes) -> Result<(Tree, usize)> {
        let threads = Threads::for_job(self.edits.len(), self.bytes);
        let large_values = large_value::write_all(tree, nodes, &self.edits, threads)?;
        let mut large_values = large_values.iter();
        let changes = self.edits.iter().map(|Edit { key, value }| match value {
            None => Change::remove(key),
            Some(value) if Entry::fits(key, value.len()) => {
                Change::put(Entry { key, payload: value, place: None })
            }
            Some(_) => Change::put(large_values.next().expect("every large value was written").entry(key)),
        });
        let changes: Vec<Change> = changes.collect();

        let (mut rest, mut leaves) = (&changes[..], 0);
        while !rest.is_empty() {
            let mut old = OldTree::new(tree, nodes, threads);
            let touched = old.touched(0, rest, MAX_ROUND_LEAVES)?;
            let now;
            (now, rest) = rest.split_at(if tree.is_empty() {
                rest.len()
            } else {
                touched.iter().map(|leaf| leaf.changes.len()).sum()
            });
            leaves += touched.len();
            let outcome = rewrite(&old, 0, &touched, now)?;
            tree = rewrite_ancestors(old, outcome)?;
        }
        // Aim a little low, so that a batch seldom leaves a few edits for a round of their own.
        let limit = changes.len() * (MAX_ROUND_LEAVES * 7 / 8) / leaves.max(1);
        Ok((tree, limit.clamp(MAX_ROUND_LEAVES, MAX_BATCH_EDITS)))
    }
}

fn rewrite_ancestors(mut old: OldTree, mut outcome: Outcome) -> Result<Tree> {
    let mut level = 0;
    loop {
        let children = match outcome {
            Outcome::Finished(tree) => return Ok(tree),
            Outcome::Children(children) if children.is_empty() => return Ok(old.tree),
            Outcome::Children(children) => children,
        };
        level += 1;
        let changes: Vec<Change> = children
            .iter()
            .map(|(key, child)| {
                child.as_ref().map_or(Change::remove(key), |child| Change::put(child.entry(key)))
            })
            .collect();
        let touched = old.touched(level, &changes, usize::MAX)?;
        outcome = rewrite(&old, level, &touched, &changes)?;
    }
}
