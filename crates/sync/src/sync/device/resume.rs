//! Finishing a download that was cut. A newer slice would come as another parcel, which would start from nothing.

use std::sync::Arc;

use bytes::Bytes;
use larch_core::replica::coverage::DeviceStanding;
use larch_records::encoding::decode;
use larch_store::Batch;
use larch_transfer::Parcel;
use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};

use super::Device;
use super::message::{Answer, Ask, Call, Held, Load, Offer};
use crate::sync::link::peer::Peer;
use crate::tables::{BEGUN_SLICE, plain_record};
use crate::{Error, Result};

plain_record!(Begun);

/// It has the key of the server that made the offer. A van's offer is unproven so far, and must not pass for a depot's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Begun(PublicKey, Ask, Download);

#[derive(Clone, Serialize, Deserialize)]
pub enum Download {
    /// That of this encoded [`Offer`].
    Delta(Bytes),
    /// An [`Answer::Long`].
    Answer(Parcel),
}

impl Device {
    /// Takes the slice whose download was cut, if that still fits, and `server` offered it and still has it. Says whether there was one.
    pub(super) async fn finish_begun(&self, server: &Peer, standing: &Arc<DeviceStanding>) -> Result<bool> {
        let from = standing.clone();
        let Some(Begun(offerer, ask, download)) =
            self.work(move |_| BEGUN_SLICE.get(&from.session, &())).await?
        else {
            return Ok(false);
        };
        let (parcel, answer) = match download {
            Download::Answer(parcel) => (Some(parcel), None),
            Download::Delta(offer) => {
                let offer: Box<Offer> = decode(&offer)?;
                (
                    offer.delta.as_ref().and_then(Load::parcel),
                    Some(Answer::Newer { offer, lacks_saves: false }),
                )
            }
        };
        let fits = offerer == server.certificate.key()
            && ask.held == Held::of(standing)
            && ask.keys() == standing.needed;
        let mut is_taken = false;
        if let Some(parcel) = parcel.filter(|_| fits)
            && (Call::HasParcel { parcel }).to(server).await?
        {
            let answer = match answer {
                Some(answer) => answer,
                None => self.fetch_answer(server, &ask, parcel).await?,
            };
            (is_taken, _) = self.take_answer(server, standing, ask, answer).await?;
        }
        if !is_taken {
            self.forget_begun().await;
        }
        Ok(is_taken)
    }

    /// Fetches a [long](Answer::Long) answer to `ask`.
    pub(super) async fn fetch_answer(&self, server: &Peer, ask: &Ask, parcel: Parcel) -> Result<Answer> {
        self.note_begun(server, ask, Download::Answer(parcel)).await;
        self.swarm.fetch(parcel, server.name()).await?;
        self.forget_begun().await;
        self.work(move |device| Answer::read_long(device, parcel)).await
    }

    pub(super) async fn note_begun(&self, server: &Peer, ask: &Ask, download: Download) {
        self.store_begun(Some(Begun(server.certificate.key(), ask.clone(), download))).await
    }

    pub(super) async fn forget_begun(&self) {
        self.store_begun(None).await
    }

    /// Without the note a cut only costs more bytes, so a full disk fails nothing here.
    async fn store_begun(&self, begun: Option<Begun>) {
        let storing = self.work(move |device| {
            let (session, mut batch) = (device.replica.session()?, Batch::default());
            match begun {
                Some(begun) => BEGUN_SLICE.set(&mut batch, &(), &begun),
                None => BEGUN_SLICE.remove(&mut batch, &()),
            }
            Ok::<_, Error>(session.commit(batch)?)
        });
        _ = storing.await.inspect_err(|error| tracing::debug!(%error, "cannot note a slice's download"));
    }
}
