//! Getting and checking the slice that a server has offered.

use std::sync::Arc;

use larch_core::replica::coverage::DeviceStanding;
use larch_history::Version;
use larch_store::Session;

use super::Device;
use super::message::{Ask, Call, Load, Offer};
use crate::exchange::slices::{Homecoming, Returned};
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

impl Device {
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
        let patched = match offer.delta.take() {
            Some(delta) => self.apply(server, standing.session.clone(), base, delta).await?,
            None => None,
        };
        let version = match patched.filter(|version| version.roots() == offer.roots) {
            Some(version) => version,
            None => {
                self.fetch_version(server, offer.roots, standing.seed.unwrap_or(base), &mut sessions).await?
            }
        };
        let (from, entries) = (standing.clone(), offer.entries.clone());
        let homecoming = self.work(move |_| Homecoming::of(&from, entries)).await?;
        let returned = self.take_back(server, standing, homecoming).await?.commits;
        let (from, standing) = (server.certificate.role(), standing.clone());
        self.write(move |device| {
            let arrival = offer.accept((&device.replica, &standing), from, &ask, version, returned)?;
            arrival.install(&device.replica).inspect(|_| drop(sessions))
        })
        .await
    }

    /// Fetches the device's own commits that an earlier server could not give.
    pub(super) async fn take_back_overdue(&self, depot: &Peer, standing: &Arc<DeviceStanding>) -> Result<()> {
        let from = standing.clone();
        let overdue = self.work(move |_| Homecoming::overdue(&from)).await?;
        let (come, keeps_trees) = (self.take_back(depot, standing, overdue).await?, standing.clone());
        self.write(move |device| come.store(&device.replica).inspect(|()| drop(keeps_trees))).await
    }

    /// Fetches the device's own commits that it lacks, since it was restored from before them.
    async fn take_back(
        &self,
        server: &Peer,
        standing: &Arc<DeviceStanding>,
        mut homecoming: Homecoming,
    ) -> Result<Homecoming> {
        for commit in homecoming.lacking.clone() {
            let answer: Option<(Returned, Load)> =
                Call::TakeBack { commit, after: homecoming.after }.to(server).await?;
            let Some((returned, change)) = answer else { continue };
            if let Some(parcel) = change.parcel() {
                self.swarm.fetch(parcel, server.name()).await?;
            }
            let (standing, returned) = (standing.clone(), returned.told_by(server.certificate.role()));
            let taking = self.work(move |device| {
                let taken =
                    change.unpack(device, |it| homecoming.take((&device.replica, &standing), returned, it));
                taken.map(|()| homecoming)
            });
            homecoming = taking.await?;
        }
        Ok(homecoming)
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
