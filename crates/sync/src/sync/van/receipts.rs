//! Getting a depot's receipt for those who wait, directly or through other vans.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use larch_history::{CommitId, MainlineId};
use tokio::time::{sleep, timeout};

use crate::exchange::receipt::{Answer, Finding, Naming, Question, Receipt};
use crate::sync::link::message::{Request, ask};
use crate::sync::link::offering::FIRST_PAGE;
use crate::sync::link::peer::{Peer, UNREACHED};
use crate::sync::van::Van;
use crate::sync::view::View;
use crate::sync::waiting::patience::Awaited;
use crate::{Goal, Result};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
const SPELLS_OF_WORK: u32 = 3;

impl Van {
    /// A ticket stays open after its waiter has given up. So while nothing changes, questions grow ever rarer.
    pub(in crate::sync) async fn confirm_for_waiters(&self, goal: Goal) -> Result<()> {
        let standing = |view: &View| {
            let peers =
                self.upstream().into_iter().map(|peer| (peer.caller.clone(), peer.state().mainline()));
            (view.sequence, Vec::from_iter(peers))
        };
        let (mut pause, mut before) = (ASK_AGAIN_AFTER, standing(&self.view()));
        while !self.try_to_confirm(goal).await? {
            sleep(ASK_AGAIN_AFTER).await;
            let news = self.until(None, |view| Some(standing(view)).filter(|now| *now != before));
            match timeout(pause, news).await {
                Ok(now) => (pause, before) = (ASK_AGAIN_AFTER, now),
                Err(_) => pause = LONGEST_PAUSE.min(pause * 4),
            }
        }
        Ok(())
    }

    /// Makes one attempt to close the newest ticket for `goal`.
    async fn try_to_confirm(&self, goal: Goal) -> Result<bool> {
        let turn = self.until(None, |view| view.tickets.open(goal)).await;
        let lot = (self.replica.environment().random)()[0];
        let mut first_heard = None;
        let ready = self.until(None, |view| {
            let peer = self.way_to_depot(lot).filter(|_| !view.has_saves())?;
            // Asking for the newest hurries a depot's merging, so a van first takes all that it knows of.
            let is_ready = match goal {
                // A question lists the unmerged commits, so a long one would keep them off a link that drops.
                Goal::Delivered => view.own.len() <= FIRST_PAGE || !has_yet_to_take(&peer, &view.own),
                Goal::Current => {
                    view.due_to_merge(self.replica.name()).is_none()
                        && has_caught_up(&peer, view, &mut first_heard)
                }
            };
            is_ready.then(|| (view.tickets.open(goal).unwrap_or(turn), peer))
        });
        let (ticket, peer) = tokio::select! { biased;
            ready = ready => ready,
            peer = self.until_crew_keeps_working(lot) => {
                let ticket = self.view().tickets.open(goal).unwrap_or(turn);
                self.update_branch(true).await?;
                (ticket, peer)
            }
        };
        // A peer may never answer, so it gives way to a better one. A neighbour also does to another, in time.
        let better_way = self.until(None, |_| self.way_to_depot(lot).filter(|it| rank(it) < rank(&peer)));
        Ok(tokio::select! { biased;
            () = peer.caller.closed() => false,
            answered = self.confirm(&peer, goal, ticket) => answered?,
            _ = better_way => false,
            () = sleep(Awaited::Receipt.limit()), if !peer.is_depot() => false,
        })
    }

    /// Gives a way to a depot once the crew has added work several times, so that no quiet moment may come.
    async fn until_crew_keeps_working(&self, lot: u8) -> Arc<Peer> {
        for _ in 0..SPELLS_OF_WORK {
            let before = self.view();
            let has_worked = |view: &View| {
                view.has_saves() && view.branch != before.branch || view.own.last() > before.own.last()
            };
            self.until(None, |view| self.way_to_depot(lot).filter(|_| has_worked(view))).await;
            sleep(ASK_AGAIN_AFTER).await;
        }
        self.until(None, |_| self.way_to_depot(lot).filter(|_| self.may_seal())).await
    }

    async fn confirm(&self, peer: &Peer, goal: Goal, ticket: u64) -> Result<bool> {
        for naming in [Naming::ById, Naming::FromOldest, Naming::InPart, Naming::InFull] {
            let wants_newest = goal == Goal::Current && naming != Naming::InPart;
            let question = self.work(move |node| node.question(wants_newest, naming)).await?;
            let Some(mut answer) = self.inquire(peer, &question).await? else { break };
            if let Finding::HasAllListed { .. } = answer.finding {
                let mut fuller = question.clone();
                fuller.commits.extend(self.work(|node| node.guarded_commits()).await?);
                if fuller.commits != question.commits {
                    if peer.is_depot() {
                        self.offer_everything(peer).await?;
                    }
                    let Some(fuller) = self.inquire(peer, &fuller).await? else { break };
                    answer = fuller;
                }
            }
            let Answer { finding, depot, covered } = answer;
            match finding {
                Finding::HasAll { .. } | Finding::HasAllListed { .. } if naming == Naming::InPart => {}
                Finding::HasAll { mainline, commits } | Finding::HasAllListed { mainline, commits } => {
                    // So `status` agrees with the wait.
                    self.state
                        .underway
                        .lock()
                        .holders
                        .extend(question.commits.iter().map(|id| (*id, depot.clone())));
                    self.store_underway().await;
                    if goal == Goal::Current {
                        if !self.passes_through(mainline, commits).await {
                            break;
                        }
                        // The van is about to be switched off, and may be the only second copy of the office's work.
                        if peer.is_depot() {
                            self.take_for_safekeeping(peer, &mut Default::default()).await?;
                        }
                        self.write_branch(|node, turn| {
                            node.replica.despite_full_disk(|| node.update_branch_under(turn, false))
                        })
                        .await?;
                    }
                    let closing = self.write(move |node| {
                        let (van, asked) = (&node.replica, Some(&question.commits));
                        van.despite_full_disk(|| van.close_wait(goal, ticket, &covered, asked, mainline))
                    });
                    return closing.await;
                }
                Finding::UnknownMainline if peer.is_depot() && naming == Naming::ById => {
                    self.offer_everything(peer).await?
                }
                Finding::UnknownMainline => {}
                Finding::Lacks => break,
            }
        }
        Ok(false)
    }

    async fn inquire(&self, peer: &Peer, question: &Question) -> Result<Option<Answer>> {
        let request = Request::Receipt { question: question.clone(), hops: UNREACHED };
        let receipt = ask::<Option<Receipt>>(&peer.caller, &request).await?;
        Ok(receipt.map(|it| it.check(question, &self.view().roster)).transpose()?)
    }

    /// False if this van jumps over `mainline`, which has that many commits, or is long in getting there.
    async fn passes_through(&self, mainline: MainlineId, commits: u64) -> bool {
        let has_passed =
            |view: &View| Some(has_passed_through(view, mainline)).filter(|&it| it || view.commits > commits);
        timeout(Awaited::Van.limit(), self.until(None, has_passed)).await.unwrap_or(false)
    }

    /// Passes another van's question on. `None` if there is no way to a depot.
    pub(in crate::sync) async fn relay_question(&self, question: Question, hops: u8) -> Option<Receipt> {
        let (next, hops) = (self.way_to_depot(question.nonce[0])?, hops.min(UNREACHED).checked_sub(1)?);
        let request = Request::Receipt { question, hops };
        timeout(Awaited::Receipt.limit(), ask(&next.caller, &request)).await.ok()?.ok()?
    }

    /// The best of the depots that are linked and the vans that are nearer to one. `lot` chooses among equals.
    fn way_to_depot(&self, lot: u8) -> Option<Arc<Peer>> {
        let mut ways = self.upstream();
        ways.retain(|peer| !peer.caller.is_closed() && peer.state().news_heard > 0);
        let ways = ways.into_iter().min_set_by_key(|peer| rank(peer));
        ways.get(usize::from(lot).checked_rem(ways.len())?).cloned()
    }
}

fn has_yet_to_take(peer: &Peer, commits: &[CommitId]) -> bool {
    let state = peer.state();
    commits.iter().rev().any(|id| state.taker.untaken.contains(id))
}

/// Lower is better: a depot, unless it is passed over.
fn rank(peer: &Peer) -> (bool, bool) {
    (!peer.state().counts(), !peer.is_depot())
}

/// Whether this van has the peer's mainline, and the peer knows of no longer one. A busy peer is always ahead, so it is
/// enough to have more commits than were `first_heard` of.
fn has_caught_up(peer: &Peer, view: &View, first_heard: &mut Option<u64>) -> bool {
    let state = peer.state();
    let coming = state.source.coming.iter().map(|step| step.claim.commits).max().unwrap_or(0);
    let has_all = has_passed_through(view, state.mainline()) && coming <= view.commits;
    let first_heard = *first_heard.get_or_insert(state.commits().max(coming));
    !state.conduct.is_behind && (has_all || view.commits > first_heard && !view.has_fork)
}

/// Whether it seems so, which says when to ask. Only the ledgers can end a wait.
fn has_passed_through(view: &View, mainline: MainlineId) -> bool {
    view.mainline == mainline || view.reached.contains(&mainline) && !view.has_fork
}
