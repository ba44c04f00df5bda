//! How a replica stands.

use larch_store::Usage;
use larch_trust::{FleetId, Role};

use super::{LogEntry, Replica, Snapshot, current};
use crate::Result;
use crate::history::{BranchHead, Change, CommitId, HeldCommit, Inbox};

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
    /// The default branch.
    pub branch: Snapshot,
    /// Keys changed on the default branch since its last commit.
    pub unsealed_edits: u64,
    /// Commits here that are bound for mainline and not yet in it, from any author.
    pub inbox: Vec<LogEntry>,
    /// On a depot, those of them that cannot merge yet.
    pub waiting: Vec<Waiting>,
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
}

impl Replica {
    /// How this replica stands.
    pub fn status(&self) -> Result<Status> {
        let branch = self.snapshot(self.default_branch())?;
        let session = branch.session.clone();
        let newest = current(&session)?;
        let Inbox { ready, waiting } = Inbox::read(&session, newest.mainline.ledger)?;
        let entry = |held: &HeldCommit| LogEntry {
            id: held.id,
            summary: held.commit.summary.clone(),
            in_mainline: false,
        };
        let mut inbox: Vec<_> = ready.iter().chain(waiting.iter().map(|(held, _)| held)).map(entry).collect();
        inbox.sort_by_key(|entry| entry.id);
        let waiting = waiting
            .into_iter()
            .filter(|_| self.is_depot())
            .map(|(held, needs)| Waiting { id: held.id, needs });
        Ok(Status {
            name: self.name().into(),
            role: self.role(),
            fleet: self.fleet(),
            mainline_commits: newest.mainline.ledger.len(),
            mainline_arrived: newest.arrived,
            unsealed_edits: Change { before: branch.head.sealed, after: branch.head.working }
                .count(&session)?,
            mainline: Snapshot::new(session, BranchHead::at(newest.mainline)),
            branch,
            inbox,
            waiting: waiting.collect(),
            usage: self.store().usage()?,
        })
    }
}
