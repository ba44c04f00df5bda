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
mod of_history;
mod packs;
mod replaced_saves;
mod replica;
mod review;
mod steps;

pub use larch_history::tables::*;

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
pub use self::of_history::{
    BRANCHES, BULK, COMMITS_ASIDE, FOOTINGS, HEADS_ASIDE, HOLDS, IDENTITY, IDENTITY_ASIDE, INBOX,
    INBOX_ASIDE, MAINLINE, MAINLINE_ASIDE, PACKING, RETAINED, SCOPE, SLIM_JOINS, UNMERGEABLE, UNPACKED,
};
pub use self::packs::*;
pub use self::replaced_saves::*;
pub use self::replica::*;
pub use self::review::*;
pub use self::steps::*;

pub const TABLES: &[&[Declared]] = &[
    larch_history::tables::TABLES,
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
    TABLES.iter().copied().flatten().copied()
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

#[test]
fn no_table_shows_the_records_of_another() {
    for (name, other) in itertools::Itertools::tuple_combinations(tables().map(|table| table.name)) {
        assert!(!name.starts_with(other) && !other.starts_with(name), "{name} and {other}");
    }
}

#[test]
fn a_restore_knows_every_grant() {
    let grants = tables().filter(|it| it.nature == Nature::Grant).map(|it| it.name);
    let voided = [INVITED_LIMITS.prefix(), INVITATIONS.prefix(), INVITED_SOURCE.prefix()];
    assert!(grants.eq(voided), "void the new one in `distrust_restored_state`, and list it here");
}
