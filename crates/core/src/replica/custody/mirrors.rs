//! What two depots have: how a depot knows it, and the signed word by which any van does.

use larch_history::{KeptLedger, Ledger, MainlineId};
use larch_records::encoding::encode;
use larch_store::{Batch, Session};
use larch_tree::{Hash, Tree};
use larch_trust::{Certificate, PublicKey, Roster, Signature};
use serde::{Deserialize, Serialize};

use super::missing::note_given_up;
use crate::replica::steps::step::check_depots_word;
use crate::replica::{Replica, commit_if_any, current};
use crate::tables::{DEPOTS_AT, MIRRORED, MIRRORED_WORD, Stored, plain_record};
use crate::{Result, tables};

const SIGNED_AS: &str = "larch mirrored mainline";

plain_record!(Mirrored);

/// A depot's word that it and another both have a mainline. It is signed, so that vans can pass it on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mirrored {
    pub mainline: MainlineId,
    other: PublicKey,
    signer: PublicKey,
    signature: Signature,
}

impl Mirrored {
    /// The word that is stored, unless either of its depots has left the fleet since.
    pub fn read(session: &Session, roster: &Roster) -> Result<Option<Mirrored>> {
        Ok(MIRRORED_WORD.get(session, &())?.filter(|word| word.still_counts(roster)))
    }

    fn still_counts(&self, roster: &Roster) -> bool {
        let name = |key| roster.depots().find(|it| it.key() == key).map(Certificate::name);
        name(self.signer).zip(name(self.other)).is_some_and(|(signer, other)| signer != other)
    }

    fn is_true(&self, roster: &Roster) -> bool {
        let signed = encode(&(self.mainline, self.other));
        self.still_counts(roster)
            && check_depots_word(roster, self.signer, SIGNED_AS, &signed, &self.signature).is_ok()
    }

    fn store(&self, session: &Session, batch: &mut Batch, ledger: Ledger) -> Result<()> {
        MIRRORED_WORD.set(batch, &(), self);
        MIRRORED.set(batch, &(), &KeptLedger { ledger });
        note_given_up(session, batch, ledger, &[])
    }
}

/// The commits that two depots in good standing are known to have. A lone depot is not two.
pub fn on_two_depots(session: &Session, roster: &Roster) -> Result<Ledger> {
    let Some(_) = Mirrored::read(session, roster)? else { return Ok(Ledger::default()) };
    Ok(MIRRORED.get(session, &())?.map(|kept| kept.ledger).unwrap_or_default())
}

/// What this depot has in common with another, as far as it last heard.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct InCommon {
    pub mainline: Option<MainlineId>,
    #[serde(skip)]
    pub ledger: Ledger,
}

impl Stored for InCommon {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.ledger.0]
    }
}

impl InCommon {
    /// The longest that are here, of the `mainlines` and the `ledgers` that another replica says that it has.
    pub fn among(session: &Session, mainlines: &[MainlineId], ledgers: &[Hash]) -> Result<InCommon> {
        let mut found = InCommon::default();
        for id in mainlines {
            if let Some(kept) = tables::RETAINED.get(session, id)?
                && kept.mainline.ledger.len() > found.ledger.len()
            {
                found = InCommon { mainline: Some(*id), ledger: kept.mainline.ledger };
            }
        }
        for hash in ledgers {
            let ledger = tables::LEDGERS.get(session, hash)?.map(|kept| kept.ledger);
            found.ledger = ledger.filter(|it| it.len() > found.ledger.len()).unwrap_or(found.ledger);
        }
        Ok(found)
    }
}

impl Replica {
    /// On a depot, notes what it has in common with `depot`. That may be less than before, if the other was restored.
    #[doc(hidden)]
    pub fn note_in_common(&self, depot: &Certificate, common: InCommon) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        if DEPOTS_AT.get(&session, &depot.name().into())?.as_ref() != Some(&common) {
            DEPOTS_AT.set(&mut batch, &depot.name().into(), &common);
        }
        let shared = common.mainline.map(|id| tables::RETAINED.get(&session, &id)).transpose()?.flatten();
        if let Some(shared) = shared.map(|it| it.mainline).filter(|_| depot.name() != self.name()) {
            let (roster, other) = (self.roster(&session)?, depot.key());
            let is_news = match Mirrored::read(&session, &roster)? {
                Some(old) if old.other == other => old.mainline != shared.id(),
                _ => shared.ledger.len() > on_two_depots(&session, &roster)?.len(),
            };
            if is_news
                && !self.lacks_history(&session)?
                && current(&session)?.mainline.ledger.covers(&session, shared.ledger)?
            {
                let own = self.identity(&session)?;
                let signature = own.sign(SIGNED_AS, &encode(&(shared.id(), other)));
                let word =
                    Mirrored { mainline: shared.id(), other, signer: own.certificate.key(), signature };
                word.store(&session, &mut batch, shared.ledger)?;
            }
        }
        commit_if_any(&session, batch)
    }

    /// On a van, keeps `word` if it is true, is about a mainline that is here, and says more than the last.
    #[doc(hidden)]
    pub fn note_mirrored(&self, word: Mirrored) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let roster = self.roster(&session)?;
        if let Some(kept) = tables::RETAINED.get(&session, &word.mainline)?
            && kept.mainline.ledger.len() > on_two_depots(&session, &roster)?.len()
            && word.is_true(&roster)
        {
            word.store(&session, &mut batch, kept.mainline.ledger)?;
        }
        commit_if_any(&session, batch)
    }
}
