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
    pub(super) const fn for_table(self, name: &str) -> Nature {
        let is_left_out = match name.as_bytes().split_at_checked(SET_ASIDE.len()) {
            Some((start, _)) => start.eq_ignore_ascii_case(SET_ASIDE.as_bytes()),
            None => false,
        };
        assert!(is_left_out == matches!(self, Nature::Aside), "just the tables under aside/ are `Aside`");
        self
    }
}

#[test]
fn a_restore_knows_every_grant() {
    let grants = super::tables().filter(|it| it.nature == Nature::Grant).map(|it| it.name);
    let voided =
        [super::INVITED_LIMITS.prefix(), super::INVITATIONS.prefix(), super::INVITED_SOURCE.prefix()];
    assert!(grants.eq(voided), "void the new one in `distrust_restored_state`, and list it here");
}
