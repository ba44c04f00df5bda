//! The schema: every table that a replica stores, with its name, key, value and [`Nature`]. Each area has a file.
//!
//! A record's name is its table's name followed by its key. Names and layouts are part of the stored format, so a
//! change to one needs a [migration](crate::replica::migration). The only other records are the pins of
//! `larch-transfer`.

mod attachments;
mod branches;
mod bundles;
mod commits;
mod custody;
mod damage;
mod devices;
mod editions;
mod files;
mod indexes;
mod links;
mod mainline;
mod members;
mod nature;
mod packs;
mod replaced_saves;
mod replica;
mod review;
mod steps;
mod table;

pub use self::attachments::*;
pub use self::branches::*;
pub use self::bundles::*;
pub use self::commits::*;
pub use self::custody::*;
pub use self::damage::*;
pub use self::devices::*;
pub use self::editions::*;
pub use self::files::*;
pub use self::indexes::*;
pub use self::links::*;
pub use self::mainline::*;
pub use self::members::*;
use self::nature::Nature;
pub use self::packs::*;
pub use self::replaced_saves::*;
pub use self::replica::*;
pub use self::review::*;
pub use self::steps::*;
pub use self::table::{Key, Stored, Table, Writable};
pub(crate) use self::table::{own_tables, plain_record};

/// What becomes of a record with a damaged tree, once no peer has mended it. Tables that hold no trees need no
/// policy, since the store keeps the records themselves twice.
#[derive(Clone, Copy, PartialEq)]
pub enum IfDamaged {
    /// It stays, and is reported until some peer has the node. This is the default.
    Fetch,
    /// What can be read of it is kept, and the rest is made again or set aside: see [`rescue`].
    Rescue,
    /// Work could not go on past it, so it moves to a table under `aside/`.
    SetAside,
    /// If a read failed it stays, and only work that needs it fails. If a checksum failed it is removed.
    Wait,
    /// It is removed. It holds nothing of its own, so that costs only time.
    Drop,
}

impl IfDamaged {
    /// Whether the replica can do without the record.
    pub fn is_spare(self) -> bool {
        !matches!(self, IfDamaged::Fetch | IfDamaged::Rescue)
    }
}

/// What the schema says of one table.
#[derive(Clone, Copy)]
struct Declared {
    name: &'static str,
    nature: Nature,
    if_damaged: IfDamaged,
}

const AREAS: &[&[Declared]] = &[
    attachments::TABLES,
    branches::TABLES,
    bundles::TABLES,
    commits::TABLES,
    custody::TABLES,
    damage::TABLES,
    devices::TABLES,
    editions::TABLES,
    files::TABLES,
    indexes::TABLES,
    links::TABLES,
    mainline::TABLES,
    members::TABLES,
    packs::TABLES,
    replaced_saves::TABLES,
    replica::TABLES,
    review::TABLES,
    steps::TABLES,
];

/// The tables that grow with a depot's age, and in which little ever dies. A collection reads only what is new of them.
pub const LASTING: &[&str] = &[
    ARRIVALS.prefix(),
    ARRIVAL_MICROS.prefix(),
    ARRIVAL_LEDGERS.prefix(),
    ORDER.prefix(),
    TIERS.prefix(),
    VOLUMES.prefix(),
];

fn tables() -> impl Iterator<Item = Declared> + Clone {
    AREAS.iter().copied().flatten().copied()
}

fn table_of(record: &[u8]) -> Option<Declared> {
    tables().find(|table| record.starts_with(table.name.as_bytes()))
}

pub fn if_damaged(record: &[u8]) -> IfDamaged {
    table_of(record).map_or(IfDamaged::Fetch, |table| table.if_damaged)
}

/// The name under which a salvage keeps a record that was written after the lost part of the log.
pub fn name_after_salvage(record: &[u8]) -> Option<Vec<u8>> {
    let Declared { name, nature, .. } = table_of(record)?;
    Some([nature.table_after_salvage(name)?.as_bytes(), &record[name.len()..]].concat())
}

/// Removes every record that only a device has.
pub fn forget_device(session: &larch_store::Session, batch: &mut larch_store::Batch) -> crate::Result<()> {
    for table in tables().filter(|table| table.nature.is_only_on_devices()) {
        for record in session.scan(table.name.as_bytes()) {
            batch.remove(record?.0);
        }
    }
    Ok(())
}

/// A line `[module]` names the owner of the tables below it, which says [`own_tables!`].
///
/// Each other line is `TABLE = "name", Key => Value, Nature;`. A table that holds trees may add its [`IfDamaged`].
macro_rules! schema {
    (@policy) => { super::IfDamaged::Fetch };
    (@policy $policy:ident) => { super::IfDamaged::$policy };
    (@owner [tables::Unowned]) => { super::Writable };
    (@owner [$($module:ident)::+]) => { crate::$($module)::+::TableOwner };
    ($([$($module:ident)::+] $(
        $(#[$doc:meta])*
        $table:ident = $name:literal, $key:ty => $value:ty, $nature:ident $(($aside:ident))? $(, $policy:ident)?;
    )+)+) => {
        $(schema!(@tables [$($module)::+] $($(#[$doc])* $table = $name, $key => $value;)+);)+
        pub(super) const TABLES: &[super::Declared] = &[$($(super::Declared {
            name: $name,
            nature: super::Nature::$nature $((super::$aside.prefix()))?.for_table($name),
            if_damaged: schema!(@policy $($policy)?),
        }),+),+];
    };
    (@tables $owner:tt $($(#[$doc:meta])* $table:ident = $name:literal, $key:ty => $value:ty;)+) => {
        $($(#[$doc])* pub const $table: Table<$key, $value, schema!(@owner $owner)> = Table::new($name);)+
    };
}
use schema;

#[test]
fn no_table_shows_the_records_of_another() {
    for (name, other) in itertools::Itertools::tuple_combinations(tables().map(|table| table.name)) {
        assert!(!name.starts_with(other) && !other.starts_with(name), "{name} and {other}");
    }
}
