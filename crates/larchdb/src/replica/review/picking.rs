//! Bringing rejected work back. The commit's other writes have merged, and repeating them would undo later work.

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::Tree;

use crate::history::{Change, CommitId, HeldCommit, Ledger, Mainline, Mark, Reason};
use crate::tables::COMMITS;
use crate::{Error, Result};

/// Which of a commit's writes a cherry-pick repeats.
pub enum Repeated {
    All,
    /// Those that any of these marks withdraws.
    Rejected(CommitId, Vec<Tree>),
    /// Those that differ between the commit's version and mainline.
    Missing(Box<Change>),
}

impl Repeated {
    pub fn of(session: &Session, mainline: Mainline, held: &HeldCommit) -> Result<Repeated> {
        let (mut marks, mut unread) = (Vec::new(), Vec::new());
        for (id, keys) in rejections_that_may_name(session, mainline.ledger, held)? {
            match COMMITS.get(session, &id)? {
                Some(it) => {
                    marks.extend(Mark::all_targets(session, it.marks)?.contains(&held.id).then_some(it.marks))
                }
                None => unread.push(keys),
            }
        }
        if unread.is_empty() {
            return Ok(if marks.is_empty() { Repeated::All } else { Repeated::Rejected(held.id, marks) });
        }
        // A van knows only how many keys were rejected.
        let (since, mut missing) = (Change { before: held.change.after, after: mainline.version }, 0);
        for update in held.change.updates(session) {
            missing += u64::from(since.touches(session, &[update?.key])? == [true]);
        }
        match missing == 0 || unread.into_iter().sum::<Option<u64>>() == Some(missing) {
            true => Ok(Repeated::Missing(since.into())),
            false => Err(Error::Invalid(format!(
                "this van cannot tell which edits of commit {} were rejected; cherry-pick it on a depot",
                held.id.short()
            ))),
        }
    }

    pub fn includes(&self, session: &Session, key: &Bytes) -> Result<bool> {
        match self {
            Repeated::All => Ok(true),
            Repeated::Rejected(id, marks) => {
                let found = marks.iter().map(|&it| Mark::of(session, it, key)).flatten_ok();
                found.process_results(|mut all| all.any(|it| it.targets().contains(id)))
            }
            Repeated::Missing(since) => Ok(since.touches(session, std::slice::from_ref(key))? == [true]),
        }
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
            let work = reason
                .purpose
                .rejected()
                .filter(|it| reason.reads_as_rejection() && it.may_include(held.author(), held.id));
            found.extend(work.map(|it| (id, (it.commits == 1).then_some(summary.edits))));
        }
    }
    Ok(found)
}
