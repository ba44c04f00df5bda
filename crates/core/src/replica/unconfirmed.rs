//! What would be lost with this disk. `wait`, `sync` and a round of bundles all end by giving this one answer.

use larch_records::{AttachmentCount, Unconfirmed};

use super::attachments::Summary;
use super::local_work::local_work;
use super::members::doubted::Doubted;
use crate::{Replica, Result};

impl Replica {
    /// What only this disk has, as far as is known without asking a depot:
    /// local work, and on a van the attachments that no depot had when last asked.
    pub fn unconfirmed(&self) -> Result<Unconfirmed> {
        let (session, mut attachments) = (self.session()?, AttachmentCount::default());
        let mut at_no_depot = self.attachments().at_no_depot(&session)?;
        at_no_depot.retain(|it| !self.attachments().is_judged_by_name(it));
        at_no_depot.iter().for_each(|it| attachments.add(it.holding.bytes));
        let is_stuck = !at_no_depot.is_empty() && at_no_depot.iter().all(|it| it.is_damaged);
        let damage = is_stuck.then(|| {
            "those files are missing or damaged here. Check that their volume is mounted, and if \
             they are lost for good, add --except-local"
                .into()
        });
        Ok(Unconfirmed {
            attachments,
            local_work: local_work(&session, self.default_branch())?,
            doubted_words: if self.is_depot() {
                Doubted::warnings(&session, &*self.roster(&session)?)?.len() as u64
            } else {
                0
            },
            obstacle: damage.or(Summary::read(&session)?.obstacle),
            ..Unconfirmed::default()
        })
    }
}
