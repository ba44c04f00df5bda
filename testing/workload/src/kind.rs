//! The kinds of workload, and the values that each holds.

use std::{fmt, str::FromStr};

use crate::{
    Random,
    shapes::{feature, inspection, parcel, prose, reading, report, tags, title, wkb},
};

/// What the values look like, and where edits fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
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
    /// The parcels of `Scattered`, under keys that are random UUIDs. From here on, all edits are scattered.
    RandomKeys,
    /// Notes in sentences, with no fixed layout.
    Text,
    /// Polygons as well-known binary.
    Wkb,
    /// Binary readings of 20 bytes.
    Tiny,
    /// Reports of about 4 KB, in which an edit changes one entry.
    Large,
    /// Parcels as GeoJSON features.
    Features,
    /// Land titles as XML.
    Titles,
    /// Inspections of poles as Protocol Buffers. Held out.
    Inspections,
    /// Buildings as lines of `name=value`. Held out.
    Tags,
    /// `Scattered`, but every parcel of the base is the same, so that two billion fit a small disk. The tree has
    /// as many nodes as with real parcels, and an edit brings as much new information.
    Lean,
}

impl Kind {
    /// Every kind but `Lean`, which only stands in for another.
    pub const ALL: [Kind; 13] = [
        Kind::Scattered,
        Kind::Clustered,
        Kind::Opaque,
        Kind::Short,
        Kind::RandomKeys,
        Kind::Text,
        Kind::Wkb,
        Kind::Tiny,
        Kind::Large,
        Kind::Features,
        Kind::Titles,
        Kind::Inspections,
        Kind::Tags,
    ];

    /// The kinds that are kept for final figures, to show how Larch does on records that it was not tuned to.
    pub const HELD_OUT: [Kind; 2] = [Kind::Inspections, Kind::Tags];

    /// The name that `FromStr` reads.
    pub fn name(self) -> &'static str {
        match self {
            Kind::Scattered => "scattered",
            Kind::Clustered => "clustered",
            Kind::Opaque => "opaque",
            Kind::Short => "short",
            Kind::RandomKeys => "random-keys",
            Kind::Text => "text",
            Kind::Wkb => "wkb",
            Kind::Tiny => "tiny",
            Kind::Large => "large",
            Kind::Features => "features",
            Kind::Titles => "titles",
            Kind::Inspections => "inspections",
            Kind::Tags => "tags",
            Kind::Lean => "lean",
        }
    }

    pub(crate) fn write_value(self, random: &mut Random, out: &mut Vec<u8>) {
        match self {
            Kind::Scattered | Kind::Clustered | Kind::RandomKeys | Kind::Lean => {
                parcel::write_new(random, out)
            }
            Kind::Opaque => {
                let length = 160 + random.below(21) as usize;
                out.extend(std::iter::repeat_with(|| random.bits().to_le_bytes()).flatten().take(length));
            }
            Kind::Short => parcel::write_land_use(random, out),
            Kind::Text => prose::write_new(random, out),
            Kind::Wkb => wkb::write_new(random, out),
            Kind::Tiny => reading::write_new(random, out),
            Kind::Large => report::write_new(random, out),
            Kind::Features => feature::write_new(random, out),
            Kind::Titles => title::write_new(random, out),
            Kind::Inspections => inspection::write_new(random, out),
            Kind::Tags => tags::write_new(random, out),
        }
    }

    fn write_edited(self, random: &mut Random, old: &[u8], out: &mut Vec<u8>) {
        let text = || String::from_utf8_lossy(old);
        match self {
            Kind::Scattered | Kind::Clustered | Kind::RandomKeys | Kind::Lean => {
                parcel::write_edited(random, old, out)
            }
            Kind::Opaque | Kind::Short => self.write_value(random, out),
            Kind::Text => prose::write_edited(random, &text(), out),
            Kind::Wkb => wkb::write_edited(random, old, out),
            Kind::Tiny => reading::write_edited(random, old, out),
            Kind::Large => report::write_edited(random, &text(), out),
            Kind::Features => feature::write_edited(random, &text(), out),
            Kind::Titles => title::write_edited(random, &text(), out),
            Kind::Inspections => inspection::write_edited(random, old, out),
            Kind::Tags => tags::write_edited(random, &text(), out),
        }
    }

    /// What a crew leaves at a key that held `old`, a value of this kind. It always differs from `old`.
    pub(crate) fn edit(self, random: &mut Random, old: Option<&[u8]>) -> Option<Vec<u8>> {
        // 88% of visits find a parcel, and 8% of all visits delete one.
        if old.is_some() && random.below(88) < 8 {
            return None;
        }
        loop {
            let mut new = Vec::new();
            match old {
                Some(old) => self.write_edited(random, old, &mut new),
                None => self.write_value(random, &mut new),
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
        let kinds = || Kind::ALL.into_iter().chain([Kind::Lean]);
        let known = kinds().find(|kind| kind.name() == name);
        known.ok_or_else(|| format!("choose one of {}", Vec::from_iter(kinds().map(Kind::name)).join(", ")))
    }
}
