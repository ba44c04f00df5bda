//! Answering a peer that asks for a commit.

use std::collections::BTreeSet;
use std::convert::Infallible;

use itertools::Itertools;
use larch_store::Session;
use larch_transfer::Parcel;

use super::Node;
use super::message::{Cargo, Package};
use super::peer::Peer;
use super::view::View;
use crate::Result;
use crate::exchange::packing::{Base, is_tiny, restored_from};
use crate::history::{CommitId, HeldCommit};
use crate::replica::held;

/// A parcel up to this size comes with its commit, which saves two round trips. A cut resends it whole.
const LARGEST_INLINE: u64 = 32 << 10;

impl Node {
    pub(super) async fn package(
        &self,
        peer: &Peer,
        id: CommitId,
        whole: bool,
        again: bool,
    ) -> Result<Option<Package>> {
        let theirs = if whole { Vec::new() } else { self.mainlines_of(peer, id, again).await? };
        // What a depot asks for is nearly always encoded already, and its vans may be waiting for it.
        let _turn = self.coders.turn(0, || peer.is_depot()).await;
        let is_sought = peer.state().sought.contains(&id);
        self.work(move |node| {
            let session = node.replica.session_for_sending(|it| *it == id)?;
            let Some(held) = node.commit_to_give(&session, id, is_sought)? else { return Ok(None) };
            let cargo = if is_first_load(&held) || held.commit.bulk && whole {
                Cargo::Trees(held.change.roots())
            } else {
                let base = if whole { Base::Nothing } else { node.choose_base(&session, &held, &theirs)? };
                node.cargo(&session, &held, base)?
            };
            Ok(Some(Package::of(held, cargo)))
        })
        .await
    }

    /// Encodes a van's new commits before anyone asks, so that an upload starts as soon as a link is open.
    pub(super) async fn pack_ahead(&self) -> Infallible {
        let mut seen = BTreeSet::new();
        loop {
            let own = |view: &View| BTreeSet::from_iter(view.inbox_of(self.replica.name()));
            let waiting = self.until(None, |view| Some(own(view)).filter(|it| !it.is_subset(&seen))).await;
            for &id in waiting.difference(&seen) {
                let packing = self.work(move |node| -> Result<()> {
                    let session = node.replica.session()?;
                    let held = held(&session, id)?;
                    if !is_tiny(&session, &held) && !is_first_load(&held) {
                        let kept = Vec::from_iter(
                            restored_from(&session, &held)?.into_iter().chain([held.commit.mainline]),
                        );
                        node.pack_commit(&session, &held, node.choose_base(&session, &held, &kept)?)?;
                    }
                    Ok(())
                });
                // Whoever asks for the commit meets the same failure, and reports it.
                packing.await.inspect_err(|error| tracing::debug!(?id, %error, "cannot encode ahead")).ok();
            }
            seen = waiting;
        }
    }

    pub(super) fn cargo(&self, session: &Session, held: &HeldCommit, base: Base) -> Result<Cargo> {
        self.cargo_of(self.pack_commit(session, held, base)?, Some(base))
    }

    pub(super) fn cargo_of(&self, parcel: Parcel, base: Option<Base>) -> Result<Cargo> {
        if parcel.bytes > LARGEST_INLINE {
            return Ok(Cargo::Parcel { base, parcel });
        }
        Ok(Cargo::Blocks { base, blocks: self.shelf.blocks(parcel)?.try_collect()? })
    }
}

fn is_first_load(held: &HeldCommit) -> bool {
    held.commit.bulk && held.change.before.is_empty()
}

impl Package {
    pub fn of(HeldCommit { commit, signature, ledger, .. }: HeldCommit, cargo: Cargo) -> Package {
        Package { commit, signature, cargo, ledger_length: ledger.len() }
    }
}
