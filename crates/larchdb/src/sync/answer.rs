//! Answering an admitted peer's requests.

use bytes::Bytes;
use larch_store::Session;
use larch_tree::{Hash, Tree};

use super::Node;
use super::lend::LENT;
use super::message::Request;
use super::peer::Peer;
use crate::encoding::encode;
use crate::history::{Stored, tables};
use crate::replica::held;
use crate::{Error, Result};

const MOST_ROUTE_STARTS: usize = 256;

impl Node {
    pub(super) async fn answer(&self, peer: &Peer, request: Request) -> Result<Bytes> {
        Ok(match request {
            Request::Commit { id, whole } => encode(&self.package(peer, id, whole).await?),
            Request::Safekeep { id, around } => {
                let _turn = self.coders.turn(0, || false).await;
                encode(&self.work(move |node| node.package_for_safekeeping(id, around)).await?)
            }
            Request::Route { mut from } => {
                from.truncate(MOST_ROUTE_STARTS);
                encode(&self.route(from).await?)
            }
            Request::Plan { from } => {
                peer.certificate.require_depot()?;
                encode(&self.work(move |node| node.plan_from(from)).await?)
            }
            Request::Roots { is_for_ledger } => {
                encode(&self.work(move |node| node.lend_head(is_for_ledger)).await?)
            }
            Request::History { key, after } => {
                let _turn = self.coders.turn(0, || false).await;
                encode(&self.work(move |node| node.history_page(&key, after)).await?)
            }
            Request::Write { id, key, part } => {
                let _turn = self.coders.turn(0, || false).await;
                encode(&self.work(move |node| node.part_of_write(id, key, part)).await?)
            }
            Request::Settle => encode(&match self.settle(peer).await {
                Err(Error::Refused(refusal)) => Err(refusal),
                settled => Ok(settled?),
            }),
            Request::Join { .. } => return Err(Error::Malformed("request: a member asked to join".into())),
        })
    }
}

/// The trees that peers may fetch whole: ledgers, retained mainlines, and the changes of bulk commits.
pub fn find_tree(session: &Session, root: Hash) -> Option<Tree> {
    let search = || -> Result<Option<Tree>> {
        if let Some(kept) = tables::LEDGERS.get(session, &root)? {
            return Ok(Some(kept.ledger.0));
        }
        let mut trees = Vec::new();
        for item in LENT.all(session).chain(tables::RETAINED.all(session)) {
            trees.extend(item?.1.mainline.trees());
        }
        for id in tables::BULK.keys(session)? {
            trees.extend(held(session, id)?.trees().into_iter().map(|tree| *tree));
        }
        // A van's collection may have dropped a ledger's own record just as a commit came that names it.
        if trees.iter().all(|tree| tree.hash() != root) {
            for id in tables::INBOX.keys(session)? {
                trees.push(held(session, id)?.ledger.0);
            }
        }
        Ok(trees.into_iter().find(|tree| tree.hash() == root))
    };
    search().inspect_err(|error| tracing::warn!(%error, "could not look for a tree")).ok().flatten()
}
