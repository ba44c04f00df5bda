//! Reading edits on the caller's thread while rayon's threads apply those before them.
//!
//! A source such as a decoder gives edits in bursts, and waits for the disk between them. A queue that holds a
//! whole burst keeps the writer busy meanwhile. Nobody waits but at the end of a rayon scope, so the source may use
//! the same threads, and the caller may be one of them.

use std::collections::VecDeque;

use parking_lot::Mutex;

use super::{
    MAX_ROUND_LEAVES, apply_batch,
    batch::{Batch, Input},
};
use crate::{Edit, Error, Nodes, Result, Tree};

const MAX_QUEUED_BYTES: usize = 32 << 20;

struct Pipeline {
    /// The result of the batches so far.
    tree: Tree,
    failure: Option<Error>,
    /// How many edits the next batch should take.
    limit: usize,
    queue: VecDeque<Batch>,
    is_writing: bool,
    /// The queue filled, and the caller waits for room.
    is_reader_waiting: bool,
}

impl Pipeline {
    fn queued_bytes(&self) -> usize {
        self.queue.iter().map(|batch| batch.bytes).sum()
    }

    /// The writer's next work. Without any it must stop, to be started again by the reader.
    fn take(&mut self) -> Option<(Tree, Batch)> {
        let has_made_room = self.is_reader_waiting && self.queued_bytes() <= MAX_QUEUED_BYTES / 2;
        let batch = if has_made_room || self.failure.is_some() { None } else { self.queue.pop_front() };
        self.is_writing = batch.is_some();
        Some((self.tree, batch?))
    }
}

/// Applies `first`, and then the rest of `input`.
pub(super) fn run(
    tree: Tree,
    nodes: &dyn Nodes,
    first: Batch,
    mut input: Input<impl Iterator<Item = Result<Edit>>>,
) -> Result<Tree> {
    let pipeline = Mutex::new(Pipeline {
        tree,
        failure: None,
        limit: MAX_ROUND_LEAVES,
        queue: [first].into(),
        is_writing: false,
        is_reader_waiting: false,
    });
    loop {
        let read = rayon::in_place_scope(|scope| {
            loop {
                let mut state = pipeline.lock();
                if !std::mem::replace(&mut state.is_writing, true) {
                    scope.spawn(|_| write(&pipeline, nodes));
                }
                state.is_reader_waiting = !input.has_ended && state.queued_bytes() >= MAX_QUEUED_BYTES;
                if input.has_ended || state.is_reader_waiting || state.failure.is_some() {
                    return Ok(());
                }
                let limit = state.limit;
                drop(state);
                let batch = input.read(limit).inspect_err(|_| pipeline.lock().queue.clear())?;
                pipeline.lock().queue.push_back(batch);
            }
        });
        let mut state = pipeline.lock();
        state.failure.take().map_or(read, Err)?;
        if input.has_ended {
            return Ok(state.tree);
        }
    }
}

fn write(pipeline: &Mutex<Pipeline>, nodes: &dyn Nodes) {
    loop {
        let Some((tree, batch)) = pipeline.lock().take() else { return };
        let applied = apply_batch(tree, nodes, batch);
        let mut state = pipeline.lock();
        match applied {
            Ok(applied) => (state.tree, state.limit) = applied,
            Err(error) => state.failure = Some(error),
        }
    }
}
