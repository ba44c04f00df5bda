//! Turning what a user typed into a version.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::{BranchHead, CommitId, Mainline, MainlineId, Slice, Summary, held};
use larch_records::names;
use larch_store::Session;
use larch_tree::KeyRange;

use super::dates::{self, Dated};
use super::watch::passed;
use super::{Replica, Snapshot, current, overnight};
use crate::{Error, Result, tables};

const SHORTEST_PREFIX: usize = 4;

/// What a revision names.
#[expect(clippy::large_enum_variant, reason = "short-lived, and never collected")]
pub enum Revision {
    /// A branch, a tag or a mainline, whose trees are here.
    Head(BranchHead),
    /// One commit.
    Commit(CommitId),
    /// Another crew's branch: those of its commits that are here and not in mainline. A read passes over those that rest
    /// on work which is not here. A merge is refused.
    Crew(Vec<CommitId>),
}

impl Replica {
    /// The version that `revision` names: a branch, a tag, a commit such as `17-9f3a`, the id or
    /// root of a retained mainline, or `main@evening`, which is mainline before the last night. Hashes may be cut short.
    ///
    /// `main@2027-03-01T18:00:00Z` is mainline as this replica had it then. A van has only recent ones. A depot makes
    /// any other again, which takes time for each key that has been written since.
    pub fn snapshot(&self, revision: &str) -> Result<Snapshot> {
        let session = self.store().session_for_reading()?;
        let named = Revision::parse(&session, revision)?;
        let is_of_crew = matches!(named, Revision::Crew(_));
        let head = named.into_head(&session)?;
        let version = Snapshot::of_branch(session, head, revision)?;
        if is_of_crew {
            passed::note_crew(self, &version);
        }
        Ok(version)
    }

    /// [`snapshot`](Replica::snapshot), for a caller that will read only `range`. If that is a date whose mainline a
    /// depot must make again, it makes just those keys, and the version [holds](Snapshot::coverage) no others.
    pub fn snapshot_of(&self, revision: &str, range: KeyRange) -> Result<Snapshot> {
        if range != KeyRange::ALL && revision.contains('@') {
            let session = self.store().session_for_reading()?;
            if let Some(dated) = Dated::named(&session, revision)?
                && retained(&session, dated.id)?.is_none()
            {
                return dated.part(session, range);
            }
        }
        self.snapshot(revision)
    }
}

impl Revision {
    pub fn parse(session: &Session, text: &str) -> Result<Revision> {
        let name = text.to_owned();
        let unknown =
            || Error::NotFound { kind: "branch, tag, commit or retained mainline", name: text.into() };
        if text == overnight::EVENING {
            return Ok(Revision::Head(BranchHead::at(overnight::evening(session)?)));
        }
        if let Some(dated) = Dated::named(session, text)? {
            return Ok(Revision::Head(BranchHead::at(dated.whole(session)?)));
        }
        if names::check(text).is_err() {
            return Err(unknown());
        }
        if let Some(head) = tables::BRANCHES.get(session, &name)? {
            return Ok(Revision::Head(head));
        } else if let Some(head) = tables::TAGS.get(session, &name)? {
            return Ok(Revision::Head(head));
        }
        if text == names::MAIN {
            return Ok(Revision::Head(BranchHead::at(current(session)?.mainline)));
        }
        if text.starts_with(names::CREW) {
            return crew_commits(session, text)?.map(Revision::Crew).ok_or_else(unknown);
        }
        if let Some(id) = find_commit(session, text)? {
            return Ok(Revision::Commit(id));
        }
        find_mainline(session, text)?
            .map(|mainline| Revision::Head(BranchHead::at(mainline)))
            .ok_or_else(unknown)
    }

    /// Versions of commits are not stored, so they are rebuilt from their mainline and their changes.
    pub fn into_head(self, session: &Session) -> Result<BranchHead> {
        let (mainline, tips) = match self {
            Revision::Head(head) => return Ok(head),
            Revision::Commit(id) => {
                let held = tables::COMMITS.get(session, &id)?;
                let mainline = held.map(|held| dates::mainline_under(session, &held)).transpose()?.flatten();
                (
                    mainline
                        .ok_or_else(|| Error::NotRetained(format!("the version at commit {}", id.short())))?,
                    vec![id],
                )
            }
            Revision::Crew(commits) => {
                let mainline = current(session)?.mainline;
                (mainline, fitting(session, mainline, with_ancestors(session, mainline, commits)?)?)
            }
        };
        BranchHead::at(mainline).joined(session, &[], mainline, &tips)
    }
}

/// The first of `candidates` that holds all the mainline work that `tips` had seen.
pub fn base_for(session: &Session, candidates: &[Mainline], tips: &[CommitId]) -> Result<Option<Mainline>> {
    'candidates: for candidate in candidates {
        for &tip in tips {
            if !candidate.ledger.lists(session, tip)?
                && !candidate.ledger.covers(session, held(session, tip)?.ledger)?
            {
                continue 'candidates;
            }
        }
        return Ok(Some(*candidate));
    }
    Ok(None)
}

/// Those of `commits` that had seen no mainline work which `mainline` lacks.
fn fitting(session: &Session, mainline: Mainline, commits: Vec<CommitId>) -> Result<Vec<CommitId>> {
    let fits = |id| Ok(base_for(session, &[mainline], &[id])?.map(|_| id));
    commits.into_iter().map(fits).flatten_ok().collect()
}

/// Those of `commits` whose ancestors are all here or in `mainline`. Commits arrive in any order.
fn with_ancestors(
    session: &Session,
    mainline: Mainline,
    mut commits: Vec<CommitId>,
) -> Result<Vec<CommitId>> {
    let (mut parents, mut frontier) = (BTreeMap::new(), commits.clone());
    while let Some(id) = frontier.pop() {
        if parents.contains_key(&id) {
            continue;
        }
        if mainline.ledger.lists(session, id)? {
            parents.insert(id, Vec::new());
        } else if let Some(held) = tables::COMMITS.get(session, &id)? {
            frontier.extend(&held.commit.parents);
            parents.insert(id, held.commit.parents);
        }
    }
    // A commit is higher than its parents, so it comes after them.
    let mut whole = BTreeSet::new();
    for (id, parents) in parents {
        if parents.iter().all(|parent| whole.contains(parent)) {
            whole.insert(id);
        }
    }
    commits.retain(|id| whole.contains(id));
    Ok(commits)
}

/// A merge makes no commit, so a crew's branch also has those that it made on local branches.
fn is_of_crew(summary: &Summary, branch: &str) -> bool {
    summary.branch != names::MAIN && branch.strip_prefix(names::CREW) == Some(&summary.author)
}

pub fn retained(session: &Session, id: MainlineId) -> Result<Option<Mainline>> {
    if id == Mainline::default().id() {
        return Ok(Some(Mainline::default()));
    }
    let found = tables::RETAINED.get(session, &id)?.map(|retained| retained.mainline);
    if found.is_some() { Ok(found) } else { slice_named(session, |it| it == id) }
}

/// On a device, its newest slice of a mainline whose id `matches`.
fn slice_named(session: &Session, matches: impl Fn(MainlineId) -> bool) -> Result<Option<Mainline>> {
    let mut found = Vec::new();
    if tables::SCOPE.has(session, &())? {
        for item in tables::RETAINED.all(session) {
            let (_, retained) = item?;
            found.extend(matches(Slice::fleets_name_for(session, retained.mainline)?.0).then_some(retained));
        }
    }
    Ok(found.into_iter().max_by_key(|retained| retained.number).map(|retained| retained.mainline))
}

/// `None` if nothing of that branch has ever come here.
fn crew_commits(session: &Session, branch: &str) -> Result<Option<Vec<CommitId>>> {
    let (mainline, mut commits) = (current(session)?.mainline, Vec::new());
    for id in tables::INBOX.keys(session)? {
        if is_of_crew(&held(session, id)?.commit.summary, branch) {
            commits.push(id);
        }
    }
    let merged = mainline.ledger.commits(session, &[]).rev();
    let known = !commits.is_empty()
        || merged.process_results(|mut all| all.any(|(_, summary)| is_of_crew(&summary, branch)))?;
    Ok(known.then_some(commits))
}

/// The commit that `text`, such as `17-9f3a`, names.
/// The height in a commit's name, and the first digits of its hash.
fn parts_of_a_commit(text: &str) -> Option<(u32, &str)> {
    let (height, digits) = text.split_once('-').filter(|(_, digits)| digits.len() >= SHORTEST_PREFIX)?;
    Some((height.parse().ok()?, digits))
}

/// Like [`find_commit`], but says why there is none. A branch or a tag can still list one that mainline has written off.
pub fn require_commit(session: &Session, text: &str) -> Result<CommitId> {
    if let Some(id) = find_commit(session, text)? {
        return Ok(id);
    }
    if let Some((height, digits)) = parts_of_a_commit(text) {
        let lost = current(session)?.mainline.ledger.written_off_at(session, height);
        if let Some(id) = lost.filter_ok(|id| id.hash.to_string().starts_with(digits)).next() {
            return Err(Error::NotRetained(format!(
                "commit {}, which mainline has written off,",
                id?.short()
            )));
        }
    }
    Err(Error::NotFound { kind: "commit", name: text.into() })
}

pub fn find_commit(session: &Session, text: &str) -> Result<Option<CommitId>> {
    let Some((height, digits)) = parts_of_a_commit(text) else { return Ok(None) };
    let height = height.to_be_bytes();
    let merged = current(session)?.mainline.ledger.commits(session, &height).map_ok(|(id, _)| id);
    let here = tables::COMMITS.starting_with(session, &height).map_ok(|(id, _)| id);
    let found = merged.chain(here).filter_ok(|id| id.hash.to_string().starts_with(digits));
    only(text, found.collect::<Result<BTreeSet<_>>>()?)
}

pub fn find_mainline(session: &Session, digits: &str) -> Result<Option<Mainline>> {
    if digits.len() < SHORTEST_PREFIX {
        return Ok(None);
    }
    if let Some(slice) = slice_named(session, |id| id.to_string().starts_with(digits))? {
        return Ok(Some(slice));
    }
    let kept = tables::RETAINED.all(session).chain(crate::tables::RETAINED_ASIDE.all(session));
    let mut all: Vec<_> = kept.map_ok(|(_, retained)| retained).try_collect()?;
    all.sort_by_key(|retained| std::cmp::Reverse(retained.number));
    let matching_hash = |mainline: &Mainline| {
        [mainline.id().0, mainline.version.contents.hash()]
            .into_iter()
            .find(|hash| hash.to_string().starts_with(digits))
    };
    // Several mainlines can share a root, and then it names the newest.
    let found =
        all.iter().map(|retained| retained.mainline).filter(|mainline| matching_hash(mainline).is_some());
    only(digits, found.unique_by(matching_hash))
}

fn only<T>(text: &str, found: impl IntoIterator<Item = T>) -> Result<Option<T>> {
    found
        .into_iter()
        .at_most_one()
        .map_err(|_| Error::Invalid(format!("{text} is ambiguous; give more digits")))
}
