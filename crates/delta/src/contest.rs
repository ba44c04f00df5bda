//! Encodes one block by each method that might win, and keeps the smallest.

use std::cmp::min_by_key;

use larch_tree::Difference;

use crate::block::{Header, Method, weight_of};
use crate::chain::{Encodings, Linked, REACH, text_length};
use crate::sites::{Site, Step};
use crate::streams::{self, Layout, Search, Streams};
use crate::{Effort, Result, model};

/// Patches can beat the model on edits that weigh more than this.
const LONG_EDIT: usize = 2048;
/// Reading earlier text costs time, so a block reaches back at most this many times its own length.
const REACH_PER_BYTE: usize = 16;

pub struct Contest<'a> {
    pub steps: &'a [Step],
    pub sites: &'a [Site],
    pub changes: &'a [Difference],
    pub scale: u32,
}

impl Contest<'_> {
    /// `earlier` gives up to so many of the last bytes of the keys and new values before this block.
    pub fn run(&self, effort: Effort, earlier: impl FnOnce(usize) -> Vec<u8>) -> Result<Encodings> {
        let text_length = text_length(self.changes);
        let (alone, linked) = match effort {
            Effort::Fast => {
                (self.pack(Method::Columns, &self.streams(Layout::Columns), Search::Near, &[])?, None)
            }
            Effort::Strong => self.strong(|| earlier(REACH.min(REACH_PER_BYTE * text_length)))?,
        };
        Ok(Encodings { alone, linked, text_length })
    }

    fn strong(&self, earlier: impl FnOnce() -> Vec<u8>) -> Result<(Vec<u8>, Option<Linked>)> {
        let (aside, coded) = model::write(self.steps, self.sites, self.changes, self.scale)?;
        let mut best = [&self.pack(Method::Model, &aside, Search::Best, &[])?[..], &coded].concat();
        let mut is_mostly_zstd = best.len() > 2 * coded.len();
        let rows = self.streams(Layout::Rows);
        let mut rows_size = self.pack(Method::Rows, &rows, Search::Near, &[])?.len();
        let is_far_ahead = !is_mostly_zstd && 3 * best.len() < rows_size;
        if is_far_ahead && self.changes.iter().map(weight_of).sum::<usize>() < self.changes.len() * LONG_EDIT
        {
            return Ok((best, None));
        }
        if !is_far_ahead {
            rows_size = self.pack(Method::Rows, &rows, Search::Far, &[])?.len();
        }
        let columns = self.streams(Layout::Columns);
        let columns_size = self.pack(Method::Columns, &columns, Search::Far, &[])?.len();
        let quick_size = rows_size.min(columns_size);
        // Where the best search has found much that the quick ones missed, they cannot judge.
        let is_blind = |best: &[u8], is_mostly_zstd| is_mostly_zstd && 10 * best.len() < 9 * quick_size;
        if might_beat(quick_size, &best) || is_blind(&best, is_mostly_zstd) {
            let (method, streams) = match is_clearly_below(columns_size, rows_size) {
                true => (Method::Columns, &columns),
                false => (Method::Rows, &rows),
            };
            let rival = self.pack(method, streams, Search::Best, &[])?;
            is_mostly_zstd |= rival.len() < best.len();
            best = min_by_key(rival, best, Vec::len);
        }

        let earlier = if is_far_ahead { Vec::new() } else { earlier() };
        let link = |search| self.pack(Method::LinkedRows, &rows, search, &earlier);
        let is_promising = |size| is_clearly_below(size, rows_size) && might_beat(size, &best);
        if earlier.is_empty() || !(is_blind(&best, is_mostly_zstd) || is_promising(link(Search::Far)?.len()))
        {
            return Ok((best, None));
        }
        let linked = Linked { part: link(Search::Best)?, reach: earlier.len() };
        let linked = is_clearly_below(linked.part.len(), best.len()).then_some(linked);
        Ok((best, linked))
    }

    fn streams(&self, layout: Layout) -> Streams {
        streams::write(self.steps, self.sites, self.changes, layout)
    }

    fn pack(&self, method: Method, streams: &Streams, search: Search, earlier: &[u8]) -> Result<Vec<u8>> {
        let mut block = Header { method, scale: self.scale }.start_block();
        streams.pack(search, earlier, &mut block).map(|()| block)
    }
}

/// zstd's best search is slower than the model, so it runs only where a quick one came near.
fn might_beat(quick_size: usize, best: &[u8]) -> bool {
    quick_size * 2 / 3 < best.len()
}

fn is_clearly_below(size: usize, other: usize) -> bool {
    size + other / 64 < other
}
