//! Runs the three stages of a conversion at once: cutting into pieces, converting, and handing on.

use std::sync::mpsc;
use std::thread;

use rayon::prelude::*;

use crate::Result;

/// The size that a piece aims for: enough work for a task, and small enough to stay in a core's cache.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// Each stage holds one batch.
const BATCH_BYTES: usize = 8 << 20;

/// Converts the pieces in parallel, and gives the results to `sink` in order. `next` returns a piece
/// with its size. Of several errors, the one earliest in the input is returned.
pub(crate) fn convert<P: Send, R: Send>(
    mut next: impl FnMut() -> Result<Option<(P, usize)>>,
    work: impl Fn(P) -> Result<R> + Sync,
    mut sink: impl FnMut(R) -> Result<()> + Send,
) -> Result<()> {
    let mut end = None;
    let first = batch(&mut next, &mut end);
    if first.len() <= 1 && end.is_some() {
        first.into_iter().try_for_each(|only| sink(work(only)?))?;
        return end.unwrap_or(Ok(()));
    }
    // The sink may wait for a sort that runs on rayon's pool. If it ran there too, a worker in the middle
    // of that sort could steal it and wait for itself. So the stages have threads of their own.
    let (to_convert, cut) = mpsc::sync_channel::<Vec<P>>(0);
    let (to_sink, converted) = mpsc::sync_channel::<Vec<Result<R>>>(0);
    let work = &work;
    thread::scope(|scope| {
        thread::Builder::new()
            .spawn_scoped(scope, move || {
                cut.iter().try_for_each(|cut| to_sink.send(cut.into_par_iter().map(work).collect()))
            })
            .map_err(crate::Error::Spill)?;
        let sink_all = move || converted.iter().flatten().try_for_each(|result| sink(result?));
        let sunk = thread::Builder::new().spawn_scoped(scope, sink_all).map_err(crate::Error::Spill)?;
        let mut pieces = first;
        while !pieces.is_empty() && to_convert.send(pieces).is_ok() {
            pieces = batch(&mut next, &mut end);
        }
        drop(to_convert);
        sunk.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })?;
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
