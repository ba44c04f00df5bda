//! Getting and checking the slice that a server has offered.

use std::collections::VecDeque;
use std::sync::Arc;

use larch_core::replica::coverage::DeviceStanding;
use larch_history::Version;
use larch_records::encoding::encode;
use larch_store::Session;

use super::Device;
use super::message::{Ask, Call, Load, Offer};
use super::resume::Download;
use crate::exchange::slices::{Homecoming, Returned};
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

/// A restored device asks for so many of its commits at once.
const TAKEN_BACK_AT_ONCE: usize = 32;

impl Device {
    pub(super) async fn may_take(
        &self,
        server: &Peer,
        standing: &Arc<DeviceStanding>,
        offer: &Offer,
    ) -> Result<bool> {
        Ok(server.is_depot()
            || offer.may_come_from_a_van(
                standing,
                &self.last_merged(standing, 1).await?,
                &self.view().roster,
            ))
    }

    /// False if another process has moved the device's mainline meanwhile.
    pub(super) async fn install(
        &self,
        server: &Peer,
        standing: &Arc<DeviceStanding>,
        ask: Ask,
        offer: Offer,
    ) -> Result<bool> {
        let from = standing.clone();
        let basing = self
            .work(move |_| offer.base(&from.session, from.mainline.version, &ask).map(|it| (it, ask, offer)));
        let (base, ask, mut offer) = basing.await?;
        let mut sessions = vec![standing.session.clone()];
        let is_large = offer.delta.as_ref().and_then(Load::parcel).is_some();
        if is_large {
            self.note_begun(server, &ask, Download::Delta(encode(&offer))).await;
        }
        let patched = match offer.delta.take() {
            Some(delta) => self.apply(server, standing.session.clone(), base, delta).await?,
            None => None,
        };
        if is_large {
            self.forget_begun().await;
        }
        let version = match patched.filter(|version| version.roots() == offer.roots) {
            Some(version) => version,
            None => {
                self.fetch_version(server, offer.roots, standing.seed.unwrap_or(base), &mut sessions).await?
            }
        };
        let (from, standing) = (server.certificate.role(), standing.clone());
        let installing = self.write(move |device| {
            let lists_later_work = !Homecoming::of(&standing, offer.entries.clone())?.lacking.is_empty();
            let arrival = offer.accept((&device.replica, &standing), from, &ask, version, Vec::new())?;
            arrival.install(&device.replica).map(|it| (it, lists_later_work)).inspect(|_| drop(sessions))
        });
        let (is_installed, lists_later_work) = installing.await?;
        if lists_later_work {
            Box::pin(self.take_back(server, &self.standing().await?)).await?;
        }
        Ok(is_installed)
    }

    /// Fetches the device's own commits that it lacks, since it was restored from before them. Each is kept as it comes.
    pub(super) async fn take_back(&self, server: &Peer, standing: &Arc<DeviceStanding>) -> Result<()> {
        let (from, role) = (standing.clone(), server.certificate.role());
        let mut homecoming = self.work(move |_| Homecoming::overdue(&from)).await?;
        let mut unasked = VecDeque::from_iter(homecoming.lacking.iter().copied());
        while !unasked.is_empty() {
            let commits = Vec::from_iter(unasked.iter().copied().take(TAKEN_BACK_AT_ONCE));
            let asked = commits.len();
            let given: Vec<Option<(Returned, Load)>> =
                Call::TakeBack { commits, after: homecoming.after }.to(server).await?;
            if !(1..=asked).contains(&given.len()) {
                return Err(Error::Malformed("answer: it is not about the commits asked for".into()));
            }
            unasked.drain(..given.len());
            for parcel in Vec::from_iter(given.iter().flatten().filter_map(|(_, change)| change.parcel())) {
                self.swarm.fetch(parcel, server.name()).await?;
            }
            let standing = standing.clone();
            let taking = self.write(move |device| {
                for (returned, change) in given.into_iter().flatten() {
                    let returned = returned.told_by(role);
                    change
                        .unpack(device, |it| homecoming.take((&device.replica, &standing), returned, it))?;
                }
                homecoming.store(&device.replica).map(|()| homecoming)
            });
            homecoming = taking.await?;
        }
        Ok(())
    }

    /// `None` if the delta cannot be had or decoded.
    async fn apply(
        &self,
        server: &Peer,
        session: Session,
        base: Version,
        delta: Load,
    ) -> Result<Option<Version>> {
        let applying = async {
            if let Some(parcel) = delta.parcel() {
                self.swarm.fetch(parcel, server.name()).await?;
            }
            self.work(move |device| delta.unpack(device, |reader| reader.apply_slice(&session, base))).await
        };
        match applying.await {
            Err(error @ (Error::Malformed(_) | Error::Delta(_) | Error::Transfer(_)))
                if !error.is_full_disk() =>
            {
                tracing::warn!(%error, "a slice's delta cannot be used, so trees are compared");
                Ok(None)
            }
            applied => applied.map(Some),
        }
    }
}
