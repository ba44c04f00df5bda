//! Decodes a window of blocks at a time.

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Difference, Nodes, Tree};

use crate::block::{self, BLOCK_WEIGHT, Header};
use crate::error::require;
use crate::{Result, by_windows, each_block};

/// More blocks than this at once cost memory and gain little: the caller is the bottleneck.
const MOST_AT_ONCE: usize = 16;

/// Decodes the blocks that [`encode`](crate::encode) made for `base`, or any ascending subset.
///
/// Blocks are decoded in parallel and in bounded memory. Whatever the bytes, the result is an error
/// or an ascending change within the limits of a tree, whose `old` values are those of `base`.
pub fn decode<'a>(
    nodes: &'a dyn Nodes,
    base: Tree,
    blocks: impl Iterator<Item = Result<Bytes>> + 'a,
) -> impl Iterator<Item = Result<Difference>> + 'a {
    let mut blocks = blocks.fuse();
    let mut last_key: Option<Bytes> = None;
    by_windows(move || {
        let decoded = each_block(&window(&mut blocks)?, |block| block::decode(nodes, base, block));
        let decoded: Vec<Vec<Difference>> = decoded.into_iter().try_collect()?;
        for changes in &decoded {
            let first_key = changes.first().map(|change| &change.key);
            require(last_key.as_ref() < first_key, "blocks are out of order")?;
            last_key = changes.last().map(|change| change.key.clone());
        }
        Ok(decoded)
    })
    .flatten_ok()
}

fn window(blocks: &mut impl Iterator<Item = Result<Bytes>>) -> Result<Vec<Bytes>> {
    let (mut window, mut weight) = (Vec::new(), 0);
    for block in blocks {
        let block = block?;
        weight += Header::of(&block)?.weight_limit().max(BLOCK_WEIGHT);
        window.push(block);
        // Asking rayon anything starts its threads, which a lone block must not do.
        if window.len() > 1 && weight >= rayon::current_num_threads().min(MOST_AT_ONCE) * BLOCK_WEIGHT {
            break;
        }
    }
    Ok(window)
}
