//! Finding a moment at which a backup holds nothing that its original could still change without a trace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use itertools::Itertools;
use larch_store::Session;

use crate::replica::stints::UntoldWords;
use crate::replica::undo::unsent_commits;
use crate::replica::{HeadEdit, Lock, Locked, Replica};
use crate::{ErrorKind, Result, tables};

/// How long a backup keeps other branches' writers waiting, while it waits for one more branch.
const PATIENCE: Duration = Duration::from_secs(1);

/// The branches that are kept from taking saves.
type Held = BTreeMap<String, Locked>;

impl Replica {
    /// A session in which no branch has saves, and the default branch has no merge that can be undone. A disk that is
    /// full must still be backed up, so there it may have both, as any other copy may.
    pub(super) fn moment_for_backup(&self) -> Result<Session> {
        let (mut held, mut tried, mut unsealable) = (Held::new(), BTreeSet::new(), BTreeSet::new());
        let mut can_bar = self.bar_merges()?;
        loop {
            let session = self.session()?;
            if let Some(name) = self.unsealed_branches(&session)?.difference(&unsealable).next().cloned() {
                let is_busy = !tried.insert(name.clone());
                let sealed = if is_busy || !held.is_empty() {
                    self.seal_and_hold(&name, &mut held)
                } else {
                    self.branch(&name)
                        .and_then(|it| it.update(|edit| edit.seal_to_send().map(drop)))
                        .map(drop)
                };
                match sealed {
                    Err(error) if matches!(error.kind(), ErrorKind::Disk | ErrorKind::NotFound) => {
                        tracing::warn!(branch = name, %error, "backing up a branch without committing its saves");
                        unsealable.insert(name);
                    }
                    sealed => sealed?,
                }
            } else if can_bar && !unsent_commits(&session, self.default_branch())?.is_empty() {
                can_bar = self.bar_merges()?;
            } else {
                return Ok(session);
            }
        }
    }

    /// Those that have done anything since their last commit, even if they have taken it back.
    fn unsealed_branches(&self, session: &Session) -> Result<BTreeSet<String>> {
        let saving = tables::BRANCHES.all(session).filter_ok(|(_, head)| head.has_saves());
        let mut names: BTreeSet<_> = saving.map_ok(|(name, _)| name).try_collect()?;
        names.extend(tables::SAVE_TIMES.keys(session)?);
        names.extend(UntoldWords::exist(session)?.then(|| self.default_branch().into()));
        Ok(names)
    }

    /// A restored backup sends what the default branch has merged, and would never hear of an undo. False on a full disk.
    fn bar_merges(&self) -> Result<bool> {
        match self.session_for_sending(|_| true) {
            Err(error) if error.is_full_disk() => Ok(false),
            barred => barred.map(|_| true),
        }
    }

    /// For a branch that takes saves faster than a backup can find it without any.
    fn seal_and_hold(&self, name: &str, held: &mut Held) -> Result<()> {
        let turn = match held.remove(name) {
            Some(turn) => turn,
            None if held.is_empty() || self.is_in_transaction() => self.lock_branch(name)?,
            None => self.wait_for_branch(name, held)?,
        };
        let mut edit = HeadEdit::adopting_under(&turn, self, name)?;
        edit.seal_to_send()?;
        edit.finish()?;
        held.insert(name.into(), turn);
        Ok(())
    }

    /// A transaction may keep the branch for hours, or wait for one that is `held`. So those are let go after a while.
    fn wait_for_branch(&self, name: &str, held: &mut Held) -> Result<Locked> {
        if let Some(free) = Lock::Branch(name).try_take(self.store())? {
            return Ok(free);
        }
        std::thread::scope(|scope| {
            let (send, taken) = mpsc::channel();
            std::thread::Builder::new()
                .spawn_scoped(scope, move || send.send(self.lock(Lock::Branch(name))).ok())?;
            taken.recv_timeout(PATIENCE).unwrap_or_else(|_| {
                held.clear();
                taken.recv().map_err(std::io::Error::other)?
            })
        })
    }
}
