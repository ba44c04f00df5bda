//! One pass over ranges of keys, each of which goes from the disk to the disk with no regard to the others.
//!
//! One thread works out a range's edits from the old leaves. It and any idle threads write them in batches, while those
//! leaves are still held. The caller's thread hands the ranges out, and closes the [seams](super::seams) between them.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Barrier;
use std::sync::mpsc::{Receiver, SyncSender, channel, sync_channel};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::seams::{EDITS_AT_ONCE, Seams};
use crate::{Edit, Error, Nodes, Tree};

/// The most that the ranges under way may weigh together, unless there is only one.
const MOST_WEIGHT: usize = 64 << 20;
/// While some threads wait for the disk, the others have the cores.
const THREADS_PER_CORE: usize = 2;
const MOST_THREADS: usize = 48;
/// So many of every eight threads take ranges. The others only write, so that memory is soon free again.
const TAKERS_IN_EIGHT: usize = 5;
/// Seams are closed once they hold this much. Edits that all fall in one place are nothing but seams.
const MOST_SEAM_BYTES: usize = 2 << 20;

thread_local!(static WORKS_ALONE: Cell<bool> = const { Cell::new(false) });

/// From now on, this thread starts no others in [`Tree::apply_by_ranges`], so that a simulation's writes keep one order.
pub fn write_ranges_in_turn() {
    WORKS_ALONE.set(true);
}

/// Gives the edits of ascending ranges of keys. See [`Tree::apply_by_ranges`].
pub trait RangeOfEdits: Send {
    /// What else comes of working a range out.
    type Notes: Send;
    /// Why that may fail.
    type Error: From<Error> + Send;

    /// About how many bytes its edits hold.
    fn weight(&self) -> usize;

    /// Its edits, in ascending order. What it reads in bulk from `nodes` need not be read again to write them.
    fn edits(self, nodes: &dyn Nodes) -> Result<(Vec<Edit>, Self::Notes), Self::Error>;

    /// As [`edits`](Self::edits), but it may give the first of them to `early`, to be written while it goes on.
    fn edits_as_they_come(
        self,
        nodes: &dyn Nodes,
        _early: &mut dyn FnMut(Edit),
    ) -> Result<(Vec<Edit>, Self::Notes), Self::Error>
    where
        Self: Sized,
    {
        self.edits(nodes)
    }

    /// Whether its edits take so long to come that threads should write them meanwhile, even if it is the only range.
    fn is_slow(&self) -> bool {
        false
    }
}

type Written<R> = Result<(Seams, <R as RangeOfEdits>::Notes), <R as RangeOfEdits>::Error>;

impl Tree {
    /// [`apply`](Self::apply), for edits that are worked out from the leaves that they fall in. Each range's keys
    /// must lie beyond those of the one before.
    ///
    /// `in_turn` gets each range's notes, in order and on the caller's thread. It returns any edits that could not be
    /// worked out before, which lie between that range's and the next one's.
    pub fn apply_by_ranges<R: RangeOfEdits>(
        self,
        nodes: &dyn Nodes,
        ranges: impl Iterator<Item = Result<R, R::Error>>,
        mut in_turn: impl FnMut(&dyn Nodes, R::Notes) -> Result<Vec<Edit>, R::Error>,
    ) -> Result<Tree, R::Error> {
        self.top()?;
        let mut ranges = ranges.peekable();
        let Some(first) = ranges.next().transpose()? else { return Ok(self) };
        let holding = nodes.for_one_pass();
        let own = holding.as_deref().unwrap_or(nodes);
        if ranges.peek().is_none() && !first.is_slow() {
            let (edits, notes) = first.edits(own)?;
            return Ok(self.apply(own, edits.into_iter().chain(in_turn(own, notes)?).map(Ok))?);
        }

        let (mut tree, mut open) = (self, Seams::default());
        let mut take = |written: Written<R>| {
            let (seams, notes) = written?;
            open.append(seams)?;
            open.append(Seams::left_by(self, own, in_turn(own, notes)?)?)?;
            if open.bytes() >= MOST_SEAM_BYTES {
                tree = open.close(tree, own)?;
            }
            own.let_go();
            Ok(())
        };
        let threads = (THREADS_PER_CORE * rayon::current_num_threads()).min(MOST_THREADS);
        let mut ranges = std::iter::once(Ok(first)).chain(ranges);
        // In the shared pool, a thread that waits for a short job would take a whole range meanwhile.
        match (!WORKS_ALONE.get()).then(|| ThreadPoolBuilder::new().num_threads(threads).build()) {
            Some(Ok(pool)) => self.write_on(&pool, own, ranges, take)?,
            None | Some(Err(_)) => ranges.try_for_each(|range| {
                let (edits, notes) = range?.edits(own)?;
                take(Ok((Seams::left_by(self, own, edits)?, notes)))
            })?,
        }
        Ok(open.close(tree, own)?)
    }

    fn write_range<R: RangeOfEdits>(self, nodes: &dyn Nodes, range: R) -> Written<R> {
        let (written, count) = (&Mutex::new(BTreeMap::new()), &mut 0);
        let notes = rayon::in_place_scope_fifo(|scope| {
            let mut write = |edits: Vec<Edit>| {
                let number = *count;
                *count += 1;
                scope.spawn_fifo(move |_| {
                    let seams = Seams::left_by(self, nodes, edits);
                    written.lock().insert(number, seams);
                });
            };
            let mut batch = Vec::new();
            let mut add = |edit| {
                batch.push(edit);
                if batch.len() == EDITS_AT_ONCE {
                    write(std::mem::replace(&mut batch, Vec::with_capacity(EDITS_AT_ONCE)));
                }
            };
            let (rest, notes) = range.edits_as_they_come(nodes, &mut add)?;
            rest.into_iter().for_each(add);
            write(batch);
            Ok::<_, R::Error>(notes)
        })?;
        let mut seams = Seams::default();
        std::mem::take(&mut *written.lock()).into_values().try_for_each(|later| seams.append(later?))?;
        Ok((seams, notes))
    }

    /// Once no range is left to hand out, the takers that have none help with the writing too.
    fn write_on<R: RangeOfEdits>(
        self,
        pool: &ThreadPool,
        nodes: &dyn Nodes,
        ranges: impl Iterator<Item = Result<R, R::Error>>,
        mut take: impl FnMut(Written<R>) -> Result<(), R::Error>,
    ) -> Result<(), R::Error> {
        let (hand_out, handed) = channel::<(R, SyncSender<_>)>();
        let (handed, idle_views) = (Mutex::new(handed), Mutex::new(Vec::new()));
        let takers = (pool.current_num_threads() * TAKERS_IN_EIGHT).div_ceil(8);
        let all_ready = Barrier::new(takers + 1);
        let work = || {
            all_ready.wait();
            for (range, reply) in std::iter::from_fn(|| handed.lock().recv().ok()) {
                let holding = idle_views.lock().pop().or_else(|| nodes.for_one_pass());
                let view = holding.as_deref().unwrap_or(nodes);
                let written = catch_unwind(AssertUnwindSafe(|| self.write_range(view, range)));
                view.let_go();
                idle_views.lock().extend(holding);
                // After a failure, nobody waits for the rest.
                _ = reply.send(written);
            }
        };
        let mut wait_for = |reply: Receiver<std::thread::Result<Written<R>>>| {
            take(reply.recv().expect("every range is answered").unwrap_or_else(|panic| resume_unwind(panic)))
        };
        pool.in_place_scope(|scope| {
            scope.spawn_broadcast(move |_, thread| _ = (thread.index() < takers).then(work));
            // A late taker could otherwise start to wait for ranges in the midst of a job that it had stolen from one.
            all_ready.wait();
            let (mut under_way, mut total) = (VecDeque::new(), 0);
            for range in ranges {
                let range = range?;
                total += range.weight();
                while (total > MOST_WEIGHT || under_way.len() >= 2 * pool.current_num_threads())
                    && let Some((weight, reply)) = under_way.pop_front()
                {
                    total -= weight;
                    wait_for(reply)?;
                }
                let (reply, replied) = sync_channel(1);
                under_way.push_back((range.weight(), replied));
                _ = hand_out.send((range, reply));
            }
            drop(hand_out);
            under_way.into_iter().try_for_each(|(_, reply)| wait_for(reply))
        })
    }
}
