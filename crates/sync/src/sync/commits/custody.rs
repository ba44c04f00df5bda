//! Storing what peers say of who has which commits, for collections and bundles that other processes make.

use larch_core::replica::custody::{Hops, InCommon};

use crate::Result;
use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::role::Tie;

impl Node {
    /// Each peer's word is stored once, as soon as this replica has the mainline that it speaks of.
    pub(in crate::sync) async fn note_custody(&self, peer: &Peer) -> Result<()> {
        match self.tie_to(peer) {
            Tie::DepotToDepot(_) => self.note_mainline_of(peer).await,
            Tie::DepotToVan(_) => Ok(()),
            Tie::VanToVan(_) | Tie::VanToDepot(_) => {
                self.note_mirrored_by(peer).await?;
                self.note_sought_by(peer).await
            }
        }
    }

    async fn note_mirrored_by(&self, peer: &Peer) -> Result<()> {
        if peer.is_depot() && std::mem::take(&mut peer.state().conduct.has_unnoted_refusal) {
            self.work(|node| larch_core::replica::undo::Tip::note_refused(&node.replica)).await;
        }
        let view = self.view();
        let word = peer.state().mirrored.take_if(|word| view.reached.contains(&word.mainline));
        if let Some(word) = word {
            self.work(move |node| node.replica.note_mirrored(word)).await?;
        }
        Ok(())
    }

    async fn note_sought_by(&self, peer: &Peer) -> Result<()> {
        let (sought, mainline) = {
            let state = peer.state();
            let sought: Hops = match peer.is_depot() {
                true => state.sought.iter().map(|id| (*id, 0)).collect(),
                false => state.sought_hops.iter().map(|(id, hops)| (*id, hops.saturating_add(1))).collect(),
            };
            (
                Some(sought).filter(|it| state.news_heard > 0 && state.noted_sought.as_ref() != Some(it)),
                // A van may have the very mainline that was lost.
                peer.is_depot().then(|| state.mainline()),
            )
        };
        if let Some(sought) = sought {
            let (name, commits) = (peer.name().to_owned(), sought.clone());
            self.work(move |node| node.replica.note_sought(&name, commits, mainline)).await?;
            peer.state().noted_sought = Some(sought);
        }
        Ok(())
    }

    async fn note_mainline_of(&self, depot: &Peer) -> Result<()> {
        let (theirs, certificate) = (depot.state().mainline(), depot.certificate.clone());
        if depot.state().noted_mainline == Some(theirs)
            || depot.state().lacks_history
            || self.view().lacks_history
        {
            return Ok(());
        }
        let noting = self.work(move |node| -> Result<bool> {
            let session = node.replica.session()?;
            let common = InCommon::among(&session, &[theirs], &[])?;
            let is_here = common.mainline.is_some();
            is_here.then(|| node.replica.note_in_common(&certificate, common)).transpose().map(|_| is_here)
        });
        if noting.await? {
            depot.state().noted_mainline = Some(theirs);
        }
        Ok(())
    }
}
