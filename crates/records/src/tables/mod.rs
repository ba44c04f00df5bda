//! Typed tables over the store's records. A record's name is its table's name followed by its key.

mod key;
mod nature;
mod owner;
mod schema;
mod stored;
mod table;

pub use self::key::Key;
pub use self::nature::{IfDamaged, Nature};
pub use self::owner::Writable;
pub use self::schema::Declared;
pub use self::stored::Stored;
pub use self::table::{Opaque, Table};
pub use crate::{own_tables, plain_record, schema, take_on};
