//! How a device stands as it begins to sync.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::{BranchHead, CommitId, Mainline, Slice, Version, held};
use larch_store::Session;
use larch_tree::Coverage;

use crate::replica::current;
use crate::tables::{BRANCHES, COMMITS, INBOX, SCOPE, UNRETURNED};
use crate::{Error, Result};

pub struct DeviceStanding {
    pub session: Session,
    pub mainline: Mainline,
    /// `None` until the first has come.
    pub slice: Option<Slice>,
    pub lacks_a_trail: bool,
    /// The keys of its slice whose deletions it has not been told.
    pub untold: Coverage,
    /// The keys that it is told to hold, and any dropped range in which it has work that mainline lacks.
    pub needed: Coverage,
    /// Its commits that are bound for mainline.
    pub outgoing: BTreeSet<CommitId>,
    /// Those, its originals, and the commits of its local branches, which a copy of this device may have sent.
    pub unmerged: BTreeSet<CommitId>,
    /// The commits that Larch 0.3.0 [saved again](super::stand_ins).
    pub originals: BTreeSet<CommitId>,
    /// Whether it has yet to get back some of its commits, since it was restored.
    pub has_unreturned: bool,
    /// What a widening van has taken from a seed, until it holds every key.
    pub seed: Option<Version>,
}

impl DeviceStanding {
    pub fn read(session: Session) -> Result<DeviceStanding> {
        let mainline = current(&session)?.mainline;
        let needed = DeviceStanding::needed(&session)?;
        let outgoing = BTreeSet::from_iter(INBOX.keys(&session)?);
        let mut unmerged = outgoing.clone();
        for branch in BRANCHES.all(&session) {
            unmerged.extend(unmerged_on(&session, &branch?.1, mainline)?);
        }
        let slice = Slice::under(&session, mainline.ledger)?;
        let originals = super::stand_ins::originals(&session, mainline.ledger)?;
        unmerged.extend(&originals);
        let seed = crate::replica::likeness::read(&session)?;
        let lacks_a_trail = Slice::trail(&session, mainline.ledger)?.len() == 1;
        let has_unreturned = UNRETURNED.all(&session).next().is_some();
        let told = larch_history::deletions::SliceDeletions::read(&session)?.complete;
        Ok(DeviceStanding {
            untold: slice.as_ref().map(|it| it.coverage.without(&told)).unwrap_or_default(),
            session,
            mainline,
            slice,
            lacks_a_trail,
            needed,
            outgoing,
            unmerged,
            originals,
            has_unreturned,
            seed,
        })
    }

    /// Just that field, which costs much less than the rest.
    pub fn needed(session: &Session) -> Result<Coverage> {
        let is_full = || Error::Invalid("this replica has just become a full van; sync it again".into());
        let mut needed = SCOPE.get(session, &())?.ok_or_else(is_full)?.0;
        for branch in BRANCHES.all(session) {
            needed = needed.union(&ranges_with_work(session, &branch?.1, &needed)?);
        }
        Ok(needed)
    }

    /// A branch whose unmerged work keeps the device holding keys beyond `kept`.
    pub fn branch_with_work_outside(session: &Session, kept: &Coverage) -> Result<Option<String>> {
        for branch in BRANCHES.all(session) {
            let (name, head) = branch?;
            if !ranges_with_work(session, &head, kept)?.is_empty() {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    pub fn holds_what_it_needs(&self) -> bool {
        self.slice.as_ref().is_some_and(|slice| slice.coverage == self.needed)
    }

    /// The last `count` of its own commits that mainline has.
    pub fn last_merged(&self, count: usize) -> Result<BTreeSet<CommitId>> {
        self.mainline.ledger.commits(&self.session, &[]).rev().take(count).map_ok(|(id, _)| id).collect()
    }

    /// Those of `commits` that are its own and in its mainline, and that it can give again.
    pub fn merged_among(&self, commits: BTreeSet<CommitId>) -> Result<BTreeSet<CommitId>> {
        let (session, ledger) = (&self.session, self.mainline.ledger);
        let kept = |id| Ok((COMMITS.has(session, &id)? && ledger.has_merged(session, id)?).then_some(id));
        commits.into_iter().map(kept).flatten_ok().collect()
    }

    /// All of its commits that mainline has or should have.
    pub fn all_sent(&self) -> Result<BTreeSet<CommitId>> {
        Ok(&self.last_merged(usize::MAX)? | &self.outgoing)
    }
}

fn unmerged_on(session: &Session, head: &BranchHead, mainline: Mainline) -> Result<Vec<CommitId>> {
    let unlisted = |id| Ok((!mainline.ledger.lists(session, id)?).then_some(id));
    head.pending(session, &[])?.into_iter().map(unlisted).flatten_ok().collect()
}

/// The ranges of `head`, beyond `kept`, that its saves or unmerged commits write.
fn ranges_with_work(session: &Session, head: &BranchHead, kept: &Coverage) -> Result<Coverage> {
    let held_keys = Slice::under(session, head.mainline.ledger)?.map(|slice| slice.coverage);
    let Some(spare) = held_keys.filter(|keys| keys != kept).map(|keys| keys.without(kept)) else {
        return Ok(Coverage::default());
    };
    let commits = unmerged_on(session, head, current(session)?.mainline)?;
    let mut found = Vec::new();
    for range in spare.ranges() {
        let mut has_work = head.sealed.differs_in(session, head.working, &range.clone().into())?;
        for &id in &commits {
            for tree in held(session, id)?.keyed_trees() {
                has_work = has_work || tree.count(session, range.clone())? > 0;
            }
        }
        found.extend(has_work.then_some(range));
    }
    Ok(Coverage::from_iter(found))
}
