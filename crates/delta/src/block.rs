//! One block: its header, the bound on its size, and how it is read.

use std::borrow::Cow;

use bytes::Bytes;
use larch_tree::{Difference, MAX_VALUE, Nodes, Tree};

use crate::error::require;
use crate::model::Edition;
use crate::sites::{self, Site};
use crate::streams::{self, Layout, Streams};
use crate::{Error, Result, model};

/// The most that a block weighs, unless it holds a single edit.
pub const BLOCK_WEIGHT: usize = 8 << 20;
/// What an edit weighs beyond its bytes. It bounds the number of edits in a block.
const EDIT_WEIGHT: usize = 128;
const LARGEST_SCALE: u32 = (2 * MAX_VALUE).ilog2() + 1;

pub fn weight_of(change: &Difference) -> usize {
    let length = |value: &Option<Bytes>| value.as_ref().map_or(0, Bytes::len);
    EDIT_WEIGHT + change.key.len() + length(&change.old) + length(&change.new)
}

#[derive(Clone, Copy)]
pub enum Method {
    Columns,
    Rows,
    FirstModel,
    Chain,
    LinkedRows,
    Model,
    RecalledRows,
}

/// The first byte of a block: three bits of method, and five of scale.
#[derive(Clone, Copy)]
pub struct Header {
    pub method: Method,
    /// The block weighs at most two to this power.
    pub scale: u32,
}

impl Header {
    pub fn of(block: &[u8]) -> Result<Header> {
        let byte = *block.first().ok_or(Error::Malformed("a block is empty"))?;
        let method = match byte >> 5 {
            0 => Method::Columns,
            1 => Method::Rows,
            2 => Method::FirstModel,
            3 => Method::Chain,
            4 => Method::LinkedRows,
            5 => Method::Model,
            6 => Method::RecalledRows,
            unknown => return Err(Error::UnknownMethod(unknown)),
        };
        let scale = u32::from(byte & 31);
        require(scale <= LARGEST_SCALE, "a block is too large")?;
        Ok(Header { method, scale })
    }

    pub fn weight_limit(self) -> usize {
        1 << self.scale
    }

    pub fn start_block(self) -> Vec<u8> {
        vec![(self.method as u8) << 5 | self.scale as u8]
    }
}

/// The weight that a block may still grow by. It is spent before memory is taken.
pub struct Budget(usize);

impl Budget {
    pub fn new(weight: usize) -> Budget {
        Budget(weight)
    }

    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.0 = self.0.checked_sub(bytes).ok_or(Error::Malformed("a block outgrows its stated size"))?;
        Ok(())
    }

    pub fn spend_on_edits(&mut self, count: usize) -> Result<()> {
        require((1..=BLOCK_WEIGHT / EDIT_WEIGHT).contains(&count), "a block has no edits or too many")?;
        if count > 1 {
            self.0 = self.0.min(BLOCK_WEIGHT);
        }
        self.spend(count * EDIT_WEIGHT)
    }
}

/// What recalled rows are compressed after: `earlier`, and then the block's old values.
///
/// The rows hold no key that the base has, so leaving those out keeps old and new values in step.
pub fn recalled(earlier: &[u8], sites: &[Site]) -> Vec<u8> {
    let edited = sites.iter().filter(|site| !site.action.adds_key());
    let old = edited.map(|site| &site.value[..]);
    [earlier].into_iter().chain(old).collect::<Vec<_>>().concat()
}

/// `earlier` is the text of the parts before it in its chain.
pub fn decode(nodes: &dyn Nodes, base: Tree, block: &[u8], earlier: &[u8]) -> Result<Vec<Difference>> {
    let mut changes = Vec::new();
    decode_each(nodes, base, block, earlier, &mut |change| changes.push(change)).map(|()| changes)
}

/// As [`decode`], but `take` gets each change as soon as it is known, and may get some of a block that then fails.
pub fn decode_each(
    nodes: &dyn Nodes,
    base: Tree,
    block: &[u8],
    earlier: &[u8],
    take: &mut dyn FnMut(Difference),
) -> Result<()> {
    let header = Header::of(block)?;
    let prefix = |streams: &Streams| match header.method {
        Method::RecalledRows => {
            let budget = &mut Budget::new(header.weight_limit());
            let steps = streams::read_steps(&mut streams.reader(), budget)?;
            Ok(Cow::Owned(recalled(earlier, &sites::read(nodes, base, &steps, &[], budget)?)))
        }
        _ => Ok(Cow::Borrowed(earlier)),
    };
    let (streams, coded) =
        Streams::unpack(&block[1..], prefix, header.weight_limit().min(MAX_VALUE + BLOCK_WEIGHT))?;
    let layout = match header.method {
        Method::Columns => Layout::Columns,
        Method::Rows | Method::LinkedRows | Method::RecalledRows => Layout::Rows,
        Method::Chain => return Err(Error::Malformed("a chain is empty, or inside another")),
        Method::FirstModel => {
            return model::read(nodes, base, &streams, coded, header.scale, Edition::First, take);
        }
        Method::Model => {
            return model::read(nodes, base, &streams, coded, header.scale, Edition::Second, take);
        }
    };
    require(coded.is_empty(), "a block has bytes left over")?;
    streams::read(nodes, base, &streams, layout, &mut Budget::new(header.weight_limit()))?
        .into_iter()
        .for_each(take);
    Ok(())
}
