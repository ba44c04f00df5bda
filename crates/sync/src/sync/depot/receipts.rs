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
        self.work(move |node| node.sign_receipt(&question, finding)).await
    }

    async fn look_into(&self, peer: &Peer, question: &Arc<Question>) -> Result<Finding> {
        let (deadline, lacks_history) = (Instant::now() + HELD_FOR, self.view().lacks_history);
        loop {
            let (asked, before) = (question.clone(), self.view().mainline);
            let Some(lacking) = self.work(move |node| node.lacking(&asked)).await? else {
                return Ok(Finding::UnknownMainline);
            };
            if lacking.is_empty() {
                break;
            }
            let may_have_all = |view: &View| {
                (view.mainline != before || lacking.iter().all(|id| view.inbox.contains_key(id)))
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
        Ok(if lacks_history && question.mainline.is_some() {
            Finding::HasAllListed { mainline, commits }
        } else {
            Finding::HasAll { mainline, commits }
        })
    }
}
