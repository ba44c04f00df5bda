//! What an operator has said about a replica's links. A running `serve` obeys it at once.

use std::fmt;
use std::num::NonZero;
use std::str::FromStr;

use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::{Lock, Replica};
use crate::tables::{LINKS, plain_record};
use crate::{Error, Result};

crate::tables::own_tables!();

plain_record!(LinkSettings);

const UNITS: [(&str, u64); 3] = [("gbit", 1_000_000_000), ("mbit", 1_000_000), ("kbit", 1_000)];
/// Below this, the gaps between records would look like a dead link.
const LEAST_BITS: u64 = 64_000;
/// A host name of the greatest length, and a port.
const LONGEST_ADDRESS: usize = 260;

/// How a replica uses its links.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct LinkSettings {
    /// Whether it has been told to [`pause`](Replica::pause).
    pub is_paused: bool,
    /// The most that each link carries, in each direction.
    // Off by default. A limit leaves room for other traffic on the link; that gain has not been measured. It is off
    // because a night then takes longer. Set it where a van shares its link: journal/tcp-or-quic.md.
    pub rate: LinkRate,
    /// Where vans reach this depot, if that is not where it listens.
    // Off by default, since where a depot listens is usually right. It lets other depots' vans fail over to a depot behind
    // NAT, so set it there. No gain has been measured, and the journal has no entry on it.
    pub public_address: Option<String>,
}

/// A limit on a link's speed, parsed from text such as `500kbit`, `1.5mbit` or `unlimited`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkRate(Option<NonZero<u64>>);

impl LinkRate {
    /// The limit, if there is one.
    pub fn bytes_a_second(self) -> Option<NonZero<u64>> {
        self.0
    }
}

impl FromStr for LinkRate {
    type Err = Error;

    fn from_str(text: &str) -> Result<LinkRate> {
        let text = text.to_ascii_lowercase();
        if text == "unlimited" {
            return Ok(LinkRate(None));
        }
        let in_unit = |&(unit, bits)| Some(text.strip_suffix(unit)?.parse::<f64>().ok()? * bits as f64);
        let bits = UNITS.iter().find_map(in_unit).filter(|bits| (LEAST_BITS as f64..1e15).contains(bits));
        let advice = "a link rate is a speed of 64kbit or more, such as 500kbit or 1.5mbit, or `unlimited`";
        let bits = bits.ok_or_else(|| Error::Invalid(advice.into()))?;
        Ok(LinkRate(NonZero::new((bits / 8.0).round() as u64)))
    }
}

impl fmt::Display for LinkRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(bits) = self.0.map(|bytes| bytes.get() * 8) else { return f.write_str("unlimited") };
        let (unit, size) = UNITS.into_iter().find(|&(_, size)| bits >= size).unwrap_or(UNITS[2]);
        write!(f, "{}{unit}", bits as f64 / size as f64)
    }
}

impl LinkSettings {
    #[doc(hidden)]
    pub fn read(session: &Session) -> Result<LinkSettings> {
        Ok(LINKS.get(session, &())?.unwrap_or_default())
    }
}

/// Whether `text` is one host and a port.
pub fn is_address(text: &str) -> bool {
    let is_host_letter = |letter: u8| letter.is_ascii_alphanumeric() || b".-_:[]%".contains(&letter);
    let (host, port) = text.rsplit_once(':').unwrap_or_default();
    let is_host = !host.is_empty() && host.bytes().all(is_host_letter);
    is_host && text.len() <= LONGEST_ADDRESS && port.parse::<NonZero<u16>>().is_ok()
}

impl Replica {
    /// What has been said about this replica's links.
    pub fn link_settings(&self) -> Result<LinkSettings> {
        LinkSettings::read(&self.session()?)
    }

    /// Closes this replica's links, in every process, and opens none until [`resume`](Replica::resume), even
    /// after a restart. Reads and saves go on, and what has arrived is kept.
    pub fn pause(&self) -> Result<()> {
        self.update_links(|links| links.is_paused = true)
    }

    /// Ends a [`pause`](Replica::pause).
    pub fn resume(&self) -> Result<()> {
        self.update_links(|links| links.is_paused = false)
    }

    /// Limits each of this replica's links, in each direction, including those that are open.
    pub fn set_link_rate(&self, rate: LinkRate) -> Result<()> {
        self.update_links(|links| links.rate = rate)
    }

    /// On a depot, sets the `host:port` at which other depots' vans are told to find it. With `None` or `auto`,
    /// that is where it listens.
    pub fn set_public_address(&self, address: Option<&str>) -> Result<()> {
        self.require_depot()?;
        let address = address.filter(|&text| text != "auto");
        if address.is_some_and(|text| !is_address(text)) {
            return Err(Error::Invalid("a public address is one host:port, or `auto`".into()));
        }
        self.update_links(|links| links.public_address = address.map(Into::into))
    }

    fn update_links(&self, update: impl FnOnce(&mut LinkSettings)) -> Result<()> {
        self.update_record(LINKS.writable(), update).map(drop)
    }

    /// Changes a small record that several processes write, and gives its new value.
    #[doc(hidden)]
    pub fn update_record<T>(
        &self,
        table: crate::tables::Writable<(), T>,
        update: impl FnOnce(&mut T),
    ) -> Result<T>
    where
        T: crate::tables::Stored + Clone + Default + PartialEq,
    {
        let _turn = self.lock(Lock::Links)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let old = table.get(&session, &())?.unwrap_or_default();
        let mut new = old.clone();
        update(&mut new);
        if new != old {
            table.set(&mut batch, &(), &new);
            session.commit(batch)?;
        }
        Ok(new)
    }
}
