//! Stores and fleets of earlier releases.

mod an_upgrade_keeps_the_members;
mod an_upgrade_loses_nothing;
mod format_1_still_opens;
mod format_3_still_opens;
mod release_0_5_still_opens;
