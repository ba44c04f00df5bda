//! Starting a van's uploads early.

use std::collections::BTreeSet;
use std::convert::Infallible;

use larch_core::replica::held;
use larch_history::CommitId;

use crate::Result;
use crate::exchange::packing::restored_from;
use crate::exchange::runs::Small;
use crate::sync::commits::packing::is_first_load;
use crate::sync::link::message::Cargo;
use crate::sync::link::peer::Peer;
use crate::sync::van::Van;
use crate::sync::view::View;

impl Van {
    /// Encodes a van's new large commits before anyone asks, so that an upload starts as soon as a link is open.
    pub(in crate::sync) async fn pack_ahead(&self) -> Infallible {
        let mut seen = BTreeSet::new();
        loop {
            let own = |view: &View| BTreeSet::from_iter(view.own.iter().copied());
            let waiting = self.until(None, |view| Some(own(view)).filter(|it| !it.is_subset(&seen))).await;
            for &id in waiting.difference(&seen) {
                let packing = self.work(move |node| -> Result<()> {
                    let session = node.replica.session()?;
                    let held = held(&session, id)?;
                    if Small::read(&session, &held)?.is_none() && !is_first_load(&held) {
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

    pub(in crate::sync) fn note_earlier_uploads(&self, peer: &Peer) {
        peer.state().taker.maybe_begun = self.view().inbox.keys().copied().collect();
    }

    /// Sends a parcel's first pieces along with the answer that names it, if the peer is sure to lack them.
    pub(in crate::sync) fn push_commit(&self, peer: &Peer, id: CommitId, cargo: &Cargo) {
        if let Cargo::Parcel { parcel, .. } = *cargo
            && self.view().inbox.contains_key(&id)
            && peer.state().taker.maybe_begun.insert(id)
        {
            self.swarm.push(&peer.caller, parcel);
        }
    }
}
