//! Keys whose saves may be lost, while nobody has been told.
//!
//! The branch shows their earlier values, which a reader would take for its own last saves. So reading them fails, as it
//! did before the rescue.

use std::sync::Arc;

use larch_store::Session;
use larch_tree::KeyRange;

use super::ranges::Gap;
use super::{Lost, unless_damaged};
use crate::tables::LOST;
use crate::{Error, Result};

#[derive(Clone, Default)]
pub struct Untold(Option<Arc<(String, Lost)>>);

impl Untold {
    pub fn on(session: &Session, branch: &str) -> Result<Untold> {
        let branch = String::from(branch);
        Ok(Untold(unless_damaged(LOST.get(session, &branch))?.flatten().map(|lost| Arc::new((branch, lost)))))
    }

    #[inline]
    pub fn check_key(&self, key: &[u8]) -> Result<()> {
        self.check(|gap| gap.keys().contains(key))
    }

    pub fn check_range(&self, range: &KeyRange) -> Result<()> {
        self.check(|gap| gap.may_meet(range))
    }

    #[inline]
    fn check(&self, is_read: impl Fn(&Gap) -> bool) -> Result<()> {
        let Some((branch, Lost(gaps))) = self.0.as_deref() else { return Ok(()) };
        gaps.iter().find(|gap| is_read(gap)).map_or(Ok(()), |gap| {
            let advice = "reads of those keys fail until `larch sync`, `wait` or `verify` has reported this";
            Err(Error::EditsLost(format!("on {branch}, to {gap} ({advice})")))
        })
    }
}
