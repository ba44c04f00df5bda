//! How a replica stands.

use std::collections::BTreeMap;

use larch_history::{BranchHead, Change, CommitId, Inbox, MainlineId, Slice};
use larch_store::Usage;
use larch_trust::{FleetId, Role};

use super::local_work::local_work;
use super::{
    Ahead, Holder, LinkSettings, LocalWork, LogEntry, MissingCopies, Replica, Snapshot, Transfers, Underway,
    current, inbox,
};
use crate::Result;
use crate::replica::steps::no_delta::TreeComparisons;

/// A summary of a replica.
#[derive(Clone, Debug)]
pub struct Status {
    /// The replica's name.
    pub name: String,
    /// Depot or van.
    pub role: Role,
    /// Its fleet.
    pub fleet: FleetId,
    /// Its mainline. On a depot, `main` is this with the depot's own newer saves.
    pub mainline: Snapshot,
    /// How many commits that holds.
    pub mainline_commits: u64,
    /// When it came here, in Unix seconds.
    pub mainline_arrived: u64,
    /// What mainline has gained since the last night began, if there has been one.
    pub overnight: Option<super::Overnight>,
    /// On a new depot, the older commits of mainline that it has yet to take.
    pub history_to_come: Option<super::HistoryToCome>,
    /// On a depot, how many old commits damage has taken, and no peer has given back.
    pub lost_commits: u64,
    /// The default branch.
    pub branch: Snapshot,
    /// Keys changed on the default branch since its last commit.
    pub unsealed_edits: u64,
    /// Commits here that are bound for mainline and not yet in it, from any author.
    pub inbox: Vec<LogEntry>,
    /// On a depot, those of them that cannot merge yet.
    pub waiting: Vec<Waiting>,
    /// On a depot, the commits that it holds for review. On a van, those that its work waits for, when a depot last said.
    pub held: Vec<super::Hold>,
    /// On a depot, how many commits are held or wait behind one that is.
    pub commits_held_up: u64,
    /// On a van, the times in the last week that another member rejected or reverted its work.
    pub taken_back: Vec<super::TakenBack>,
    /// On a van, those of them that another replica has taken.
    pub holders: BTreeMap<CommitId, Holder>,
    /// On a van, a peer whose mainline it has yet to catch up with.
    pub ahead: Option<Ahead>,
    /// Work on local branches and tags, which exists only here.
    pub local_work: Vec<LocalWork>,
    /// On a van, the commits that a depot could not get back from it.
    pub missing_copies: MissingCopies,
    /// On a van, the times that it has had to compare trees for want of a delta.
    pub tree_comparisons: Option<TreeComparisons>,
    /// On a van, where its work is and what its links have left to do.
    pub transfers: Option<Transfers>,
    /// Whether its links are paused or limited.
    pub links: LinkSettings,
    /// Where its attachments are.
    pub attachments: super::AttachmentStatus,
    /// Disk use.
    pub usage: Usage,
}

/// A commit that a depot cannot merge yet.
#[derive(Clone, Debug)]
pub struct Waiting {
    /// The commit.
    pub id: CommitId,
    /// Those that it waits for. Any that are lost for good can be [written off](Replica::write_off).
    pub needs: Vec<CommitId>,
    /// Those of them that are not lost: each is here, or this is the peer that was last sending it.
    pub coming: BTreeMap<CommitId, String>,
    /// The mainline that it was made on, if it came without that one's list of commits. The other depots are asked
    /// for the list. Ten minutes after all have said that they lack it, the commit merges without it.
    pub needs_mainline: Option<MainlineId>,
    /// One of those that it waits for which mainline has, and which is [yet to come](Status::history_to_come).
    pub older: Option<CommitId>,
    /// The rules that it names and only a later release of Larch can merge by.
    pub unknown_rules: Vec<u32>,
    /// Why merging it failed, if that is why it waits.
    pub failure: Option<String>,
}

impl Status {
    /// How many more commits a peer's mainline had, when this van last heard.
    pub fn commits_behind(&self) -> u64 {
        self.ahead.as_ref().map_or(0, |ahead| ahead.commits - self.mainline_commits)
    }
}

impl Waiting {
    /// The commits that it waits for and that no replica is known to have.
    pub fn missing(&self) -> impl Iterator<Item = CommitId> {
        self.needs.iter().copied().filter(|id| !self.coming.contains_key(id) && Some(*id) != self.older)
    }
}

impl Replica {
    /// How this replica stands.
    pub fn status(&self) -> Result<Status> {
        let branch = self.snapshot(self.default_branch())?;
        let session = branch.session.clone();
        let newest = current(&session)?;
        let sorted = inbox(&session)?;
        let transfers = (!self.duties().merges).then(|| self.transfers_in(&session, &sorted)).transpose()?;
        let Inbox { ready, waiting, held } = sorted;
        let mut inbox: Vec<_> = ready
            .iter()
            .chain(&held)
            .chain(waiting.iter().map(|(held, _)| held))
            .map(LogEntry::pending)
            .collect();
        inbox.sort_by_key(|entry| entry.id);
        let Underway { holders, mut senders, ahead } = Underway::read(&session)?;
        let roster = self.roster(&session)?;
        senders.retain(|_, name| roster.called(name).any(|member| !member.revoked));
        senders.extend(inbox.iter().map(|entry| (entry.id, self.name().into())));
        let failed: BTreeMap<_, _> = crate::tables::UNMERGEABLE.all(&session).collect::<Result<_>>()?;
        let put_off = larch_history::Arrears::awaited(&session)?;
        let waiting = waiting.into_iter().filter(|_| self.duties().merges).map(|(held, needs)| {
            let coming = needs.iter().filter_map(|id| Some((*id, senders.get(id)?.clone()))).collect();
            Ok(Waiting {
                id: held.id,
                needs_mainline: super::coverage::stray(&session, held.id)?.map(|it| it.commit.mainline),
                needs,
                coming,
                older: put_off.get(&held.id).copied(),
                unknown_rules: held.commit.rules.unknown(),
                failure: failed.get(&held.id).map(|it| it.reason.clone()),
            })
        });
        let waiting = waiting.collect::<Result<_>>()?;
        Ok(Status {
            name: self.name().into(),
            role: self.role(),
            fleet: self.fleet(),
            mainline_commits: Slice::fleets_name_for(&session, newest.mainline)?.1,
            mainline_arrived: newest.arrived,
            overnight: crate::tables::OVERNIGHT.get(&session, &())?,
            history_to_come: super::HistoryToCome::read(&session)?,
            lost_commits: super::rescue::unless_damaged(self.inventory()?.lost_history())?
                .map_or(0, |it| it.count()),
            unsealed_edits: Change { before: branch.head.sealed, after: branch.head.working }
                .count(&session)?,
            tree_comparisons: TreeComparisons::read(&session)?,
            missing_copies: MissingCopies::read(&session)?,
            held: self.review().holds()?,
            commits_held_up: held.len() as u64,
            taken_back: self.review().taken_back()?,
            holders,
            transfers,
            links: LinkSettings::read(&session)?,
            ahead,
            local_work: local_work(&session, self.default_branch())?,
            mainline: Snapshot::new(session, BranchHead::at(newest.mainline)),
            branch,
            inbox,
            waiting,
            attachments: self.attachments().status()?,
            usage: self.store().usage()?,
        })
    }
}
