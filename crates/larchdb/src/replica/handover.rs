//! A depot's `sync` with another may be the last before it is retired. If it is still served, it can take more work
//! afterwards. So its server repeats that sync as it stops.

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::Result;
use crate::history::plain_record;
use crate::tables::HANDOVER;

plain_record!(Option<Heir>);

/// The depot that this one last synced with.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Heir {
    name: String,
    address: String,
}

impl Replica {
    /// Records a sync with another depot. True if it must be repeated, because this one may be leaving and is still served.
    #[doc(hidden)]
    pub fn note_handover(&self, name: &str, address: &str, may_leave: bool) -> Result<bool> {
        let heir = (may_leave && self.attachments().is_served()?)
            .then(|| Heir { name: name.into(), address: address.into() });
        self.despite_full_disk(|| self.update_record(&HANDOVER, |it| it.clone_from(&heir)))?;
        Ok(heir.is_some())
    }

    /// The address of the sync to repeat, if its depot is still in the fleet. It is given only once.
    #[doc(hidden)]
    pub fn take_unfinished_handover(&self) -> Result<Option<String>> {
        let Some(heir) = HANDOVER.get(&self.session()?, &())?.flatten() else { return Ok(None) };
        // On a full disk the next stop repeats it too, which does no harm.
        _ = self.update_record(&HANDOVER, |it| *it = None);
        let is_member = self.roster(&self.session()?)?.depots().any(|it| it.name() == heir.name);
        Ok(is_member.then_some(heir.address))
    }
}
