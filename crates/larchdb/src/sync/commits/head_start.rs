//! What is done for a commit before its turn: decoding its parcel as that comes, and reading its old values.

use std::sync::Arc;
use std::time::Duration;

use larch_store::Session;
use larch_transfer::{Fetch, Parcel};
use tokio::time::timeout;

use crate::Result;
use crate::exchange::packing::HeadStart;
use crate::history::HeldCommit;
use crate::limits::limits;
use crate::sync::Node;
use crate::sync::commits::sweeps::{Arrival, MOST_RANKS};

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Node {
    /// Waits for the whole parcel, and gives what could be decoded meanwhile. After any failure that is nothing:
    /// the download goes on, and decoding all of it meets the failure again.
    pub(in crate::sync) async fn decode_while_fetching(
        &self,
        (parcel, mut fetch): (Parcel, Fetch),
        session: &Session,
        held: &HeldCommit,
        mut so_far: Option<HeadStart>,
    ) -> Result<Option<HeadStart>> {
        let (mut looked_at, mut pause) = (0, LOOK_EVERY);
        while let Some(position) = so_far.as_ref().map(|it| it.position) {
            if let Ok(fetched) = timeout(std::mem::replace(&mut pause, LOOK_EVERY), &mut fetch).await {
                return Ok(fetched.map(|()| so_far)?);
            }
            // The last block goes with the commit's checks, or they would queue behind every other commit's blocks.
            let arrived = fetch.arrived().min(parcel.bytes.saturating_sub(1));
            // In a crowd, its reads had better wait and share a sweep.
            if arrived <= looked_at.max(position) || self.sweeps.has_a_crowd() {
                continue;
            }
            let reading = self.work(move |node| HeadStart::next_run(&node.shelf, parcel, position, arrived));
            let Ok(Some(run)) = reading.await else {
                looked_at = arrived;
                continue;
            };
            let edits = held.commit.summary.edits.saturating_mul(run.end - position) / parcel.bytes;
            // A whole parcel queues only once.
            let _turn = tokio::select! { biased;
                fetched = &mut fetch => return Ok(fetched.map(|()| so_far)?),
                turn = self.coders.turn(edits, || self.is_intended(held.id)) => turn,
            };
            tracing::debug!(id = ?held.id, position = run.end, "part of a commit is decoded");
            let (session, commit) = (session.clone(), held.commit.clone());
            let decoding = self.work(move |node| node.code(|| so_far?.with_run(run, &session, &commit).ok()));
            (so_far, pause) = (decoding.await, Duration::ZERO);
        }
        Ok(fetch.await.map(|()| None)?)
    }

    /// Reads the old values for the rest of a whole parcel, together with those of other commits. Any failure is met
    /// again by decoding it.
    pub(in crate::sync) async fn read_old_values(
        &self,
        parcel: Parcel,
        session: &Session,
        held: &HeldCommit,
        head_start: &mut Option<HeadStart>,
    ) -> Option<Arrival<'_>> {
        let edits = held.commit.summary.edits;
        (self.replica.duties().merges && edits >= limits().fewest_swept_edits).then_some(())?;
        let (mut arrival, is_urgent) = (self.sweeps.arrive(held.id), || self.is_intended(held.id));
        loop {
            let (so_far, turn) = (head_start.take()?, self.coders.turn(0, is_urgent).await);
            let listing = self.work(move |node| {
                let run = HeadStart::next_run(&node.shelf, parcel, so_far.position, parcel.bytes);
                (run.ok().flatten().map(|run| (so_far.wanted_for(&run, MOST_RANKS), run)), so_far)
            });
            let (listed, so_far) = listing.await;
            drop(turn);
            let so_far = head_start.insert(so_far);
            let (wanted, run) = listed?;
            self.sweep_for(&mut arrival, session, so_far.found.insert(Arc::new(wanted))).await;
            if run.has_edits() {
                return Some(arrival);
            }
            let _turn = self.coders.turn(edits, is_urgent).await;
            let (so_far, session, commit) = (head_start.take()?, session.clone(), held.commit.clone());
            *head_start = self.work(move |_| so_far.with_run(run, &session, &commit).ok()).await;
        }
    }
}
