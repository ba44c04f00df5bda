//! Answering an admitted peer's requests.

use std::sync::Arc;

use bytes::Bytes;
use larch_core::replica::coverage::Screen;
use larch_core::replica::dates::inherited_dates::{arrivals_from, places_after};
use larch_core::replica::members::doubted::DoubtsPage;
use larch_history::packs::OldCommits;
use larch_records::encoding::encode;

use crate::exchange::calls::CallBatch;
use crate::exchange::no_delta::NoDelta;
use crate::exchange::route::{Holdings, MOST_HOLDINGS};
use crate::sync::Node;
use crate::sync::commits::receive::Form;
use crate::sync::depot::plan::plan_from;
use crate::sync::link::directions::Directions;
use crate::sync::link::message::Request;
use crate::sync::link::peer::Peer;
use crate::sync::role::Acting;
use crate::{Access, Coverage, Error, Result};

impl Node {
    pub(in crate::sync) async fn answer(&self, peer: &Peer, request: Request) -> Result<Bytes> {
        if self.slicing.is_device() {
            return Err(Error::Invalid("this is a device; ask a depot or a full van".into()));
        }
        Ok(match request {
            Request::DecodedCommit { id } => {
                let package = self.package(peer, id, Form::Decoded, false).await?;
                if package.is_none() {
                    self.withdraw_offer(peer, id).await?;
                }
                encode(&package)
            }
            Request::Commit { id, whole, again, as_trees, was_cut } => {
                let form = match (as_trees, whole, again) {
                    (true, ..) => Form::Trees,
                    (_, true, _) => Form::Whole,
                    (.., true) => Form::PatchedAgain,
                    _ => Form::Patched,
                };
                let package = self.package(peer, id, form, was_cut).await?;
                match (&package, self.acting()) {
                    (Some(package), Acting::Van(van)) => van.push_commit(peer, id, &package.cargo),
                    (Some(_), Acting::Depot(_)) => {}
                    (None, _) => self.withdraw_offer(peer, id).await?,
                }
                encode(&package)
            }
            Request::Run { order } => encode(&self.consign(peer, order).await?),
            Request::Offers => {
                self.offer_more(peer);
                encode(&())
            }
            Request::Holds { among } => encode(&self.work(|node| node.mainlines_held(among)).await?),
            Request::Lacking { question } => {
                peer.certificate.require_depot()?;
                Box::pin(self.ask_for_lost_history(peer)).await?;
                let is_damaged = Box::pin(self.stays_damaged_despite(peer)).await?;
                encode(&self.work(move |node| node.not_held(&question, is_damaged)).await?)
            }
            Request::Receipt { question, hops } => encode(&match self.acting() {
                Acting::Van(van) => van.relay_question(question, hops).await,
                Acting::Depot(depot) => Some(depot.receipt(peer, question).await?),
            }),
            Request::Safekeep { id, around } => {
                encode(&self.package_for_safekeeping(peer, id, around).await?)
            }
            Request::Route { from, arrived, own_work, room, mut failed, neighbours } => {
                let starts = from.into_iter().take(MOST_HOLDINGS).collect();
                let arrived = arrived.into_iter().take(MOST_HOLDINGS).collect();
                failed.truncate(MOST_HOLDINGS);
                let commits = peer.state().head.map_or(0, |head| head.claim.commits);
                let holdings =
                    Arc::new(Holdings { starts, commits, arrived, own_work, room, failed, neighbours });
                encode(&match self.acting() {
                    Acting::Van(van) => {
                        Directions::along(van.stored_route_for(&holdings).await?, &holdings, NoDelta::NoDepot)
                    }
                    Acting::Depot(depot) => depot.directions(peer, holdings).await?,
                })
            }
            Request::Plan { from } => {
                peer.certificate.require_depot()?;
                encode(&self.work(move |node| plan_from(&node.replica.session()?, from)).await?)
            }
            Request::Ledger { root } => {
                peer.certificate.require_depot()?;
                let mut finding = self.searching(move |search| search.finding(root)).await?;
                // Its original has gone on since the copy was made, and may have the ledger by now.
                finding.is_covered |= self.is_passing_copy.load(std::sync::atomic::Ordering::Relaxed);
                encode(&finding)
            }
            Request::KeepPast { mainlines } => {
                peer.certificate.require_depot()?;
                encode(&Box::pin(self.keep_past(peer, mainlines)).await?)
            }
            Request::KeepLedgers { roots } => {
                peer.certificate.require_depot()?;
                encode(&Box::pin(self.keep_ledgers(peer, roots)).await?)
            }
            Request::Indexes => {
                peer.certificate.require_depot()?;
                encode(
                    &self
                        .work(|node| crate::exchange::indexes::Indexes::read(&node.replica.session()?))
                        .await?,
                )
            }
            Request::OldCommits { after, through } => {
                peer.certificate.require_depot()?;
                let gather = move |node: &Node| {
                    OldCommits::gather(&node.replica.session()?, after, through)?.to_bytes()
                };
                let _turn = self.coders.turn(0, || false).await;
                encode(&self.work(gather).await?)
            }
            Request::Deleted { wanted } => {
                Access::require_readable(&peer.certificate, &Coverage::all())?;
                let _turn = self.coders.turn(0, || false).await;
                encode(&self.work(move |node| wanted.answer(&node.replica.session()?)).await?)
            }
            Request::Arrivals { first } => {
                peer.certificate.require_depot()?;
                let heir = peer.certificate.key();
                encode(&self.work(move |node| arrivals_from(&node.replica, heir, first)).await?)
            }
            Request::Places { after } => {
                peer.certificate.require_depot()?;
                encode(&self.work(move |node| places_after(&node.replica.session()?, after)).await?)
            }
            Request::Doubts { after } => {
                peer.certificate.require_depot()?;
                encode(&self.work(move |node| DoubtsPage::after(&node.replica.session()?, &after)).await?)
            }
            Request::Calls { known } => {
                peer.certificate.require_depot()?;
                peer.state().calls.by_peer = Some(known.clone());
                encode(&self.work(move |node| CallBatch::after(&node.replica, &known)).await?)
            }
            Request::FarDepots => {
                peer.certificate.require_depot()?;
                encode(&self.far_depots())
            }
            Request::Outline => {
                peer.certificate.require_depot()?;
                encode(&super::newcomers::outline_of(&self.view().roster))
            }
            Request::Delays => {
                peer.certificate.require_depot()?;
                encode(&self.worst_delays())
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
                let screen = Screen::of(&peer.certificate);
                encode(&self.work(move |node| node.history_page(&screen, &key, after)).await?)
            }
            Request::Write { id, key, part } => {
                let _turn = self.coders.turn(0, || false).await;
                let screen = Screen::of(&peer.certificate);
                encode(&self.work(move |node| node.part_of_write(&screen, id, key, part)).await?)
            }
            Request::Settle => {
                let settled = match self.acting() {
                    Acting::Van(van) => van.settle(peer).await,
                    Acting::Depot(depot) => depot.settle_a_sync(peer).await.map(|(settled, _)| settled),
                };
                encode(&match settled {
                    Err(Error::Refused(refusal)) => Err(refusal),
                    settled => Ok(settled?),
                })
            }
            Request::Join { .. } => return Err(Error::Malformed("request: a member asked to join".into())),
        })
    }
}
