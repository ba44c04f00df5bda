//! Giving a crew back the saves that its rejected slip had replaced.
//!
//! A value that a rejected wipe deleted is saved again. Any other may be a draft, or a part of the slip, so it is only
//! put under a tag. A van need not have the rejection itself, and goes by what mainline shows.

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::{Edit, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::{KeptSaves, LAYERS};
use crate::history::superseded::{lineage_key, parent_of};
use crate::history::{BranchHead, CommitId, State, Update, Version, plain_record};
use crate::replica::copies::life;
use crate::replica::rescue::unless_damaged;
use crate::replica::review::{Notices, ReviewPolicy};
use crate::replica::{HeadEdit, commit_if_any, days};
use crate::streams::batches;
use crate::tables::{BRANCHES, COMMITS, INBOX, KEPT_SAVES, RETURNED_SAVES, TAGS};
use crate::{Replica, Result};

const TAG_ENDINGS: [&str; LAYERS] = ["", "-2", "-3", "-first"];
/// One depot may yet reject what another has merged.
const KEPT_DAYS: u32 = 7;

/// What became of the saves that one rejected commit had replaced.
#[derive(Clone, Serialize, Deserialize)]
pub struct Returned {
    rejection: CommitId,
    time: u64,
    /// The commit that saved some again, and how many.
    saved_again: Option<(CommitId, u64)>,
    /// Each with its number of keys.
    tags: Vec<(String, u64)>,
}
plain_record!(Returned);

impl Returned {
    /// What to add to the message of `rejection` for its crew.
    pub fn words(session: &Session, rejection: CommitId) -> Result<String> {
        let all = RETURNED_SAVES.all(session).map_ok(|it| it.1).filter_ok(|it| it.rejection == rejection);
        let all: Vec<_> = all.try_collect()?;
        let (saved, mut words) =
            (all.iter().filter_map(|it| Some(it.saved_again?.1)).sum::<u64>(), String::new());
        if saved > 0 {
            words +=
                &format!(". Those edits had deleted {saved} of the crew's uncommitted saves, which are back");
        }
        let tags = all.iter().flat_map(|it| &it.tags).map(|(tag, keys)| format!("{tag} ({keys})")).join(", ");
        if !tags.is_empty() {
            words += &format!(
                ". Uncommitted saves that they may have replaced are only on this van, under these tags: {tags}. \
                 `larch scan TAG` lists them"
            );
        }
        Ok(words)
    }

    /// The commits that saved some again, and have yet to merge.
    pub fn unmerged(session: &Session) -> Result<Vec<CommitId>> {
        let ids = RETURNED_SAVES.all(session).filter_map_ok(|(_, it)| Some(it.saved_again?.0));
        ids.map(|id| id.and_then(|id| Ok(INBOX.has(session, &id)?.then_some(id)))).flatten_ok().collect()
    }
}

/// Which of a commit's writes mainline shows as withdrawn.
#[derive(Default)]
struct Withdrawn {
    deletions: u64,
    some_other: bool,
    a_lineage: bool,
    /// Whether it leaves a deletion in force, other than that of a split's or join's parent.
    spares_a_deletion: bool,
}

/// The values to save again, and the others under the endings of their tags' names.
type Parts = (Tree, Vec<(&'static str, Tree)>);

impl HeadEdit<'_> {
    /// For a default branch with no saves, which has just followed mainline.
    pub(crate) fn return_replaced_saves(&mut self) -> Result<()> {
        let (session, mut due) = (self.session.clone(), Vec::new());
        for item in KEPT_SAVES.all(&session) {
            let (id, mut kept) = item?;
            let rejections = new_rejections(self.replica, &session, &self.head, (id, &kept))?;
            let Some(&(rejection, keys)) = rejections.first() else { continue };
            match unless_damaged(self.parts_of(&kept, keys))?.flatten() {
                Some(parts) => due.push((id, rejection, parts)),
                None => {
                    kept.spared_by.extend(rejections.iter().map(|it| it.0));
                    KEPT_SAVES.set(&mut self.batch, &id, &kept);
                }
            }
        }
        for (id, rejection, (values, others)) in due {
            let commit = self.save_again(id, values)?;
            let mut tags = Vec::new();
            for (ending, contents) in others.into_iter().filter(|it| !it.1.is_empty()) {
                tags.push((self.tag_saves(id, ending, contents), contents.len()));
            }
            let saved_again = commit.filter(|_| !values.is_empty()).map(|it| (it, values.len()));
            RETURNED_SAVES.set(
                &mut self.batch,
                &id,
                &Returned { rejection, time: self.replica.now(), saved_again, tags },
            );
            KEPT_SAVES.remove(&mut self.batch, &id);
        }
        Ok(())
    }

    /// A revert takes a commit's earlier saves along with its wipe, and no rejection will come to give them back.
    pub(super) fn tag_wiped_saves(
        &mut self,
        id: CommitId,
        KeptSaves { saves, .. }: &KeptSaves,
    ) -> Result<()> {
        let values = self.chosen(saves.wiped, |key, _| Ok(saves.layers[0].get(&self.session, key)?));
        if let Some(values) = unless_damaged(values)?.filter(|it| !it.is_empty()) {
            let tag = self.tag_saves(id, "", values);
            tracing::warn!(
                tag,
                "the reverted commit had deleted uncommitted saves, which are under this tag"
            );
        }
        Ok(())
    }

    fn tag_saves(&mut self, id: CommitId, ending: &str, contents: Tree) -> String {
        let (tag, version) =
            (format!("replaced-by-{}{ending}", id.short()), Version { contents, ..Version::default() });
        TAGS.set(
            &mut self.batch,
            &tag,
            &BranchHead { sealed: version, working: version, ..BranchHead::default() },
        );
        tag
    }

    /// These are plain writes, even where one equals what a pending write had found.
    fn save_again(&mut self, wipe: CommitId, values: Tree) -> Result<Option<CommitId>> {
        let states =
            values.range(&self.session, KeyRange::ALL).map_ok(|(key, it)| (key, State::Settled(Some(it))));
        self.head.working = self.head.working.apply(&self.session, states.map(|it| Ok(it?)))?;
        self.head
            .has_saves()
            .then(|| self.commit_marked(&*saved_again(wipe), Vec::new(), Tree::EMPTY))
            .transpose()
    }

    /// `None` if the commit stands, although so many keys were `rejected`.
    fn parts_of(
        &self,
        KeptSaves { saves, made_by, change, .. }: &KeptSaves,
        rejected: u64,
    ) -> Result<Option<Parts>> {
        let (session, mainline, bounds) = (&self.session, self.head.mainline.version, self.bounds());
        let (mut withdrawn, mut deleted) = (Withdrawn::default(), 0);
        for update in change.updates(session).filter_ok(|it| bounds.require_key(&it.key).is_ok()) {
            let Update { key, old, new } = update?;
            let shown = mainline.state(session, &key)?;
            let is_back = shown.reads_like(&old);
            deleted += u64::from(new.value().is_none());
            if parent_of(&key).is_some() && new.value().is_some() {
                withdrawn.a_lineage |= is_back;
            } else if new.value().is_some() {
                withdrawn.some_other |= is_back && old.value().is_some();
            } else if shown.value().is_some() {
                withdrawn.deletions += u64::from(is_back);
            } else if !withdrawn.spares_a_deletion {
                let lineage = Vec::from_iter(str::from_utf8(&key).map(lineage_key));
                withdrawn.spares_a_deletion = change.touches(session, &lineage)? != [true];
            }
        }
        // It names just the whole wipe, so the rest is later work.
        if rejected == deleted && withdrawn.deletions > deleted / 2 {
            (withdrawn.some_other, withdrawn.spares_a_deletion) = (false, false);
        }
        if withdrawn.deletions == 0 && !withdrawn.some_other {
            return Ok(None);
        }
        let is_sure = !withdrawn.some_other
            && !saves.is_doubted
            && *made_by == (self.replica.identity(session)?.certificate.key(), life(session)?)
            && !ReviewPolicy::in_force(session)?.members.contains(self.replica.name());
        let states = |key: &Bytes| -> Result<_> {
            let [old, new] = [change.before.state(session, key)?, change.after.state(session, key)?];
            Ok([old, new, self.head.working.state(session, key)?])
        };
        for entry in saves.layers[0].range(session, KeyRange::ALL) {
            let (key, _) = entry?;
            withdrawn.a_lineage |= parent_of(&key).is_some() && change.touches(session, &[key])? == [false];
        }
        // A piece that kept its parent's key must not take the place of the whole record.
        let was_split = |key: &Bytes| -> Result<bool> {
            let Ok(lineage) = str::from_utf8(key).map(lineage_key) else { return Ok(false) };
            Ok(saves.layers[0].get(session, &lineage)?.is_some()
                || change.touches(session, &[lineage])? == [true])
        };
        let values = self.chosen(if is_sure { saves.wiped } else { Tree::EMPTY }, |key, _| {
            let [old, new, shown] = states(key)?;
            // A key that the crew had just added is not in the commit, so it shares the fate of the whole wipe.
            let is_rejected = match old.value() {
                None => !withdrawn.spares_a_deletion && !withdrawn.a_lineage,
                Some(_) => !withdrawn.a_lineage || !was_split(key)?,
            };
            let is_untouched = [shown, mainline.state(session, key)?].iter().all(|it| *it == old);
            let is_due = is_rejected && new.value().is_none() && is_untouched && !old.is_conflict();
            Ok(saves.layers[0].get(session, key)?.filter(|_| is_due && parent_of(key).is_none()))
        })?;
        let is_lost = |key: &Bytes, value: Option<Bytes>| -> Result<bool> {
            let [old, new, shown] = states(key)?;
            let is_gone = if old == new { shown.value().is_none() } else { new.value().is_none() };
            Ok((withdrawn.some_other || is_gone)
                && (old == new || !shown.reads_like(&new))
                && !shown.holds(&value)
                && values.get_unloaded(session, key)?.is_none())
        };
        let mut others = Vec::new();
        let layers = if withdrawn.some_other { &saves.layers[..] } else { &saves.layers[..1] };
        for (ending, &layer) in TAG_ENDINGS.into_iter().zip(layers) {
            others.push((
                ending,
                self.chosen(layer, |key, it| Ok(is_lost(key, Some(it.clone()))?.then_some(it)))?,
            ));
        }
        if withdrawn.some_other {
            others.push((
                "-deleted",
                self.chosen(saves.deleted, |key, it| Ok(is_lost(key, None)?.then_some(it)))?,
            ));
        }
        Ok(Some((values, others)))
    }

    /// The values that `choose` gives for those entries of `tree` whose keys the branch still holds.
    fn chosen(&self, tree: Tree, choose: impl Fn(&Bytes, Bytes) -> Result<Option<Bytes>>) -> Result<Tree> {
        let (session, bounds) = (&self.session, self.bounds());
        let entries =
            tree.range(session, KeyRange::ALL).filter_ok(|(key, _)| bounds.require_key(key).is_ok());
        let edits = entries.map(|entry| -> Result<_> {
            let (key, value) = entry?;
            Ok(choose(&key, value)?.map(|value| (key, value)))
        });
        batches(edits.flatten_ok(), |(key, value)| key.len() + value.len() + size_of::<Edit>()).try_fold(
            Tree::EMPTY,
            |tree, batch| {
                Ok(tree.apply(session, batch?.into_iter().map(|(key, value)| Ok(Edit::put(key, value))))?)
            },
        )
    }
}

fn saved_again(wipe: CommitId) -> String {
    format!("Saves that a rejected wipe had deleted, in {}", wipe.short())
}

/// The rejections in the mainline of `home` that may be of that commit, and have yet to be looked at. Each has
/// its number of keys.
fn new_rejections(
    van: &Replica,
    session: &Session,
    home: &BranchHead,
    (id, kept): (CommitId, &KeptSaves),
) -> Result<Vec<(CommitId, u64)>> {
    let (ledger, mut found) = (home.mainline.ledger, Vec::new());
    let is_a_device = crate::tables::SCOPE.has(session, &())?;
    for it in Notices::all(session, van.name())? {
        if it.is_rejection
            && it.commit.height > id.height
            && !kept.spared_by.contains(&it.commit)
            && ledger.has_merged(session, id)?
            && ledger.purpose(session, it.commit)?.map_or(is_a_device, |purpose| {
                purpose.rejected().is_some_and(|work| work.may_include(van.name(), id))
            })
        {
            found.push((it.commit, it.keys));
        }
    }
    Ok(found)
}

/// Drops the saves of commits that are gone, and of those that have stood for a week. If room `is_tight`, it does not wait.
pub fn drop_spent(van: &Replica, is_tight: bool) -> Result<()> {
    let (session, mut batch) = (van.session()?, Batch::default());
    let is_old = |time: u64| van.now().abs_diff(time) > days(KEPT_DAYS);
    let home = BRANCHES.get(&session, &van.default_branch().into())?.unwrap_or_default();
    for item in KEPT_SAVES.all(&session) {
        let (id, kept) = item?;
        let is_spent = match home.mainline.ledger.has_merged(&session, id)? {
            true => {
                (is_tight || is_old(kept.sealed))
                    && new_rejections(van, &session, &home, (id, &kept))?.is_empty()
            }
            false => !COMMITS.has(&session, &id)?,
        };
        if is_spent {
            KEPT_SAVES.remove(&mut batch, &id);
        }
    }
    for item in RETURNED_SAVES.all(&session).filter_ok(|(_, it)| is_old(it.time)) {
        RETURNED_SAVES.remove(&mut batch, &item?.0);
    }
    commit_if_any(&session, batch)
}

/// Whether a commit that replaced saves has yet to merge.
pub fn may_yet_return(session: &Session) -> Result<bool> {
    let unmerged = KEPT_SAVES.keys(session)?.into_iter().map(|id| INBOX.has(session, &id));
    unmerged.process_results(|mut all| all.contains(&true))
}
