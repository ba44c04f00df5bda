//! Bringing rejected work back. The commit's other writes have merged, and repeating them would undo later work.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::saves::SaveLog;
use larch_history::{Change, CommitId, HeldCommit, Ledger, Mark, Purpose, Reason, Update, Version};
use larch_records::streams::join;
use larch_store::Session;
use larch_tree::{KeyRange, Tree};

use crate::replica::HeadEdit;
use crate::tables::COMMITS;
use crate::{Error, Result};

/// Which of a commit's writes a cherry-pick repeats.
pub enum Repeated {
    All,
    /// All too. A device holds no rejections, so only what its branch shows can tell that one kept a save.
    OnADevice,
    /// Those that any of `marks` withdraws, and those that differ between the commit's version and mainline `since`.
    Withdrawn {
        id: CommitId,
        marks: Vec<Tree>,
        since: Option<Box<Change>>,
    },
}

impl Repeated {
    pub fn of(edit: &HeadEdit, held: &HeldCommit) -> Result<Repeated> {
        let (session, mainline, id) = (&edit.session, edit.head.mainline, held.id);
        let (mut marks, mut unread) = (Vec::new(), Vec::new());
        let naming = |it: HeldCommit| {
            Ok::<_, Error>(Mark::all_targets(session, it.marks)?.contains(&id).then_some(it.marks))
        };
        for (rejection, keys) in rejections_that_may_name(session, mainline.ledger, held)? {
            match COMMITS.get(session, &rejection)? {
                Some(it) => marks.extend(naming(it)?),
                None => unread.push(keys),
            }
        }
        // A van knows only how many keys were rejected.
        let (since, mut missing) = (Change { before: held.change.after, after: mainline.version }, 0);
        for saved in held.save_log(session)?.keys(KeyRange::ALL).take_while(|_| !unread.is_empty()) {
            missing += u64::from(since.touches(session, &[saved?.key])? == [true]);
        }
        if missing == 0 && marks.is_empty() {
            return Ok(if edit.replica.scope().is_partial()? { Repeated::OnADevice } else { Repeated::All });
        } else if missing > 0 && unread.into_iter().sum::<Option<u64>>() != Some(missing) {
            return Err(Error::Invalid(format!(
                "this van cannot tell which edits of commit {} were rejected; cherry-pick it on a depot",
                id.short()
            )));
        }
        let reverts =
            mainline.ledger.purposes_since(session, held.ledger).filter_map_ok(|(later, _, purpose)| {
                (purpose.reverts(id) || matches!(purpose, Purpose::RevertsSome(_))).then_some(later)
            });
        for revert in reverts.chain(edit.pending()?.into_iter().map(Ok)) {
            let revert =
                COMMITS.get(session, &revert?)?.filter(|it| Purpose::of(&it.commit) != Purpose::Ordinary);
            marks.extend(revert.map(naming).transpose()?.flatten());
        }
        Ok(Repeated::Withdrawn { id, marks, since: (missing > 0).then(|| since.into()) })
    }

    /// The commit's `updates`. Where the branch shows a save that a rejection kept, they lead on from that.
    pub fn after_kept_saves<'a, I: Iterator<Item = Result<Update>>>(
        &self,
        session: &'a Session,
        log: SaveLog<'a>,
        shown: Version,
        updates: I,
    ) -> impl Iterator<Item = Result<Update>> + use<'a, I> {
        let may_be_cut = !matches!(self, Repeated::All) && log.count() > 1;
        let saved = may_be_cut.then(|| log.keys(KeyRange::ALL)).into_iter().flatten();
        let kept = saved.filter_ok(|it| it.saves.len() > 1).map(move |saved| -> Result<_> {
            let saved = saved?;
            let (old, new) = (shown.state(session, &saved.key)?, log.state_before(&saved, log.count())?);
            let drafts = saved.saves[1..].iter().map(|&save| log.state_before(&saved, save));
            let is_kept = old != new && drafts.process_results(|mut all| all.contains(&old))?;
            Ok(is_kept.then_some(Update { key: saved.key, old, new }))
        });
        join(kept.flatten_ok(), updates, |left, right| left.key.cmp(&right.key)).map_ok(|it| it.into_left())
    }

    pub fn includes(&self, session: &Session, key: &Bytes) -> Result<bool> {
        let Repeated::Withdrawn { id, marks, since } = self else { return Ok(true) };
        let found = marks.iter().map(|&it| Mark::of(session, it, key)).flatten_ok();
        let differs = since.as_ref().map(|it| it.touches(session, std::slice::from_ref(key))).transpose()?;
        Ok(differs == Some(vec![true])
            || found.process_results(|mut all| all.any(|it| it.targets().contains(id)))?)
    }
}

/// Each comes with its number of keys, if it names no other commit.
fn rejections_that_may_name(
    session: &Session,
    ledger: Ledger,
    held: &HeldCommit,
) -> Result<Vec<(CommitId, Option<u64>)>> {
    let mut found = Vec::new();
    if held.commit.certificate.role() == crate::Role::Van && ledger.has_merged(session, held.id)? {
        for later in ledger.purposes_since(session, held.ledger) {
            let (id, summary, purpose) = later?;
            let reason = Reason { message: summary.message, purpose };
            let work = reason.purpose.rejected().filter(|it| {
                reason.reads_as_rejection()
                    && held.id.height < id.height
                    && it.may_include(held.author(), held.id)
            });
            found.extend(work.map(|it| (id, (it.commits == 1).then_some(summary.edits))));
        }
    }
    Ok(found)
}
