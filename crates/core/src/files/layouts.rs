//! The order of columns, and a collection's name, as the files that filled the replica had them.
//!
//! They are kept beside the data and not in it, so that the same records give the same root from any file.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::Layout;
use larch_store::{Batch, Session};
use larch_tree::KeyRange;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::tables::{LAYOUTS, plain_record};

crate::tables::own_tables!();

const MOST_LAYOUTS: u64 = 64;
const MOST_BYTES: usize = 64 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub struct Kept {
    /// The file's lowest and highest keys.
    span: (Bytes, Bytes),
    rows: u64,
    layout: Layout,
}
plain_record!(Kept);

/// Keeps the layout of a file of `rows` records. One that `replaces` a range stands for all of it.
pub fn keep(
    session: &Session,
    batch: &mut Batch,
    (layout, span, rows): (Layout, (Bytes, Bytes), u64),
    replaces: Option<&KeyRange>,
) -> Result<()> {
    let kept = Kept { span, rows, layout };
    if kept.layout == Layout::default() || larch_records::encoding::encode(&kept).len() > MOST_BYTES {
        return Ok(());
    }
    let all: Vec<_> = LAYOUTS.all(session).try_collect()?;
    let is_replaced =
        |old: &Kept| replaces.is_some_and(|range| range.contains(&old.span.0) && range.contains(&old.span.1));
    let (replaced, left): (Vec<_>, Vec<_>) = all.iter().partition(|(_, old)| is_replaced(old));
    let smallest = left.iter().min_by_key(|(_, old)| old.rows).filter(|_| left.len() as u64 >= MOST_LAYOUTS);
    replaced.iter().chain(smallest).for_each(|(number, _)| LAYOUTS.remove(batch, number));
    LAYOUTS.set(batch, &all.last().map_or(0, |(newest, _)| newest + 1), &kept);
    Ok(())
}

/// The layout of the largest file that had keys in `range`.
pub fn find(session: &Session, range: &KeyRange) -> Result<Layout> {
    let overlaps = |kept: &Kept| !range.starts_after(&kept.span.1) && !range.ends_before(&kept.span.0);
    let all: Vec<_> = LAYOUTS.all(session).map_ok(|(_, kept)| kept).filter_ok(overlaps).try_collect()?;
    Ok(all.into_iter().rev().max_by_key(|kept| kept.rows).map(|kept| kept.layout).unwrap_or_default())
}
