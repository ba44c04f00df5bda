//! Keeping a mainline from a depot that could not have merged it.

use itertools::Itertools;
use larch_store::Session;

use crate::history::{Arrears, Ledger, Rules};
use crate::limits::limits;
use crate::replica::current;
use crate::sync::depot::Depot;
use crate::sync::link::message::{HEEDS_ARREARS, News, Notice, merging_by, tell};
use crate::sync::link::peer::Peer;
use crate::tables::COMMITS;
use crate::{Error, Result};

impl Depot {
    /// An older depot hears of no mainline while this one lacks history, and would take that for an empty one.
    pub(super) fn check_heeds_arrears(&self, peer: &Peer) -> Result<()> {
        if peer.is_depot() && !peer.can(HEEDS_ARREARS) && self.view().lacks_history {
            let name = self.replica.name();
            return Err(Error::Invalid(format!(
                "{name} is still taking its older history: use another depot, try again later, or upgrade Larch"
            )));
        }
        Ok(())
    }

    /// So it is offered the commits that its own `ledger` lacks, which `sessions` keep. Any depot is, as none says its age.
    pub(super) async fn offer_merged_beyond(
        &self,
        depot: &Peer,
        ledger: Ledger,
        sessions: Vec<Session>,
    ) -> Result<()> {
        let view = self.view();
        if !view.lacks_history || view.commits.saturating_sub(ledger.len()) >= limits().commits_left_for_later
        {
            return Ok(());
        }
        let listing = self.work(move |_| -> Result<Vec<_>> {
            let gained = current(&sessions[0])?.mainline.ledger.gained_since(&sessions[0], ledger);
            let if_here = |(id, _)| COMMITS.has(&sessions[0], &id).map(|is_here| is_here.then_some(id));
            gained.take(limits().offered_again).map(|it| it.and_then(if_here)).flatten_ok().collect()
        });
        let mut offers = listing.await?;
        self.announce(depot, &self.view());
        let mut told = depot.told.lock();
        offers.retain(|id| told.offers.insert(*id));
        if !offers.is_empty() {
            told.news_sent += 1;
            tell(&depot.caller, &Notice::News(Box::new(News { offers, ..News::default() })));
        }
        Ok(())
    }

    /// An older depot takes a mainline ready merged only as it is cloned. It looks for rules that it lacks only in
    /// its inbox, so it would replay that mainline's commits by the wrong rules, and part from the others for good.
    pub(in crate::sync) async fn check_may_clone(&self, peer: &Peer) -> Result<()> {
        let lacked =
            Rules::known().filter(|&tag| peer.is_depot() && !peer.can(&merging_by(tag))).collect_vec();
        if lacked.is_empty() {
            return Ok(());
        }
        let needed = self.work(move |node| -> Result<Option<u32>> {
            let session = node.replica.session()?;
            Arrears::refuse_any(&session)?;
            for tag in lacked.into_iter().sorted() {
                let named = COMMITS.all(&session).map_ok(|(_, it)| it.commit.rules);
                // While the fleet merges by field, such a commit may come before the clone ends.
                let all = [Ok(Rules::usual(node.replica.merges_fields()?))].into_iter().chain(named);
                if all.process_results(|mut all| all.any(|rules| rules.tags().contains(&tag)))? {
                    return Ok(Some(tag));
                }
            }
            Ok(None)
        });
        if let Some(number) = needed.await? {
            return Err(Error::Invalid(format!(
                "this fleet's commits merge by rule {number}, which the new depot's Larch lacks: upgrade it"
            )));
        }
        Ok(())
    }
}
