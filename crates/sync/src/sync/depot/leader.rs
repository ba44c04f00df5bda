//! Which depot leads. The furthest does, unless it is slow, so one that has just come back catches up first. A tie goes to the
//! one that is leading already, and then to the lowest name.
//!
//! Followers pass on whose lead they go by, so a depot with no link to the leader, or a slow one, does not lead itself.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Role;
use crate::sync::depot::Depot;
use crate::sync::link::peer::Peer;
use crate::sync::view::View;
use crate::sync::waiting::fitness::Fitness;

/// Word of a leader that is lost goes round among its followers, until it has crossed so many links.
const MOST_HOPS: u8 = 5;
/// A depot that has chosen nothing for this long is no longer leading.
const LEAD_LASTS: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Name(String, PublicKey);

/// The depot whose steps the teller makes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    leader: Name,
    /// The links between the two.
    hops: u8,
}

/// Where a follower's steps come from.
pub struct Source {
    /// The leader, or the nearest depot that follows it.
    pub depot: Arc<Peer>,
    /// This depot's place in the line to take over, from 1.
    pub place: u32,
    lead: Option<Lead>,
}

impl Source {
    /// Whether a depot that tells of `lead` has a link of its own to the same leader.
    pub fn shares_leader_with(&self, lead: Option<&Lead>) -> bool {
        self.lead
            .as_ref()
            .zip(lead)
            .is_some_and(|(ours, theirs)| ours.leader == theirs.leader && theirs.hops == 1)
    }
}

struct Standing {
    name: Name,
    /// For being slow, by its own word or by this depot's clock. One that is only busy keeps the lead.
    is_passed_over: bool,
    /// With those of the merges that it has begun.
    commits: u64,
    lead: Option<Lead>,
}

impl Standing {
    fn is_leading(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.leader == self.name)
    }

    fn by_itself(&self) -> impl Ord {
        (self.is_passed_over, Reverse(self.commits), &self.name)
    }
}

/// Which of the depots that answer is to be followed, if any, and the lead that it passes on.
fn choose<'a>(own: &'a Standing, others: &'a [Standing]) -> Option<(usize, Option<&'a Lead>)> {
    // A leader's own word counts for more than its followers'.
    let is_sound = |lead: &&Lead| {
        let leader = others.iter().find(|it| it.name == lead.leader);
        lead.hops < MOST_HOPS
            && lead.leader != own.name
            && leader.is_none_or(|it| it.is_leading() && !it.is_passed_over)
    };
    let goes_by = |depot: &Standing, name: &Name| depot.lead.as_ref().is_some_and(|it| it.leader == *name);
    let rivals = others.iter().enumerate().filter(|(_, it)| !it.is_passed_over);
    let ranked = rivals.filter(|(_, it)| !(own.is_leading() && goes_by(it, &own.name))).map(|(at, depot)| {
        let lead = depot.lead.as_ref().filter(is_sound);
        let (leader, hops) = lead.map_or((&depot.name, 0), |lead| (&lead.leader, lead.hops));
        // Word of the leader's latest merge may come through a follower first.
        let tellers = others.iter().filter(|it| lead.is_some() && goes_by(it, leader));
        let commits = tellers.map(|it| it.commits).fold(depot.commits, u64::max);
        ((Reverse(commits), lead.is_none(), leader, hops, &depot.name), at, lead)
    });
    let (rank, at, lead) = ranked.min_by_key(|(rank, ..)| *rank)?;
    (own.is_passed_over || rank < (Reverse(own.commits), !own.is_leading(), &own.name, 0, &own.name))
        .then_some((at, lead))
}

impl Depot {
    /// `None` if this depot is the one to choose the next step.
    pub(in crate::sync) fn source(&self, view: &View) -> Option<Source> {
        let (own, mut depots) = (self.standing(view), self.linked(Role::Depot));
        depots.retain(|depot| {
            let state = depot.state();
            !depot.is_brief && state.news_heard > 0 && !state.conduct.is_silent
        });
        let others = depots.iter().map(|depot| standing_of(depot)).collect_vec();
        let (at, lead) = choose(&own, &others)?;
        self.state.course.lock().led_at = None;
        let before = others.iter().positions(|it| it.by_itself() < own.by_itself());
        let place = 1 + before.filter(|other| *other != at).count() as u32;
        let lead = lead.map(|lead| Lead { leader: lead.leader.clone(), hops: lead.hops + 1 });
        Some(Source { depot: depots.swap_remove(at), place, lead })
    }

    pub(in crate::sync) fn leads(&self, view: &View) -> bool {
        self.source(view).is_none()
    }

    pub(super) fn lead_to_tell(&self, view: &View, source: Option<Source>) -> Option<Lead> {
        source.map_or_else(|| self.standing(view).lead, |source| source.lead)
    }

    fn standing(&self, view: &View) -> Standing {
        let name = Name(self.replica.name().into(), self.replica.key());
        let is_passed_over = self.fitness() >= Fitness::Slow;
        let course = self.state.course.lock();
        let is_leading =
            course.led_at.is_some_and(|at| course.intended > view.commits || at.elapsed() < LEAD_LASTS);
        let lead = is_leading.then(|| Lead { leader: name.clone(), hops: 0 });
        Standing { name, is_passed_over, commits: view.commits.max(course.intended), lead }
    }
}

fn standing_of(depot: &Peer) -> Standing {
    let state = depot.state();
    Standing {
        name: Name(depot.name().into(), depot.certificate.key()),
        is_passed_over: state.conduct.is_passed_over(Instant::now()),
        commits: state.commits_soon(),
        lead: state.steps.lead.clone(),
    }
}

#[cfg(test)]
mod tests {
    use larch_trust::SecretKey;

    use super::*;

    fn name(number: u8) -> Name {
        Name(format!("depot-{number}"), SecretKey::from_seed([number; 32]).public())
    }

    /// `lead` is the leader's number, and the hops to it.
    fn depot(number: u8, commits: u64, lead: Option<(u8, u8)>) -> Standing {
        let lead = lead.map(|(leader, hops)| Lead { leader: name(leader), hops });
        Standing { name: name(number), is_passed_over: false, commits, lead }
    }

    fn followed(own: Standing, others: &[Standing]) -> Option<Name> {
        choose(&own, others).map(|(at, _)| others[at].name.clone())
    }

    #[test]
    fn with_no_leader_the_furthest_leads_and_then_the_lowest_name() {
        assert_eq!(followed(depot(1, 5, None), &[depot(2, 5, None), depot(3, 6, None)]), Some(name(3)));
        assert_eq!(followed(depot(2, 5, None), &[depot(3, 5, None), depot(1, 5, None)]), Some(name(1)));
        assert_eq!(followed(depot(1, 5, None), &[depot(2, 5, None)]), None);
    }

    #[test]
    fn a_depot_that_draws_level_does_not_take_the_lead() {
        assert_eq!(followed(depot(1, 5, None), &[depot(2, 5, Some((2, 0)))]), Some(name(2)));
        assert_eq!(followed(depot(2, 5, Some((2, 0))), &[depot(1, 5, Some((2, 1)))]), None);
    }

    #[test]
    fn a_leader_whose_word_is_late_or_comes_through_others_is_still_followed() {
        let others = [depot(3, 9, Some((2, 1))), depot(2, 5, Some((2, 0)))];
        assert_eq!(followed(depot(1, 9, None), &others), Some(name(2)));
        assert_eq!(followed(depot(1, 9, None), &others[..1]), Some(name(3)));
    }

    #[test]
    fn of_two_leaders_just_one_gives_way() {
        for (ones, others) in [(5, 6), (6, 5), (5, 5)] {
            let (one, other) = (|| depot(1, ones, Some((1, 0))), || depot(2, others, Some((2, 0))));
            assert_ne!(followed(one(), &[other()]).is_some(), followed(other(), &[one()]).is_some());
        }
    }

    #[test]
    fn word_of_a_leader_that_is_lost_or_passed_over_dies_out() {
        assert_eq!(followed(depot(2, 5, None), &[depot(3, 5, Some((1, MOST_HOPS)))]), None);
        let slow = Standing { is_passed_over: true, ..depot(1, 5, Some((1, 0))) };
        assert_eq!(followed(depot(2, 5, None), &[slow, depot(3, 5, Some((1, 1)))]), None);
    }
}
