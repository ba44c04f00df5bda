//! A van asks a depot which keys some commits deleted.
//!
//! Its own steps show nearly all of them. So it names a mainline from before those commits, and is told only the keys
//! which that one lacked. Any other is either gone from its present mainline, or is there again.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_records::encoding::encode;
use larch_store::{Batch, Session};
use larch_tree::{Coverage, Edit, Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::list::{KeyList, MOST_LIST_BYTES, MOST_LISTED, deleted_keys};
use super::{Deleted, Deletions, Learnt, with_keys};
use crate::past::Past;
use crate::tables::{DELETIONS, LEDGERS, RETAINED};
use crate::{Change, CommitId, Error, Ledger, Mainline, MainlineId, Result, Sight};

const MOST_ASKED: usize = 1000;

#[derive(Clone, Serialize, Deserialize)]
pub struct ListsWanted {
    pub commits: Vec<CommitId>,
    /// With the root of its ledger.
    base: Option<(MainlineId, Hash)>,
}

#[derive(Serialize, Deserialize)]
pub struct Lists {
    /// For the first of the commits: as many as make one message. `None` for one that the depot lacks.
    pub by_commit: Vec<Option<Deleted>>,
    /// Whether they leave out the keys of the base.
    is_relative: bool,
}

impl ListsWanted {
    /// The next commits whose keys this van lacks.
    pub fn after(session: &Session, ledger: Ledger, after: Option<CommitId>) -> Result<ListsWanted> {
        let (mut commits, mut wipes) = (Vec::new(), Vec::new());
        for item in Deletions::read(session)?.unlisted_in(session, ledger, KeyRange::ALL) {
            match item? {
                (id, Deleted::ManyWithin(_)) => wipes.push(id),
                (id, _) => commits.extend((Some(id) > after && commits.len() < MOST_ASKED).then_some(id)),
            }
        }
        if commits.is_empty() {
            return Ok(ListsWanted { commits, base: None });
        }
        let mut retained: Vec<_> = RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
        retained.sort_by_key(|it| it.number);
        let mut base = None;
        while let Some(mainline) = retained.pop().map(|it| it.mainline) {
            let count_merged = |ids: &[CommitId]| {
                let merged = ids.iter().map(|&id| mainline.ledger.has_merged(session, id));
                merged.process_results(|merged| merged.filter(|is_merged| *is_merged).count())
            };
            // The keys of a wipe are too many to store.
            if count_merged(&wipes)? < wipes.len() {
                break;
            }
            base = Some((mainline.id(), mainline.ledger.hash()));
            if count_merged(&commits)? == 0 {
                break;
            }
        }
        Ok(ListsWanted { commits, base })
    }

    fn base(&self, session: &Session) -> Result<Option<Mainline>> {
        Ok(self.base.map(|(id, _)| RETAINED.get(session, &id)).transpose()?.flatten().map(|it| it.mainline))
    }

    pub fn answer(&self, session: &Session) -> Result<Lists> {
        let (record, base) = (Deletions::read(session)?, Base::of(session, self)?);
        let (mut by_commit, mut bytes) = (Vec::new(), 0);
        for &id in self.commits.iter().take(MOST_ASKED) {
            let mut deleted = record.list_of(session, id)?;
            if let (Some(Deleted::These(list)), Some(base)) = (&mut deleted, &base) {
                *list = base.lacking(session, list)?;
            }
            bytes += encode(&deleted).len();
            by_commit.push(deleted);
            if bytes >= MOST_LIST_BYTES / 4 {
                break;
            }
        }
        Ok(Lists { by_commit, is_relative: base.is_some() })
    }

    /// What stores the answer on a van whose mainline is `present`. `None` if it has dropped the base meanwhile.
    pub fn hear(&self, session: &Session, present: Mainline, lists: Lists) -> Result<Option<Batch>> {
        let (mut batch, mut learnt, mut spans) = (Batch::default(), Learnt::default(), BTreeMap::new());
        DELETIONS.expect_unchanged(&mut batch, session, &())?;
        let mut record = Deletions::read(session)?;
        for (&id, deleted) in self.commits.iter().zip(lists.by_commit) {
            match (deleted, record.noted(session, id)?) {
                (Some(Deleted::These(list)), Some(Deleted::Within(span))) => {
                    learnt.keys.extend(list.keys());
                    spans.insert(id, span);
                }
                (Some(many @ Deleted::ManyWithin(_)), _) => learnt.add(id, many),
                _ => {}
            }
        }
        if lists.is_relative {
            let Some(base) = self.base(session)? else { return Ok(None) };
            let steps = Change { before: base.version, after: present.version };
            let ranges = Coverage::from_iter(spans.values().flat_map(Coverage::ranges)).ranges();
            for gone in &ranges.flat_map(|range| deleted_keys(session, steps, range)).chunks(MOST_LISTED) {
                record.keys = with_keys(session, record.keys, gone.try_collect()?)?;
            }
        }
        let answered = spans.keys().map(|id| Ok(Edit::delete(id.to_bytes())));
        record.unlisted = record.unlisted.apply(session, answered)?;
        record.take_in(session, learnt)?;
        DELETIONS.set(&mut batch, &(), &record);
        Ok(Some(batch))
    }
}

/// A van's mainline, on a depot.
enum Base {
    Retained(Tree),
    /// The van was away for longer than the depot keeps versions.
    Dropped(Ledger, Past),
}

impl Base {
    fn of(session: &Session, wanted: &ListsWanted) -> Result<Option<Base>> {
        if let Some(retained) = wanted.base(session)? {
            return Ok(Some(Base::Retained(retained.version.contents)));
        }
        let kept = wanted.base.map(|(_, root)| LEDGERS.get(session, &root)).transpose()?.flatten();
        let Some(ledger) = kept.map(|it| it.ledger) else { return Ok(None) };
        match Past::merged(&Sight::new(session, &[]).within(ledger), ledger) {
            Err(Error::MissingChange(_)) => Ok(None),
            past => Ok(Some(Base::Dropped(ledger, past?))),
        }
    }

    fn lacking(&self, session: &Session, list: &KeyList) -> Result<KeyList> {
        let keys = list.keys().sorted().dedup().collect_vec();
        let are_absent: Vec<_> = match self {
            Base::Retained(contents) => {
                contents.get_many_unloaded(session, &keys)?.iter().map(Option::is_none).collect()
            }
            Base::Dropped(ledger, past) => {
                let sight = Sight::new(session, &[]).within(*ledger);
                past.states(&sight, keys.clone())?
                    .map_ok(|(_, state)| state.value().is_none())
                    .try_collect()?
            }
        };
        let absent =
            keys.into_iter().zip(are_absent).filter_map(|(key, is_absent)| is_absent.then_some(Ok(key)));
        Ok(match KeyList::fitting(absent)? {
            (fewer, None) => fewer,
            _ => list.clone(),
        })
    }
}
