//! Answering a peer that asks for a commit.

use itertools::Itertools;
use larch_store::Session;
use larch_transfer::Parcel;

use super::Node;
use super::message::{Cargo, Package};
use super::peer::Peer;
use crate::Result;
use crate::exchange::parcels::Packed;
use crate::history::{CommitId, HeldCommit, tables};
use crate::replica::current;

/// A parcel up to this size comes with its commit, which saves two round trips. A cut resends it whole.
const LARGEST_INLINE: u64 = 32 << 10;

impl Node {
    pub(super) async fn package(&self, peer: &Peer, id: CommitId, whole: bool) -> Result<Option<Package>> {
        // What a depot asks for is nearly always encoded already, and its vans may be waiting for it.
        let _turn = self.coders.turn(0, || peer.is_depot()).await;
        // Depots keep the mainlines that they have passed. A van is likely to have only the one that it reported.
        let their_mainline = peer.state().mainline();
        let passed = if peer.is_depot() { peer.state().commits() } else { 0 };
        let is_sought = peer.state().sought.contains(&id);
        self.work(move |node| {
            let session = node.replica.session_for_sending(|it| *it == id)?;
            let Some(held) = tables::COMMITS.get(&session, &id)? else { return Ok(None) };
            // The merge that shared it may have been undone since it was offered. If it has only been barred
            // since, the peer is left to judge it.
            let is_shared = tables::INBOX.has(&session, &id)?
                || node.replica.is_barred(&session, id)?
                || current(&session)?.mainline.ledger.lists(&session, id)?;
            if !is_shared && !is_sought {
                return Ok(None);
            }
            let may_patch = !whole && (passed > held.ledger.len() || their_mainline == held.commit.mainline);
            let cargo = if held.commit.bulk {
                Cargo::Trees(held.change.roots())
            } else {
                node.cargo(&session, &held, may_patch)?
            };
            Ok(Some(Package { commit: held.commit, signature: held.signature, cargo }))
        })
        .await
    }

    pub(super) fn cargo(&self, session: &Session, held: &HeldCommit, may_patch: bool) -> Result<Cargo> {
        let Packed { is_patched, parcel, .. } = self.pack_commit(session, held, may_patch)?;
        self.cargo_of(parcel, is_patched)
    }

    pub(super) fn cargo_of(&self, parcel: Parcel, is_patched: bool) -> Result<Cargo> {
        if parcel.bytes > LARGEST_INLINE {
            return Ok(Cargo::Parcel { is_patched, parcel });
        }
        Ok(Cargo::Blocks { is_patched, blocks: self.shelf.blocks(parcel)?.try_collect()? })
    }
}
