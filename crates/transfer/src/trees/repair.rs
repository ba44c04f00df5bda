//! Mends damaged nodes with a peer's copies.
//!
//! No replica has an index by hash, so a node is named by a key that lies below it. That finds it in any
//! version that shares it, and the peer tries the likeliest versions, and then all that it keeps.

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use larch_net::{Caller, work};
use larch_store::{Damage, Session, Store};
use larch_tree::{Hash, Kind, Link, MAX_KEY, Nodes, Tree};

use super::{
    walk,
    wire::{self, Ask, NodePath, Request, require},
};
use crate::Result;

/// Mending rewrites whole segments, so many nodes are gathered first.
const MENDED_AT_ONCE: usize = 2048;
/// The most nodes in one request.
const MAX_PATHS: usize = 32;
/// A server first searches the trees of this many records of each kind, and of no more kinds than this.
const RECORDS_OF_A_KIND: usize = 32;
const MAX_KINDS: usize = 64;
/// The rest are searched so many to a request, so that none holds the server for long.
const RECORDS_IN_A_PAGE: usize = 1024;

/// Mends those of the `damaged` nodes that `peer` has, and returns how many that was.
///
/// Damage below a damaged node shows only once that is mended, so verify again after any success.
pub async fn repair(store: &Store, peer: &Caller, damaged: &[Damage]) -> Result<usize> {
    let mut mended = 0;
    for round in damaged.chunks(MENDED_AT_ONCE) {
        let batches = round.chunk_by(|a, b| a.root == b.root).flat_map(|same| same.chunks(MAX_PATHS));
        let asked = batches.map(|batch| ask(store, peer, batch.to_vec())).collect_vec();
        let found = try_join_all(asked).await?.concat();
        mended += found.len();
        if !found.is_empty() {
            let store = store.clone();
            work(move || store.mend_many(found.iter().map(|(damage, bytes)| (damage, bytes.clone()))))
                .await?;
        }
    }
    Ok(mended)
}

/// The nodes of `batch`, all in one tree, that the peer has.
async fn ask(store: &Store, peer: &Caller, batch: Vec<Damage>) -> Result<Vec<(Damage, Bytes)>> {
    let (opener, root, record) = (store.clone(), batch[0].root.hash(), batch[0].record.clone());
    let session = larch_net::glance(move || opener.session()).await?;
    // A node whose path cannot be read lies below other damage, or in a tree that has been collected since.
    let name = move |damage: Damage| Some((path_to(&session, &damage)?, damage));
    let (paths, batch): (Vec<_>, Vec<_>) = work(|| batch.into_iter().filter_map(name).unzip()).await;
    let request = |ask| Request { root, keep: false, ask };
    let (mut nodes, _): (Vec<Option<Bytes>>, _) =
        wire::call(peer, &request(Ask::Nodes(paths.clone()))).await?;
    // A commit's record has the same name everywhere, so the search starts there. No peer has the catalog.
    for (mut from, until) in [(record.clone(), None), (Bytes::new(), Some(&record))] {
        while nodes.contains(&None) && !record.is_empty() && until.is_none_or(|until| from < *until) {
            let paths = paths
                .iter()
                .zip(&nodes)
                .filter(|(_, node)| node.is_none())
                .map(|(path, _)| path.clone())
                .collect();
            let ((found, next), _): (Page, _) =
                wire::call(peer, &request(Ask::Search { paths, from: from.clone() })).await?;
            nodes.iter_mut().filter(|node| node.is_none()).zip(found).for_each(|(node, found)| *node = found);
            let Some(next) = next else { break };
            require(next > from, "a search does not move on")?;
            from = next;
        }
    }
    let found = batch.into_iter().zip(nodes).filter_map(|(damage, node)| Some((damage, node?))).collect_vec();
    let are_true = found.iter().all(|(damage, node)| Hash::of(node) == damage.link.hash);
    require(are_true, "a node does not have the hash asked for").map(|()| found)
}

/// Turns the indexes of children, which hold for one version only, into a key and an offset.
fn path_to(nodes: &dyn Nodes, damage: &Damage) -> Option<NodePath> {
    let mut path = NodePath { key: Bytes::new(), offset: None, hash: damage.link.hash };
    let mut link = damage.root.root()?;
    for &step in &damage.path {
        let node = nodes.read(&link).ok()?;
        let mut children = walk::spans(node.clone(), path.offset.unwrap_or(0))
            .filter_map(|(index, span)| Some((index, span.start, node.child(index)?)));
        let (index, start, child) = children.nth(step as usize)?;
        if link.kind == Kind::Value {
            path.offset = Some(start);
        } else {
            path.key = Bytes::copy_from_slice(node.key(index));
            path.offset = (child.kind == Kind::Value).then_some(0);
        }
        link = child;
    }
    Some(path)
}

/// The server's half: the canonical bytes at each path, from `asked` or else from any likely tree.
pub fn look_up(session: &Session, asked: Option<Tree>, paths: &[NodePath]) -> Result<Vec<Option<Bytes>>> {
    let find = |tree: &Tree, path| follow(session, tree.root()?, path);
    let mut found = look_in(session, asked, paths)?;
    if found.contains(&None) {
        let trees = likely_trees(session)?;
        for (path, found) in paths.iter().zip(&mut found).filter(|(_, found)| found.is_none()) {
            *found = trees.iter().find_map(|tree| find(tree, path));
        }
    }
    Ok(found)
}

/// The same, from `asked` alone.
pub fn look_in(session: &Session, asked: Option<Tree>, paths: &[NodePath]) -> Result<Vec<Option<Bytes>>> {
    require_bounded(paths)?;
    Ok(paths.iter().map(|path| follow(session, asked?.root()?, path)).collect())
}

fn require_bounded(paths: &[NodePath]) -> Result<()> {
    let is_bounded = paths.len() <= MAX_PATHS && paths.iter().all(|path| path.key.len() <= MAX_KEY);
    require(is_bounded, "a request asks for too much")
}

/// What was found of each path, and the record at which to go on.
type Page = (Vec<Option<Bytes>>, Option<Bytes>);

/// The server's half of searching everything: one page of records, from the name `from` on.
pub fn search(session: &Session, from: &[u8], paths: &[NodePath]) -> Result<Page> {
    require_bounded(paths)?;
    let (mut found, mut records) = (vec![None; paths.len()], session.scan_from(b"", from));
    for record in records.by_ref().take(RECORDS_IN_A_PAGE) {
        let roots = record?.1.trees.iter().filter_map(Tree::root).collect_vec();
        for (path, found) in paths.iter().zip(&mut found).filter(|(_, found)| found.is_none()) {
            *found = roots.iter().find_map(|root| follow(session, *root, path));
        }
        if !found.contains(&None) {
            break;
        }
    }
    Ok((found, records.next().transpose()?.map(|(name, _)| name)))
}

/// The trees of the first few records of each kind, a kind being a name up to its first slash. A depot has
/// millions of commits but few heads, tags and pins, and this reaches those without reading the rest.
fn likely_trees(session: &Session) -> Result<Vec<Tree>> {
    let (mut trees, mut start) = (Vec::new(), Vec::new());
    for _ in 0..MAX_KINDS {
        let Some((first, _)) = session.scan_from(b"", &start).next().transpose()? else { break };
        let kind = first.split_inclusive(|&byte| byte == b'/').next().unwrap_or_default();
        for record in session.scan(kind).take(RECORDS_OF_A_KIND) {
            trees.extend(record?.1.trees);
        }
        start = match kind.strip_suffix(b"/") {
            Some(stem) => [stem, &[b'/' + 1]].concat(),
            None => [kind, &[0]].concat(),
        };
    }
    Ok(trees.into_iter().unique_by(Tree::hash).collect())
}

/// Descends towards the path's key and offset until the node turns up. Our own damage is just a miss.
fn follow(nodes: &dyn Nodes, mut link: Link, path: &NodePath) -> Option<Bytes> {
    let mut first = 0;
    loop {
        let node = nodes.read(&link).ok()?;
        if link.hash == path.hash {
            return Some(node.canonical().clone());
        }
        let index = if link.kind == Kind::Value {
            let offset = path.offset?;
            let (index, span) = walk::spans(node.clone(), first).find(|(_, span)| span.contains(&offset))?;
            first = span.start;
            index
        } else {
            (0..node.entry_count()).find(|&index| node.key(index) >= &path.key[..])?
        };
        link = node.child(index)?;
    }
}
