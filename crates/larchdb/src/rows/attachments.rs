//! Rows about attachments.

use super::Row;
use crate::sync::FetchedAttachments;
use crate::{AttachmentCount, AttachmentStatus, Reference};

/// One attachment, and the key that refers to it.
pub fn attachment_row(key: &[u8], reference: &Reference) -> Row {
    let row = Row::new().bytes("key", key).text("reference", reference).text("id", reference.id);
    row.with("bytes", reference.bytes)
}

fn count_row(some: AttachmentCount) -> Row {
    Row::new().with("count", some.count).with("bytes", some.bytes)
}

/// Adds what a fetch did.
pub fn fetched_row(row: Row, done: &FetchedAttachments) -> Row {
    row.row("fetched", count_row(done.fetched)).row("here", count_row(done.here)).with("purged", done.purged)
}

/// Adds how a replica's attachments stand.
pub fn attachments_row(row: Row, it: &AttachmentStatus) -> Row {
    let counts = [
        ("undelivered", it.undelivered),
        ("carried", it.carried),
        ("on_one_depot", it.on_one_depot),
        ("kept", it.kept),
        ("cached", it.cached),
    ];
    let counts = counts.into_iter().fold(Row::new(), |row, (name, some)| row.row(name, count_row(some)));
    let counts = counts.with("damaged", it.damaged).with("obstacle", &it.obstacle);
    row.row("attachments", counts.with("volume_away", it.is_volume_away))
}
