//! Keeping a mainline from a depot that could not have merged it.

use itertools::Itertools;

use super::Node;
use super::message::RULE_1;
use super::peer::Peer;
use crate::history::{SoundRecords, tables};
use crate::{Error, Result};

impl Node {
    /// A depot takes a mainline ready merged only as it is cloned. An older one looks for rules that it lacks only in
    /// its inbox, so it would replay that mainline's commits by the wrong rules, and part from the others for good.
    pub(super) async fn check_may_clone(&self, peer: &Peer) -> Result<()> {
        if !peer.is_depot() || peer.can(RULE_1) {
            return Ok(());
        }
        let needs_rule = self.work(|node| -> Result<bool> {
            let session = node.replica.session()?;
            let named = tables::COMMITS.all(&session).map_ok(|(_, it)| it.commit.rules.has::<SoundRecords>());
            // While the setting is on, such a commit may come before the clone ends.
            Ok(node.replica.merges_fields()? || named.process_results(|mut named| named.contains(&true))?)
        });
        if needs_rule.await? {
            let reason =
                "this fleet's commits merge by rule 1, which the new depot's Larch lacks: upgrade it";
            return Err(Error::Invalid(reason.into()));
        }
        Ok(())
    }
}
