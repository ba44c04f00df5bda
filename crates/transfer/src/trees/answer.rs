//! What a server works out from its tree. Any one request takes a bounded amount of work.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use larch_delta::Effort;
use larch_tree::{Edit, Nodes, Tree};

use super::{
    effort::Wish,
    fingerprint::{self, Fingerprint},
    shared::{SharedBlocks, sizes_of_parents},
    shipment,
    walk::{self, Item},
    wire::{self, Compare, Compared, Opened, Stretch, Summary, Verdict, require},
    wire::{MAX_BUDGET, MAX_ITEMS, MAX_PROBES, OVERHEAD},
};
use crate::{Error, Result};

/// Once this many items have been hashed for a request, its other probes are left unanswered.
const MAX_HASHED: usize = 1 << 16;
/// A run of unshared nodes is cut into stretches of this many. With two, a moved boundary needs no cut.
const NODES_IN_STRETCH: usize = 2;

/// Says how each gap differs, and at level 0 sends the entries that the asker lacks. A plain copy of them takes that `effort`.
pub fn compare(
    nodes: &dyn Nodes,
    tree: Tree,
    mut ask: Compare,
    effort: Effort,
    shared: &SharedBlocks,
) -> Result<Compared> {
    require(ask.budget <= MAX_BUDGET && ask.probes.len() <= MAX_PROBES, "a request asks for too much")?;
    let opened = ask.opening.map(|held| open(nodes, tree, held, &mut ask)).transpose()?;
    let (mut verdicts, mut missing) = (Vec::new(), Vec::new());
    let (mut end, mut hashed, mut weight) = (0u64, 0, 0);
    for probe in &ask.probes {
        if hashed > MAX_HASHED || weight > ask.budget {
            break;
        }
        let start = end.saturating_add(probe.skip);
        end = start.saturating_add(probe.keys);
        require(end <= tree.len(), "a gap lies outside the tree")?;
        require(usize::from(probe.summary.items) <= MAX_ITEMS, "a gap has too many items")?;
        let (verdict, ranks) = if ask.level == 0 && probe.summary.items == 0 {
            let stretches = vec![Stretch { position: 0, keys: probe.keys, cut: None }];
            Some((
                Verdict { check: [0; 2], unshared: Vec::new(), stretches },
                std::iter::once(start..end).collect(),
            ))
        } else {
            let items =
                list(nodes, tree, ask.level, start..end)?.ok_or(Error::Protocol("a gap is too wide"))?;
            hashed += items.len();
            judge(&items, &probe.summary, ask.level, ask.salt)
        }
        .unzip();
        let stretches = verdict.iter().flat_map(|verdict| &verdict.stretches);
        weight += stretches.map(|s| OVERHEAD + s.cut.as_ref().map_or(0, Bytes::len) as u64).sum::<u64>();
        missing.extend(ranks.into_iter().flatten().filter(|_| ask.level == 0));
        verdicts.push(verdict);
    }
    // Scattered edits are few and their bytes are what counts.
    let effort = if hashed > 0 { Effort::Strong } else { effort };
    Ok(Compared { opened, verdicts, shipment: shared.load(nodes, tree, &missing, ask.budget, effort)? })
}

/// Some bytes of the large value at `rank`.
pub fn part(nodes: &dyn Nodes, tree: Tree, rank: u64, bytes: Range<u64>) -> Result<Vec<Bytes>> {
    let item = walk::items(nodes, tree.root(), 0, rank..rank.saturating_add(1)).next().transpose()?;
    let link = item.and_then(|item| item.link()).ok_or(Error::Protocol("no large value has that rank"))?;
    let is_possible = !bytes.is_empty() && bytes.end <= link.count && super::length(&bytes) <= MAX_BUDGET;
    require(is_possible, "a part lies outside its value, or is too long")?;
    let value = Some(walk::value_bytes(nodes, link, bytes)?.into());
    shipment::pack(nodes, vec![Edit { key: Bytes::new(), value }], Effort::Fast)
}

/// Fits the first request to the tree, whose size and height the asker did not know.
fn open(nodes: &dyn Nodes, tree: Tree, held: u64, ask: &mut Compare) -> Result<Opened> {
    let ([probe], Some(root)) = (&mut ask.probes[..], tree.root()) else {
        return Err(Error::Protocol("a first request must have one probe of a tree with keys"));
    };
    probe.keys = tree.len();
    let suits =
        held == 0 || ask.level <= root.level && list(nodes, tree, ask.level, 0..tree.len())?.is_some();
    if !suits {
        (ask.level, probe.summary) = (root.level, Summary::default());
    }
    let proof = wire::needs_proof(tree.len(), held).then(|| nodes.read(&root)).transpose()?;
    let root = proof.map(|node| node.canonical().clone());
    let parents =
        if held == 0 && ask.wish == Wish::Strong { sizes_of_parents(nodes, tree)? } else { Vec::new() };
    Ok(Opened { keys: tree.len(), level: (!suits).then_some(ask.level), root, parents })
}

/// The items of a gap, unless there are too many to compare.
pub fn list(nodes: &dyn Nodes, tree: Tree, level: u8, ranks: Range<u64>) -> Result<Option<Vec<Item>>> {
    let items: Vec<Item> = walk::items(nodes, tree.root(), level, ranks).take(MAX_ITEMS + 1).try_collect()?;
    Ok((items.len() <= MAX_ITEMS).then_some(items))
}

/// The verdict on one gap, and the ranks of its stretches.
fn judge(items: &[Item], summary: &Summary, level: u8, salt: u32) -> Option<(Verdict, Vec<Range<u64>>)> {
    let prints: Vec<Fingerprint> = items.iter().map(|item| Fingerprint::of(item, salt)).collect();
    let (shared, unshared) = fingerprint::compare(summary, &prints)?;
    let (mut stretches, mut ranks, mut position, mut index) = (Vec::new(), Vec::new(), 0, 0);
    for run in shared.chunk_by(|a, b| a == b) {
        let run_items = &items[index..index + run.len()];
        index += run.len();
        if run[0] {
            position += run.len() as u16;
            continue;
        }
        let mut groups = run_items.chunks(if level == 0 { run.len() } else { NODES_IN_STRETCH }).peekable();
        while let Some(group) = groups.next() {
            let (first, last) = (&group[0], &group[group.len() - 1]);
            let cut = groups.peek().map(|_| last.share(last.key()));
            stretches.push(Stretch { position, keys: last.ranks.end - first.ranks.start, cut });
            ranks.push(first.ranks.start..last.ranks.end);
        }
    }
    Some((Verdict { check: fingerprint::check(&prints, &shared), unshared, stretches }, ranks))
}
