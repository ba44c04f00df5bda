//! Decodes a window of blocks at a time.

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Difference, Nodes, Tree};

use crate::block::{self, BLOCK_WEIGHT, Header};
use crate::chain::{self, Part};
use crate::error::require;
use crate::workers::Workers;
use crate::{Result, by_windows};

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
    let mut parts = chain::all_parts(blocks);
    let (mut last_key, mut earlier): (Option<Bytes>, _) = (None, Vec::new());
    let workers = Workers::default();
    by_windows(move || {
        let window = window(&mut parts)?;
        let alone = workers
            .each(&window, |part| (!part.is_linked()).then(|| block::decode(nodes, base, &part.bytes, &[])));
        let mut decoded = Vec::new();
        for (part, changes) in window.iter().zip(alone) {
            let changes = changes.unwrap_or_else(|| block::decode(nodes, base, &part.bytes, &earlier))?;
            let first_key = changes.first().map(|change| &change.key);
            require(last_key.as_ref() < first_key, "blocks are out of order")?;
            last_key = changes.last().map(|change| change.key.clone());
            earlier = part.text_for_next(&earlier, &changes);
            decoded.push(changes);
        }
        Ok(decoded)
    })
    .flatten_ok()
}

fn window(parts: &mut impl Iterator<Item = Result<Part>>) -> Result<Vec<Part>> {
    let (mut window, mut weight) = (Vec::new(), 0);
    for part in parts {
        let part = part?;
        weight += Header::of(&part.bytes)?.weight_limit().max(BLOCK_WEIGHT);
        window.push(part);
        // Asking rayon anything starts its threads, which a lone block must not do.
        if window.len() > 1 && weight >= rayon::current_num_threads().min(MOST_AT_ONCE) * BLOCK_WEIGHT {
            break;
        }
    }
    Ok(window)
}
