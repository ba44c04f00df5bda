//! The kinds of workload, and the values that each holds.

use std::{fmt, str::FromStr};

use crate::{Random, parcel};

/// What the values look like, and where edits fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// JSON parcels of about 170 bytes, with edits uniform over all keys.
    Scattered,
    /// The same parcels. Crews work in districts of Zipf popularity, touch one parcel in five, and
    /// overlap on a few hot keys.
    Clustered,
    /// Scattered, with about 170 random bytes as each value.
    Opaque,
    /// Scattered, with values of four bytes, so that billions of keys fit on one disk.
    Short,
}

impl Kind {
    /// Every kind.
    pub const ALL: [Kind; 4] = [Kind::Scattered, Kind::Clustered, Kind::Opaque, Kind::Short];

    /// The name that `FromStr` reads.
    pub fn name(self) -> &'static str {
        match self {
            Kind::Scattered => "scattered",
            Kind::Clustered => "clustered",
            Kind::Opaque => "opaque",
            Kind::Short => "short",
        }
    }

    pub(crate) fn write_value(self, random: &mut Random, out: &mut Vec<u8>) {
        match self {
            Kind::Scattered | Kind::Clustered => parcel::write_new(random, out),
            Kind::Opaque => {
                let length = 160 + random.below(21) as usize;
                out.extend(std::iter::repeat_with(|| random.bits().to_le_bytes()).flatten().take(length));
            }
            Kind::Short => parcel::write_land_use(random, out),
        }
    }

    /// What a crew leaves at a key that held `old`. It always differs from `old`.
    pub(crate) fn edit(self, random: &mut Random, old: Option<&[u8]>) -> Option<Vec<u8>> {
        // 88% of visits find a parcel, and 8% of all visits delete one.
        if old.is_some() && random.below(88) < 8 {
            return None;
        }
        loop {
            let mut new = Vec::new();
            match (self, old) {
                (Kind::Scattered | Kind::Clustered, Some(old)) => parcel::write_edited(random, old, &mut new),
                _ => self.write_value(random, &mut new),
            }
            if old != Some(&new) {
                return Some(new);
            }
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Kind {
    type Err = String;

    fn from_str(name: &str) -> Result<Kind, String> {
        let known = Kind::ALL.into_iter().find(|kind| kind.name() == name);
        known.ok_or_else(|| format!("choose one of {}", Kind::ALL.map(Kind::name).join(", ")))
    }
}
