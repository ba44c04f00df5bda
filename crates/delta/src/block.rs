//! One block: its header, the bound on its size, and the choice of a method.

use bytes::Bytes;
use larch_tree::{Difference, MAX_VALUE, Nodes, Tree};

use crate::error::require;
use crate::sites::{self, Step};
use crate::streams::{self, Layout, Streams};
use crate::{Effort, Error, Result, model};

/// The most that a block weighs, unless it holds a single edit.
pub const BLOCK_WEIGHT: usize = 8 << 20;
/// What an edit weighs beyond its bytes. It bounds the number of edits in a block.
const EDIT_WEIGHT: usize = 128;
const LONG_EDIT: usize = 2048;
const LARGEST_SCALE: u32 = (2 * MAX_VALUE).ilog2() + 1;

pub fn weight_of(change: &Difference) -> usize {
    let length = |value: &Option<Bytes>| value.as_ref().map_or(0, Bytes::len);
    EDIT_WEIGHT + change.key.len() + length(&change.old) + length(&change.new)
}

#[derive(Clone, Copy)]
enum Method {
    Columns,
    Rows,
    Model,
}

/// The first byte of a block: three bits of method, and five of scale.
#[derive(Clone, Copy)]
pub struct Header {
    method: Method,
    /// The block weighs at most two to this power.
    scale: u32,
}

impl Header {
    pub fn of(block: &[u8]) -> Result<Header> {
        let byte = *block.first().ok_or(Error::Malformed("a block is empty"))?;
        let method = match byte >> 5 {
            0 => Method::Columns,
            1 => Method::Rows,
            2 => Method::Model,
            unknown => return Err(Error::UnknownMethod(unknown)),
        };
        let scale = u32::from(byte & 31);
        require(scale <= LARGEST_SCALE, "a block is too large")?;
        Ok(Header { method, scale })
    }

    pub fn weight_limit(self) -> usize {
        1 << self.scale
    }

    fn start_block(self) -> Vec<u8> {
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

pub fn encode(
    nodes: &dyn Nodes,
    base: Tree,
    changes: &[Difference],
    steps: &[Step],
    effort: Effort,
) -> Result<Bytes> {
    let weight: usize = changes.iter().map(weight_of).sum();
    let scale = weight.next_power_of_two().ilog2();
    let sites = sites::read(nodes, base, steps, &mut Budget::new(1 << scale))
        .map_err(|error| if matches!(error, Error::Malformed(_)) { Error::WrongBase } else { error })?;
    if !sites.iter().zip(changes).all(|(site, change)| site.suits(change)) {
        return Err(Error::WrongBase);
    }
    let pack = |method, streams: &Streams, effort| {
        let mut block = Header { method, scale }.start_block();
        streams.pack(effort, &mut block).map(|()| block)
    };
    let try_layout = |method, layout| {
        let streams = streams::write(steps, &sites, changes, layout);
        pack(method, &streams, Effort::Fast).map(|block| (block, method, streams))
    };
    if effort == Effort::Fast {
        return Ok(try_layout(Method::Columns, Layout::Columns)?.0.into());
    }

    let (aside, coded) = model::write(steps, &sites, changes, scale)?;
    let modelled = [pack(Method::Model, &aside, Effort::Strong)?, coded].concat();
    let mut rival = try_layout(Method::Rows, Layout::Rows)?;
    // Patches can beat the model only on long values, or where it has found little to learn.
    if weight > changes.len() * LONG_EDIT || 2 * modelled.len() > rival.0.len() {
        let columns = try_layout(Method::Columns, Layout::Columns)?;
        rival = std::cmp::min_by_key(columns, rival, |(block, ..)| block.len());
    }
    let (quick, method, streams) = rival;
    // zstd's strong level is slower than the model, so it runs only where it might win.
    if quick.len() * 2 / 3 >= modelled.len() {
        return Ok(modelled.into());
    }
    Ok(std::cmp::min_by_key(pack(method, &streams, Effort::Strong)?, modelled, Vec::len).into())
}

pub fn decode(nodes: &dyn Nodes, base: Tree, block: &[u8]) -> Result<Vec<Difference>> {
    let header = Header::of(block)?;
    let (streams, coded) = Streams::unpack(&block[1..], header.weight_limit().min(MAX_VALUE + BLOCK_WEIGHT))?;
    let layout = match header.method {
        Method::Columns => Layout::Columns,
        Method::Rows => Layout::Rows,
        Method::Model => return model::read(nodes, base, &streams, coded, header.scale),
    };
    require(coded.is_empty(), "a block has bytes left over")?;
    streams::read(nodes, base, &streams, layout, &mut Budget::new(header.weight_limit()))
}
