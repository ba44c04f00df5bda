//! What becomes of each table's records when a replica is salvaged, backed up or restored, or stops being a device.

use larch_store::SET_ASIDE;

/// Every table names its nature, which has no default.
///
/// A salvage goes back to the records from before the lost part of the log. The first column says what it does with
/// those that were written after that part.
///
/// | Nature | Salvage | Backup | Restore | Becoming a full van |
/// |---|---|---|---|---|
/// | `Checked` | sets them aside, and takes back each that is sound | has them | keeps them, and doubts unsealed work | keeps them |
/// | `Standing` | keeps them | has them | keeps them | keeps them |
/// | `Derived` | drops them | has them | keeps them | keeps them |
/// | `Grant` | drops them | has them | voids them | keeps them |
/// | `DeviceStanding` | keeps them | has them | keeps them | removes them |
/// | `DeviceDerived` | drops them | has them | keeps them | removes them |
/// | `Aside` | keeps them | leaves them out | | keeps them |
#[derive(Clone, Copy, PartialEq)]
pub enum Nature {
    /// Nothing could make it again, but it may rest on a record that is lost. It waits in the table of this name.
    Checked(&'static str),
    /// A setting, a decision or a finding that holds whatever became of the other records.
    Standing,
    /// An earlier value is safe: it describes other records as they were then, or is made or heard again.
    Derived,
    /// It lets somebody in, and may have been used or cancelled since.
    Grant,
    /// `Standing`, and only a device has it.
    DeviceStanding,
    /// `Derived`, and only a device has it.
    DeviceDerived,
    /// It waits for damage to be mended. The store knows these by their prefix.
    Aside,
}

impl Nature {
    /// The table in which a salvage keeps a later record of `table`.
    pub fn table_after_salvage(self, table: &'static str) -> Option<&'static str> {
        match self {
            Nature::Checked(aside) => Some(aside),
            Nature::Standing | Nature::DeviceStanding | Nature::Aside => Some(table),
            Nature::Derived | Nature::DeviceDerived | Nature::Grant => None,
        }
    }

    pub fn is_only_on_devices(self) -> bool {
        match self {
            Nature::DeviceStanding | Nature::DeviceDerived => true,
            Nature::Checked(_) | Nature::Standing | Nature::Derived | Nature::Grant | Nature::Aside => false,
        }
    }

    /// Stops the build unless the store, which goes by a table's name, leaves just the `Aside` ones out of a backup.
    pub const fn for_table(self, name: &str) -> Nature {
        let is_left_out = match name.as_bytes().split_at_checked(SET_ASIDE.len()) {
            Some((start, _)) => start.eq_ignore_ascii_case(SET_ASIDE.as_bytes()),
            None => false,
        };
        assert!(is_left_out == matches!(self, Nature::Aside), "just the tables under aside/ are `Aside`");
        self
    }
}

/// What becomes of a record with a damaged tree, once no peer has mended it. Tables that hold no trees need no
/// policy, since the store keeps the records themselves twice.
#[derive(Clone, Copy, PartialEq)]
pub enum IfDamaged {
    /// It stays, and is reported until some peer has the node. This is the default.
    Fetch,
    /// What can be read of it is kept, and the rest is made again or set aside.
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
