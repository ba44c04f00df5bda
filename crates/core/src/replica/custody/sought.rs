//! What a van has heard that depots lack, kept for the bundles and links that come later.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::{CommitId, MainlineId};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::replica::{Replica, commit_if_any, days};
use crate::tables::{SOUGHT, plain_record};

/// Vans echo one another, so a commit that has been found is forgotten only because its word grows too remote.
const MOST_HOPS: u8 = 6;
/// Whoever still lacks it says so again in every bundle.
const BELIEVED_FOR_DAYS: u32 = 45;

plain_record!(Sought);

/// Commits that a depot lacks, each with how many vans its word has passed through.
pub type Hops = BTreeMap<CommitId, u8>;

/// What one replica last said.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sought {
    pub commits: Hops,
    /// The newest mainline that both have. Bulk commits are sent as differences from it.
    pub in_common: Option<MainlineId>,
    heard: u64,
}

/// The commits that a depot lacked when it was last heard of, however long ago. This van may have their last copy.
pub(super) fn lacked_by_depots(session: &Session) -> Result<BTreeSet<CommitId>> {
    SOUGHT.all(session).map_ok(|(_, sought)| sought.commits.into_keys()).flatten_ok().collect()
}

impl Replica {
    /// Replaces whatever `source` said before.
    #[doc(hidden)]
    pub fn note_sought(&self, source: &str, mut commits: Hops, in_common: Option<MainlineId>) -> Result<()> {
        let (session, mut batch, source) = (self.session()?, Batch::default(), source.to_owned());
        commits.retain(|_, hops| *hops < MOST_HOPS);
        let old = SOUGHT.get(&session, &source)?;
        let is_same =
            |old: &Sought| (&old.commits, old.in_common) == (&commits, in_common) && self.believes(old);
        if commits.is_empty() {
            old.inspect(|_| SOUGHT.remove(&mut batch, &source));
        } else if !old.as_ref().is_some_and(is_same) {
            SOUGHT.set(&mut batch, &source, &Sought { commits, in_common, heard: self.now() });
        }
        commit_if_any(&session, batch)
    }

    /// What each replica last said, if that was lately.
    #[doc(hidden)]
    pub fn sought_by_each(&self, session: &Session) -> Result<Vec<Sought>> {
        let all = SOUGHT.all(session).map(|item| Ok(item?.1)).collect::<Result<Vec<_>>>()?;
        Ok(all.into_iter().filter(|it| self.believes(it)).collect())
    }

    #[doc(hidden)]
    pub fn sought(&self, session: &Session) -> Result<Hops> {
        let mut all = Hops::new();
        for (id, hops) in self.sought_by_each(session)?.into_iter().flat_map(|it| it.commits) {
            all.entry(id).and_modify(|least| *least = hops.min(*least)).or_insert(hops);
        }
        Ok(all)
    }

    fn believes(&self, sought: &Sought) -> bool {
        sought.heard.abs_diff(self.now()) < days(BELIEVED_FOR_DAYS)
    }
}
