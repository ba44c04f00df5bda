//! Which entries a file could have had. Its lacking any other says nothing.

use crate::json::Object;
use crate::{Format, crs};

/// The entries that have a form in some file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Capacity {
    /// Larch's own rows.
    Anything,
    /// A table of keys and values.
    Text,
    /// JSON objects.
    Records,
    /// GeoJSON features.
    Features,
    /// The features of one coordinate system, as a collection has.
    FeaturesIn(Option<String>),
}

impl Capacity {
    /// That of an export in `format` which showed `example`, and has come back as a file of this capacity.
    pub fn as_exported(&self, format: Format, example: Option<&[u8]>) -> Capacity {
        match format {
            Format::JsonLines => self.clone(),
            Format::Csv if *self == Capacity::Text => Capacity::Text,
            Format::Csv => Capacity::Records,
            Format::GeoJsonLines | Format::GeoJsonSeq | Format::GeoJson | Format::GeoPackage => {
                let example = example.and_then(|value| Object::parse(value).ok());
                Capacity::FeaturesIn(crs::system(example.and_then(|feature| feature.get("crs"))))
            }
        }
    }

    /// Whether the entry has a form.
    pub fn holds(&self, key: &[u8], value: &[u8]) -> bool {
        let feature = || Object::parse(value).ok().filter(Object::is_feature);
        match self {
            Capacity::Anything => true,
            _ if str::from_utf8(key).is_err() => false,
            Capacity::Text => str::from_utf8(value).is_ok(),
            Capacity::Records => Object::parse(value).is_ok(),
            Capacity::Features => feature().is_some(),
            Capacity::FeaturesIn(system) => feature().is_some_and(|it| crs::system(it.get("crs")) == *system),
        }
    }
}
