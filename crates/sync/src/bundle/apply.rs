//! Taking in a bundle, with the checks that sync makes.

use std::collections::BTreeSet;
use std::io::Read;

use larch_core::replica::commits::{Admission, Gate, Place};
use larch_core::replica::members::hold::held_off_by;
use larch_core::replica::{Holder, Lock, Underway, current, held, inbox, retained};
use larch_history::{CommitId, HeldCommit, Mainline, MainlineId};
use larch_store::{Batch, Session};
use larch_trust::{Certificate, Fact, Refusal, Role, Roster};

use super::attachments::{finish_reading, left_after_reply, note_files_lost_by, take_accepted_files};
use super::bulk_base::BulkBase;
use super::commits::Carried;
use super::header::{Bundle, Header, Leg};
use super::offers::Taken;
use super::safekeeping::Safekept;
use super::stream::Reader;
use super::{devices, earlier_depots};
use crate::exchange::sightings::note_bundle;
use crate::exchange::{Exchange, sections};
use crate::{Error, Replica, Result, tables};

/// What [`Replica::apply_bundle`] did.
#[derive(Clone, Debug)]
pub struct Applied {
    /// What the bundle said of itself.
    pub bundle: Bundle,
    /// How many of its commits were new here.
    pub commits_taken: u64,
    /// How many are barred, because their authors are revoked.
    pub commits_refused: u64,
    /// How many commits cannot merge yet, as [`Synced::commits_stuck`](crate::sync::Synced::commits_stuck) counts them
    /// for a sync. That includes a bulk load which was left out, because it was made for a mainline that is not here,
    /// and whatever the round has left another depot, or one of two vans, lacking of the mainline that began it.
    /// Another round of bundles brings what they need, if its maker holds that.
    pub commits_stuck: u64,
    /// Whether the bundle's mainline was left out, because the depot's key that signed it has been revoked or replaced.
    pub is_mainline_refused: bool,
    /// This replica's mainline afterwards.
    pub mainline: MainlineId,
    /// How many commits that gained.
    pub commits_gained: u64,
    /// After another depot's reply to this depot: what this one holds and that one lacks. Do not retire it while there is any.
    pub unconfirmed: crate::Unconfirmed,
}

impl Replica {
    /// Takes in a bundle's commits and mainline, as a sync with its maker would. A depot then integrates, and a
    /// van merges mainline into its default branch. Applying a bundle again does nothing.
    ///
    /// One from another fleet or a revoked replica, or made for a base that is not here, is refused and changes
    /// nothing, except that a depot sets aside the [barred](crate::Barred) commits in a revoked maker's, for an operator to
    /// accept. So is a damaged one, except that whole steps of mainline before the damage are kept.
    pub fn apply_bundle(&self, input: impl Read) -> Result<Applied> {
        let applied = self.with_room_next_time(|| self.apply_bundle_sealing(input, true))?;
        self.attachments().require_volume().map(|()| applied)
    }

    /// Without `may_seal`, a van follows as one that is served does between two seals. The crew model needs that.
    #[doc(hidden)]
    pub fn apply_bundle_sealing(&self, input: impl Read, may_seal: bool) -> Result<Applied> {
        let (header, mut reader) = Header::open(input)?;
        let is_for_a_device = reader.is_from_or_for_a_device() && header.outlook.ask.is_none();
        if is_for_a_device != self.scope().is_partial()? {
            return Err(devices::misdelivered(is_for_a_device));
        }
        let (maker, format) = (reader.maker.clone(), reader.format);
        self.recall_revocations()?;
        let roster = match self.admit_maker(&header, &maker) {
            Err(Error::Refused(
                refusal @ (Refusal::Revoked { .. }
                | Refusal::IssuerRevoked { .. }
                | Refusal::KeyReplaced { .. }),
            )) if self.duties().merges => {
                // The refusal is what the caller must hear, whatever else is wrong with the file.
                if let Err(error) = self.take_from_the_refused(&header, &mut reader) {
                    tracing::warn!(%error, "the commits of a revoked member's bundle cannot be taken");
                }
                return Err(refusal.into());
            }
            checked => checked?,
        };
        if is_for_a_device {
            return devices::take_slice(self, &header, reader, &roster);
        } else if reader.is_from_or_for_a_device() {
            return devices::take_request(self, &header, reader, &roster);
        }
        let session = self.session()?;
        let before = current(&session)?.mainline;
        // A depot has no use for the mainline. For a van, the commits may be worth having without it.
        let is_mainline_refused = match header.check_legs(&roster) {
            _ if self.duties().merges => false,
            Err(refusal) if header.commits == 0 => return Err(refusal),
            checked => checked.is_err(),
        };
        let legs_to_skip = if is_mainline_refused {
            header.legs.len()
        } else {
            self.legs_to_skip(&session, &header, before)?
        };
        let Carried { commits, merged_by_maker, left_out, named } =
            self.read_commits(&header, &mut reader, &session)?;
        let exchange = Exchange::open_briefly(self)?;
        // A leg is kept only once what follows it has been read, so the last waits for the end of the file.
        let mut unkept: Option<(Session, Mainline, Mainline, &Leg)> = None;
        let keep = |(_session, base, new, leg): (Session, _, _, &Leg)| {
            self.learn(header.facts.clone())?;
            exchange.arrive(base, new, &leg.step, false)
        };
        for (index, leg) in header.legs.iter().enumerate() {
            if index < legs_to_skip {
                reader.blocks().try_for_each(|block| block.map(drop))?;
                continue;
            }
            unkept.take().map(keep).transpose()?;
            let session = self.session()?;
            let base =
                retained(&session, leg.from)?.ok_or_else(|| wrong_base("mainline", leg.from, before))?;
            let new = sections::Reader::new(reader.blocks()).apply_step(&session, base, leg.step.claim.to)?;
            unkept = Some((session, base, new, leg));
        }
        let (last, brought) = match &unkept {
            Some((session, _, new, _)) => (session.clone(), Some(*new)),
            None => (session.clone(), None),
        };
        let (safekept, offers) = if header.outlook.offered.is_empty() {
            (Safekept::read(self, &mut reader, &last, &header, brought)?, Taken::default())
        } else {
            (Safekept::default(), Taken::read(self, &mut reader, &last, &header, &roster)?)
        };
        finish_reading(self, &header.outlook, reader)?;

        unkept.map(keep).transpose()?;
        safekept.keep(self)?;
        self.take_word(&header, &maker, &roster)?;
        let not_taken = offers.keep(&exchange, &header)?;
        if maker.role() == Role::Depot {
            Gate::accept_on_word_of(self, maker.key(), &merged_by_maker)?;
        }
        if let Some(own) = header.own_commits.as_ref().filter(|_| self.duties().merges) {
            own.doubt_merges(&self.session()?, maker.name(), &commits)?;
        }
        let carried = Vec::from_iter(commits.iter().map(|held| held.id));
        let (commits_taken, commits_refused) = self.keep_commits(commits)?;
        if self.duties().merges {
            self.integrate_from(maker.role())?;
            // One that can seed a replica leaves its maker's commits out.
            let is_whole = header.legs.first().is_some_and(|leg| leg.from == Mainline::default().id());
            if maker.role() == Role::Van && !is_whole && left_out == 0 {
                let noted = note_bundle(self, maker.name(), header.mainline_commits);
                _ = noted.inspect_err(|error| self.carry_on_after("noting a van's bundle", error));
            }
        }
        let is_stranded = self.take_outlook(&header, &maker)?;
        if !self.duties().merges {
            let turn = self.lock(Lock::Branch(self.default_branch()))?;
            exchange.update_default_branch(&turn, may_seal, &Default::default())?;
            if is_stranded {
                exchange.commit_on_mainline(&turn)?;
            }
        }
        BulkBase::learn(self, &header, &named)?;
        let unreceived = not_taken + self.count_unreceived(&header, &maker, &named)?;
        let commits_stuck = left_out + unreceived + self.count_stuck(&maker, &carried, is_stranded)?;
        let after = current(&self.session()?)?.mainline;
        if safekept.has_left_garbage {
            // It would take the room of the next mainline.
            drop((session, last, exchange));
            _ = self
                .gc_unasked()
                .inspect_err(|error| tracing::warn!(%error, "cannot collect after a bundle"));
        }
        let is_answer = header.outlook.answers.as_ref().is_some_and(|(asker, _)| asker == self.name());
        let are_depots = self.is_depot() && maker.role() == Role::Depot;
        let bundle = Bundle::describe(&header, &maker);
        if are_depots && left_out == 0 {
            bundle.note_applied(self)?;
        }
        if are_depots && header.outlook.names_all_files {
            note_files_lost_by(self, &header.outlook, &maker)?;
        }
        if are_depots && bundle.is_of_an_earlier_release() {
            earlier_depots::require_whole(self, (&header, format), maker.name(), &named)?;
        }
        let unconfirmed = (is_answer && are_depots).then(|| left_after_reply(self, &header, &maker, &named));
        Ok(Applied {
            unconfirmed: unconfirmed.transpose()?.unwrap_or_default(),
            bundle,
            commits_taken,
            commits_refused,
            commits_stuck,
            is_mainline_refused,
            mainline: after.id(),
            commits_gained: after.ledger.len() - before.ledger.len(),
        })
    }

    /// Merges what a bundle has brought. Only a server would bring a branch that a user holds up to date later.
    pub(super) fn integrate_from(&self, maker: Role) -> Result<()> {
        if maker == Role::Van && self.attachments().is_served()? {
            self.integrate_for_a_van()
        } else {
            self.integrate_the_rest(None).map(drop)
        }
    }

    /// A depot counts what waits of the `carried` commits, or all that waits if they came from another depot. A van counts
    /// those of its own that a depot has sent back unmerged, or all its own if the depot lacks what they rest on.
    pub(super) fn count_stuck(
        &self,
        maker: &Certificate,
        carried: &[CommitId],
        is_stranded: bool,
    ) -> Result<u64> {
        let (session, is_from_depot) = (self.session()?, maker.role() == Role::Depot);
        let (carried, mut stuck) = (BTreeSet::from_iter(carried), 0);
        if self.duties().merges {
            let waiting = inbox(&session)?.waiting;
            return Ok(
                waiting.iter().filter(|(held, _)| is_from_depot || carried.contains(&held.id)).count() as u64,
            );
        }
        let mut heard = Underway::default();
        for id in tables::INBOX.keys(&session)? {
            let is_at_depot = is_from_depot && carried.contains(&id);
            if is_at_depot {
                heard.note_holder(id, Holder { name: maker.name().into(), role: Role::Depot });
            }
            stuck += u64::from((is_at_depot || is_stranded) && held(&session, id)?.author() == self.name());
        }
        heard.store(&session).map(|()| stuck)
    }

    /// Judges the maker as a greeting would. Returns the roster with the bundle's facts in it.
    fn admit_maker(&self, header: &Header, maker: &Certificate) -> Result<Roster> {
        let session = self.session()?;
        let now = self.time_for_expiry(&self.identity(&session)?.certificate, None);
        let roster = header.check(maker, Roster::clone(&*self.roster(&session)?), now)?;
        if !self.duties().judges_members {
            roster.vet(maker)?;
        } else if roster.vet(maker).is_err() || self.is_held(&session)? {
            self.learn(header.facts.clone())?;
            self.vet(maker)?;
            if self.is_held(&session)? {
                return Err(held_off_by(self.name()));
            }
        }
        Ok(roster)
    }

    /// A revoked member's last bundle may hold the only copy of its honest day, so that is kept for an operator to
    /// accept. Members in good standing deliver their own commits.
    fn take_from_the_refused(&self, header: &Header, reader: &mut Reader<impl Read>) -> Result<()> {
        let session = self.session()?;
        let (roster, mut commits) =
            (self.roster(&session)?, self.read_commits(header, reader, &session)?.commits);
        commits.retain(|it| roster.check_author(&it.commit.certificate, &it.id.hash.0, None).is_err());
        let (taken, _) = self.keep_commits(commits)?;
        if taken > 0 {
            self.integrate_from(Role::Van)?;
        }
        if header.outlook.attachments.is_none() {
            return Ok(());
        }
        if !reader.is_from_or_for_a_device() {
            header.legs.iter().try_for_each(|_| reader.blocks().try_for_each(|block| block.map(drop)))?;
            // A depot has no use for either.
            match header.outlook.offered.is_empty() {
                true => drop(Safekept::read(self, reader, &session, header, None)?),
                false => drop(Taken::read(self, reader, &session, header, &roster)?),
            }
        }
        take_accepted_files(self, &header.outlook, reader)
    }

    /// Takes what a greeting would have brought: facts, the fleet's policy, and renewals both ways.
    pub(super) fn take_word(&self, header: &Header, maker: &Certificate, roster: &Roster) -> Result<()> {
        let listed = roster.member(&maker.key()).map(|member| member.certificate);
        let admission = listed.is_none().then(|| Fact::Admitted(maker.clone()));
        self.learn(header.facts.iter().cloned().chain(admission).collect())?;
        self.renew(listed.unwrap_or(maker))?;
        let editions = larch_core::replica::migration::editions::BundledEditions {
            merging: header.merging_edition,
            signed_merging: header.outlook.merging_edition,
            review: header.outlook.review_edition.as_ref(),
        };
        editions.take(self, maker)?;
        if maker.role() == Role::Depot && self.duties().merges {
            header.outlook.fresh_starts.store(self)?;
            self.hear_heir_lapses(&header.outlook.heir_lapses)?;
        }
        header.outlook.attachments.iter().try_for_each(|it| it.heed(self.attachments(), maker))?;
        let renewed = header.renewed.clone().filter(|renewed| renewed.key() == self.key());
        renewed.map_or(Ok(()), |renewed| self.adopt_certificate(renewed))
    }

    /// How many legs lead only to where this replica has been.
    fn legs_to_skip(&self, session: &Session, header: &Header, ours: Mainline) -> Result<usize> {
        if self.duties().merges && !header.legs.is_empty() && header.commits == 0 {
            let advice =
                "depots merge for themselves, so make one with `--reply-to` a bundle from this depot";
            return Err(Error::Invalid(format!("the bundle holds only a mainline for vans; {advice}")));
        }
        let mut skipped = 0;
        for (index, leg) in header.legs.iter().enumerate() {
            if self.duties().merges || tables::RETAINED.has(session, &leg.step.claim.to)? {
                skipped = index + 1;
            }
        }
        match header.legs.get(skipped) {
            Some(leg) if retained(session, leg.from)?.is_none() => {
                Err(wrong_base("mainline", leg.from, ours))
            }
            _ => Ok(skipped),
        }
    }

    /// Stores the commits that are of use here. Returns how many were new and not barred, and how many were barred.
    pub(super) fn keep_commits(&self, commits: Vec<HeldCommit>) -> Result<(u64, u64)> {
        let (session, mut new, mut taken, mut barred) = (self.session()?, Vec::new(), 0, 0);
        let (gate, sought) = (Gate::open(self, &session)?, self.sought(&session)?);
        for held in commits {
            let admission = gate.admit(held.id, &held.commit, sought.contains_key(&held.id))?;
            match admission {
                Admission::Take(Place::Barred(_)) | Admission::Refuse(_) => barred += 1,
                Admission::Take(_) => taken += 1,
                Admission::Skip => {}
            }
            new.extend(matches!(admission, Admission::Take(_)).then_some(held));
        }
        Gate::keep(self, &session, Batch::default(), &new)?;
        Ok((taken, barred))
    }
}

pub(super) fn wrong_base(kind: &str, base: impl std::fmt::Display, ours: Mainline) -> Error {
    Error::Invalid(format!(
        "the bundle was made for {kind} {base}, which this replica does not have; it is at {}. Make a bundle \
         here, and have the other replica answer it with `larch bundle create FILE --reply-to BUNDLE`",
        ours.id()
    ))
}
