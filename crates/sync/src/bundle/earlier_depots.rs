//! What a bundle from a depot of an earlier release leaves out. That depot cannot read a reply, so it never learns.

use std::collections::BTreeSet;

use larch_attachments::Id;
use larch_core::replica::attachments::{Holding, Place};
use larch_core::replica::custody::InCommon;
use larch_history::CommitId;

use super::header::Header;
use crate::tables::{COMMITS, PURGES};
use crate::{Error, Replica, Result};

/// On a depot that has applied such a bundle of that `format`: fails unless it has all that the `carried` commits name,
/// and all that their maker has merged.
pub fn require_whole(
    depot: &Replica,
    (header, format): (&Header, u8),
    maker: &str,
    carried: &BTreeSet<CommitId>,
) -> Result<()> {
    let session = depot.session()?;
    let lacks = |what| Err(Error::BundleLacks { maker: maker.into(), what });
    // Later formats carry all that their maker has merged since a point that they name.
    if format == 1 {
        let common = InCommon::among(&session, &header.mainlines, &[header.ledger_base])?.ledger;
        if common.len() + (carried.len() as u64) < header.mainline_commits {
            return lacks("commits that it has merged".into());
        }
    }
    let mut absent = BTreeSet::new();
    for id in carried {
        let Some(held) = COMMITS.if_here(&session, id)? else { continue };
        for value in held.saved_values(&session) {
            for file in Id::all_in(&value?) {
                let is_kept = Holding::find(&session, file)?.is_some_and(|it| it.0 != Place::Cached);
                absent.extend((!is_kept && !PURGES.has(&session, &file)?).then_some(file));
            }
        }
    }
    if absent.is_empty() {
        Ok(())
    } else {
        lacks(format!("{} of the attachments that it names", absent.len()))
    }
}
