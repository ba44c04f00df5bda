//! What a device must hear of the commits that it does not list: its own from before a restore, and others' imports.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::deletions::most_deleted;
use larch_history::imports::Notice;
use larch_history::{CommitId, Ledger, Stint, Summary};
use larch_store::Session;
use larch_tree::Coverage;

use super::{Ask, Cutter, RecentCommits};
use crate::tables::COMMITS;
use crate::{Access, Result};

/// For a new range, so many of mainline's highest commits are searched for imports.
const MOST_SEARCHED: usize = 200_000;
/// A slice tells which keys were imported in so many commits, the highest first.
const MOST_TOLD: usize = 1000;
/// Of earlier commits it only names the files, up to so many.
const MOST_NAMED: usize = 10_000;

#[derive(Default)]
pub struct Gains {
    pub own: BTreeSet<CommitId>,
    pub imports: Vec<(CommitId, Vec<Notice>)>,
}

impl Cutter<'_> {
    /// Of the commits that the second ledger has beyond the first, at least those that the device must hear of.
    pub(super) fn gained(
        &self,
        session: &Session,
        [old, new]: [Ledger; 2],
        keys: &Coverage,
        recent: Option<&RecentCommits>,
    ) -> Result<Vec<(CommitId, Summary)>> {
        let name = self.device.name();
        if let Some(found) =
            recent.map(|it| it.concerning(session, [old, new], name, keys)).transpose()?.flatten()
        {
            return Ok(found);
        }
        let may_concern =
            |(id, it): &(_, Summary)| it.author == name || Notice::any_in(it) || most_deleted(*id, it) > 0;
        new.gained_since(session, old).filter_ok(may_concern).collect()
    }

    /// Among the commits that are `gained` with the `new` ledger, and in that ledger's past for any range that is added.
    pub(super) fn gains(
        &self,
        session: &Session,
        ask: &Ask,
        gained: &[(CommitId, Summary)],
        new: Ledger,
    ) -> Result<Gains> {
        let (mut gains, keys, mut importers) = (Gains::default(), ask.keys(), Vec::new());
        let held = ask.held.as_ref().map(|held| &held.slice.coverage);
        for (id, summary) in gained {
            if summary.author == self.device.name() {
                gains.own.insert(*id);
            } else if Notice::any_in(summary) {
                importers.push((*id, summary.clone()));
            }
        }
        let untold = self.note_imports(session, &keys, importers.into_iter().rev().map(Ok), &mut gains)?;
        gains.imports.extend(untold.map(|id| (id, vec![Notice::of_any_file()])));
        // A device that has just been upgraded from Larch 0.3 has heard of none.
        let added = held.filter(|_| !ask.lacks_a_trail).map_or(keys.clone(), |held| keys.without(held));
        if !added.is_empty() {
            let mut all = new.commits(session, &[]).rev();
            let importers = all.by_ref().take(MOST_SEARCHED).filter_ok(|(_, it)| Notice::any_in(it));
            let untold = self.note_imports(session, &added, importers, &mut gains)?;
            let untold = untold.or(all.next().transpose()?.map(|(id, _)| id));
            gains.imports.extend(untold.map(|id| (id, vec![Notice::of_older_files()])));
        }
        Ok(gains)
    }

    /// Gives the highest commit that there was no room to tell of.
    fn note_imports(
        &self,
        session: &Session,
        keys: &Coverage,
        importers: impl Iterator<Item = Result<(CommitId, Summary)>>,
        gains: &mut Gains,
    ) -> Result<Option<CommitId>> {
        let (others, is_limited) = (Coverage::all().without(keys), Access::of(self.device).only.is_some());
        let is_import = |notices: &[Notice]| !notices.iter().all(Notice::is_of_old_values);
        let mut imports = gains.imports.iter().filter(|(_, it)| is_import(it)).count();
        let mut named = BTreeSet::new();
        for importer in importers {
            let (id, summary) = importer?;
            // An edit that was imported and then changed back is in no commit.
            if let Some(held) = COMMITS.if_here(session, &id)?
                && !Stint::of(&held.commit)?.has_returned_any()
                && !held.writes_beyond(session, &others)?
            {
                continue;
            }
            if imports >= MOST_TOLD {
                let is_new = |it: &Notice| !it.is_of_old_values() && named.insert(it.file().to_owned());
                let files =
                    Vec::from_iter(Notice::all_in(&summary).filter(is_new).map(|it| it.for_every_key()));
                if named.len() > MOST_NAMED {
                    return Ok(Some(id));
                }
                gains.imports.extend((!files.is_empty()).then_some((id, files)));
                continue;
            }
            let notices = Notice::all_in(&summary).map(|it| if is_limited { it.for_every_key() } else { it });
            let notices = Vec::from_iter(notices);
            imports += usize::from(is_import(&notices));
            // Word of a resolution takes no import's place.
            if is_import(&notices) || gains.imports.len() < MOST_TOLD {
                gains.imports.push((id, notices));
            }
        }
        Ok(None)
    }
}
