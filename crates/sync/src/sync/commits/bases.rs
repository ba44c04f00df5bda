//! Finding out which mainlines a peer holds, so that a commit is patched against one of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use larch_core::replica::steps::uploads::Upload;
use larch_history::{CommitId, MainlineId};
use tokio::sync::OnceCell;
use tracing_mutex::parkinglot::Mutex;

use crate::exchange::offers::MOST_ASKED;
use crate::exchange::packing::{Base, is_tiny, restored_from};
use crate::sync::Node;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::role::Tie;
use crate::{Result, tables};

const MOST_REMEMBERED: usize = 256;

type Answer = Arc<OnceCell<Vec<MainlineId>>>;

/// The peer's answers. The many commits that were made on one mainline share one question.
#[derive(Default)]
pub struct HeldByPeer(Mutex<BTreeMap<Vec<MainlineId>, Answer>>);

impl Node {
    /// Those that `peer` holds of the mainline that the commit was made on, one that it restores, one that its upload
    /// began on, ours, and its own.
    pub(in crate::sync) async fn mainlines_of(
        &self,
        peer: &Peer,
        id: CommitId,
        is_stale: bool,
    ) -> Result<Vec<MainlineId>> {
        let name = peer.name().to_owned();
        let reading = self.look_up(move |node| -> Result<_> {
            let session = node.replica.session()?;
            let Some(held) = tables::COMMITS.if_here(&session, &id)? else { return Ok(None) };
            Ok(Some((
                held.commit.mainline,
                held.ledger.len(),
                is_tiny(&session, &held),
                restored_from(&session, &held)?,
                Upload::earlier_base(&session, id, &name)?,
            )))
        });
        let Some((made_on, length, is_tiny, restored, earlier)) = reading.await? else {
            return Ok(Vec::new());
        };
        let begun_on = if let Some(Base::Other(id)) = earlier { Some(id) } else { None };
        let (reported, among) = (
            peer.state().mainline(),
            Vec::from_iter([made_on, self.view().mainline].into_iter().chain(restored).chain(begun_on)),
        );
        // Depots move in step, so one still has the mainline that it has just passed.
        let has_passed = matches!(self.tie_to(peer), Tie::DepotToDepot(_)) && peer.state().commits() > length;
        // A clone does not report its mainline until it is finished.
        let is_there = reported == made_on && (peer.state().head.is_some() || self.view().commits == 0);
        let is_plain = restored.is_none() && begun_on.is_none();
        if !is_stale && (is_tiny || is_there && is_plain) {
            return Ok(vec![reported]);
        } else if !is_stale && has_passed && is_plain {
            return Ok(vec![made_on, reported]);
        }
        let answer = {
            let mut answers = peer.mainlines.0.lock();
            if is_stale || answers.len() > MOST_REMEMBERED {
                answers.clear();
            }
            answers.entry(among.clone()).or_default().clone()
        };
        let request = Request::Holds { among };
        let held = answer.get_or_try_init(|| ask(&peer.caller, &request)).await?;
        Ok(held.iter().copied().take(MOST_ASKED).chain((!is_stale).then_some(reported)).collect())
    }
}
