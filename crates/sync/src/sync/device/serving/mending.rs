//! Making a device's slice again, so that it can mend its own from a server that has no copy.

use larch_core::replica::coverage::{Screen, Wanted};
use larch_core::replica::current;
use larch_history::{Ledger, Version, earlier_version};
use larch_store::Session;
use larch_tree::{Coverage, Hash, Tree};
use tracing_mutex::parkinglot::Mutex;

use super::Host;
use crate::exchange::slices::Held;
use crate::{Access, Result};

/// It lasts as long as the link. A pin would say that this server's mainline has all of the device's.
#[derive(Default)]
pub struct MadeAgain(Mutex<Option<(Session, Version)>>);

impl MadeAgain {
    /// The tree to look in for the nodes of that one. A device's branches share most of theirs with its contents.
    pub fn tree_for(&self, root: Hash) -> Option<Tree> {
        let version = self.0.lock().as_ref()?.1;
        Some(version.trees().into_iter().find(|tree| tree.hash() == root).unwrap_or(version.contents))
    }
}

impl Host {
    pub(super) async fn make_again(&self, held: Held) -> Result<()> {
        Wanted::check_asked(&held.slice.coverage)?;
        Access::require_readable(&self.device().certificate, &held.slice.coverage)?;
        let theirs = match self.replica.duties().keeps_history {
            true => self.find_ledger(held.slice.of.ledger).await?,
            false => None,
        };
        let _cutter = self.state.serving.cutters.acquire().await;
        self.work(move |host| {
            let session = host.replica.store().session_for_reading()?;
            let version = match host.cutter().copy_of(&session, Some(&held))? {
                Some(copy) => copy.trees.version,
                None => host.slice_as_of(&session, theirs.as_ref().map(|it| it.1), &held.slice.coverage)?,
            };
            *host.state.made_again.0.lock() = Some((session, version));
            Ok(())
        })
        .await
    }

    /// Without the `ledger` or all its commits it is the present slice, which has every node whose keys are unchanged.
    fn slice_as_of(&self, session: &Session, ledger: Option<Ledger>, keys: &Coverage) -> Result<Version> {
        let mut mainline = current(session)?.mainline;
        if let Some(ledger) = ledger
            && mainline.ledger.covers(session, ledger)?
        {
            for range in keys.ranges() {
                mainline.version = earlier_version(session, mainline, ledger, range)?;
            }
        }
        Screen::of(&self.device().certificate).slice(session, mainline.version, keys, Version::default())
    }
}
