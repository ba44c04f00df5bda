//! Decoding a commit while its parcel is being fetched.

use std::time::Duration;

use larch_history::HeldCommit;
use larch_store::Session;
use larch_transfer::{Fetch, Parcel};
use tokio::time::timeout;

use crate::Result;
use crate::exchange::packing::HeadStart;
use crate::sync::Node;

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
            if arrived <= looked_at.max(position) {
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
}
