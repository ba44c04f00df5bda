//! Decoding the first blocks of a commit while the rest are on their way.
//!
//! Nearly all of a usual commit is its first two sections, whose blocks decode apart and in key order. So any run
//! of them can be taken as it arrives, and no thread waits for a link.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{Commit, Mainline, State, Update, Version};
use larch_store::Session;
use larch_transfer::{Parcel, Shelf};
use larch_tree::{Difference, Nodes, Tree};

use super::{Base, EDITS, Rebuilt, start_of_two_legs};
use crate::exchange::sections::Reader;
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
}

/// Blocks that follow a [`HeadStart`], and where they end.
pub struct Run {
    blocks: Vec<Bytes>,
    pub end: u64,
}

impl HeadStart {
    pub fn on(base: Version) -> HeadStart {
        HeadStart { base, start: base.contents, rebuilt: Rebuilt::default(), last: None, position: 0 }
    }

    /// `None` unless the commit comes in the usual form.
    pub fn if_usual(session: &Session, base: Base, on: Mainline, commit: &Commit) -> Result<Option<Self>> {
        Ok(start_of_two_legs(session, base, on, commit)?.is_none().then(|| HeadStart::on(on.version)))
    }

    /// The next blocks of the first two sections, among the bytes from `position` that have `arrived`.
    pub fn next_run(shelf: &Shelf, parcel: Parcel, position: u64, arrived: u64) -> Result<Option<Run>> {
        let mut blocks = shelf.blocks_within(parcel, position..arrived)?;
        let (mut run, mut section) = (Run { blocks: Vec::new(), end: position }, 0);
        while run.end - position < LONGEST_RUN
            && let Some(block) = blocks.next().transpose()?
            && let Some(&number) = block.first().filter(|number| (section..=EDITS).contains(number))
        {
            (section, run.end) = (number, blocks.position());
            run.blocks.push(block);
        }
        Ok((run.end > position).then_some(run))
    }

    pub fn with_run(mut self, run: Run, nodes: &dyn Nodes, commit: &Commit) -> Result<HeadStart> {
        self.read(&mut Reader::new(run.blocks.into_iter().map(Ok)), nodes, commit)?;
        Ok(HeadStart { position: run.end, ..self })
    }

    /// Takes what `reader` has of the first two sections.
    pub(super) fn read(&mut self, reader: &mut Reader, nodes: &dyn Nodes, commit: &Commit) -> Result<()> {
        let corrections = ascending(reader.changes(nodes, self.base.contents), 0, &mut self.last);
        self.start = self.start.apply(nodes, corrections.map(|change| Ok(change?.into())))?;
        let update =
            |Difference { key, old, new }| Update { key, old: State::Settled(old), new: State::Settled(new) };
        let edits = ascending(reader.changes(nodes, self.start), EDITS, &mut self.last);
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
