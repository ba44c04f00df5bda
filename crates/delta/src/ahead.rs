//! Reading the leaves of the blocks that come next, while the last of a run are decoded and the disk would stand idle.
//!
//! Nothing here can change a result. A wrong guess, or a malformed block, only wastes some reads.

use bytes::Bytes;
use larch_tree::{Nodes, Tree};

use crate::sites::{Action, RANKS_AT_ONCE, Step};
use crate::{block, chain};

/// About two blocks of small records, whose leaves a good disk reads while one block is decoded.
const MOST_EDITS: usize = 36_000;
/// Their leaves wait in memory, beside those of the blocks under way.
const MOST_BLOCKS: usize = 2;

/// The blocks that will be applied after some others.
#[derive(Default)]
pub struct Ahead {
    /// The first few of them.
    pub blocks: Vec<Bytes>,
    /// If they belong to the next change, the first blocks of this one, whose inserts and deletions move their ranks.
    pub after: Option<Vec<Bytes>>,
}

impl Ahead {
    /// Has the store keep the leaves for its next pass.
    pub(crate) fn read(self, nodes: &dyn Nodes, base: Tree) {
        let ranks = ranks_read_by(steps_of(self.blocks, MOST_BLOCKS).take(MOST_EDITS));
        let mut ranks = match self.after {
            Some(blocks) => ranks_before(steps_of(blocks, usize::MAX), ranks),
            None => ranks.collect(),
        };
        ranks.retain(|&rank| rank < base.len());
        ranks.sort_unstable();
        let _sweep = nodes.begin_sweep();
        // Any failure is met again, and reported, when the blocks are applied.
        _ = ranks.chunks(RANKS_AT_ONCE).try_for_each(|ranks| base.select_entries(nodes, ranks).map(drop));
        nodes.hand_on();
    }
}

/// The steps of the first `most` blocks, up to any that does not tell them.
fn steps_of(blocks: Vec<Bytes>, most: usize) -> impl Iterator<Item = Step> {
    let parts = chain::all_parts(blocks.into_iter().map(Ok)).take(most);
    parts.map_while(|part| block::outline(&part.ok()?.bytes)).flatten()
}

fn ranks_read_by(steps: impl Iterator<Item = Step>) -> impl Iterator<Item = u64> {
    steps.flat_map(|step| step.rank.saturating_sub(step.action.adds_key().into())..=step.rank)
}

/// What ascending `ranks` were before the `edits`. Those beyond the last edit are left out, as more may have followed.
fn ranks_before(edits: impl Iterator<Item = Step>, ranks: impl Iterator<Item = u64>) -> Vec<u64> {
    let (mut edits, mut growth) = (edits.peekable(), 0i64);
    let before = |rank: u64| {
        while let Some(edit) = edits.next_if(|edit| {
            let now = edit.rank.wrapping_add_signed(growth);
            now < rank || now == rank && edit.action == Action::Delete
        }) {
            growth += i64::from(edit.action.adds_key()) - i64::from(edit.action == Action::Delete);
        }
        edits.peek().map(|_| rank.wrapping_add_signed(-growth))
    };
    ranks.map_while(before).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_is_traced_back_through_inserts_and_deletions() {
        use Action::{Delete, Insert, Update};
        let edits =
            [(1, Delete), (2, Delete), (4, Insert), (4, Insert), (4, Insert), (5, Update), (7, Update)];
        let edits = edits.map(|(rank, action)| Step { rank, action, ..Step::default() });
        assert_eq!(ranks_before(edits.into_iter(), 0..20), [0, 3, 4, 4, 4, 4, 5, 6, 7]);
    }
}
