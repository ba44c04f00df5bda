//! Signing receipts for vans that wait to be switched off.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::Result;
use crate::exchange::receipt::{Finding, Question, Receipt};
use crate::sync::depot::Depot;
use crate::sync::link::peer::Peer;
use crate::sync::view::View;

/// How long a depot holds a question while its commits may still arrive, so that a long upload costs few questions.
const HELD_FOR: Duration = Duration::from_secs(10);

impl Depot {
    pub(in crate::sync) async fn receipt(&self, peer: &Peer, question: Question) -> Result<Receipt> {
        let question = Arc::new(question);
        let finding = self.look_into(peer, &question).await?;
        let is_damaged = Box::pin(self.stays_damaged_despite(peer)).await?;
        self.work(move |node| node.sign_receipt(&question, finding, is_damaged)).await
    }

    async fn look_into(&self, peer: &Peer, question: &Arc<Question>) -> Result<Finding> {
        let deadline = Instant::now() + HELD_FOR;
        let has_all_history = self.work(|node| node.replica.inventory()?.has_all_history()).await?;
        loop {
            let (asked, before, sequence) = (question.clone(), self.view().mainline, self.view().sequence);
            let Some(lacking) = self.work(move |node| node.lacking(&asked)).await? else {
                return Ok(Finding::UnknownMainline);
            };
            if lacking.is_empty() {
                break;
            }
            let may_have_all = |view: &View| {
                (view.mainline != before
                    || !has_all_history && view.sequence != sequence
                    || lacking.iter().all(|id| view.inbox.contains_key(id)))
                .then_some(())
            };
            if Instant::now() >= deadline
                || timeout_at(deadline, self.until(None, may_have_all)).await.is_err()
            {
                return Ok(Finding::Lacks);
            }
        }
        if question.wants_newest && !self.settle(peer).await?.1 {
            // The van asks again. Mainline is not the newest while saves here are left out of it.
            return Ok(Finding::Lacks);
        }
        let view = self.view();
        let (mainline, commits) =
            view.head.map_or((view.mainline, view.commits), |head| (head.claim.to, head.claim.commits));
        Ok(if has_all_history {
            Finding::HasAll { mainline, commits }
        } else {
            Finding::HasAllListed { mainline, commits }
        })
    }
}
