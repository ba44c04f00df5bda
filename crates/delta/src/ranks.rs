//! Which entries of the base a decoder will read. A block says that before any of its values.

use std::borrow::Cow;

use bytes::Bytes;
use larch_tree::Tree;

use crate::block::{BLOCK_WEIGHT, Budget, Header, Method};
use crate::model::Edition;
use crate::sites::{self, Step};
use crate::streams::{self, Streams};
use crate::{Result, chain, model};

/// The ranks of `base` that [`decode`](crate::decode) will select for `block`, in no order. It reads nothing.
///
/// It is for reading ahead, so a part that does not tell is left out. Decoding reports what is wrong with it.
pub fn ranks_read_for(base: Tree, block: Bytes) -> impl Iterator<Item = u64> {
    let outlines = chain::parts(block).flat_map(|part| steps_of(&part?.bytes));
    outlines.flat_map(move |steps| sites::ranks_needed(&steps, base.len()))
}

fn steps_of(part: &[u8]) -> Result<Vec<Step>> {
    let header = Header::of(part)?;
    let room = header.weight_limit().min(BLOCK_WEIGHT);
    let (streams, coded) = Streams::unpack(&part[1..], |_| Ok(Cow::default()), room)?;
    match header.method {
        Method::FirstModel => model::read_steps(coded, header.scale, Edition::First),
        Method::Model => model::read_steps(coded, header.scale, Edition::Second),
        _ => streams::read_steps(&mut streams.reader(), &mut Budget::new(header.weight_limit())),
    }
}
