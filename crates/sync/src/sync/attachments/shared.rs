//! Two depots confirm a whole page of the attachments that they share by one digest. Only a page that differs is listed.

use std::ops::RangeInclusive;

use larch_attachments::Id;
use larch_core::replica::attachments::{Holding, Place};
use larch_records::encoding::digest;
use larch_tree::Hash;

use super::Porter;
use super::answering::standings_here;
use super::message::{Call, PAGE, Standing};
use crate::Result;
use crate::sync::link::peer::Peer;

const DIGEST_OF: &str = "larch shared attachments";
/// A shorter page costs less to list than one more round trip would.
const FEWEST: usize = 16;
/// Bounds what one call can cost.
const MOST_PAGES: usize = 64;

impl Porter<'_> {
    /// Whether both depots have every file of the `page`, and each already knows that the other has.
    pub(super) async fn are_still_shared(self, depot: &Peer, page: &[(Id, Holding)]) -> Result<bool> {
        if page.len() < FEWEST {
            return Ok(false);
        }
        let (key, ids) = (depot.certificate.key(), Vec::from_iter(page.iter().map(|(id, _)| *id)));
        let namesakes = self.read(move |it| it.namesakes(key)).await?;
        if page.iter().any(|(_, holding)| !holding.depots.intersection(&namesakes).eq([&key])) {
            return Ok(false);
        }
        let (first, last) = (ids[0], ids[ids.len() - 1]);
        let theirs: Option<Hash> = Call::Shared { first, last }.to(depot).await?;
        let listed = digest(DIGEST_OF, &ids);
        Ok(theirs == Some(listed) && self.digest_of_shared(depot, first..=last).await? == Some(listed))
    }

    /// Of those in `range` whose files are here, and that `depot` is known to have. `None` if there are too many.
    pub(super) async fn digest_of_shared(
        self,
        depot: &Peer,
        range: RangeInclusive<Id>,
    ) -> Result<Option<Hash>> {
        depot.certificate.require_depot()?;
        let key = depot.certificate.key();
        self.write(move |it| {
            let (mut ids, mut after) = (vec![*range.start()], Some(*range.start()));
            for _ in 0..MOST_PAGES {
                let page = it.page(&Place::HELD, after, PAGE)?;
                after = page.last().map(|(id, _)| *id).filter(|id| id < range.end());
                ids.extend(page.into_iter().map(|(id, _)| id).filter(|id| range.contains(id)));
                if after.is_none() {
                    let is_shared =
                        |standing| matches!(standing, Standing::At(depots) if depots.contains(&key));
                    let mut standings = standings_here(it, &ids, None)?.into_iter();
                    ids.retain(|_| standings.next().is_some_and(is_shared));
                    return Ok(Some(digest(DIGEST_OF, &ids)));
                }
            }
            Ok(None)
        })
        .await
    }
}
