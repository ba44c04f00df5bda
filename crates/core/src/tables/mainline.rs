//! Mainlines, their ledgers, and the order and index of their commits.

use larch_history::{MainlineId, Pair};
use larch_tree::Hash;

use super::schema;
use crate::replica::dates::{arrivals, inherited_dates, old_places, totals};
use crate::replica::{heirs, overnight, timeline};

schema! {
    [replica::losses]
    /// Mainlines that are kept because the next one lost much, and when each was replaced.
    BEFORE_LOSS = "before-loss/", MainlineId => u64, Derived;

    [replica::overnight]
    /// What mainline has gained since the last night began.
    OVERNIGHT = "overnight", () => overnight::Overnight, Derived;

    [replica::dates]
    /// Counted from 1, in the order that the mainlines became current here.
    ARRIVALS = "arrival/", u64 => arrivals::Arrival, Derived;
    /// How many microseconds into its second each one came. Larch 0.3.0 filed `date/` and `first-dated` instead.
    ARRIVAL_MICROS = "arrival-micros/", u64 => u64, Derived;
    /// The root of each arrival's ledger, under the complement of its number.
    ARRIVAL_LEDGERS = "arrival-ledger/", u64 => Hash, Derived;
    /// The order in which mainline took its commits here.
    ORDER = "commit-order", () => arrivals::Order, Derived, SetAside;
    /// Each member's work so far, under the complement of how many commits that order had.
    TOTALS = "totals/", u64 => totals::Totals, Derived, Drop;
    /// On a van: how far it will next forget that order.
    NEXT_FORGOTTEN = "next-forgotten", () => old_places::Milestone, Derived, Drop;
    /// No commit that has lost its place there came later than this.
    UNDATED_UNTIL = "undated-until", () => u64, Derived;

    [replica::lapses]
    /// On a disk image that has found what it is, but not yet which time it lost.
    LAPSE_UNPLACED = "lapse-unplaced", () => (), Standing;
    /// The start and the end of each time for which a restore may have lost arrivals.
    LAPSES = "lapse/", u64 => u64, Standing;

    [replica::mainline]
    /// The number of the last mainline that was retained.
    LAST_NUMBER = "last-mainline", () => u64, Derived;

    [replica::timeline]
    /// Where their dates do not ascend, and which of them were a clone's first copy.
    TIMELINE = "timeline", () => timeline::Timeline, Derived;

    [replica::heirs]
    /// On a depot: the clones through which its dates have come.
    ANCESTRY = "ancestry", () => heirs::Ancestry, Standing;
    /// On a depot: those that were cloned with its dates.
    HEIRS = "heir/", Hash => heirs::Heir, Standing;
    /// On a depot: the lapses that any depot has found in dates that it had given away.
    HEIR_LAPSES = "heir-lapse/", Hash => heirs::HeirLapse, Standing;

    [replica::dates::inherited_dates]
    /// During a depot's clone: its source's arrivals so far.
    COPIED_ARRIVALS = "copied-arrival/", u64 => inherited_dates::ArrivalRecord, Derived;
    /// During a depot's clone: which commits those brought, so far.
    COPIED_PLACES = "copied-places", () => inherited_dates::CopiedPlaces, Derived, Drop;

    [replica::old_images]
    /// On a depot: a merged commit, and one of the same saves that a disk image on Larch 0.2 may have made.
    OLD_TWINS = "old-twin/", Pair => (), Derived;
    /// Such an image's commit, and one that has yet to be compared with it: its twin, or a withdrawal of that twin.
    OLD_IMAGES = "old-image-beside/", Pair => (), Derived;

    [replica::succession]
    /// On a depot: the mainline that followed each one, or the end of the step that passed over that.
    NEXT = "next/", MainlineId => MainlineId, Derived;
    /// The mainlines at which no step has had to end, each with how many commits the last such one held.
    TICKS = "tick/", MainlineId => u64, Derived;
}
