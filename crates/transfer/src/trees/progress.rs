//! The trees that a transfer works on, and how replies change them.

use std::ops::Range;

use itertools::Itertools;
use larch_tree::{Edit, Nodes, Tree};

use super::{exchange::Outcome, walk, wire::LargeValue};
use crate::Result;

/// Each is a whole, canonical tree at all times.
#[derive(Clone, Copy)]
pub struct Trees {
    /// What the gaps were measured against.
    pub base: Tree,
    /// The base, with every finished gap made like the wanted tree.
    pub built: Tree,
    /// Parts of large values.
    pub staged: Tree,
}

impl Trees {
    /// Nothing has been done to `base` yet.
    pub fn from(base: Tree) -> Trees {
        Trees { base, built: base, staged: Tree::EMPTY }
    }

    /// Writes what some replies brought, and the large values that are `complete` with them.
    pub fn advance(
        self,
        nodes: &dyn Nodes,
        outcomes: Vec<Outcome>,
        complete: Vec<LargeValue>,
    ) -> Result<Trees> {
        let (mut removed, mut entries, mut parts) = (Vec::new(), Vec::new(), Vec::new());
        for outcome in outcomes {
            removed.extend(outcome.removed);
            entries.push(outcome.entries);
            parts.push(outcome.parts);
        }
        let mut built = self.built.apply(nodes, self.edits(nodes, removed, ascending(entries)))?;
        let mut staged = self.staged.apply(nodes, ascending(parts).map(Ok))?;
        for value in complete {
            let entry;
            (entry, staged) = value.assemble(nodes, staged)?;
            built = built.apply(nodes, [Ok(entry)])?;
        }
        Ok(Trees { built, staged, ..self })
    }

    /// Deletes the `removed` ranks of the base, except where one of `entries` takes the key's place.
    fn edits(
        self,
        nodes: &dyn Nodes,
        mut removed: Vec<Range<u64>>,
        entries: impl Iterator<Item = Edit>,
    ) -> impl Iterator<Item = larch_tree::Result<Edit>> {
        removed.sort_by_key(|ranks| ranks.start);
        let deletes =
            removed.into_iter().flat_map(move |ranks| walk::items(nodes, self.base.root(), 0, ranks));
        let deletes = deletes.map_ok(|item| Edit { key: item.key().to_vec().into(), value: None });
        let order = |delete: &larch_tree::Result<Edit>, entry: &Edit| {
            delete.as_ref().map_or(std::cmp::Ordering::Less, |delete| delete.key.cmp(&entry.key))
        };
        deletes.merge_join_by(entries, order).map(|both| both.map_right(Ok).reduce(|_, entry| entry))
    }
}

/// Merges the entries of several replies. Only a false match or a lie can repeat a key, and the root
/// check catches both, so the repeat is simply dropped.
fn ascending(mut runs: Vec<Vec<Edit>>) -> impl Iterator<Item = Edit> {
    runs.retain(|run| !run.is_empty());
    runs.sort_by(|a, b| a[0].key.cmp(&b[0].key));
    let mut edits: Vec<Edit> = runs.into_iter().flatten().collect();
    if !edits.is_sorted_by(|a, b| a.key < b.key) {
        edits.sort_by(|a, b| a.key.cmp(&b.key));
        edits.dedup_by(|a, b| a.key == b.key);
    }
    edits.into_iter()
}
