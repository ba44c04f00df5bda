//! Messages that can gain fields without splitting a fleet.
//!
//! Each field travels as its number, its length and its postcard bytes. A reader skips numbers that it does not
//! know. Postcard writes `None`, `false`, zero and anything empty as one zero byte: such a field is left out, and a
//! field that is missing reads as that. So give a new field one of those types, and never use a number twice.

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;

const NOTHING: &[u8] = &[0];

#[derive(Default, Serialize)]
pub struct Written(Vec<(u16, Bytes)>);

impl Written {
    pub fn with(mut self, number: u16, value: &impl Serialize) -> Written {
        debug_assert!(self.0.iter().all(|(used, _)| *used != number), "two fields are number {number}");
        self.0.extend(Some((number, encode(value))).filter(|(_, bytes)| bytes != NOTHING));
        self
    }
}

#[derive(Deserialize)]
pub struct Read<'a>(#[serde(borrow)] Vec<(u16, &'a [u8])>);

impl Read<'_> {
    pub fn field<T: DeserializeOwned, E: Error>(&self, number: u16) -> Result<T, E> {
        let found = self.0.iter().find(|(it, _)| *it == number);
        postcard::from_bytes(found.map_or(NOTHING, |(_, bytes)| bytes)).map_err(E::custom)
    }
}

/// Declares a struct with numbered fields, or an enum with numbered variants that have them.
#[macro_export]
macro_rules! tagged {
    ($(#[$meta:meta])* pub struct $name:ident {
        $($(#[$doc:meta])* $number:literal => $field:ident: $kind:ty,)*
    }) => {
        $(#[$meta])*
        pub struct $name { $($(#[$doc])* pub $field: $kind,)* }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, out: S) -> std::result::Result<S::Ok, S::Error> {
                let fields = $crate::tagged::Written::default()$(.with($number, &self.$field))*;
                serde::Serialize::serialize(&fields, out)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> std::result::Result<Self, D::Error> {
                let fields: $crate::tagged::Read = serde::Deserialize::deserialize(input)?;
                Ok($name { $($field: fields.field($number)?,)* })
            }
        }
    };
    ($(#[$meta:meta])* pub enum $name:ident {
        $($(#[$doc:meta])* $tag:literal => $variant:ident $({ $($number:literal => $field:ident: $kind:ty),* })?,)*
    }) => {
        $(#[$meta])*
        pub enum $name { $($(#[$doc])* $variant $({ $($field: $kind),* })?,)* }

        impl $name {
            /// The number of the variant in `bytes`, if it is of a later release.
            #[allow(dead_code, reason = "only a request is looked at before it is read")]
            pub fn unknown_in(bytes: &[u8]) -> Option<u16> {
                $crate::encoding::decode(bytes).ok().filter(|tag| ![$($tag),*].contains(tag))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, out: S) -> std::result::Result<S::Ok, S::Error> {
                let fields = $crate::tagged::Written::default();
                let message: (u16, _) = match self {
                    $($name::$variant $({ $($field),* })? => ($tag, fields$($(.with($number, $field))*)?),)*
                };
                serde::Serialize::serialize(&message, out)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> std::result::Result<Self, D::Error> {
                let (tag, fields): (u16, $crate::tagged::Read) =
                    serde::Deserialize::deserialize(input)?;
                Ok(match tag {
                    $($tag => $name::$variant $({ $($field: fields.field($number)?),* })?,)*
                    _ => return Err(serde::de::Error::custom("unknown variant")),
                })
            }
        }
    };
}
