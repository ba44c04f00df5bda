//! The fleet as one replica sees it: who is behind, and what has moved lately.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_net::Traffic;
use larch_store::Session;
use larch_trust::Role;

use crate::Result;
use crate::exchange::sightings::Sighting;
use crate::history::{MainlineId, held, tables};
use crate::replica::current;
use crate::sync::Node;
use crate::sync::report::recent_work::Work;
use crate::sync::report::tonight::tonight_began;
use crate::sync::step::steps_from;

/// The fleet as one replica sees it. "Recent" is since [`night_began`](Overview::night_began).
#[derive(Clone, Debug)]
pub struct Overview {
    /// When it was taken, in Unix seconds.
    pub time: u64,
    /// The last noon in this machine's time zone, or [`RECENT_HOURS`](crate::sync::RECENT_HOURS) ago if that is UTC.
    /// It is at least an hour ago.
    pub night_began: u64,
    /// Every other member that this replica knows, furthest behind first.
    pub members: Vec<MemberStatus>,
    /// Commits that this replica's mainline took recently.
    pub recent_commits: u64,
    /// The edits in them.
    pub recent_edits: u64,
    /// Bytes on all links since the node started.
    pub traffic: Traffic,
}

/// How a member compares with this replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// When last seen, it lacked commits of this replica's mainline.
    Behind,
    /// It has offered commits that have yet to arrive, whether or not it is still linked.
    Sending,
    /// This depot has commits by it that have not merged.
    Waiting,
    /// It lacked nothing when last seen, but it may since have made a day's work to deliver.
    Absent,
    /// It has never been linked to this replica, and has no recent work in mainline.
    Unseen,
    /// Its work shows that it has moved on through other replicas, so this one cannot tell.
    Elsewhere,
    /// When last seen, its mainline had more commits than this replica's has now.
    Ahead,
    /// It has this replica's mainline, and was seen recently.
    Current,
    /// It has been shut out.
    Revoked,
}

/// One member of the fleet.
#[derive(Clone, Debug)]
pub struct MemberStatus {
    /// Its name.
    pub name: String,
    /// Depot or van.
    pub role: Role,
    /// How it compares.
    pub standing: Standing,
    /// Whether it is linked to this replica now.
    pub is_connected: bool,
    /// When it last was, in Unix seconds.
    pub seen: Option<u64>,
    /// The commits that it lacks, if it is behind.
    pub commits_behind: u64,
    /// The commits that this replica lacks, if the member is ahead.
    pub commits_ahead: u64,
    /// The bytes that it must fetch, unless the deltas from its mainline are not stored here.
    pub bytes_behind: Option<u64>,
    /// Commits that it has offered, which are still to be fetched.
    pub commits_to_fetch: usize,
    /// When its newest commit in mainline was made, by its own clock, or taken if that is earlier.
    pub last_work: Option<u64>,
    /// Its commits that mainline took recently.
    pub recent_commits: u64,
    /// The edits in them.
    pub recent_edits: u64,
    /// The bytes that this replica has recently sent to it and received from it.
    pub recent_traffic: Traffic,
}

impl Overview {
    /// The commits that members have offered and not delivered. One that two of them have counts twice.
    pub fn undelivered_commits(&self) -> u64 {
        let members = self.members.iter().filter(|it| it.standing == Standing::Sending);
        members.map(|it| it.commits_to_fetch as u64).sum()
    }
}

impl Standing {
    /// All of them, worst first.
    pub const ALL: [Standing; 9] = {
        use Standing::*;
        [Behind, Sending, Waiting, Absent, Unseen, Elsewhere, Ahead, Current, Revoked]
    };

    /// The word for it.
    pub fn name(self) -> &'static str {
        ["behind", "sending", "waiting", "absent", "unseen", "elsewhere", "ahead", "current", "revoked"]
            [self as usize]
    }
}

impl Node {
    /// The fleet as this replica sees it. It reads the disk, so call it outside async code.
    pub fn overview(&self) -> Result<Overview> {
        let (peers, time) = ([self.peers(), self.slicing.linked_devices()].concat(), self.replica.now());
        self.refresh_sightings()?;
        peers.iter().for_each(|peer| self.sight(peer));
        let linked: BTreeMap<_, _> = peers.iter().map(|peer| (peer.name(), peer.status().pulling)).collect();
        let (sightings, traffic) = {
            let sightings = self.sightings.lock();
            (sightings.by_name.clone(), sightings.total)
        };
        let session = self.replica.session()?;
        let (mainline, night_began) = (current(&session)?.mainline, tonight_began(time));
        let work = self.recent_work.lock().look(&session, mainline.ledger, night_began, time)?;
        let unmerged = tables::INBOX.keys(&session)?.into_iter().filter(|_| self.replica.duties().merges);
        let unmerged = unmerged.map(|id| Ok(held(&session, id)?.author().to_owned()));
        let unmerged: BTreeSet<_> = unmerged.collect::<Result<_>>()?;
        let mut distances = BTreeMap::from([(mainline.id(), Some(0))]);

        // A replica that replaced another has its name, and stands for both.
        let everyone = self.replica.members()?.into_iter().sorted_by_key(|member| member.revoked);
        let mut members = Vec::new();
        for member in everyone.unique_by(|it| it.name.clone()).filter(|it| it.name != self.replica.name()) {
            let (sighting, work, link) =
                (sightings.get(&member.name), work.get(&member.name), linked.get(&*member.name));
            let compared = match sighting {
                None if work.is_some() => Standing::Elsewhere,
                None => Standing::Unseen,
                Some(seen) if seen.commits > mainline.ledger.len() => Standing::Ahead,
                Some(seen) if seen.mainline == mainline.id() => {
                    let is_due = link.is_none() && seen.time < night_began;
                    if is_due { Standing::Absent } else { Standing::Current }
                }
                Some(seen) => match work.filter(|_| link.is_none()) {
                    Some(work) if work.has_moved_past(&session, seen)? => Standing::Elsewhere,
                    _ => Standing::Behind,
                },
            };
            let undelivered = sighting.map(|seen| seen.undelivered(&session, &member.name)).transpose()?;
            let commits_to_fetch = undelivered.map_or(0, |ids| ids.len()).max(link.copied().unwrap_or(0));
            let standing = match compared {
                _ if member.revoked => Standing::Revoked,
                // To a van, what matters of a depot is its mainline.
                Standing::Ahead | Standing::Behind if !self.replica.duties().merges => compared,
                _ if commits_to_fetch > 0 => Standing::Sending,
                _ if unmerged.contains(&member.name) => Standing::Waiting,
                _ => compared,
            };
            let behind = sighting.filter(|_| compared == Standing::Behind && !member.revoked);
            members.push(MemberStatus {
                standing,
                is_connected: link.is_some(),
                seen: sighting.map(|seen| seen.time),
                // Another mainline of the same length lacks at least one.
                commits_behind: behind.map_or(0, |seen| (mainline.ledger.len() - seen.commits).max(1)),
                commits_ahead: sighting.map_or(0, |seen| seen.commits.saturating_sub(mainline.ledger.len())),
                bytes_behind: behind
                    .map_or(Ok(Some(0)), |seen| bytes_from(&session, seen.mainline, &mut distances))?,
                commits_to_fetch,
                last_work: work.map(|work| work.made.min(work.taken.unwrap_or(u64::MAX))),
                recent_commits: work.map_or(0, |work| work.recent_commits),
                recent_edits: work.map_or(0, |work| work.recent_edits),
                recent_traffic: sighting.map(|seen| seen.traffic_since(night_began)).unwrap_or_default(),
                name: member.name,
                role: member.role,
            });
        }
        members.sort_by_key(|member| (member.standing, Reverse(member.commits_behind)));
        let recent_commits = work.values().map(|work| work.recent_commits).sum();
        let recent_edits = work.values().map(|work| work.recent_edits).fold(0, u64::saturating_add);
        Ok(Overview { time, night_began, members, recent_commits, recent_edits, traffic })
    }
}

impl Work {
    /// Whether it shows that its author has dealt with another replica, or a bundle, since it was `seen`.
    fn has_moved_past(&self, session: &Session, seen: &Sighting) -> Result<bool> {
        let came_another_way =
            self.taken.is_some_and(|taken| taken >= seen.time) && !seen.offered.0.contains(&self.newest);
        let held = tables::COMMITS.get(session, &self.newest)?;
        Ok(came_another_way || held.is_some_and(|held| held.ledger.len() > seen.commits))
    }
}

/// The bytes of the stored steps from `start` on. `known` lets all members share one walk of the chain.
fn bytes_from(
    session: &Session,
    start: MainlineId,
    known: &mut BTreeMap<MainlineId, Option<u64>>,
) -> Result<Option<u64>> {
    let (mut path, mut visited, mut at) = (Vec::new(), BTreeSet::new(), start);
    while !known.contains_key(&at) && visited.insert(at) {
        let furthest = steps_from(session, at)?.into_iter().max_by_key(|step| step.claim.commits);
        let Some(step) = furthest else { break };
        path.push((at, step.claim.parcel));
        at = step.claim.to;
    }
    let mut bytes = known.get(&at).copied().flatten();
    for (from, parcel) in path.into_iter().rev() {
        bytes = bytes.zip(parcel).map(|(bytes, parcel)| bytes.saturating_add(parcel.bytes));
        known.insert(from, bytes);
    }
    Ok(bytes)
}
