//! The fleet as one replica sees it: who is behind, and what has moved lately.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_core::replica::current;
use larch_core::replica::dates::totals::first_copy;
use larch_core::replica::steps::distances::Distances;
use larch_history::{Ledger, held};
use larch_net::Traffic;
use larch_store::Session;
use larch_trust::Role;

use crate::exchange::calls::{Contact, OutOfTouch, Reach, calls_elsewhere, out_of_touch};
use crate::exchange::sightings::Sighting;
use crate::sync::Node;
use crate::sync::report::recent_work::Work;
use crate::sync::report::roll::Named;
use crate::sync::report::tonight::tonight_began;
use crate::tables::BUNDLE_TIMES;
use crate::{FieldCounts, Result, tables};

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
    /// On a depot, the others whose recent calls it does not know.
    pub out_of_touch: Vec<OutOfTouch>,
    /// Commits that this replica's mainline took recently.
    pub recent_commits: u64,
    /// The edits in them.
    pub recent_edits: u64,
    /// The same, as keys added, changed and deleted.
    pub recent_counts: FieldCounts,
    /// When this replica was cloned, unless it took its source's dates. It cannot tell when the commits that came then had merged.
    pub cloned: Option<u64>,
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
    /// There has been no recent link, bundle or work from it, so it may have a day's work to deliver.
    Absent,
    /// It would be absent or unseen, but it may have called a depot that is out of touch.
    Unknown,
    /// It is not known ever to have called, and has no recent work in mainline.
    Unseen,
    /// Its work shows that it has moved on through other replicas, so this one cannot tell.
    Elsewhere,
    /// A recent bundle is the last that this depot had from it.
    Bundled,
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
    /// Whether it is absent, or would be but for work that it offered earlier.
    pub is_silent: bool,
    /// Whether it is linked to this replica now.
    pub is_connected: bool,
    /// When it was last linked to this replica, or called a depot that reports to this one, in Unix seconds.
    pub seen: Option<u64>,
    /// That other depot, if it was one.
    pub seen_by: Option<String>,
    /// The version of Larch that it ran then.
    pub version: Option<String>,
    /// Whether it is known to have the mainline that it had then, so that the next three can be relied on.
    pub is_compared: bool,
    /// The commits that it lacks, if it is behind.
    pub commits_behind: u64,
    /// The commits that this replica lacks, if the member is ahead.
    pub commits_ahead: u64,
    /// About how many bytes it must fetch, unless it is a device or the deltas from its mainline are not stored here.
    pub bytes_behind: Option<u64>,
    /// Commits that it has offered, which are still to be fetched.
    pub commits_to_fetch: usize,
    /// When its newest commit in mainline was made, by its own clock, or taken if that is earlier.
    pub last_work: Option<u64>,
    /// Its commits that mainline took recently.
    pub recent_commits: u64,
    /// The edits in them.
    pub recent_edits: u64,
    /// How many of those added a key.
    pub recent_added: u64,
    /// How many deleted one.
    pub recent_deleted: u64,
    /// The bytes that this replica has recently sent to it and received from it.
    pub recent_traffic: Traffic,
}

impl MemberStatus {
    /// A member whose earlier work waits can be absent as well.
    pub fn counts_as(&self, standing: Standing) -> bool {
        self.standing == standing || standing == Standing::Absent && self.is_silent
    }

    /// Its recent edits, as keys added, changed and deleted.
    pub fn recent_counts(&self) -> FieldCounts {
        let (added, deleted) = (self.recent_added, self.recent_deleted);
        FieldCounts {
            added,
            deleted,
            changed: self.recent_edits.saturating_sub(added).saturating_sub(deleted),
        }
    }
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
    pub const ALL: [Standing; 11] = {
        use Standing::*;
        [Behind, Sending, Waiting, Absent, Unknown, Unseen, Elsewhere, Bundled, Ahead, Current, Revoked]
    };

    /// The word for it.
    pub fn name(self) -> &'static str {
        [
            "behind",
            "sending",
            "waiting",
            "absent",
            "unknown",
            "unseen",
            "elsewhere",
            "bundled",
            "ahead",
            "current",
            "revoked",
        ][self as usize]
    }
}

impl Node {
    /// The fleet as this replica sees it. It reads the disk, so call it outside async code.
    pub fn overview(&self) -> Result<Overview> {
        let (peers, time) = ([self.peers(), self.slicing.linked_devices()].concat(), self.replica.now());
        self.refresh_sightings()?;
        peers.iter().for_each(|peer| self.sight(peer));
        let linked: BTreeMap<_, _> = peers.iter().map(|peer| (peer.name(), peer.status().pulling)).collect();
        let session = self.replica.session()?;
        let (mainline, night_began) = (current(&session)?.mainline, tonight_began(time));
        let mut recent_work = self.recent_work.lock();
        recent_work.look(&session, mainline.ledger, night_began, time)?;
        let unmerged = tables::INBOX.keys(&session)?.into_iter().filter(|_| self.replica.duties().merges);
        let unmerged = unmerged.map(|id| Ok(held(&session, id)?.author().to_owned()));
        let unmerged: BTreeSet<_> = unmerged.collect::<Result<_>>()?;
        let bundles: BTreeMap<_, _> = BUNDLE_TIMES.all(&session).try_collect()?;
        let mut distances = Distances::to(&session, mainline.id())?;
        let (id, commits) = (mainline.id(), mainline.ledger.len());

        let everyone = self.roll.lock().of(&self.replica.roster_once_recalled()?);
        let depots = everyone.iter().filter(|it| it.role == Role::Depot && !it.is_revoked);
        let reach = if self.linked_depots().is_empty() { Reach::NoDepot } else { Reach::PerhapsAll };
        let out_of_touch = out_of_touch(&self.replica, depots.map(|it| &it.name[..]), reach)?;
        let elsewhere = calls_elsewhere(&session, self.replica.name())?;
        let mut members = Vec::with_capacity(everyone.len());
        for &Named { ref name, is_revoked, role } in
            everyone.iter().filter(|it| it.name != self.replica.name())
        {
            let sighting = self.sightings.lock().by_name.get(name).cloned();
            let recent_traffic =
                sighting.as_ref().map(|seen| seen.traffic_since(night_began)).unwrap_or_default();
            let reported = elsewhere.get(name).filter(|(_, call)| {
                let theirs = (call.time, call.position.map_or(0, |it| it.1));
                !linked.contains_key(&name[..])
                    && sighting.as_ref().is_none_or(|own| (own.time, own.commits) < theirs)
            });
            let call = reported.map(|(_, call)| call);
            let sighting = call.and_then(|call| call.as_sighting()).or(sighting);
            let (sighting, work, link) = (sighting.as_ref(), recent_work.of(name), linked.get(&name[..]));
            let (seen, bundled) = (sighting.map(|seen| seen.time), bundles.get(name).map(|it| it.0));
            let bundled = bundled.max(call.filter(|it| it.contact == Contact::Bundle).map(|it| it.time));
            let seen = seen.max(call.map(|it| it.time));
            let compared = match sighting {
                None if bundled.is_some() => Standing::Bundled,
                None if work.is_some() || call.is_some() => Standing::Elsewhere,
                None => Standing::Unseen,
                Some(seen) if seen.commits > commits => Standing::Ahead,
                Some(seen) if seen.mainline == id => Standing::Current,
                Some(_) if link.is_some() => Standing::Behind,
                Some(_) if bundled >= seen => Standing::Bundled,
                Some(seen) if call.is_some() && work.is_none_or(|it| !it.came_after_the_call(seen)) => {
                    Standing::Behind
                }
                Some(seen) if work.is_some_and(|work| work.has_moved_past(seen)) => Standing::Elsewhere,
                Some(_) => Standing::Behind,
            };
            let has_called = link.is_some() || seen.max(bundled) >= Some(night_began);
            // Work that came on an earlier night may have merged only now, after a review.
            let came_earlier = |work: &Work| {
                work.arrived.is_some_and(|time| time < night_began)
                    || sighting
                        .is_some_and(|seen| work.made <= seen.time || seen.offered.0.contains(&work.newest))
            };
            let is_silent =
                !has_called && work.is_none_or(|work| work.recent_commits == 0 || came_earlier(work));
            let undelivered =
                sighting.map(|seen| self.count_undelivered(&session, mainline.ledger, (name, seen), work));
            let commits_to_fetch = undelivered.unwrap_or(Ok(0))?.max(link.copied().unwrap_or(0));
            let standing = match compared {
                _ if is_revoked => Standing::Revoked,
                // To a van, what matters of a depot is its mainline.
                Standing::Ahead | Standing::Behind if !self.replica.duties().merges => compared,
                _ if commits_to_fetch > 0 => Standing::Sending,
                _ if unmerged.contains(name) => Standing::Waiting,
                Standing::Ahead | Standing::Unseen => compared,
                _ if is_silent => Standing::Absent,
                Standing::Current if !has_called => Standing::Absent,
                Standing::Bundled if !has_called => Standing::Elsewhere,
                _ => compared,
            };
            let may_have_called = role == Role::Van && !out_of_touch.is_empty();
            let standing = match standing {
                Standing::Absent | Standing::Unseen if may_have_called => Standing::Unknown,
                known => known,
            };
            let is_silent = is_silent && !may_have_called;
            let behind = sighting.filter(|_| compared == Standing::Behind && !is_revoked);
            let recent = work.map(|work| work.recent).unwrap_or_default();
            members.push(MemberStatus {
                standing,
                is_silent: standing == Standing::Absent
                    || is_silent && matches!(standing, Standing::Sending | Standing::Waiting),
                is_connected: link.is_some(),
                seen,
                seen_by: reported.map(|(depot, _)| depot.clone()),
                version: sighting.and_then(|seen| Some(seen.version.clone()?.0)),
                is_compared: matches!(compared, Standing::Behind | Standing::Ahead | Standing::Current),
                // Another mainline of the same length lacks at least one.
                commits_behind: behind.map_or(0, |seen| (commits - seen.commits).max(1)),
                commits_ahead: sighting.map_or(0, |seen| seen.commits.saturating_sub(commits)),
                bytes_behind: behind.map_or(Ok(Some(0)), |seen| {
                    if seen.is_device { Ok(None) } else { distances.bytes_from(seen.mainline, seen.commits) }
                })?,
                commits_to_fetch,
                last_work: work.map(|work| work.made.min(work.taken.unwrap_or(u64::MAX))),
                recent_commits: work.map_or(0, |work| work.recent_commits),
                recent_edits: recent.total(),
                recent_added: recent.added,
                recent_deleted: recent.deleted,
                recent_traffic,
                name: name.into(),
                role,
            });
        }
        members.sort_by_cached_key(|member| (member.standing, Reverse(member.commits_behind)));
        let recent_commits = recent_work.all().iter().map(|work| work.recent_commits).sum();
        let recent_counts: FieldCounts = recent_work.all().iter().map(|work| work.recent).sum();
        let (recent_edits, traffic) = (recent_counts.total(), self.sightings.lock().total);
        let cloned = first_copy(&session)?.map(|it| it.time);
        Ok(Overview {
            time,
            night_began,
            members,
            out_of_touch,
            recent_commits,
            recent_edits,
            recent_counts,
            cloned,
            traffic,
        })
    }

    /// Offers that have merged are forgotten, so that each is looked up once. The member's newest commit stays, since
    /// it tells whether that work came over a link to here.
    fn count_undelivered(
        &self,
        session: &Session,
        ledger: Ledger,
        (name, seen): (&str, &Sighting),
        work: Option<&Work>,
    ) -> Result<usize> {
        let [left, merged] = seen.undelivered(session, ledger, name, work.map(|work| work.newest))?;
        if !merged.is_empty()
            && let Some(seen) = self.sightings.lock().by_name.get_mut(name)
        {
            merged.iter().for_each(|id| _ = seen.offered.0.remove(id));
        }
        Ok(left.len())
    }
}

impl Work {
    /// Whether it cannot have come with a call that another depot has reported, which does not list what was delivered.
    fn came_after_the_call(&self, seen: &Sighting) -> bool {
        self.had_commits > Some(seen.commits) || self.made > seen.time && self.arrived > Some(seen.time)
    }

    /// Whether it shows that its author has dealt with another replica, or a bundle, since it was `seen`.
    fn has_moved_past(&self, seen: &Sighting) -> bool {
        let came_another_way =
            self.taken.is_some_and(|taken| taken >= seen.time) && !seen.offered.0.contains(&self.newest);
        came_another_way || self.had_commits > Some(seen.commits)
    }
}
