//! Keeping a mainline from a depot that could not have merged it.

use itertools::Itertools;

use super::Node;
use super::message::{RULE_1, RULE_2};
use super::peer::Peer;
use crate::history::{CurrentSides, Rules, SoundRecords, tables};
use crate::{Error, Result};

impl Node {
    /// A depot takes a mainline ready merged only as it is cloned. An older one looks for rules that it lacks only in
    /// its inbox, so it would replay that mainline's commits by the wrong rules, and part from the others for good.
    pub(super) async fn check_may_clone(&self, peer: &Peer) -> Result<()> {
        if !peer.is_depot() || peer.can(RULE_2) {
            return Ok(());
        }
        // A commit that names rule 2 names rule 1 too.
        let (number, is_named): (_, fn(&Rules) -> bool) =
            if peer.can(RULE_1) { (2, Rules::has::<CurrentSides>) } else { (1, Rules::has::<SoundRecords>) };
        let needs_rule = self.work(move |node| -> Result<bool> {
            let session = node.replica.session()?;
            let named = tables::COMMITS.all(&session).map_ok(|(_, it)| is_named(&it.commit.rules));
            // While the setting is on, such a commit may come before the clone ends.
            Ok(node.replica.merges_fields()? || named.process_results(|mut named| named.contains(&true))?)
        });
        if needs_rule.await? {
            return Err(Error::Invalid(format!(
                "this fleet's commits merge by rule {number}, which the new depot's Larch lacks: upgrade it"
            )));
        }
        Ok(())
    }
}
