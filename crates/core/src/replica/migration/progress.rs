//! How far a store has been upgraded.

use larch_store::{Batch, Session};

use super::{EDITION, STEPS};
use crate::tables::STEPS_DONE;
use crate::{Error, Result};

const DEVICE_BIT: u32 = 32;
const EDITION_SHIFT: u32 = 48;

/// It is stored as one number. A release that takes all of that for the count of steps refuses the store.
#[derive(Clone, Copy)]
pub struct Progress {
    pub steps: usize,
    /// Keeps out a release that would take a device for a full van.
    pub is_device: bool,
    /// That of the newest program that has opened the store. It is zero up to Larch 0.3.
    pub edition: u16,
}

impl Progress {
    /// Fails if the store is newer than this program.
    pub fn read(session: &Session) -> Result<Progress> {
        let word = STEPS_DONE.get(session, &())?.unwrap_or(0);
        let progress = Progress {
            steps: word as u32 as usize,
            is_device: word >> DEVICE_BIT & 1 == 1,
            edition: (word >> EDITION_SHIFT) as u16,
        };
        if progress.word() != word || progress.steps > STEPS.len() || progress.edition > EDITION {
            return Err(Error::Invalid(
                "the replica's records are newer than this program: upgrade Larch".into(),
            ));
        }
        Ok(progress)
    }

    pub fn write(self, batch: &mut Batch) {
        STEPS_DONE.set(batch, &(), &self.word());
    }

    pub fn is_complete(self) -> bool {
        self.steps == STEPS.len() && self.edition == EDITION
    }

    fn word(self) -> u64 {
        u64::from(self.edition) << EDITION_SHIFT | u64::from(self.is_device) << DEVICE_BIT | self.steps as u64
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use larch_store::Store;

    use super::*;
    use crate::{Environment, Replica};

    /// A replica's store, as a program of `edition` has it open.
    fn store_of(edition: u16, dir: &Path) -> Result<Store> {
        drop(Replica::init(dir, "depot-1")?);
        let store = Store::open(Environment::default().disk, dir)?;
        store.name_edition(edition)?;
        let (session, mut batch) = (store.session()?, Batch::default());
        Progress { edition, ..Progress::read(&session)? }.write(&mut batch);
        session.commit(batch)?;
        Ok(store)
    }

    #[test]
    fn a_store_that_may_have_merged_by_one_more_rule_is_refused() -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        drop(store_of(EDITION + 1, dir.path())?);
        assert!(Replica::open(dir.path()).is_err_and(|error| error.to_string().contains("upgrade Larch")));
        Ok(())
    }

    #[test]
    fn no_upgrade_happens_under_a_program_that_lacks_a_rule() -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        let older = store_of(EDITION - 1, dir.path())?;
        assert!(matches!(
            Replica::open(dir.path()),
            Err(Error::Store(larch_store::Error::UpgradeBlocked(_)))
        ));
        assert_eq!(Progress::read(&older.session()?)?.edition, EDITION - 1);
        drop(older);
        assert!(Progress::read(&Replica::open(dir.path())?.session()?)?.is_complete());
        Ok(())
    }
}
