//! Keeping a mainline from a depot that could not have merged it.

use itertools::Itertools;

use crate::history::{Rules, tables};
use crate::sync::depot::Depot;
use crate::sync::link::message::merging_by;
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

impl Depot {
    /// A depot takes a mainline ready merged only as it is cloned. An older one looks for rules that it lacks only in
    /// its inbox, so it would replay that mainline's commits by the wrong rules, and part from the others for good.
    pub(in crate::sync) async fn check_may_clone(&self, peer: &Peer) -> Result<()> {
        let lacked =
            Rules::known().filter(|&tag| peer.is_depot() && !peer.can(&merging_by(tag))).collect_vec();
        if lacked.is_empty() {
            return Ok(());
        }
        let needed = self.work(move |node| -> Result<Option<u32>> {
            let session = node.replica.session()?;
            for tag in lacked.into_iter().sorted() {
                let named = tables::COMMITS.all(&session).map_ok(|(_, it)| it.commit.rules);
                // While the fleet merges by field, such a commit may come before the clone ends.
                let all = [Ok(Rules::usual(node.replica.merges_fields()?))].into_iter().chain(named);
                if all.process_results(|mut all| all.any(|rules| rules.tags().contains(&tag)))? {
                    return Ok(Some(tag));
                }
            }
            Ok(None)
        });
        if let Some(number) = needed.await? {
            return Err(Error::Invalid(format!(
                "this fleet's commits merge by rule {number}, which the new depot's Larch lacks: upgrade it"
            )));
        }
        Ok(())
    }
}
