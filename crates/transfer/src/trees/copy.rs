//! Copying a tree of which nothing is here. Its nodes travel as they are stored, and each is checked against its hash.

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use larch_net::{Caller, work};
use larch_store::{PackedNode, Session};
use larch_tree::{Hash, Link, Nodes, Tree};

use super::pins;
use super::wire::{self, Ask, Request, require};
use crate::{Error, Result};

/// A node comes with all that is below it, if that is no more than this.
const MOST_NODES: usize = 2048;
const MOST_BYTES: usize = 4 << 20;
const CHILDREN_AT_ONCE: usize = 6;
/// The children of a higher node are copied one by one, which bounds the requests in flight.
const HIGHEST_SHARED: u8 = 3;

/// Copies the peer's tree with that `root` into `session`. Unlike [`fetch_tree`](super::fetch_tree), it takes the peer's
/// word that the tree is canonical. After a cut or a kill, calling again skips the large parts that had come.
pub async fn copy_tree(session: &Session, peer: &Caller, root: Hash, now: u64) -> Result<Tree> {
    if root == Tree::EMPTY.hash() {
        return Ok(Tree::EMPTY);
    }
    Copying { session, peer, root, now }.subtree(root, Vec::new()).await.map(Tree::from_root)
}

#[derive(Clone, Copy)]
struct Copying<'a> {
    session: &'a Session,
    peer: &'a Caller,
    root: Hash,
    now: u64,
}

impl<'a> Copying<'a> {
    fn subtree(self, hash: Hash, path: Vec<u16>) -> BoxFuture<'a, Result<Link>> {
        async move {
            let session = self.session.clone();
            if let Some(link) = work(move || pins::copied(&session, hash)).await? {
                return Ok(link);
            }
            let request = Request { root: self.root, keep: !path.is_empty(), ask: Ask::Stored(path.clone()) };
            let (packed, _): (Vec<Bytes>, _) = wire::call(self.peer, &request).await?;
            require(packed.len() <= MOST_NODES, "a reply has too many nodes")?;
            let mut packed = packed.into_iter();
            let top = packed.next().and_then(PackedNode::new).filter(|it| it.node.hash() == hash);
            let (top, session) = (top.ok_or(Error::WrongRoot(self.root))?, self.session.clone());
            let children = top.node.children().collect_vec();
            if packed.len() > 0 || children.is_empty() {
                return work(move || keep(&session, top, &keep_levels(&session, children, packed)?)).await;
            }
            let at_once = if top.node.level() <= HIGHEST_SHARED { CHILDREN_AT_ONCE } else { 1 };
            let copies = (0..).zip(children).map(|(index, child)| {
                self.subtree(child.hash, [&path[..], &[index]].concat()).map(move |copied| {
                    let copied = copied?;
                    require(copied == Link { place: copied.place, ..child }, MISFIT).map(|()| copied)
                })
            });
            let below: Vec<_> = stream::iter(copies.collect_vec()).buffered(at_once).try_collect().await?;
            let now = self.now;
            work(move || {
                let link = keep(&session, top, &below)?;
                pins::keep_copied(&session, link, &below, now).map(|()| link)
            })
            .await
        }
        .boxed()
    }
}

const MISFIT: &str = "a node is not the one that its parent names";

fn keep(session: &Session, top: PackedNode, children: &[Link]) -> Result<Link> {
    let link = top.node.link(Default::default());
    let places = session.write_packed(vec![top], &children.iter().map(|it| it.place).collect_vec())?;
    Ok(Link { place: places[0], ..link })
}

/// Stores the nodes of `links` and then each level below them, and gives the links their places here.
fn keep_levels(
    session: &Session,
    links: Vec<Link>,
    mut packed: std::vec::IntoIter<Bytes>,
) -> Result<Vec<Link>> {
    if links.is_empty() {
        return Ok(links);
    }
    let mut next = |link| packed.next().and_then(PackedNode::new).filter(|it| it.node.is_named_by(link));
    let nodes: Vec<_> = links.iter().map(|link| next(link).ok_or(Error::Protocol(MISFIT))).try_collect()?;
    let below = keep_levels(session, nodes.iter().flat_map(|it| it.node.children()).collect(), packed)?;
    let places = session.write_packed(nodes, &below.iter().map(|it| it.place).collect_vec())?;
    Ok(links.into_iter().zip(places).map(|(link, place)| Link { place, ..link }).collect())
}

/// The node that `path` leads to, and each level below it if they are small enough.
pub fn answer(session: &Session, tree: Tree, path: &[u16]) -> Result<Vec<Bytes>> {
    let astray = || Error::Protocol("a path leads to no node");
    let mut top = tree.root().ok_or_else(astray)?;
    for &index in path {
        top = session.read(&top)?.children().nth(index.into()).ok_or_else(astray)?;
    }
    let (mut links, mut next) = (vec![top], 0);
    while let Some(&link) = links.get(next).filter(|_| links.len() <= MOST_NODES) {
        if link.has_children() {
            links.extend(session.read(&link)?.children());
        }
        next += 1;
    }
    let mut packed = session.read_packed(if links.len() > MOST_NODES { &links[..1] } else { &links })?;
    if packed.iter().map(Bytes::len).sum::<usize>() > MOST_BYTES {
        packed.truncate(1);
    }
    Ok(packed)
}
