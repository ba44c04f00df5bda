//! Decoding the first blocks of a commit while the rest are on their way.
//!
//! Nearly all of a usual commit is its first two sections, whose blocks decode apart and in key order. So any run
//! of them can be taken as it arrives, and no thread waits for a link.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Session, Wanted};
use larch_transfer::{Parcel, Shelf};
use larch_tree::{Difference, Nodes, Tree};

use super::{Base, EDITS, Rebuilt, start_of_two_legs};
use crate::exchange::sections::Reader;
use crate::history::{Commit, Mainline, State, Update, Version};
use crate::{Error, Result};

/// A run ends once it is this long, since it waits in memory for its turn.
const LONGEST_RUN: u64 = 1 << 20;

/// What a commit's blocks so far have come to. Nothing in it is checked against the commit until the last has come.
pub struct HeadStart {
    pub(super) base: Version,
    /// The base, with the values that the edits replaced.
    pub(super) start: Tree,
    pub(super) rebuilt: Rebuilt,
    /// The section and the key of the last change. Runs must be as orderly as a whole parcel, or one depot
    /// could take a parcel that the next refuses.
    pub(super) last: Option<(u8, Bytes)>,
    /// Where in the parcel the next block starts.
    pub position: u64,
    /// What a sweep has found for the next blocks.
    pub found: Option<Arc<Wanted>>,
}

/// Blocks of one section that follow a [`HeadStart`], and where they end.
pub struct Run {
    blocks: Vec<Bytes>,
    pub end: u64,
}

impl Run {
    /// Otherwise they correct the base, and the edits' ranks count in the tree that this makes.
    pub fn has_edits(&self) -> bool {
        self.blocks.iter().any(|block| block.starts_with(&[EDITS]))
    }
}

impl HeadStart {
    pub fn on(base: Version) -> HeadStart {
        HeadStart {
            base,
            start: base.contents,
            rebuilt: Rebuilt::default(),
            last: None,
            position: 0,
            found: None,
        }
    }

    /// `None` unless the commit comes in the usual form.
    pub fn if_usual(session: &Session, base: Base, on: Mainline, commit: &Commit) -> Result<Option<Self>> {
        Ok(start_of_two_legs(session, base, on, commit)?.is_none().then(|| HeadStart::on(on.version)))
    }

    /// The next blocks of either of the first two sections, among the bytes from `position` that have `arrived`.
    pub fn next_run(shelf: &Shelf, parcel: Parcel, position: u64, arrived: u64) -> Result<Option<Run>> {
        let mut blocks = shelf.blocks_within(parcel, position..arrived)?;
        let (mut run, mut section) = (Run { blocks: Vec::new(), end: position }, None);
        while run.end - position < LONGEST_RUN
            && let Some(block) = blocks.next().transpose()?
            && let Some(&number) = block.first().filter(|number| **number <= EDITS)
            && number == *section.get_or_insert(number)
        {
            run.end = blocks.position();
            run.blocks.push(block);
        }
        Ok((run.end > position).then_some(run))
    }

    /// The entries that decoding `run` will read, or the first `most` of them.
    pub fn wanted_for(&self, run: &Run, most: usize) -> Wanted {
        let tree = if run.has_edits() { self.start } else { self.base.contents };
        let ranks = run.blocks.iter().flat_map(|block| larch_delta::ranks_read_for(tree, block.slice(1..)));
        Wanted::new(tree, ranks.take(most).collect())
    }

    pub fn with_run(mut self, run: Run, nodes: &dyn Nodes, commit: &Commit) -> Result<HeadStart> {
        self.read(&mut Reader::new(run.blocks.into_iter().map(Ok)), nodes, commit)?;
        Ok(HeadStart { position: run.end, ..self })
    }

    /// Takes what `reader` has of the first two sections.
    pub(super) fn read(&mut self, reader: &mut Reader, nodes: &dyn Nodes, commit: &Commit) -> Result<()> {
        let found = self.found.take();
        let knowing = found.as_ref().map(|found| found.over(nodes));
        let old_values: &dyn Nodes = knowing.as_ref().map_or(nodes, |it| it);
        let corrections = ascending(reader.changes(old_values, self.base.contents), 0, &mut self.last);
        self.start = self.start.apply(nodes, corrections.map(|change| Ok(change?.into())))?;
        let update =
            |Difference { key, old, new }| Update { key, old: State::Settled(old), new: State::Settled(new) };
        let edits = ascending(reader.changes(old_values, self.start), EDITS, &mut self.last);
        self.rebuilt.add(nodes, commit, edits.map_ok(update))
    }
}

fn ascending(
    changes: impl Iterator<Item = Result<Difference>>,
    section: u8,
    last: &mut Option<(u8, Bytes)>,
) -> impl Iterator<Item = Result<Difference>> {
    changes.map(move |change| {
        let change = change?;
        let next = Some((section, change.key.clone()));
        if next <= *last {
            return Err(Error::Malformed("change: its blocks are out of order".into()));
        }
        *last = next;
        Ok(change)
    })
}
