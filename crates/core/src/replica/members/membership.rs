//! How a replica stands in its fleet, and what its operator should do about it.

use std::path::PathBuf;

use larch_os::permissions::{is_open_to_others, is_readable_by_others};
use larch_store::{Batch, Session};
use larch_trust::{Certificate, PublicKey, Rank, Refusal, Roster};
use serde::{Deserialize, Serialize};

use crate::replica::commit_if_any;
use crate::replica::commits::{Barred, Gate};
use crate::tables::{KEY_FILE, RESTORED, SAID_RETIRED, TURNED_AWAY, WENT_BACK, plain_record};
use crate::{Error, Replica, Result};

plain_record!(TurnedAway);
const MOST_BARRED_NAMED: usize = 100;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct TurnedAway {
    by: Certificate,
    refusal: Refusal,
    /// The ruling that both ends had, since it crosses a link before either judges the other.
    under: Option<Rank>,
}

impl TurnedAway {
    /// The last refusal, unless a ruling has settled the matter since, or the peer's word has lost its weight.
    fn standing(session: &Session, roster: &Roster, own_name: &str) -> Result<Option<TurnedAway>> {
        let has_weight = |by: &Certificate| match roster.standing(by) {
            // A restored depot's new key shuts out all that it has forgotten admitting, which may be the whole fleet.
            Err(Refusal::IssuerRevoked { issuer, .. }) => issuer == own_name,
            standing => standing.is_ok(),
        };
        let stands = |it: &TurnedAway| it.under == ruling_of(roster) && has_weight(&it.by);
        Ok(TURNED_AWAY.get(session, &())?.filter(stands))
    }
}

fn ruling_of(roster: &Roster) -> Option<Rank> {
    roster.ruling().map(|ruling| ruling.rank())
}

/// How a replica stands in its fleet.
#[derive(Clone, Debug)]
pub struct Membership {
    /// Why the fleet refuses this replica, if it is known to, and what to do.
    pub shut_out: Option<String>,
    /// Whether this is a depot whose clock is years from the date of its own certificate.
    pub doubts_clock: bool,
    /// The public half of the recovery key that it trusts.
    pub recovery_key: Option<PublicKey>,
    /// The file with that key's secret, if it is still where this replica wrote it.
    pub recovery_key_file: Option<PathBuf>,
    /// Revoked members' commits that have neither merged nor been written off.
    pub barred: Vec<Barred>,
    /// All that needs an operator, the above included, in sentences.
    pub warnings: Vec<String>,
}

impl Replica {
    /// How this replica stands in its fleet.
    pub fn membership(&self) -> Result<Membership> {
        let session = self.session()?;
        let (roster, barred) = (self.roster(&session)?, Gate::open(self, &session)?.barred()?);
        let (shut_out, doubts_clock) = self.own_standing(&session)?;
        let recovery_key_file = KEY_FILE.get(&session, &())?.filter(|path| path.exists());

        let mut warnings = Vec::from_iter(shut_out.clone());
        if doubts_clock {
            warnings.push(
                "This depot's clock is years from the date of its certificate, so it renews nobody, and nothing \
                 expires. Set the clock; if it is right, `larch rekey` makes a fresh certificate"
                    .into(),
            );
        }
        if self.is_held(&session)? || self.is_about_to_be_held(&session)? {
            warnings.push(
                "This depot was restored or moved and cannot rely on its record of revocations, so it serves nobody \
                 yet. Repeat any `larch revoke` or `larch recover` that `larch members` lacks, check `larch recovery` and \
                 `larch policy`, and run `larch members --confirm`"
                    .into(),
            );
        }
        if self.doubts_roster(&session)? {
            warnings.push(
                "This depot was restored from a copy. Its unused invitations and its old token are void, and it may \
                 have missed revocations, new members and changes of policy. Check `larch members` and `larch policy`, \
                 and repeat what they lack"
                    .into(),
            );
        }
        if is_readable_by_others(&self.dir().join("head")) && is_open_to_others(self.dir()) {
            warnings.push(format!(
                "Other users can read this replica's secret key. Run `chmod -R go= {}`, or move it to a file system \
                 that has modes",
                self.dir().display()
            ));
        }
        warnings
            .extend(barred.iter().take(MOST_BARRED_NAMED).map(|it| it.warning(self.duties().judges_members)));
        if let more @ 1.. = barred.len().saturating_sub(MOST_BARRED_NAMED) {
            warnings.push(format!("{more} more commits are barred, and are named once these are settled"));
        }
        if self.duties().judges_members {
            warnings.extend(roster.disputed().map(|it| {
                let (by, who, key) = (roster.on_word_of(it).name(), it.who().name(), it.who().key());
                format!(
                    "{who} is shut out on the word of {by}, which is itself revoked, so a thief may have said it. \
                     `larch revoke {key}` confirms it, and `larch recover FILE --reinstate {key}` lets it in"
                )
            }));
            warnings.extend(super::doubted::Doubted::warnings(&session, &roster)?);
            for warning in
                crate::replica::review::SignedHold::warnings(&session, &roster).take(MOST_BARRED_NAMED)
            {
                warnings.push(warning?);
            }
            if roster.ruling().is_some_and(|it| Some(it.key()) != roster.recovery_key()) {
                warnings.push(
                    "The ruling in force is an earlier recovery key's, so members that have not heard it never will. \
                     Run `larch recover` with the new key, and `--reinstate` whoever should stay in"
                        .into(),
                );
            }
            if roster.recovery_key().is_none() {
                warnings.push(
                    "This depot trusts no recovery key; `larch recovery --help` says how to get one".into(),
                );
            }
        }
        warnings.extend(recovery_key_file.iter().map(|path| {
            format!("The fleet's recovery key is in {}; move it to a place that is no server", path.display())
        }));
        let recovery_key = self.roster_once_recalled()?.recovery_key();
        Ok(Membership { shut_out, doubts_clock, recovery_key, recovery_key_file, barred, warnings })
    }

    /// Why this replica is shut out, and whether it doubts its clock.
    #[doc(hidden)]
    pub fn own_standing(&self, session: &Session) -> Result<(Option<String>, bool)> {
        let own = self.identity(session)?.certificate;
        let way_back = match (self.duties().judges_members, WENT_BACK.has(session, &())?) {
            (false, _) => "",
            (true, false) => ". If a thief did it, `larch recover` undoes it",
            // A ruling cannot undo a retirement that its depot has not heard of.
            (true, true) => {
                ". If a thief did it, `larch recover` undoes it. If this depot was restored from before it took a \
                 new key, run `larch rekey` here first"
            }
        };
        let roster = self.roster(session)?;
        let shut_out = match (roster.vet(&own), TurnedAway::standing(session, &roster, self.name())?) {
            (Err(refusal), _) => Some(format!("{refusal}{way_back}")),
            (_, Some(TurnedAway { by, refusal, .. })) => {
                Some(format!("Refused by {}: {refusal}{way_back}", by.name()))
            }
            _ => None,
        };
        Ok((shut_out, self.calendar(session)?.is_doubted()))
    }

    /// Remembers that the member `by` refused this replica for what its certificate is.
    #[doc(hidden)]
    pub fn note_refusal(&self, by: &Certificate, refusal: &Refusal) -> Result<()> {
        use Refusal::{Expired, IssuerRevoked, Revoked};
        let is_ours = matches!(refusal, Revoked { name } | Expired { name } | IssuerRevoked { name, .. } if name == self.name());
        let (session, mut batch) = (self.session()?, Batch::default());
        let roster = self.roster(&session)?;
        let new = TurnedAway { by: by.clone(), refusal: refusal.clone(), under: ruling_of(&roster) };
        if is_ours
            && TurnedAway::standing(&session, &roster, self.name())?
                .is_none_or(|old| old.refusal != new.refusal)
        {
            TURNED_AWAY.set(&mut batch, &(), &new);
        }
        commit_if_any(&session, batch)
    }

    /// Remembers a member's word that this replica's key has retired itself.
    #[doc(hidden)]
    pub fn note_retirement(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        if self.duties().judges_members && !SAID_RETIRED.has(&session, &self.key().to_string())? {
            SAID_RETIRED.set(&mut batch, &self.key().to_string(), &());
        }
        commit_if_any(&session, batch)
    }

    /// A ruling cannot undo a retirement that its depot has not heard of.
    pub(super) fn require_no_lost_retirement(&self, session: &Session, roster: &Roster) -> Result<()> {
        if SAID_RETIRED.has(session, &self.key().to_string())? && !roster.is_revoked(&self.key()) {
            return Err(Error::Invalid(
                "a peer says that this depot's key was replaced, as it is after a restore from before a `rekey`; stop \
                 its server, run `larch rekey`, and then run this again"
                    .into(),
            ));
        }
        Ok(())
    }

    /// The member `by` has admitted this replica, and told it all that it knows of the members. A van speaks only
    /// for itself, since it may not have heard what another peer has.
    #[doc(hidden)]
    pub fn note_admission(&self, by: &Certificate) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let is_by_depot = by.require_depot().is_ok();
        if TURNED_AWAY.get(&session, &())?.is_some_and(|it| is_by_depot || it.by.key() == by.key()) {
            TURNED_AWAY.remove(&mut batch, &());
        }
        if is_by_depot && RESTORED.has(&session, &())? {
            RESTORED.remove(&mut batch, &());
        }
        commit_if_any(&session, batch)
    }
}
