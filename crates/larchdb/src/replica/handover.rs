//! A depot's `sync` with another may be the last before it is retired. If it is still served, it can take more work
//! afterwards. So it owes a handover, until a depot has confirmed all that it holds while nothing served it.

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::Result;
use crate::history::plain_record;
use crate::tables::HANDOVER;

plain_record!(Heirs);

/// The depots to which a handover is owed, the latest first. Any one of them can take it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Heirs(Vec<Heir>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Heir {
    name: String,
    address: String,
}

impl Replica {
    /// Records a sync with another depot, which `has_all` or not. True if it must be repeated, because this one may be
    /// leaving and is still served.
    #[doc(hidden)]
    pub fn note_handover(&self, name: &str, address: &str, may_leave: bool, has_all: bool) -> Result<bool> {
        let is_served = self.attachments().is_served()?;
        self.update_heirs(|heirs| {
            let was_heir = heirs.iter().any(|it| it.name == name);
            heirs.retain(|it| it.name != name);
            if has_all && !is_served {
                heirs.clear();
            } else if may_leave && (is_served || was_heir) {
                heirs.insert(0, Heir { name: name.into(), address: address.into() });
            }
        })?;
        Ok(may_leave && is_served)
    }

    /// The addresses of the depots that are owed a handover and are still in the fleet.
    #[doc(hidden)]
    pub fn unfinished_handovers(&self) -> Result<Vec<String>> {
        let session = self.session()?;
        let Some(Heirs(heirs)) = HANDOVER.get(&session, &())? else { return Ok(Vec::new()) };
        let roster = self.roster(&session)?;
        let members = heirs.into_iter().filter(|heir| roster.depots().any(|it| it.name() == heir.name));
        Ok(members.map(|heir| heir.address).collect())
    }

    pub(crate) fn end_handover(&self) -> Result<()> {
        self.update_heirs(Vec::clear)
    }

    fn update_heirs(&self, update: impl Fn(&mut Vec<Heir>)) -> Result<()> {
        self.despite_full_disk(|| self.update_record(&HANDOVER, |it| update(&mut it.0))).map(drop)
    }
}
