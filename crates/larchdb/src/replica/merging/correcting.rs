//! Saves that take back an imported edit which is in no commit yet.
//!
//! Folded together, the two would leave no write. Another replica's import of the same file would then bring the edit
//! back unopposed. So the import is sealed first.

use crate::Result;
use crate::files::notices::Waiting;
use crate::history::{Change, Update, Version, guessed_fields};
use crate::replica::HeadEdit;

impl HeadEdit<'_> {
    /// The notices of the imports among the saves.
    pub(in crate::replica) fn unsealed_imports(&self) -> Result<Waiting> {
        if self.head.has_saves() { Waiting::of(&self.session, &self.name) } else { Ok(Waiting::default()) }
    }

    /// Whether saving `after` would return an imported key, or one of its fields, to what the last commit has.
    pub(super) fn cancels_an_import(&self, after: Version) -> Result<bool> {
        let imports = self.unsealed_imports()?;
        if imports.is_empty() {
            return Ok(false);
        }
        for update in (Change { before: self.head.working, after }).updates(&self.session) {
            let Update { key, old: imported, new } = update?;
            if imports.cover(&key) {
                let folded = Update { old: self.head.sealed.state(&self.session, &key)?, key, new };
                if folded.old == folded.new || !guessed_fields(&imported, &folded).is_empty() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
