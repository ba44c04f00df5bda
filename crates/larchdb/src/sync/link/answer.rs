//! Answering an admitted peer's requests.

use bytes::Bytes;

use crate::encoding::encode;
use crate::exchange::route::{Holdings, MOST_HOLDINGS};
use crate::sync::Node;
use crate::sync::commits::receive::Form;
use crate::sync::link::message::Request;
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

impl Node {
    pub(in crate::sync) async fn answer(&self, peer: &Peer, request: Request) -> Result<Bytes> {
        Ok(match request {
            Request::Commit { id, whole, again, as_trees, was_cut } => {
                let form = match (as_trees, whole, again) {
                    (true, ..) => Form::Trees,
                    (_, true, _) => Form::Whole,
                    (.., true) => Form::PatchedAgain,
                    _ => Form::Patched,
                };
                let package = self.package(peer, id, form, was_cut).await?;
                match &package {
                    Some(package) => self.push_commit(peer, id, &package.cargo),
                    None => self.withdraw_offer(peer, id).await?,
                }
                encode(&package)
            }
            Request::Holds { among } => encode(&self.work(|node| node.mainlines_held(among)).await?),
            Request::Receipt { question, hops } => encode(&self.receipt(peer, question, hops).await?),
            Request::Safekeep { id, around } => {
                encode(&self.package_for_safekeeping(peer, id, around).await?)
            }
            Request::Route { from, arrived, own_work, room, mut failed } => {
                self.check_may_clone(peer).await?;
                let starts = from.into_iter().take(MOST_HOLDINGS).collect();
                let arrived = arrived.into_iter().take(MOST_HOLDINGS).collect();
                failed.truncate(MOST_HOLDINGS);
                encode(&self.directions(peer, Holdings { starts, arrived, own_work, room, failed }).await?)
            }
            Request::Plan { from } => {
                peer.certificate.require_depot()?;
                encode(&self.work(move |node| node.plan_from(from)).await?)
            }
            Request::Roots { is_for_ledger } => {
                let name = peer.name().to_owned();
                let lending = self.work(move |node| -> Result<_> {
                    let (head, roots) = node.lend_head(is_for_ledger)?;
                    if !is_for_ledger {
                        node.trees.keep_for(&name, &roots, node.replica.now())?;
                    }
                    Ok((head, roots))
                });
                encode(&lending.await?)
            }
            Request::History { key, after } => {
                let _turn = self.coders.turn(0, || false).await;
                encode(&self.work(move |node| node.history_page(&key, after)).await?)
            }
            Request::Write { id, key, part } => {
                let _turn = self.coders.turn(0, || false).await;
                encode(&self.work(move |node| node.part_of_write(id, key, part)).await?)
            }
            Request::Settle => {
                // A clone whose seed has this very mainline asks for no route, and has no head to announce.
                if peer.state().head.is_none() {
                    self.check_may_clone(peer).await?;
                }
                encode(&match self.settle(peer).await {
                    Err(Error::Refused(refusal)) => Err(refusal),
                    settled => Ok(settled?.0),
                })
            }
            Request::Join { .. } => return Err(Error::Malformed("request: a member asked to join".into())),
        })
    }
}
