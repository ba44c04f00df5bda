//! The fleet as one replica sees it: who is behind, and what has moved lately.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_net::Traffic;
use larch_store::Session;
use larch_trust::Role;

use super::Node;
use super::sightings::recent_start;
use super::step::steps_from;
use crate::Result;
use crate::history::{CommitId, Mainline, MainlineId, tables};
use crate::replica::current;

/// Bounds the work of one look. That is ten commits each for the largest fleet.
const MOST_COMMITS_READ: usize = 20_000;

/// The fleet as one replica sees it. "Recent" is the last [`RECENT_HOURS`](super::RECENT_HOURS) hours.
#[derive(Clone, Debug)]
pub struct Overview {
    /// When it was taken, in Unix seconds.
    pub time: u64,
    /// Every other member that this replica knows, furthest behind first.
    pub members: Vec<MemberStatus>,
    /// Commits in mainline that were made recently, by their authors' clocks.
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
    /// It has offered commits that this replica has yet to fetch.
    Sending,
    /// It lacked nothing when last seen, but that was not recently. It may have a day's work to deliver.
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
    /// When its newest commit in mainline was made, by its own clock.
    pub last_work: Option<u64>,
    /// The edits in its recent commits in mainline.
    pub recent_edits: u64,
    /// The bytes that this replica has recently sent to it and received from it.
    pub recent_traffic: Traffic,
}

struct Work {
    newest: CommitId,
    time: u64,
    recent_commits: u64,
    recent_edits: u64,
}

impl Standing {
    /// All of them, worst first.
    pub const ALL: [Standing; 8] = {
        use Standing::*;
        [Behind, Sending, Absent, Unseen, Elsewhere, Ahead, Current, Revoked]
    };

    /// The word for it.
    pub fn name(self) -> &'static str {
        ["behind", "sending", "absent", "unseen", "elsewhere", "ahead", "current", "revoked"][self as usize]
    }
}

impl Node {
    /// The fleet as this replica sees it. It reads the disk, so call it outside async code.
    pub fn overview(&self) -> Result<Overview> {
        let (peers, time) = (self.peers(), self.replica.now());
        peers.iter().for_each(|peer| self.sight(peer));
        let linked: BTreeMap<_, _> = peers.iter().map(|peer| (peer.name(), peer.status().pulling)).collect();
        let (sightings, traffic) = {
            let sightings = self.sightings.lock();
            (sightings.by_name.clone(), sightings.total)
        };
        let session = self.replica.session()?;
        let mainline = current(&session)?.mainline;
        let work = work_by_author(&session, mainline, recent_start(time))?;
        let mut distances = BTreeMap::from([(mainline.id(), Some(0))]);

        // A replica that replaced another has its name, and stands for both.
        let everyone = self.replica.members()?.into_iter().sorted_by_key(|member| member.revoked);
        let mut members = Vec::new();
        for member in everyone.unique_by(|it| it.name.clone()).filter(|it| it.name != self.replica.name()) {
            let (sighting, work, link) =
                (sightings.get(&member.name), work.get(&member.name), linked.get(&*member.name));
            let has_moved_past = |commits| {
                let newest =
                    work.filter(|_| link.is_none()).map(|work| tables::COMMITS.get(&session, &work.newest));
                Ok::<_, crate::Error>(
                    newest.transpose()?.flatten().is_some_and(|held| held.ledger.len() > commits),
                )
            };
            let standing = match sighting {
                _ if member.revoked => Standing::Revoked,
                None if work.is_some() => Standing::Elsewhere,
                None => Standing::Unseen,
                Some(seen) if seen.commits > mainline.ledger.len() => Standing::Ahead,
                Some(seen) if seen.mainline == mainline.id() => match link {
                    Some(1..) => Standing::Sending,
                    None if seen.time < recent_start(time) => Standing::Absent,
                    _ => Standing::Current,
                },
                Some(seen) if has_moved_past(seen.commits)? => Standing::Elsewhere,
                Some(_) => Standing::Behind,
            };
            let behind = sighting.filter(|_| standing == Standing::Behind);
            members.push(MemberStatus {
                standing,
                is_connected: link.is_some(),
                seen: sighting.map(|seen| seen.time),
                // Another mainline of the same length lacks at least one.
                commits_behind: behind.map_or(0, |seen| (mainline.ledger.len() - seen.commits).max(1)),
                commits_ahead: sighting.map_or(0, |seen| seen.commits.saturating_sub(mainline.ledger.len())),
                bytes_behind: behind
                    .map_or(Ok(Some(0)), |seen| bytes_from(&session, seen.mainline, &mut distances))?,
                commits_to_fetch: link.copied().unwrap_or(0),
                last_work: work.map(|work| work.time),
                recent_edits: work.map_or(0, |work| work.recent_edits),
                recent_traffic: sighting.map(|seen| seen.recent_traffic(time)).unwrap_or_default(),
                name: member.name,
                role: member.role,
            });
        }
        members.sort_by_key(|member| (member.standing, Reverse(member.commits_behind)));
        let recent_commits = work.values().map(|work| work.recent_commits).sum();
        let recent_edits = work.values().map(|work| work.recent_edits).fold(0, u64::saturating_add);
        Ok(Overview { time, members, recent_commits, recent_edits, traffic })
    }
}

fn work_by_author(session: &Session, mainline: Mainline, since: u64) -> Result<BTreeMap<String, Work>> {
    let mut all = BTreeMap::new();
    for commit in mainline.ledger.commits(session, &[]).rev().take(MOST_COMMITS_READ) {
        let (newest, summary) = commit?;
        let first = Work { newest, time: summary.time, recent_commits: 0, recent_edits: 0 };
        let work = all.entry(summary.author).or_insert(first);
        if summary.time >= since {
            work.recent_commits += 1;
            work.recent_edits = work.recent_edits.saturating_add(summary.edits);
        }
    }
    Ok(all)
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
