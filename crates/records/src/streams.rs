//! Adapters for long, fallible streams in key order.

use std::cmp::Ordering;

use itertools::{EitherOrBoth, Itertools};
use rayon::prelude::*;

/// How much of a stream is held in memory at once, in bytes.
pub const BATCH_WEIGHT: usize = 48 << 20;

/// Cuts a stream into batches that each weigh about [`BATCH_WEIGHT`].
pub fn batches<T, E>(
    items: impl Iterator<Item = Result<T, E>>,
    weigh: impl Fn(&T) -> usize,
) -> impl Iterator<Item = Result<Vec<T>, E>> {
    batches_of(BATCH_WEIGHT, items, weigh)
}

/// The same, for batches that end once they weigh `enough`.
pub fn batches_of<T, E>(
    enough: usize,
    mut items: impl Iterator<Item = Result<T, E>>,
    weigh: impl Fn(&T) -> usize,
) -> impl Iterator<Item = Result<Vec<T>, E>> {
    std::iter::from_fn(move || {
        let (mut batch, mut weight) = (Vec::new(), 0);
        while weight < enough {
            match items.next() {
                Some(Ok(item)) => {
                    weight += weigh(&item);
                    batch.push(item);
                }
                Some(Err(error)) => return Some(Err(error)),
                None => break,
            }
        }
        (!batch.is_empty()).then_some(Ok(batch))
    })
}

/// Maps `tasks` in order, on all cores if `is_shared`. Small jobs are quicker on the caller's thread.
pub fn map_if_shared<T: Send, U: Send, E: Send>(
    is_shared: bool,
    tasks: Vec<T>,
    work: impl Fn(T) -> Result<U, E> + Send + Sync,
) -> Result<Vec<U>, E> {
    if is_shared && tasks.len() > 1 {
        tasks.into_par_iter().with_max_len(1).map(work).collect()
    } else {
        tasks.into_iter().map(work).collect()
    }
}

/// Maps a stream of heavy tasks in order, a few at a time on all cores.
pub fn map_in_windows<T: Send, U: Send, E: Send>(
    mut tasks: impl Iterator<Item = Result<T, E>>,
    work: impl Fn(T) -> Result<U, E> + Sync,
) -> impl Iterator<Item = Result<U, E>> {
    const AT_ONCE: usize = 8;
    let windows =
        std::iter::from_fn(move || match tasks.by_ref().take(AT_ONCE).collect::<Result<Vec<T>, E>>() {
            Ok(window) if window.is_empty() => None,
            window => Some(window.and_then(|window| map_if_shared(true, window, &work))),
        });
    windows.flatten_ok()
}

/// Pairs up the items of two ascending streams. An error in either comes out at once.
pub fn join<L, R, E>(
    left: impl Iterator<Item = Result<L, E>>,
    right: impl Iterator<Item = Result<R, E>>,
    compare: impl Fn(&L, &R) -> Ordering,
) -> impl Iterator<Item = Result<EitherOrBoth<L, R>, E>> {
    left.merge_join_by(right, move |left, right| match (left, right) {
        (Ok(left), Ok(right)) => compare(left, right),
        (Err(_), _) => Ordering::Less,
        (_, Err(_)) => Ordering::Greater,
    })
    .map(|pair| match pair {
        EitherOrBoth::Left(left) => left.map(EitherOrBoth::Left),
        EitherOrBoth::Right(right) => right.map(EitherOrBoth::Right),
        EitherOrBoth::Both(left, right) => Ok(EitherOrBoth::Both(left?, right?)),
    })
}
