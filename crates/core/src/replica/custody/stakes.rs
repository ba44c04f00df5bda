//! Where each table stands in the [inventory](super::Inventory). The build fails for one that is not listed here.
//!
//! A table that is declared `Derived` need not be, since that says that its records can be made or heard again. Of the
//! files beside the store, only attachments can be last copies, and the inventory has those. Deltas are made again.

use crate::tables::*;

macro_rules! names {
    ($($table:ident),+ $(,)?) => { &[$($table.prefix()),+] };
}

/// Saves and commits. A wait or a last sync ends only once a depot has them, or names them as local work.
const WORK: &[&str] = names![BRANCHES, TAGS, UNPACKED, INBOX, BARRED, MAINLINE, REPLACED, STAND_INS];

/// A last sync or round of bundles between depots ends only once the other depot has them.
const DECISIONS: &[&str] = names![FACTS, PURGES, APPROVED, HEIR_LAPSES];

/// What damage has taken. It is named until somebody has been told, and what can be read again returns to `WORK`.
const LOST_WORK: &[&str] = names![
    LOST,
    UNSURE,
    LOSSES,
    LEFT_BY_RESCUE,
    EDITS_ASIDE,
    COMMITS_ASIDE,
    INBOX_ASIDE,
    HEADS_ASIDE,
    TAGS_ASIDE,
    MAINLINE_ASIDE,
    PACKS_ASIDE,
    UNREAD_COMMITS,
    REPLACED_ASIDE,
    FACTS_ASIDE,
    PURGES_ASIDE,
];

/// These follow from the decisions, or from commits, and every replica works them out for itself.
const WORKED_OUT: &[&str] = names![
    MERGING_EDITION,
    REVIEW_EDITION,
    SIGNED_MERGING_EDITION,
    HELD_UNDER,
    FORMER_POLICIES,
    OVERTAKEN_EDITIONS,
    MERGING_POLICY,
    REVIEW_POLICY,
    HEAD,
    HEARD_IMPORTS,
    LOST_IMPORTS,
    UNHEARD_IMPORTS,
    HEAD_STEP_ASIDE,
    RETAINED_ASIDE,
    ORDERS_ASIDE,
    UNREAD_RECORDS,
    UNASKED,
];

/// These are about this replica alone: its key, its settings, its invitations, its dates and the files that it has
/// exported. They are meant to end with it.
const OWN_AFFAIRS: &[&str] = names![
    IDENTITY,
    IDENTITY_ASIDE,
    NEXT_KEY,
    RECOVERY,
    KEY_FILE,
    SETTINGS,
    LINKS,
    KNOWN_DEPOTS,
    SCOPE,
    WIDENING,
    COPIES_FROM,
    INDEXES_WANTED,
    INVITATIONS,
    INVITED_LIMITS,
    INVITED_SOURCE,
    EXPORTS,
    LAYOUTS,
    LAPSES,
    LAPSE_UNPLACED,
    ANCESTRY,
    HEIRS,
    SOURCE_WENT_BACK,
];

const LISTED: &[&[&str]] = &[WORK, DECISIONS, LOST_WORK, WORKED_OUT, OWN_AFFAIRS];

const fn is_listed(name: &str) -> bool {
    let mut lists = LISTED;
    while let [list, rest @ ..] = lists {
        let mut names = *list;
        while let [first, others @ ..] = names {
            if first.len() == name.len() && first.eq_ignore_ascii_case(name) {
                return true;
            }
            names = others;
        }
        lists = rest;
    }
    false
}

const _: () = {
    let mut areas = TABLES;
    while let [area, rest @ ..] = areas {
        let mut tables = *area;
        while let [table, others @ ..] = tables {
            // If the build stops here, add the table that it names to one of the lists above.
            assert!(
                matches!(table.nature, Nature::Derived | Nature::DeviceDerived) || is_listed(table.name),
                "{}",
                table.name
            );
            tables = others;
        }
        areas = rest;
    }
};
