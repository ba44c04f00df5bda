//! A parcel's first pieces, sent along with the message that names it. That saves the round trip of asking.

use std::collections::BTreeMap;

use bytes::Bytes;
use tokio::sync::oneshot;

use super::Parcel;
use super::message::Request;

/// The root of the manifest and the piece after it. TCP sends no more in the first round trip of an idle link.
pub const PUSHED: [u32; 2] = [0, 1];

/// Whether a request is for a later piece than those.
pub fn is_past_the_start(request: &[u8]) -> bool {
    Request::with_skip(request).is_some_and(|(it, _)| !PUSHED.contains(&it.piece))
}

/// What one peer has last pushed, or is about to. Each piece stands in for the answer to one request.
#[derive(Default)]
pub struct Pushed {
    coming: BTreeMap<(Parcel, u32), oneshot::Sender<Bytes>>,
    unclaimed: BTreeMap<(Parcel, u32), oneshot::Receiver<Bytes>>,
}

impl Pushed {
    pub fn of(parcel: Parcel) -> Pushed {
        let ends = PUSHED.map(|piece| {
            let (sender, receiver) = oneshot::channel();
            (((parcel, piece), sender), ((parcel, piece), receiver))
        });
        let (coming, unclaimed) = ends.into_iter().unzip();
        Pushed { coming, unclaimed }
    }

    /// With no bytes the piece is asked for in the usual way.
    pub fn arrive(&mut self, parcel: Parcel, piece: u32, bytes: Option<Bytes>) {
        if let Some((waiting, bytes)) = self.coming.remove(&(parcel, piece)).zip(bytes) {
            _ = waiting.send(bytes);
        }
    }

    pub fn has(&self, parcel: Parcel, piece: u32) -> bool {
        self.unclaimed.contains_key(&(parcel, piece))
    }

    pub fn claim(&mut self, parcel: Parcel, piece: u32) -> Option<oneshot::Receiver<Bytes>> {
        self.unclaimed.remove(&(parcel, piece))
    }
}
