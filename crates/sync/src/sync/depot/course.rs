//! What depots tell each other of the steps to come: who leads, which merges have begun, and where steps end.

use std::collections::BTreeSet;

use larch_core::replica::succession::Stride;
use larch_history::{HeldCommit, Mainline};
use larch_store::Session;
use tokio::time::Instant;

use crate::Result;
use crate::exchange::ledgers::Recipe;
use crate::sync::depot::Depot;
use crate::sync::link::announce::Telling;
use crate::sync::link::message::{Bearing, Intent};
use crate::sync::link::peer::Peer;
use crate::sync::step::Step;

/// A depot that is further behind than this asks for a plan.
const MOST_INTENTS: usize = 256;

/// This depot's own.
#[derive(Default)]
pub struct Course {
    /// The merges that it has begun, less some that it has published.
    intents: Vec<(u64, Intent)>,
    /// Numbers them. A merge that is tried again has the count of commits of the one that failed, or a lower one.
    declared: u64,
    /// How many commits the latest leaves, unless it has failed.
    pub intended: u64,
    /// When it last chose a merge, unless it has followed another depot since.
    pub led_at: Option<Instant>,
    /// A step ends at the first mainline that has each of these counts of commits.
    pub ends: BTreeSet<u64>,
    /// It has a use for a step that ends at this count or soon after.
    pub wanted_end: u64,
}

/// Who chose a merge.
pub enum Choice {
    Own,
    /// Another depot, perhaps as these several merges.
    Replayed(Vec<Intent>),
}

impl Depot {
    /// Has other depots told that `commits` are about to be merged into `mainline`.
    pub(super) fn declare_intent(
        &self,
        session: &Session,
        mainline: Mainline,
        commits: &[HeldCommit],
        (stride, choice): (Stride, &Choice),
    ) -> Result<()> {
        let intents = match choice {
            Choice::Replayed(ticks) if retrace(session, mainline, commits, ticks)? => ticks.clone(),
            _ => {
                // Write-offs make this differ from a plain sum.
                let after = mainline.ledger.with(session, commits)?;
                vec![Intent {
                    from: mainline.id(),
                    commits: itertools::sorted(commits.iter().map(|held| held.id)).collect(),
                    commits_after: after.len(),
                    ledgers: [mainline.ledger.hash(), after.hash()],
                    stride,
                }]
            }
        };
        let (published, before) = (self.view().published_commits(), mainline.ledger.len());
        let mut course = self.state.course.lock();
        course.intents.retain(|(_, it)| (published + 1..=before).contains(&it.commits_after));
        course.intended = intents.last().map_or(0, |it| it.commits_after);
        let first = course.declared;
        course.declared += intents.len() as u64;
        course.intents.extend((first..).zip(intents));
        if matches!(choice, Choice::Own) {
            course.led_at = Some(Instant::now());
        }
        // The vans can take the ticks before it while it is made.
        if stride == Stride::Step && before > published {
            course.ends.insert(before);
        }
        drop(course);
        self.wake();
        Ok(())
    }

    /// The other depots would otherwise take this one to be further on, and wait for its lead.
    pub(super) fn give_up_intent(&self) {
        if std::mem::take(&mut self.state.course.lock().intended) > 0 {
            self.wake();
        }
    }

    pub(super) fn tell_course(&self, Telling { peer, view, told, news }: &mut Telling) {
        if peer.is_brief {
            return;
        }
        let course = self.state.course.lock();
        let untold = course.intents.iter().filter(|(number, _)| *number >= told.intents);
        news.intents = untold.map(|(_, intent)| intent.clone()).collect();
        told.intents = course.declared;
        let intended = course.intended;
        drop(course);
        let source = self.source(view);
        let is_source = source.as_ref().is_some_and(|it| std::ptr::eq(&*it.depot, *peer));
        let bearing = Bearing {
            ends: self.ends_to_come(view, source.as_ref()),
            wanted_end: is_source.then(|| self.wanted_end(view)).flatten().unwrap_or(0),
            lead: self.lead_to_tell(view, source),
            intended,
        };
        if told.bearing != bearing {
            news.bearing = Some(bearing.clone());
            told.bearing = bearing;
        }
    }

    pub(in crate::sync) fn hear_course(
        &self,
        depot: &Peer,
        (bearing, intents): (Option<Bearing>, Vec<Intent>),
        head: Option<Step>,
    ) {
        let (view, has_intents) = (self.view(), !intents.is_empty());
        if view.branch.is_none() || bearing.is_none() && !has_intents && head.is_none() {
            return;
        }
        self.update_peer(depot, |state| {
            let steps = &mut state.steps;
            if let Some(Bearing { lead, ends, wanted_end, intended }) = bearing {
                (steps.lead, steps.wanted_end, steps.intended) = (lead, wanted_end, intended);
                steps.ends.extend(ends);
            }
            steps.ends.extend(head.map(|head| head.claim.commits));
            steps.ends.retain(|end| *end > view.published_commits());
            for intent in intents {
                let [from, to] = intent.ledgers;
                self.recipes.hear(Recipe { from, commits: intent.commits.clone(), to });
                let failed = steps.intents.iter().position(|it| it.from == intent.from);
                steps.intents.truncate(failed.unwrap_or(usize::MAX));
                if intent.commits_after > view.commits {
                    state.wanted.add(intent.commits.iter().filter(|id| !view.inbox.contains_key(id)));
                    steps.intents.push_back(intent);
                }
            }
            steps.intents.retain(|it| it.commits_after > view.commits);
            steps.intents.truncate(MOST_INTENTS);
            if has_intents {
                state.pull_in_order_of_steps();
            }
        });
        if has_intents {
            self.coders.reconsider();
        }
    }
}

/// Whether `commits` are just those of the `ticks`. Devices' commits name the ledgers of ticks that this depot skips, and
/// are far quicker to merge once those are on its line.
fn retrace(session: &Session, mainline: Mainline, commits: &[HeldCommit], ticks: &[Intent]) -> Result<bool> {
    if ticks.len() < 2 || ticks.iter().map(|tick| tick.commits.len()).sum::<usize>() != commits.len() {
        return Ok(false);
    }
    let by_id = std::collections::BTreeMap::from_iter(commits.iter().map(|held| (held.id, held)));
    let mut ledger = mainline.ledger;
    for tick in ticks {
        let own = tick.commits.iter().filter_map(|id| by_id.get(id).copied().cloned());
        ledger = ledger.with_on_line(session, &Vec::from_iter(own))?;
        if ledger.hash() != tick.ledgers[1] {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larch_core::replica::{current, inbox};

    use super::*;
    use crate::sync::Node;
    use crate::sync::role::Acting;
    use crate::tests::a_stream_is_only_a_head_start::{link, until};
    use crate::tests::no_wait_lasts_for_ever::simulate;
    use crate::tests::support::*;
    use crate::{Edit, Replica, Role};

    fn idle(replica: &Replica) -> Depot {
        match Node::new(replica, Arc::new(drop)).unwrap().acting() {
            Acting::Depot(depot) => depot,
            Acting::Van(_) => panic!("it is no depot"),
        }
    }

    #[test]
    fn a_merge_that_failed_takes_nobodys_lead_and_its_next_try_is_told() {
        let fleet = Fleet::with_keys(10);
        let (other, van) = (fleet.join("depot-2", Role::Depot), fleet.van("van-1"));
        drop(fleet.served);
        for at in [1, 2] {
            commit_edit(&home(&van), Edit::put(key(at), "surveyed"));
        }
        simulate(async {
            let (first, second) = (idle(&fleet.depot), idle(&other));
            link(&second, &first);
            link(&Node::new(&van, Arc::new(drop)).unwrap(), &second);
            until("the commits arrive", || second.view().inbox.len() == 2).await;
            let session = other.session().unwrap();
            let (mainline, ready) = (current(&session).unwrap().mainline, inbox(&session).unwrap().ready);
            let heard =
                || Vec::from_iter(first.depots()[0].state().steps.intents.iter().map(|it| it.commits.len()));
            for tried in [2, 1] {
                let replayed = (Stride::Tick, &Choice::Replayed(Vec::new()));
                second.declare_intent(&session, mainline, &ready[..tried], replayed).unwrap();
                until("the try is told", || !first.leads(&first.view()) && heard() == [tried]).await;
                second.give_up_intent();
                until("the lead returns", || first.leads(&first.view())).await;
            }
        });
    }
}
