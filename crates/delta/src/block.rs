//! One block: its header, the bound on its size, and the choice of a method.

use bytes::Bytes;
use larch_tree::{Difference, MAX_VALUE, Nodes, Tree};

use crate::error::require;
use crate::sites::{self, Step};
use crate::streams::{self, Layout};
use crate::{Effort, Error, Result};

/// The most that a block weighs, unless it holds a single edit.
pub const BLOCK_WEIGHT: usize = 8 << 20;
/// What an edit weighs beyond its bytes. It bounds the number of edits in a block.
const EDIT_WEIGHT: usize = 128;
const LARGEST_SCALE: u32 = (2 * MAX_VALUE).ilog2() + 1;
const FAST_LEVEL: i32 = 3;

pub fn weight_of(change: &Difference) -> usize {
    let length = |value: &Option<Bytes>| value.as_ref().map_or(0, Bytes::len);
    EDIT_WEIGHT + change.key.len() + length(&change.old) + length(&change.new)
}

#[derive(Clone, Copy)]
enum Method {
    Columns,
    Rows,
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
        self.spend(count * EDIT_WEIGHT)
    }
}

pub fn encode(
    nodes: &dyn Nodes,
    base: Tree,
    changes: &[Difference],
    steps: &[Step],
    _effort: Effort,
) -> Result<Bytes> {
    let scale = changes.iter().map(weight_of).sum::<usize>().next_power_of_two().ilog2();
    let sites = sites::read(nodes, base, steps, &mut Budget::new(1 << scale))
        .map_err(|error| if matches!(error, Error::Malformed(_)) { Error::WrongBase } else { error })?;
    if !sites.iter().zip(changes).all(|(site, change)| site.suits(change)) {
        return Err(Error::WrongBase);
    }
    let mut block = Header { method: Method::Columns, scale }.start_block();
    streams::write(steps, &sites, changes, Layout::Columns).pack(FAST_LEVEL, &mut block)?;
    Ok(block.into())
}

pub fn decode(nodes: &dyn Nodes, base: Tree, block: &[u8]) -> Result<Vec<Difference>> {
    let header = Header::of(block)?;
    let mut budget = Budget(header.weight_limit());
    let (streams, rest) = streams::Streams::unpack(&block[1..], header.weight_limit())?;
    let layout = match header.method {
        Method::Columns => Layout::Columns,
        Method::Rows => Layout::Rows,
    };
    require(rest.is_empty(), "a block has bytes left over")?;
    streams::read(nodes, base, &streams, layout, &mut budget)
}
