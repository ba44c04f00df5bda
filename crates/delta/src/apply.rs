//! Decodes blocks and writes their edits, while each block is still being decoded.

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Difference, Edit, Nodes, RangeOfEdits, Tree};

use crate::block::{self, BLOCK_WEIGHT, Header};
use crate::chain::{self, Part};
use crate::{Error, Result};

const SHOWN_AT_ONCE: usize = 256;

/// `tree` with the edits that [`decode`](crate::decode) gives for `base` and `blocks`, in one visit to each leaf.
///
/// `tree` is `base`, or what earlier blocks have made of it.
pub fn apply(
    nodes: &dyn Nodes,
    base: Tree,
    tree: Tree,
    blocks: impl Iterator<Item = Result<Bytes>>,
) -> Result<Tree> {
    apply_observed(nodes, base, tree, blocks, &|_| ())
}

/// It is shown some edits, each with the value that it replaces.
pub type Observer<'a> = &'a (dyn Fn(&[Difference]) + Sync);

/// [`apply`], which shows every edit to `observer`, in any order and on any thread.
pub fn apply_observed(
    nodes: &dyn Nodes,
    base: Tree,
    tree: Tree,
    blocks: impl Iterator<Item = Result<Bytes>>,
    observer: Observer,
) -> Result<Tree> {
    let mut earlier = Vec::new();
    let ranges = chain::all_parts(blocks).map_ok(|part| Encoded { base, part, observer });
    let applied = tree.apply_by_ranges(nodes, ranges, |nodes, (part, mut changes)| {
        if part.is_linked() {
            changes = block::decode(nodes, base, &part.bytes, &earlier)?;
            observer(&changes);
        }
        earlier = part.text_for_next(&earlier, &changes);
        Ok(if part.is_linked() { edits_of(changes) } else { Vec::new() })
    });
    applied.map_err(|error| match error {
        Error::Tree(larch_tree::Error::Unsorted) => Error::Malformed("blocks are out of order"),
        error => error,
    })
}

struct Encoded<'a> {
    observer: Observer<'a>,
    base: Tree,
    part: Part,
}

impl RangeOfEdits for Encoded<'_> {
    /// The part, and its changes if the next part may need them.
    type Notes = (Part, Vec<Difference>);
    type Error = Error;

    fn weight(&self) -> usize {
        Header::of(&self.part.bytes).map_or(0, Header::weight_limit).max(BLOCK_WEIGHT)
    }

    fn edits(self, nodes: &dyn Nodes) -> Result<(Vec<Edit>, Self::Notes)> {
        let mut edits = Vec::new();
        let (rest, notes) = self.edits_as_they_come(nodes, &mut |edit| edits.push(edit))?;
        edits.extend(rest);
        Ok((edits, notes))
    }

    fn edits_as_they_come(
        self,
        nodes: &dyn Nodes,
        early: &mut dyn FnMut(Edit),
    ) -> Result<(Vec<Edit>, Self::Notes)> {
        let (Encoded { base, part, observer }, mut changes) = (self, Vec::new());
        if !part.is_linked() {
            block::decode_each(nodes, base, &part.bytes, &[], &mut |change| {
                changes.push(change);
                if changes.len() == SHOWN_AT_ONCE && !part.is_followed {
                    observer(&changes);
                    changes.drain(..).for_each(|change| early(change.into()));
                }
            })?;
        }
        observer(&changes);
        let for_next = if part.is_followed { changes.clone() } else { Vec::new() };
        Ok((edits_of(changes), (part, for_next)))
    }

    fn is_slow(&self) -> bool {
        Header::of(&self.part.bytes).is_ok_and(|header| header.weight_limit() >= BLOCK_WEIGHT / 2)
    }
}

fn edits_of(changes: Vec<Difference>) -> Vec<Edit> {
    changes.into_iter().map(Edit::from).collect()
}
