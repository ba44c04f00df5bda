//! Runs the three stages of a conversion at once: cutting into pieces, converting, and handing on.

use std::mem::take;

use rayon::prelude::*;

use crate::Result;

/// The size that a piece aims for: enough work for a task, and small enough to stay in a core's cache.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// Each stage holds one batch.
const BATCH_BYTES: usize = 16 << 20;

/// Converts the pieces in parallel, and gives the results to `sink` in order. `next` returns a piece
/// with its size. Of several errors, the one earliest in the input is returned.
pub(crate) fn convert<P: Send, R: Send>(
    mut next: impl FnMut() -> Result<Option<(P, usize)>>,
    work: impl Fn(P) -> Result<R> + Sync,
    mut sink: impl FnMut(R) -> Result<()> + Send,
) -> Result<()> {
    let mut end = None;
    let mut cut = batch(&mut next, &mut end);
    if cut.len() > 1 || end.is_none() {
        let mut converted: Vec<Result<R>> = Vec::new();
        while !cut.is_empty() || !converted.is_empty() {
            let (to_convert, to_sink) = (take(&mut cut), take(&mut converted));
            let mut sunk = Ok(());
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| sunk = to_sink.into_iter().try_for_each(|result| sink(result?)));
                scope.spawn(|_| converted = to_convert.into_par_iter().map(&work).collect());
                cut = batch(&mut next, &mut end);
            });
            sunk?;
        }
    } else if let Some(only) = cut.pop() {
        sink(work(only)?)?;
    }
    end.unwrap_or(Ok(()))
}

fn batch<P>(next: &mut impl FnMut() -> Result<Option<(P, usize)>>, end: &mut Option<Result<()>>) -> Vec<P> {
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    while end.is_none() && bytes < BATCH_BYTES {
        match next() {
            Ok(Some((piece, size))) => {
                pieces.push(piece);
                bytes += size;
            }
            other => *end = Some(other.map(|_| ())),
        }
    }
    pieces
}
