//! Asking another depot, at the end of a one-off sync, whether it has every commit that this one holds.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::CommitId;

use crate::Result;
use crate::exchange::receipt::{Naming, Question};
use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;

const COMMITS_IN_A_QUESTION: usize = 4096;

impl Depot {
    /// How many of this depot's commits `peer` lacks.
    pub(in crate::sync) async fn count_unconfirmed(&self, peer: &Peer) -> Result<u64> {
        let view = self.view();
        for naming in [Naming::ById, Naming::FromOldest, Naming::InFull] {
            let mut question = self.work(move |node| node.question(false, naming)).await?;
            question.commits.extend(view.inbox.keys().chain(&view.barred));
            let Some(commits) = lacking_at(peer, &question).await? else { continue };
            if commits.is_empty() {
                return Ok(0);
            }
            // They may have come during the sync.
            self.round(peer).await?;
            let again =
                lacking_at(peer, &Question { mainline: None, commits: commits.clone(), ..question }).await?;
            return Ok(again.unwrap_or(commits).len() as u64);
        }
        Err(crate::Error::Peer(format!("{} does not say which commits it lacks", peer.name())))
    }
}

/// `None` if the peer never had the mainline that the question names.
async fn lacking_at(peer: &Peer, question: &Question) -> Result<Option<BTreeSet<CommitId>>> {
    let (all, mut lacking) = (question.commits.iter().copied().collect_vec(), BTreeSet::new());
    for some in
        all.chunks(COMMITS_IN_A_QUESTION).pad_using(1, |_| &[]).map(<[CommitId]>::to_vec).collect_vec()
    {
        let question = Question { commits: some.into_iter().collect(), ..*question };
        let Some(found) = ask::<Option<Vec<CommitId>>>(&peer.caller, &Request::Lacking { question }).await?
        else {
            return Ok(None);
        };
        lacking.extend(found);
    }
    Ok(Some(lacking))
}
