//! Bringing two replicas' purges level. One end does it for both.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_attachments::{Id, Purge};
use larch_core::replica::attachments::PurgeSums;

use super::Porter;
use super::message::{Call, MOST_HOPS, PAGE, Standing};
use crate::sync::link::message::AttachmentStock;
use crate::sync::link::peer::Peer;
use crate::sync::view::View;
use crate::{Attachments, Result};

fn to_tell(attachments: Attachments, ids: impl Iterator<Item = Id>) -> Result<Vec<Purge>> {
    let session = attachments.0.session()?;
    ids.take(PAGE).map(|id| attachments.purge_to_tell(&session, id)).flatten_ok().collect()
}

impl Porter<'_> {
    /// An end that knows of no purge leaves this to the other.
    pub(super) async fn keep_purges_level(self, peer: &Peer) -> Result<()> {
        let depots_in = |view: &View| view.roster.depots().map(|it| it.key()).collect_vec();
        let (mut told, mut depots) = (0, depots_in(&self.0.view()));
        loop {
            // A depot that leaves takes the force of its signatures with it.
            let has_changed = |view: &View| Some(depots_in(view)).filter(|now| *now != depots);
            tokio::select! { biased;
                now = self.0.until_purges_differ(told) => told = now,
                now = self.0.until(None, has_changed), if told > 0 && !self.0.replica.is_depot() => depots = now,
            }
            self.level_purges(peer).await?;
        }
    }

    /// Says how many the peer has not taken.
    pub(in crate::sync) async fn level_purges_if_any(self, peer: &Peer) -> Result<u64> {
        let has_any = peer.profile.attachments != AttachmentStock::Empty
            || self.0.view().attachments != Default::default();
        if has_any { self.level_purges(peer).await } else { Ok(0) }
    }

    async fn level_purges(self, peer: &Peer) -> Result<u64> {
        let mut refused = 0;
        let theirs: PurgeSums = Call::PurgeSums.to(peer).await?;
        let ours =
            self.write(|it| it.recall_purges().and_then(|()| PurgeSums::read(&it.0.session()?))).await?;
        for group in ours.groups_unlike(&theirs) {
            let ids = BTreeSet::from_iter(self.read(move |it| it.purged_in(&it.0.session()?, group)).await?);
            let mut after = None;
            let lacked = loop {
                let (purges, lacked): (Vec<Purge>, Vec<Id>) =
                    Call::Purged { group, ids: ids.clone(), after }.to(peer).await?;
                let last =
                    purges.last().map(|it| it.id).filter(|&last| purges.len() == PAGE && Some(last) > after);
                self.write(|it| it.hear_purges(purges)).await?;
                after = last;
                if after.is_none() {
                    break lacked;
                }
            };
            for some in lacked.chunks(PAGE).map(Vec::from).collect_vec() {
                let purges = self.read(|it| to_tell(it, some.into_iter())).await?;
                Call::Purge { purges }.to::<()>(peer).await?;
            }
            if !lacked.is_empty() && self.are_depots(peer) {
                let (_, lacked): (Vec<Purge>, Vec<Id>) =
                    Call::Purged { group, ids, after: None }.to(peer).await?;
                refused += lacked.len() as u64;
            }
        }
        self.settle_doubtful_purges(peer).await.map(|()| refused)
    }

    /// A depot that knows such a purge signs it again. If it keeps the attachment, the purge may have been a thief's.
    async fn settle_doubtful_purges(self, peer: &Peer) -> Result<()> {
        let doubtful =
            if peer.is_device() { Vec::new() } else { self.read(|it| it.doubtful_purges()).await? };
        for ids in doubtful.chunks(PAGE).map(Vec::from).collect_vec() {
            let (mut purges, mut kept) = (Vec::new(), BTreeSet::new());
            for (id, standing) in self.ask_standing(peer, ids, MOST_HOPS, false).await?.unwrap_or_default() {
                match standing {
                    Standing::Purged(purge) => purges.push(*purge),
                    Standing::NotInReach => {}
                    Standing::At(depots) => kept.extend((!depots.is_empty()).then_some(id)),
                }
            }
            let dismissed = match peer.is_depot() && peer.profile.attachments == AttachmentStock::Owes {
                true => Call::Dismissed { ids: kept.iter().copied().collect() }.to(peer).await?,
                false => BTreeSet::new(),
            };
            self.write(move |it| {
                it.hear_purges(purges).and_then(|()| it.forget_void_purges(&kept, &dismissed))
            })
            .await?;
        }
        Ok(())
    }

    pub(super) async fn compare_purges(
        self,
        group: u8,
        theirs: BTreeSet<Id>,
        after: Option<Id>,
    ) -> Result<(Vec<Purge>, Vec<Id>)> {
        self.read(move |it| {
            let ours = BTreeSet::from_iter(it.purged_in(&it.0.session()?, group)?);
            let news = ours.difference(&theirs).copied().filter(|&id| Some(id) > after);
            Ok((to_tell(it, news)?, theirs.difference(&ours).copied().collect()))
        })
        .await
    }
}
