//! A parcel holds the deltas of several trees. Each block starts with the number of its section.

use std::iter::Peekable;

use bytes::Bytes;
use itertools::Itertools;
use larch_core::replica::LARGEST_STEP;
use larch_delta::Effort;
use larch_history::{Mainline, MainlineId, Version};
use larch_tree::{Difference, KeyRange, Nodes, Tree};

use super::conflict_blocks;
use crate::{Error, Result};

/// The number of a step's section for the keys and values. The ledger's comes before it.
pub const CONTENTS: u8 = 1;
/// The number of the blocks of a commit's saves, which follow those of its change in any form.
pub const SAVES: u8 = u8::MAX;

/// The changes to one tree, whose old values are those of `base`.
pub struct Section<'a> {
    pub base: Tree,
    pub changes: Box<dyn Iterator<Item = larch_tree::Result<Difference>> + 'a>,
}

impl<'a> Section<'a> {
    pub fn between(nodes: &'a dyn Nodes, base: Tree, new: Tree) -> Section<'a> {
        Section { base, changes: Box::new(base.diff(nodes, new, KeyRange::ALL)) }
    }

    fn blocks(
        self,
        nodes: &'a dyn Nodes,
        number: u8,
        effort: Effort,
    ) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
        let blocks = larch_delta::encode(nodes, self.base, self.changes, effort);
        blocks.map(move |block| numbered(number, block.map_err(Error::from)))
    }
}

/// The blocks of `sections`, which hold about this many `edits`.
pub fn blocks<'a>(
    nodes: &'a dyn Nodes,
    edits: u64,
    sections: impl IntoIterator<Item = Section<'a>>,
) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
    blocks_with(nodes, effort(edits), sections)
}

pub fn blocks_with<'a>(
    nodes: &'a dyn Nodes,
    effort: Effort,
    sections: impl IntoIterator<Item = Section<'a>>,
) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
    (0..).zip(sections).flat_map(move |(number, section)| section.blocks(nodes, number, effort))
}

/// The blocks of a step, which have a section for each of a mainline's trees.
pub fn step_blocks(
    nodes: &dyn Nodes,
    edits: u64,
    old: Mainline,
    new: Mainline,
) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
    // Only a first copy can be counted on to go by LAN or on a disk.
    let effort = if old.ledger.len() == 0 { effort(edits) } else { Effort::Strong };
    let contents = Section::between(nodes, old.version.contents, new.version.contents);
    let contents = larch_delta::encode(nodes, contents.base, contents.changes, effort);
    step_blocks_around(nodes, old, new, effort, unnumbered_blocks(contents))
}

/// The blocks that take a device from one slice to another. They are those of a step, with no ledger.
pub fn slice_blocks(
    nodes: &dyn Nodes,
    [old, new]: [Version; 2],
    effort: Effort,
) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
    let contents = Section::between(nodes, old.contents, new.contents);
    let contents = larch_delta::encode(nodes, contents.base, contents.changes, effort);
    // A conflict may have thousands of sides, which the strong codec would search again for each device.
    step_blocks_around(nodes, unlisted(old), unlisted(new), Effort::Fast, unnumbered_blocks(contents))
}

fn unlisted(version: Version) -> Mainline {
    Mainline { version, ..Mainline::default() }
}

/// An encoder's blocks, as they go on a shelf.
pub fn unnumbered_blocks(
    blocks: impl Iterator<Item = larch_delta::Result<Bytes>>,
) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
    blocks.map(|block| block.map_err(|error| larch_transfer::Error::Other(Box::new(Error::from(error)))))
}

/// The blocks of a step, given those of its contents.
pub fn step_blocks_around(
    nodes: &dyn Nodes,
    old: Mainline,
    new: Mainline,
    effort: Effort,
    contents: impl Iterator<Item = larch_transfer::Result<Bytes>>,
) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
    let from = old.version;
    let ledger = Section::between(nodes, old.ledger.0, new.ledger.0).blocks(nodes, 0, effort);
    let conflicts = std::iter::once_with(move || {
        let (conflicts, long_sides) = conflict_blocks::blocks(nodes, from, new, effort)?;
        let long_sides = Section { base: from.long_sides, changes: Box::new(long_sides) };
        Ok(conflicts.map(|block| numbered(2, block)).chain(long_sides.blocks(nodes, 3, effort)))
    });
    let conflicts = conflicts.flatten_ok().map(|block| block.unwrap_or_else(|error| numbered(2, Err(error))));
    ledger.chain(contents.map(|block| block.and_then(|block| numbered(CONTENTS, Ok(block))))).chain(conflicts)
}

/// A bulk load goes by LAN, where the strong codec would be the bottleneck.
fn effort(edits: u64) -> Effort {
    if edits <= LARGEST_STEP { Effort::Strong } else { Effort::Fast }
}

pub fn numbered(number: u8, block: Result<Bytes>) -> larch_transfer::Result<Bytes> {
    let block = block.map_err(|error| larch_transfer::Error::Other(Box::new(error)))?;
    Ok([&[number], &block[..]].concat().into())
}

/// The blocks that take each of the `old` trees to the one at its place in `new`.
pub fn blocks_between(
    nodes: &dyn Nodes,
    edits: u64,
    old: impl IntoIterator<Item = Tree>,
    new: impl IntoIterator<Item = Tree>,
) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
    blocks(nodes, edits, std::iter::zip(old, new).map(|(old, new)| Section::between(nodes, old, new)))
}

/// Reads a parcel's sections in order. Nothing read can be trusted until the result's roots are checked.
pub struct Reader<'b> {
    blocks: Peekable<Box<dyn Iterator<Item = larch_transfer::Result<Bytes>> + 'b>>,
    next_section: u8,
}

impl<'b> Reader<'b> {
    pub fn new(blocks: impl Iterator<Item = larch_transfer::Result<Bytes>> + 'b) -> Reader<'b> {
        let blocks: Box<dyn Iterator<Item = _>> = Box::new(blocks);
        Reader { blocks: blocks.peekable(), next_section: 0 }
    }

    /// The changes in the next section.
    pub fn changes<'a>(
        &'a mut self,
        nodes: &'a dyn Nodes,
        base: Tree,
    ) -> impl Iterator<Item = Result<Difference>> {
        larch_delta::decode(nodes, base, self.section()).map(|difference| Ok(difference?))
    }

    /// The blocks of the next section.
    fn section(&mut self) -> impl Iterator<Item = larch_delta::Result<Bytes>> {
        self.next_section += 1;
        self.blocks_of(self.next_section - 1)
    }

    /// The next blocks, as long as they have that number.
    pub fn blocks_of(&mut self, number: u8) -> impl Iterator<Item = larch_delta::Result<Bytes>> {
        let belongs = move |block: &larch_transfer::Result<Bytes>| {
            block.as_ref().map_or(true, |it| it.first() == Some(&number))
        };
        std::iter::from_fn(move || self.blocks.next_if(belongs)).map(|block| {
            block.map(|it| it.slice(1..)).map_err(|error| larch_delta::Error::Other(Box::new(error)))
        })
    }

    /// The mainline that a step's sections make of `base`, which must be `to`.
    pub fn apply_step(self, nodes: &dyn Nodes, base: Mainline, to: MainlineId) -> Result<Mainline> {
        checked(self.apply_part(nodes, base, base, &|_| ())?, to)
    }

    /// What [`slice_blocks`] make of `base`.
    pub fn apply_slice(self, nodes: &dyn Nodes, base: Version) -> Result<Version> {
        Ok(self.apply_part(nodes, unlisted(base), unlisted(base), &|_| ())?.version)
    }

    /// Applies a run of a step's blocks to `so_far`, which the blocks before them made of `base`.
    pub fn apply_part(
        mut self,
        nodes: &dyn Nodes,
        base: Mainline,
        mut so_far: Mainline,
        observer: larch_delta::Observer,
    ) -> Result<Mainline> {
        so_far.ledger.0 = self.apply_to(nodes, base.ledger.0, so_far.ledger.0)?;
        so_far.version.contents = larch_delta::apply_observed(
            nodes,
            base.version.contents,
            so_far.version.contents,
            self.section(),
            observer,
        )?;
        so_far.version =
            conflict_blocks::apply(nodes, base.version, so_far, self.section().map(|it| Ok(it?)))?;
        so_far.version.long_sides =
            self.apply_to(nodes, base.version.long_sides, so_far.version.long_sides)?;
        Ok(so_far)
    }

    /// `base` with the next section applied.
    pub fn apply(&mut self, nodes: &dyn Nodes, base: Tree) -> Result<Tree> {
        self.apply_to(nodes, base, base)
    }

    fn apply_to(&mut self, nodes: &dyn Nodes, base: Tree, so_far: Tree) -> Result<Tree> {
        Ok(larch_delta::apply(nodes, base, so_far, self.section())?)
    }
}

/// What a step's blocks made, if it is the mainline `to`.
pub fn checked(made: Mainline, to: MainlineId) -> Result<Mainline> {
    if made.id() == to {
        Ok(made)
    } else {
        Err(Error::Malformed(format!("delta: it does not lead to mainline {to}")))
    }
}
