//! Commits that this depot cannot merge, for lack of room or for damage. They wait, so that all others can go on.

use larch_history::{Arrears, HeldCommit, Indexed, Mainline};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::Replica;
use super::succession::Stride;
use crate::tables::{UNMERGEABLE, plain_record};
use crate::{Error, Result};

crate::tables::own_tables!();

/// Why a step of just one commit failed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unmergeable {
    pub reason: String,
    /// The free bytes that were too few, unless the cause was damage.
    too_little: Option<u64>,
}
plain_record!(Unmergeable);

pub enum Advance {
    Merged(usize),
    SetAside(Error),
}

impl Unmergeable {
    pub fn is_for_damage(&self) -> bool {
        self.too_little.is_none()
    }

    /// A try that fails fills the disk for a moment, so a little more room does not bring the next one forward.
    pub fn may_fit_in(&self, free: u64) -> bool {
        self.too_little.is_some_and(|then| free.saturating_sub(then) > (then / 4).max(1 << 20))
    }
}

impl Replica {
    /// [`advance_mainline_with`](Replica::advance_mainline_with), where a step that fails is halved until it merges,
    /// or until its one commit can be set aside, or put off until older history has come.
    #[doc(hidden)]
    pub fn advance_or_set_aside(
        &self,
        stride: Stride,
        mut choose: impl FnMut(&Session, Mainline) -> Result<Vec<HeldCommit>>,
        mut merge: impl FnMut(&Session, Mainline, &[HeldCommit]) -> Result<(Mainline, Indexed)>,
    ) -> Result<Advance> {
        let (mut most, mut put_off) = (usize::MAX, Vec::new());
        loop {
            let mut tried = Vec::new();
            let fewer = |session: &Session, mainline| {
                let mut commits = choose(session, mainline)?;
                commits.truncate(most);
                tried.extend(commits.iter().map(|held| held.id));
                Ok(commits)
            };
            let error = match self.advance_mainline_with(stride, fewer, &mut merge) {
                Err(error) if !tried.is_empty() && may_spare_other_commits(&error) => error,
                outcome => return outcome.map(Advance::Merged),
            };
            // What the try wrote is garbage.
            if error.is_full_disk() && self.gc().is_err() {
                return Err(error);
            }
            let has_new_room = error.is_full_disk() && most == usize::MAX;
            if tried.len() > 1 || has_new_room {
                most = tried.len().div_ceil(2);
                continue;
            }
            if let Some(needed) = error.history_to_come() {
                if put_off.contains(&tried[0]) {
                    return Err(error);
                }
                let mut batch = Batch::default();
                Arrears::put_off(&mut batch, tried[0], needed);
                self.session()?.commit(batch)?;
                put_off.push(tried[0]);
                most = usize::MAX;
                continue;
            }
            let too_little = error.is_full_disk().then_some(self.room().space()?.free);
            let record = Unmergeable { reason: error.to_string(), too_little };
            self.despite_full_disk(|| {
                let mut batch = Batch::default();
                UNMERGEABLE.set(&mut batch, &tried[0], &record);
                Ok(self.session()?.commit(batch)?)
            })?;
            return Ok(Advance::SetAside(error));
        }
    }

    /// Lets the next step try again those that are `due`.
    #[doc(hidden)]
    pub fn retry_unmergeable(&self, is_due: impl Fn(&Unmergeable) -> bool) -> Result<()> {
        let (session, mut batch, mut is_any) = (self.session()?, Batch::default(), false);
        for item in UNMERGEABLE.all(&session) {
            let (id, record) = item?;
            if is_due(&record) || !crate::tables::INBOX.has(&session, &id)? {
                UNMERGEABLE.remove(&mut batch, &id);
                is_any = true;
            }
        }
        if is_any { Ok(session.commit(batch)?) } else { Ok(()) }
    }
}

fn may_spare_other_commits(error: &Error) -> bool {
    match error {
        Error::Shared(error) => may_spare_other_commits(error),
        Error::MissingChange(_) | Error::HistoryToCome(_) => true,
        error => error.is_full_disk() || error.is_on_this_disk(),
    }
}
