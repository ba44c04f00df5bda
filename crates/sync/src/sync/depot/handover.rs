//! A one-off sync between depots, which may be this one's last: it ends by saying what only this disk has.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use larch_core::replica::attachments::PurgeSums;
use larch_core::replica::custody::Inventory;
use larch_core::replica::{current, held};
use larch_history::CommitId;

use crate::exchange::receipt::{Naming, NotHeld, Question};
use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::tables::{BRANCHES, COMMITS};
use crate::{Error, Replica, Result, Unconfirmed};

const COMMITS_IN_A_QUESTION: usize = 4096;
/// Work that comes during a pass is handed over in another, but a program may go on saving for ever.
const MOST_PASSES: usize = 3;

/// What tells whether a depot has decided or learnt anything since.
#[derive(PartialEq)]
struct Decisions(usize, PurgeSums);

impl Decisions {
    fn of(depot: &Replica) -> Result<Decisions> {
        let session = depot.session()?;
        Ok(Decisions(depot.roster(&session)?.facts().count(), PurgeSums::read(&session)?))
    }
}

impl Depot {
    /// Gives the number of commits that cannot merge, and what this disk has at the end that the other depot lacks.
    pub(in crate::sync) async fn hand_over(&self, peer: &Arc<Peer>) -> Result<(usize, Unconfirmed)> {
        let is_served = || self.work(|node| node.replica.attachments().is_served());
        // A server may take work after the peer has answered, even if it stops before this ends.
        let (was_served, mut passes) = (is_served().await?, 0);
        loop {
            let decided = self.work(|node| Decisions::of(&node.replica)).await?;
            let stuck = Box::pin(self.sync_with(peer)).await?;
            let files = Box::pin(self.porter().sync_with(peer)).await?;
            let (answer, asked) = Box::pin(self.ask_what_it_lacks(peer)).await?;
            let is_served = was_served || is_served().await?;
            let lacks_history = peer.state().lacks_history;
            let left = self.work(move |node| -> Result<_> {
                let (depot, inventory) = (&node.replica, node.replica.inventory()?);
                // The peer names the first of what it has yet to take, and this disk may have only the rest.
                let counts = |id| Ok(u64::from(lacks_history || COMMITS.has(&inventory.session, id)?));
                Ok(Unconfirmed {
                    commits: answer.commits.iter().map(counts).sum::<Result<_>>()?,
                    is_depot_damaged: answer.is_damaged,
                    has_newer_saves: has_work_since(depot, &inventory, &asked)?
                        || files.attachments.count == 0 && depot.attachments().owes_sound_files()?,
                    decisions: u64::from(Decisions::of(depot)? != decided),
                    is_served,
                    attachments: files.attachments,
                    purges: files.purges,
                    obstacle: files.obstacle,
                    ..inventory.unconfirmed()?
                })
            });
            let left = left.await?;
            passes += 1;
            if is_served || passes == MOST_PASSES || !left.has_newer_saves && left.decisions == 0 {
                return Ok((stuck, left));
            }
            self.refresh().await?;
        }
    }

    /// Gives the answer, and what it covers.
    async fn ask_what_it_lacks(&self, peer: &Peer) -> Result<(NotHeld, Asked)> {
        for naming in [Naming::ById, Naming::FromOldest, Naming::InFull] {
            let asking = self.work(move |node| -> Result<_> {
                let session = node.replica.session()?;
                Ok((session, node.question(false, naming)?))
            });
            let (before, mut question) = asking.await?;
            question.commits.append(&mut question.carried);
            let Some(mut answer) = lacking_at(peer, &question).await? else { continue };
            let asked = Asked { before, commits: std::mem::take(&mut question.commits) };
            if !answer.commits.is_empty() {
                // They may have come during the sync.
                self.refresh().await?;
                self.round(peer).await?;
                let again = Question { mainline: None, commits: answer.commits.clone(), ..question };
                answer = lacking_at(peer, &again).await?.unwrap_or(answer);
            }
            return Ok((answer, asked));
        }
        Err(Error::Peer(format!("{} does not say which commits it lacks", peer.name())))
    }
}

/// A question covers the mainline from just `before` it, and these commits.
struct Asked {
    before: larch_store::Session,
    commits: BTreeSet<CommitId>,
}

/// Whether `depot` has saves or commits of its own that the question did not cover. A busy peer's keep coming.
fn has_work_since(depot: &Replica, now: &Inventory, asked: &Asked) -> Result<bool> {
    let session = &now.session;
    let (old, new) = (current(&asked.before)?.mainline.ledger, current(session)?.mainline.ledger);
    let mut own = Vec::new();
    for gained in new.gained_since(session, old) {
        let (id, summary) = gained?;
        own.extend((summary.author == depot.name()).then_some(id));
    }
    for id in now.unmerged_commits()?.difference(&asked.commits) {
        own.extend((held(session, *id)?.author() == depot.name()).then_some(*id));
    }
    let home = BRANCHES.get(session, &depot.default_branch().into())?;
    Ok(home.is_some_and(|it| it.has_saves()) || own.iter().any(|id| !asked.commits.contains(id)))
}

/// `None` if the peer never had the mainline that the question names.
async fn lacking_at(peer: &Peer, question: &Question) -> Result<Option<NotHeld>> {
    let (all, mut lacking) = (question.commits.iter().copied().collect_vec(), NotHeld::default());
    for some in
        all.chunks(COMMITS_IN_A_QUESTION).pad_using(1, |_| &[]).map(<[CommitId]>::to_vec).collect_vec()
    {
        let question =
            Question { commits: some.into_iter().collect(), carried: BTreeSet::new(), ..*question };
        let Some(found) = ask::<Option<NotHeld>>(&peer.caller, &Request::Lacking { question }).await? else {
            return Ok(None);
        };
        lacking.commits.extend(found.commits);
        lacking.is_damaged |= found.is_damaged;
    }
    Ok(Some(lacking))
}
