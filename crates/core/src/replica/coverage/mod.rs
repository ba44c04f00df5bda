//! Devices: replicas that hold only some ranges of keys. [`Slice`](larch_history::Slice) says how they are stored.

mod access;
mod arrival;
mod bounds;
mod footings;
mod given;
mod hitch;
mod own_past;
mod piecing;
mod pins;
mod resending;
mod scope;
mod screen;
mod search;
mod stand_ins;
mod standing;
mod sure_sight;
pub(super) mod twin;
mod widening;

pub use self::access::Access;
pub use self::arrival::{SliceArrival, await_return, store_returned};
pub(crate) use self::bounds::Bounds;
pub use self::footings::{
    awaits_only_footings, footing_for, has_footing, has_strays, make_up_for_footings, place_strays, stray,
};
pub(crate) use self::footings::{is_only_about_footings, with_its_ledger};
pub use self::hitch::Hitch;
pub use self::own_past::{Mark, own_root_at};
pub use self::piecing::Piecing;
pub use self::pins::{Pin, Pinned};
pub use self::resending::{note_to_resend, to_resend};
pub use self::scope::{Scope, Wanted};
pub use self::screen::Screen;
pub(crate) use self::search::Sought;
pub use self::search::{Fate, Finding, LedgerSearch};
pub(crate) use self::stand_ins::StandIn;
pub use self::stand_ins::share_originals;
pub use self::standing::DeviceStanding;
pub use self::sure_sight::SureSight;
pub(crate) use self::twin::TwinEntry;
pub use self::widening::{Completion, next_part};

crate::tables::own_tables!();

/// A device may have only 256 MB for Larch.
pub fn store_options(is_device: bool) -> larch_store::Options {
    let usual = larch_store::Options::default();
    larch_store::Options { cache_bytes: if is_device { 32 << 20 } else { usual.cache_bytes }, ..usual }
}
