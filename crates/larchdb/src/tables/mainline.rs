//! Mainlines, their ledgers, and the order and index of their commits.

use larch_tree::Hash;

use super::{Table, schema};
use crate::history::index::{Tier, TierMerge};
use crate::history::{
    CommitId, ForksIndexed, KeptLedger, KeptLedgers, MainlineId, Pair, Retained, Run, SlimJoins,
};
use crate::replica::{arrivals, inherited_dates, old_places, overnight, totals};

/// Ledgers by root. They outlive their mainlines, because late commits name them.
pub const LEDGERS: KeptLedgers = KeptLedgers { whole: WHOLE_LEDGERS };

schema! {
    /// The replica's current mainline.
    MAINLINE = "mainline", () => Retained, Fetch;
    /// Recent mainlines, the current one included.
    RETAINED = "retained/", MainlineId => Retained, SetAside;
    /// The number of the last mainline that was retained.
    LAST_NUMBER = "last-mainline", () => u64;
    /// On a depot: the mainline that followed each one.
    NEXT = "next/", MainlineId => MainlineId;
    /// Mainlines that are kept because the next one lost much, and when each was replaced.
    BEFORE_LOSS = "before-loss/", MainlineId => u64;
    /// What mainline has gained since the last night began.
    OVERNIGHT = "overnight", () => overnight::Overnight;
    /// Counted from 1, in the order that the mainlines became current here.
    ARRIVALS = "arrival/", u64 => arrivals::Arrival;
    /// The last arrival of each second, under the complement of that time so that the latest comes first.
    DATES = "date/", u64 => u64;
    /// The number of the first arrival that was filed there.
    FIRST_DATED = "first-dated", () => u64;
    /// The root of each arrival's ledger, under the complement of its number.
    ARRIVAL_LEDGERS = "arrival-ledger/", u64 => Hash;
    /// On a depot: the dates of its source, from before it was cloned.
    INHERITED_DATES = "inherited-dates", () => inherited_dates::InheritedDates, Drop;
    /// The order in which mainline took its commits here.
    ORDER = "commit-order", () => arrivals::Order, SetAside;
    /// Each member's work so far, under the complement of how many commits that order had.
    TOTALS = "totals/", u64 => totals::Totals, Drop;
    /// On a van: how far it will next forget that order.
    NEXT_FORGOTTEN = "next-forgotten", () => old_places::Milestone, Drop;
    /// No commit that has lost its place there came later than this.
    UNDATED_UNTIL = "undated-until", () => u64;
    /// Read them through [`LEDGERS`].
    WHOLE_LEDGERS = "ledger/", Hash => KeptLedger, Drop;
    /// A depot's index of who wrote each key, under the complement of the mainline's number so
    /// that the newest comes first.
    RUNS = "run/", u64 => Run, Drop;
    /// The same for the commits that Larch 0.2 cloned a depot with, under the first of each run.
    CLONED_RUNS = "cloned-run/", CommitId => Run, Drop;
    /// The index of older commits, under the root of the ledger that each tier starts from.
    TIERS = "tier/", Hash => Tier, Drop;
    /// Tiers that are being made from several.
    TIER_MERGES = "tier-merge/", Hash => TierMerge, Drop;
    /// What each write added to a wide conflict. A record that is missing costs only time.
    SLIM_JOINS = "slim-joins", () => SlimJoins, Drop;
    /// On a depot: each commit that another gives a word on, with that other.
    DOUBTERS = "doubter/", Pair => ();
    /// The same pairs the other way round.
    SUSPECTS = "suspect/", Pair => ();
    /// The commits that share a stint, under a name for it.
    TWINS = "twins/", (Hash, CommitId) => ();
    /// The same, by commit.
    TWIN_NAMES = "twin-name/", CommitId => Hash;
    /// The ledger for which those four are complete. A record that is stale or missing costs only time.
    FORKS_INDEXED = "forks-indexed", () => ForksIndexed;
}
