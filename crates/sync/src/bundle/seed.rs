//! A whole bundle as the first data of a new replica, which has no certificate yet.

use std::fs::File;
use std::path::Path;

use larch_history::Mainline;
use larch_store::Session;
use larch_trust::{Fact, FleetId, Roster};

use super::header::{Header, Leg};
use super::stream::Reader;
use crate::exchange::sections;
use crate::exchange::step::Step;
use crate::{Error, Result};

/// A bundle that has been found fit to seed from.
pub struct Seed {
    leg: Option<Leg>,
    reader: Reader<File>,
}

impl Seed {
    pub fn open(path: &Path, fleet: FleetId) -> Result<Seed> {
        let (mut header, reader) = Header::open(File::open(path)?)?;
        // Its step is checked again by what the clone's depot knows, so here the bundle's own rulings will do.
        let mut roster = Roster::new(fleet);
        for fact in &header.facts {
            if let Fact::Ruled(ruling) = fact {
                roster.trust(ruling.key());
            }
        }
        header.check_legs(&header.check(&reader.maker, roster, None)?)?;
        let leg = header.legs.pop();
        if header.commits > 0
            || reader.is_from_or_for_a_device()
            || leg.as_ref().is_some_and(|leg| leg.from != Mainline::default().id())
        {
            let advice = "make one with `larch bundle create FILE --whole`";
            return Err(Error::Invalid(format!("{} holds only changes; {advice}", path.display())));
        }
        Ok(Seed { leg, reader })
    }

    /// A depot's word for its mainline, unless that is empty.
    pub fn step(&self) -> Option<Step> {
        self.leg.as_ref().map(|leg| leg.step)
    }

    /// Writes the mainline's trees through `session`.
    pub fn unpack(mut self, session: &Session) -> Result<Mainline> {
        let mut mainline = Mainline::default();
        if let Some(leg) = self.leg {
            mainline = sections::Reader::new(self.reader.blocks()).apply_step(
                session,
                mainline,
                leg.step.claim.to,
            )?;
        }
        super::safekeeping::skip(&mut self.reader)?;
        self.reader.finish().map(|()| mainline)
    }
}
