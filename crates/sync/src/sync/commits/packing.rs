//! Answering a peer that asks for a commit.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::{CommitId, HeldCommit};
use larch_transfer::Parcel;
use larch_trust::PublicKey;
use tracing_mutex::parkinglot::Mutex;

use crate::Result;
use crate::exchange::packing::{Base, is_worth_decoding_for_others};
use crate::sync::Node;
use crate::sync::commits::receive::Form;
use crate::sync::link::message::{Cargo, Package};
use crate::sync::link::peer::Peer;

/// A parcel up to this size comes with its commit, which saves two round trips. A cut resends it whole.
const LARGEST_INLINE: u64 = 32 << 10;
/// Once that may have happened, only one this small does.
const LARGEST_INLINE_AGAIN: u64 = 1 << 10;
const MOST_REMEMBERED: usize = 1 << 16;

/// The commits that have lately been asked for, of a peer or by it. Either end may be the one that outlives a cut.
#[derive(Default)]
pub struct Requests(Mutex<BTreeSet<(PublicKey, CommitId)>>);

impl Requests {
    /// Notes a request, and says whether it was made before.
    pub fn is_repeated(&self, peer: &Peer, id: CommitId) -> bool {
        let mut all = self.0.lock();
        if all.len() >= MOST_REMEMBERED {
            all.clear();
        }
        !all.insert((peer.certificate.key(), id))
    }
}

impl Node {
    pub(in crate::sync) async fn package(
        &self,
        peer: &Peer,
        id: CommitId,
        form: Form,
        was_cut: bool,
    ) -> Result<Option<Package>> {
        let is_patched = matches!(form, Form::Decoded | Form::Patched | Form::PatchedAgain);
        let theirs = if is_patched {
            self.mainlines_of(peer, id, form == Form::PatchedAgain).await?
        } else {
            Vec::new()
        };
        let is_repeated = self.requests.is_repeated(peer, id) || was_cut;
        // This sync would not wait for the answer, and `undo` could then not be sure that the commit was refused.
        if is_repeated && peer.state().has_refused_this_sync {
            return std::future::pending().await;
        }
        let _alone = if form == Form::Decoded { Some(self.packings.turn(id).await) } else { None };
        // What a depot asks for is nearly always encoded already, and its vans may be waiting for it.
        let _turn = self.coders.turn(0, || peer.is_depot()).await;
        let is_sought = peer.state().sought.contains(&id);
        let (name, largest_inline) =
            (peer.name().to_owned(), if is_repeated { LARGEST_INLINE_AGAIN } else { LARGEST_INLINE });
        self.work(move |node| {
            let session =
                node.replica.despite_full_disk(|| node.replica.session_for_sending(|it| *it == id))?;
            let Some(held) = node.commit_to_give(&session, id, is_sought)? else { return Ok(None) };
            let encode = || {
                let base = if form == Form::Decoded && is_worth_decoding_for_others(&session, &held) {
                    Base::Decoded
                } else if is_patched {
                    node.base_for_peer(&session, &held, &name, &theirs)?
                } else {
                    Base::Nothing
                };
                let parcel = node.pack_commit(&session, &held, base)?;
                if parcel.bytes <= largest_inline {
                    return node.cargo_of(parcel, Some(base));
                }
                node.note_upload(&session, id, &name, base)?;
                Ok(Cargo::Parcel { base: Some(base), parcel })
            };
            let as_trees = || {
                node.lent_commits.lend(&held);
                Cargo::Trees {
                    change: held.change.roots(),
                    saves: held.saves.trees().map(|tree| tree.hash()),
                }
            };
            let cargo = if is_first_load(&held) || held.commit.bulk && !is_patched || form == Form::Trees {
                as_trees()
            } else {
                match node.replica.despite_full_disk(encode) {
                    // Trees are sent straight from the store, with no room and no encoder of changes.
                    Err(error) if !error.is_on_this_disk() && !error.is_failing_disk() => {
                        tracing::debug!(?id, %error, "a commit cannot be packed, so it goes as trees");
                        as_trees()
                    }
                    encoded => encoded?,
                }
            };
            Ok(Some(Package::of(held, cargo)))
        })
        .await
    }

    /// A merge that was undone may be made again, and its commits are then offered afresh.
    pub(in crate::sync) async fn withdraw_offer(&self, peer: &Peer, id: CommitId) -> Result<()> {
        self.refresh().await?;
        peer.told.lock().offer_again(id);
        peer.changed.notify_waiters();
        Ok(())
    }

    pub(in crate::sync) fn cargo_of(&self, parcel: Parcel, base: Option<Base>) -> Result<Cargo> {
        if parcel.bytes > LARGEST_INLINE {
            return Ok(Cargo::Parcel { base, parcel });
        }
        Ok(Cargo::Blocks { base, blocks: self.shelf.blocks(parcel)?.try_collect()? })
    }
}

pub fn is_first_load(held: &HeldCommit) -> bool {
    held.commit.bulk && held.change.before.is_empty()
}

impl Package {
    pub fn of(HeldCommit { commit, signature, ledger, .. }: HeldCommit, cargo: Cargo) -> Package {
        Package { commit, signature, cargo, ledger_length: ledger.len() }
    }
}
