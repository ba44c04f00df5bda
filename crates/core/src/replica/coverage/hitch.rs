//! What a device waits for after a round with a depot that lacks its mainline.

use itertools::Itertools;
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::tables::{HITCH, plain_record};
use crate::{Replica, Result, Whereabouts};

plain_record!(Hitch);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Hitch {
    pub depot: String,
    /// Whether that depot could not take some of the device's commits.
    pub has_untaken: bool,
    /// Whether no depot has the device's mainline.
    pub is_lost: bool,
}

impl Hitch {
    /// It writes only if something has changed.
    pub fn store(device: &Replica, hitch: Option<Hitch>) -> Result<()> {
        // A depot's word replaces any van's.
        super::note_to_resend(device, [].into())?;
        let (session, mut batch) = (device.session()?, Batch::default());
        match hitch {
            same if same == HITCH.get(&session, &())? => return Ok(()),
            Some(hitch) => HITCH.set(&mut batch, &(), &hitch),
            None => HITCH.remove(&mut batch, &()),
        }
        Ok(session.commit(batch)?)
    }

    /// The furthest that all the device's work is known to have got, whatever its own mainline says.
    pub fn whereabouts(&self) -> Whereabouts {
        match self {
            Hitch { has_untaken: true, .. } => Whereabouts::OnlyHere,
            Hitch { is_lost: true, .. } => Whereabouts::AtDepot,
            _ => Whereabouts::InMainline,
        }
    }

    /// For the device's crew.
    pub fn describe(&self, device: &Replica, session: &Session) -> Result<String> {
        let (depot, roster) = (&self.depot, device.roster(session)?);
        if self.is_lost && !self.has_untaken {
            return Ok(format!(
                "{depot} has lost this device's mainline, and has yet to merge all of the device's work again; \
                 `larch status` on {depot} says what that work waits for"
            ));
        }
        let lack = match self.has_untaken {
            true => "a mainline that this device's work was made on, so that work stays here",
            false => "this device's mainline, so the device gets no news from it",
        };
        let others = roster.depots().map(|it| it.name()).filter(|it| it != depot).unique().join(" and ");
        Ok(match others.is_empty() {
            true => format!(
                "{depot} lacks {lack}; sync again, and upgrade Larch on {depot} if that does not help"
            ),
            false => format!(
                "{depot} lacks {lack} until {depot} has synced with {others}; revoke any depot that is gone for good"
            ),
        })
    }
}
