//! Rows about a replica's links.

use super::Row;
use crate::{LinkSettings, Remaining, Transfers};

/// Adds what an operator has said about the links.
pub fn link_settings_row(row: Row, links: &LinkSettings) -> Row {
    let row = row.with("paused", links.is_paused).text("link_rate", links.rate);
    row.with("public_address", &links.public_address)
}

/// Adds where a van's work is, and what is left each way. A depot has none of these.
pub fn transfers_row(row: Row, transfers: Option<&Transfers>) -> Row {
    let Some(Transfers { work, peers, sending, receiving, delays }) = transfers else { return row };
    let left = |it: &Remaining| {
        let row = Row::new().with("edits", it.edits).with("bytes_left", it.bytes);
        row.with("bytes_per_second", it.bytes_a_second).with("seconds_left", it.seconds())
    };
    let row = row.with("work", work.name()).with("peers", peers);
    row.row("sending", left(sending)).row("receiving", left(receiving)).with("delays", delays)
}
