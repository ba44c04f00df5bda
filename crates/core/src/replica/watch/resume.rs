//! Watch cursors, and finding again the version that one names.
//!
//! A cursor is a version's stamp, then its mainline and newest commits. Those only say where to look:
//! whatever is found must have the stamp. So a watch resumes exactly or not at all. A stamp does not say which keys were
//! provisional, so the cursor of a version with any ends in a mark, and needs its own mainline and commits.
//! Nor does a stamp say which ranges a device held, so its cursor names those.

use std::sync::Arc;

use itertools::Itertools;
use larch_history::{BranchHead, Change, CommitId, Mainline, MainlineId, ProvisionalKeys, Version};
use larch_records::encoding::digest;
use larch_store::Session;
use larch_tree::Hash;

use super::{passed, scans};
use crate::proof::stamp_of;
use crate::replica::revision::{find_commit, retained};
use crate::replica::{Replica, Snapshot, dates, undo};
use crate::{Error, ErrorKind, Result, tables};

/// Needs no escaping in a URL or a shell.
const SEPARATOR: &str = ".";
/// Begins the name of a device's ranges.
const IN_RANGES: &str = "in";
const HAS_GUESSES: &str = ".guess";
/// In place of that, if unsealed saves are among them.
const HAS_GUESSED_SAVES: &str = ".guess-saves";

/// The keys that were marked in the version that a watcher last read. A bare stamp may stand for several such versions.
pub struct Shown {
    pub marked: Vec<ProvisionalKeys>,
    /// The version that was found for it may have a later mainline, and so other marks.
    cursor: String,
}

type FindMainline = fn(&Session, MainlineId) -> Result<Option<Mainline>>;

impl Snapshot {
    /// Text for [`Replica::watch_since`], to resume a watch from this version.
    pub fn watch_cursor(&self) -> String {
        if let Some(shown) = &self.shown {
            return shown.cursor.clone();
        }
        let start = [self.stamp(), self.head.mainline.id().0].map(|hash| hash.to_string());
        let cursor = start
            .into_iter()
            .chain(self.head.tips.iter().map(CommitId::to_string))
            .chain(self.name_of_ranges())
            .join(SEPARATOR);
        // With commits that cannot be read, it is left to the watch that resumes to find out.
        match self.overtaken_saves() {
            Ok(None) if !self.has_guesses().unwrap_or(true) => cursor,
            Ok(None) => cursor + HAS_GUESSES,
            _ => cursor + HAS_GUESSED_SAVES,
        }
    }

    fn name_of_ranges(&self) -> Option<String> {
        self.coverage().map(|keys| format!("{IN_RANGES}{:.16}", digest("larch ranges", keys).to_string()))
    }

    pub(super) fn has_guesses(&self) -> Result<bool> {
        Ok(self.has_unmerged_work() && !self.guesses()?.is_empty())
    }

    /// The provisional keys that this version had for the maker of `cursor`. Others may have had its stamp too.
    pub(super) fn marked_in(&self, cursor: &str) -> Result<ProvisionalKeys> {
        let mut head = BranchHead { tips: Vec::new(), ..self.head.clone() };
        if cursor.contains(HAS_GUESSES) {
            (head.mainline, head.tips) =
                origin_by(&self.session, cursor, mainline_of_any_age)?.ok_or(Error::Expired)?;
        }
        let unmerged = Change { before: head.mainline.version, after: head.working };
        match self.guesses_of(&head, cursor.ends_with(HAS_GUESSED_SAVES).then_some(unmerged)) {
            Err(Error::MissingChange(_)) => Err(Error::Expired),
            marked => marked,
        }
    }
}

/// The mainline and the commits that a cursor names, if they are known here.
pub(crate) fn origin_in(session: &Session, cursor: &str) -> Result<Option<(Mainline, Vec<CommitId>)>> {
    origin_by(session, cursor, retained)
}

/// A branch or a tag may still be on a mainline that is otherwise dropped.
fn mainline_of_any_age(session: &Session, id: MainlineId) -> Result<Option<Mainline>> {
    let heads =
        tables::BRANCHES.all(session).chain(tables::TAGS.all(session)).map_ok(|(_, head)| head.mainline);
    let under_a_head = heads.process_results(|mut all| all.find(|it| it.id() == id))?;
    under_a_head.map_or_else(|| dates::any_mainline(session, id), |it| Ok(Some(it)))
}

fn origin_by(
    session: &Session,
    cursor: &str,
    find: FindMainline,
) -> Result<Option<(Mainline, Vec<CommitId>)>> {
    let mut hints = cursor
        .trim_end_matches(HAS_GUESSED_SAVES)
        .trim_end_matches(HAS_GUESSES)
        .split(SEPARATOR)
        .skip(1)
        .filter(|hint| !hint.starts_with(IN_RANGES));
    let Some(Ok(id)) = hints.next().map(str::parse) else { return Ok(None) };
    let Some(mainline) = find(session, MainlineId(id))? else { return Ok(None) };
    let tips = hints.map(|commit| find_commit(session, commit)).collect::<Result<Option<Vec<_>>>>()?;
    Ok(tips.map(|tips| (mainline, tips)))
}

impl Replica {
    /// The version that `since` names, for a watch of `branch`. A depot makes its mainline again if need be.
    pub(super) fn resume_point_at_any_age(&self, branch: &str, since: &str) -> Result<Snapshot> {
        let mut version = self.resume_point_by(branch, since, mainline_of_any_age)?;
        if let Some(rest) = since.strip_prefix(&version.stamp().to_string()) {
            // A version that the branch has left is found with today's ranges, which its watcher may never have read.
            let has_other_ranges = match rest.split(SEPARATOR).find(|hint| hint.starts_with(IN_RANGES)) {
                Some(ranges) => Some(ranges) != version.name_of_ranges().as_deref(),
                // A new scan would give the present stamp again, so that one cannot expire.
                None => {
                    passed::was_in_fewer_ranges(&version.session, version.head.working)?
                        && version.stamp() != self.snapshot(branch)?.stamp()
                }
            };
            if has_other_ranges {
                return Err(Error::Expired);
            }
            let mut marked = if rest.is_empty() { scans::marks_shown(&version)? } else { Vec::new() };
            marked.push(version.marked_in(since)?);
            version.shown = Some(Arc::new(Shown { marked, cursor: since.into() }));
        }
        Ok(version)
    }

    /// The same, if its mainline is still kept.
    pub(crate) fn resume_point(&self, branch: &str, since: &str) -> Result<Snapshot> {
        self.resume_point_by(branch, since, retained)
    }

    fn resume_point_by(&self, branch: &str, since: &str, find: FindMainline) -> Result<Snapshot> {
        let now = self.snapshot(branch)?;
        let session = &now.session;
        if let Some(Ok(stamp)) = since.split(SEPARATOR).next().map(str::parse) {
            let is_it = |version: &Version| stamp_of(&version.roots()) == stamp;
            let head = match self.kept(&now, is_it)? {
                None if since.contains(SEPARATOR) => self.rebuilt(session, (since, find), is_it)?,
                None => match passed::cursor_of_crew(session, stamp)? {
                    Some(cursor) => self.rebuilt(session, (&cursor, find), is_it)?,
                    None => None,
                },
                found => found,
            };
            if let Some(head) = head {
                return Ok(Snapshot::new(now.session, head));
            }
        }
        let name = since.to_owned();
        let is_name = tables::BRANCHES.has(session, &name)? || tables::TAGS.has(session, &name)?;
        let starts_with_hash = since.get(..64).is_some_and(|start| start.parse::<Hash>().is_ok());
        match self.snapshot(since) {
            Ok(version) if !is_name && version.root().to_string().starts_with(since) => Err(Error::Invalid(
                "a root does not cover conflicts, so a watch could miss one; resume from its cursor, or from a stamp".into(),
            )),
            Err(error) if starts_with_hash && error.kind() == ErrorKind::NotFound => Err(Error::Expired),
            found => found,
        }
    }

    /// Looks among the versions that are stored whole.
    pub(super) fn kept(
        &self,
        now: &Snapshot,
        mut is_it: impl FnMut(&Version) -> bool,
    ) -> Result<Option<BranchHead>> {
        let session = &now.session;
        let named = tables::BRANCHES.all(session).chain(tables::TAGS.all(session)).map_ok(|(_, head)| head);
        let mainlines = tables::RETAINED.all(session).map_ok(|(_, it)| BranchHead::at(it.mainline));
        for head in
            named.chain(mainlines).chain([now.head.clone(), BranchHead::at(Mainline::default())].map(Ok))
        {
            let head = head?;
            if let Some(working) = [head.working, head.sealed].into_iter().find(&mut is_it) {
                return Ok(Some(BranchHead { working, ..head }));
            }
        }
        let logs =
            tables::BRANCHES.keys(session)?.into_iter().map(|name| undo::whole_versions(session, &name));
        let saved = logs.flatten_ok().process_results(|mut versions| versions.find(&mut is_it))?;
        let saved = if saved.is_some() { saved } else { passed::find(session, is_it)? };
        Ok(saved.map(|working| BranchHead { working, ..now.head.clone() }))
    }

    /// Tries the cursor's commits on its mainline, and then the commit that has since sealed its saves.
    fn rebuilt(
        &self,
        session: &Session,
        (cursor, find): (&str, FindMainline),
        is_it: impl Fn(&Version) -> bool,
    ) -> Result<Option<BranchHead>> {
        let Some((mainline, tips)) = origin_by(session, cursor, find)? else { return Ok(None) };
        let height = mainline.ledger.next_height(session, &tips)?.to_be_bytes();
        let sealing = tables::COMMITS.starting_with(session, &height).filter_map_ok(|(id, held)| {
            (held.author() == self.name() && held.commit.parents == tips).then(|| vec![id])
        });
        for tips in [Ok(tips.clone())].into_iter().chain(sealing) {
            let tips = tips?;
            let head = BranchHead::at(mainline)
                .joined(session, &[], mainline, &tips)
                .and_then(|head| if is_it(&head.working) { Ok(head) } else { self.as_saved(session, head) });
            match head {
                Ok(head) if is_it(&head.working) => return Ok(Some(head)),
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// `head` as its own branch showed it. There, a side that a save added to a conflict does not name its commit.
    fn as_saved(&self, session: &Session, head: BranchHead) -> Result<BranchHead> {
        let (mainline, mut tips, mut saved) = (head.mainline, head.tips.clone(), Vec::new());
        while let [tip] = tips[..]
            && let Some(held) = tables::COMMITS.get(session, &tip)?
            && held.author() == self.name()
            && held.commit.mainline == mainline.id()
            && held.marks.is_empty()
        {
            saved.push(held.change);
            tips = held.commit.parents;
        }
        if saved.iter().all(Change::is_plain) {
            return Ok(head);
        }
        let mut working = BranchHead::at(mainline).joined(session, &[], mainline, &tips)?.working;
        for change in saved.iter().rev() {
            working = working.apply(session, change.updates(session).map_ok(|it| (it.key, it.new)))?;
        }
        Ok(BranchHead { working, sealed: working, ..head })
    }
}
