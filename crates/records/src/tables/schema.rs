//! Declaring tables.

use super::{IfDamaged, Nature};

/// What the schema says of one table.
#[derive(Clone, Copy)]
pub struct Declared {
    pub name: &'static str,
    pub nature: Nature,
    pub if_damaged: IfDamaged,
}

/// Declares tables, and lists them in `TABLES`.
///
/// A line `[module]` names the owner of the tables below it, which says [`own_tables!`](crate::own_tables). A line
/// `[above]` says that a higher crate owns them, with [`take_on!`](crate::take_on).
///
/// Each other line is `TABLE = "name", Key => Value, Nature;`. A table that holds trees may add its [`IfDamaged`].
#[macro_export]
#[allow(clippy::crate_in_macro_def, reason = "the owner is in the caller's crate")]
macro_rules! schema {
    (@policy) => { $crate::tables::IfDamaged::Fetch };
    (@policy $policy:ident) => { $crate::tables::IfDamaged::$policy };
    (@type [above] $key:ty, $value:ty) => { $crate::tables::Table<$key, $value> };
    (@type [$($module:ident)::+] $key:ty, $value:ty) => { crate::$($module)::+::OwnedTable<$key, $value> };
    (@tables $owner:tt $($(#[$doc:meta])* $table:ident = $name:expr, $key:ty => $value:ty;)+) => {$(
        $(#[$doc])*
        pub const $table: $crate::schema!(@type $owner $key, $value) =
            <$crate::schema!(@type $owner $key, $value)>::named($name);
    )+};
    ($([$($module:ident)::+] $(
        $(#[$doc:meta])*
        $table:ident = $name:literal, $key:ty => $value:ty, $nature:ident $(($aside:ident))? $(, $policy:ident)?;
    )+)+) => {
        $($crate::schema!(@tables [$($module)::+] $($(#[$doc])* $table = $name, $key => $value;)+);)+
        pub const TABLES: &[$crate::tables::Declared] = &[$($($crate::tables::Declared {
            name: $name,
            nature: $crate::tables::Nature::$nature $((crate::tables::$aside.prefix()))?.for_table($name),
            if_damaged: $crate::schema!(@policy $($policy)?),
        }),+),+];
    };
}

/// Gives owners, and their values' types, to the tables that a lower crate has declared as `[above]`.
#[macro_export]
macro_rules! take_on {
    (from $lower:ident; $([$($module:ident)::+] $($table:ident: $key:ty => $value:ty;)+)+) => {$(
        $crate::schema!(@tables [$($module)::+] $($table = $lower::tables::$table.prefix(), $key => $value;)+);
    )+};
}
