//! Taking in a bundle, with the checks that sync makes.

use std::io::Read;

use larch_store::{Batch, Session};
use larch_tree::Tree;
use larch_trust::{Certificate, Fact, Role, Roster, Signature};

use super::header::{Bundle, Header, Leg};
use super::safekeeping::Safekept;
use super::stream::Reader;
use crate::encoding::decode;
use crate::exchange::{Exchange, packing::unpack, sections};
use crate::history::{Change, Commit, CommitId, HeldCommit, Ledger, Mainline, MainlineId, Version, tables};
use crate::replica::{Lock, current, retained};
use crate::{Error, Replica, Result};

/// The store limits the bytes of a batch.
const MOST_IN_A_BATCH: usize = 1024;

/// What [`Replica::apply_bundle`] did.
#[derive(Clone, Debug)]
pub struct Applied {
    /// What the bundle said of itself.
    pub bundle: Bundle,
    /// How many of its commits were new here.
    pub commits_taken: u64,
    /// How many are barred, because their authors are revoked.
    pub commits_refused: u64,
    /// This replica's mainline afterwards.
    pub mainline: MainlineId,
    /// How many commits that gained.
    pub commits_gained: u64,
}

impl Replica {
    /// Takes in a bundle's commits and mainline, as a sync with its maker would. A depot then integrates, and a
    /// van merges mainline into its default branch. Applying a bundle again does nothing.
    ///
    /// One from another fleet or a revoked replica, or made for a base that is not here, is refused and changes
    /// nothing, except that a depot keeps a revoked maker's commits as [barred](crate::Barred). So is a damaged one,
    /// except that whole steps of mainline before the damage are kept.
    pub fn apply_bundle(&self, input: impl Read) -> Result<Applied> {
        let (header, mut reader) = Header::open(input)?;
        let (session, maker) = (self.session()?, reader.maker.clone());
        let known = self.roster(&session)?;
        let now = self.time_for_expiry(&self.identity(&session)?.certificate, None);
        let roster = match header.check(&maker, Roster::clone(&known), now) {
            Err(refusal) if self.is_depot() && known.standing(&maker).is_err() => {
                known.authenticate(&maker, maker.key())?;
                // The refusal is what the caller must hear, whatever else is wrong with the file.
                if let Err(error) = self.set_aside(&header, &mut reader, &session) {
                    tracing::warn!(%error, "the commits of a revoked member's bundle cannot be read");
                }
                return Err(refusal);
            }
            checked => checked?,
        };
        let before = current(&session)?.mainline;
        let (ledger, bulk_base, legs_to_skip) = self.find_bases(&session, &header, before)?;
        let (commits, merged_by_maker) =
            self.read_commits(&header, &mut reader, &session, ledger, bulk_base)?;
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
        let (last, applied) = match &unkept {
            Some((session, base, new, _)) => (session.clone(), Some((*base, *new))),
            None => (session.clone(), None),
        };
        let safekept = Safekept::read(self, &mut reader, &last, &header.legs, applied)?;
        reader.finish()?;

        unkept.map(keep).transpose()?;
        safekept.keep(self)?;
        self.take_word(&header, &maker, &roster)?;
        if maker.role() == Role::Depot {
            self.accept_on_word_of(maker.key(), &merged_by_maker)?;
        }
        let (commits_taken, commits_refused) = self.keep_commits(commits)?;
        if self.is_depot() {
            self.integrate()?;
        } else {
            let turn = self.lock(Lock::Branch(self.default_branch()))?;
            exchange.update_default_branch(&turn, true, None)?;
        }
        let after = current(&self.session()?)?.mainline;
        Ok(Applied {
            bundle: Bundle::describe(&header, &maker),
            commits_taken,
            commits_refused,
            mainline: after.id(),
            commits_gained: after.ledger.len() - before.ledger.len(),
        })
    }

    /// A revoked member's last bundle may hold the only copy of an honest day. Nothing that it says is believed, but
    /// its barred commits are kept for an operator to judge.
    fn set_aside(&self, header: &Header, reader: &mut Reader<impl Read>, session: &Session) -> Result<()> {
        let (ledger, bulk_base, _) = self.find_bases(session, header, current(session)?.mainline)?;
        let (mut commits, _) = self.read_commits(header, reader, session, ledger, bulk_base)?;
        let roster = self.roster(session)?;
        commits.retain(|held| roster.check_author(&held.commit.certificate, &held.id.hash.0).is_err());
        self.keep_commits(commits).map(drop)
    }

    /// Takes what a greeting would have brought: facts, the fleet's policy, and renewals both ways.
    fn take_word(&self, header: &Header, maker: &Certificate, roster: &Roster) -> Result<()> {
        let listed = roster.member(&maker.key()).map(|member| member.certificate);
        let admission = listed.is_none().then(|| Fact::Admitted(maker.clone()));
        self.learn(header.facts.iter().cloned().chain(admission).collect())?;
        self.renew(listed.unwrap_or(maker))?;
        if maker.role() == Role::Depot {
            self.update_policy(|old| old.max(header.policy))?;
        }
        let renewed = header.renewed.clone().filter(|renewed| renewed.key() == self.key());
        renewed.map_or(Ok(()), |renewed| self.adopt_certificate(renewed))
    }

    /// The bases of the commits, and how many legs lead only to where this replica has been.
    fn find_bases(
        &self,
        session: &Session,
        header: &Header,
        ours: Mainline,
    ) -> Result<(Ledger, Mainline, usize)> {
        let ledger = match tables::LEDGERS.get(session, &header.ledger_base)? {
            Some(kept) => kept.ledger,
            None if header.ledger_base == Ledger::default().hash() => Ledger::default(),
            None => return Err(wrong_base("the mainline whose ledger is", header.ledger_base, ours)),
        };
        let bulk_base = retained(session, header.bulk_base)?
            .ok_or_else(|| wrong_base("mainline", header.bulk_base, ours))?;
        if self.is_depot() && !header.legs.is_empty() && header.commits == 0 {
            let advice =
                "depots merge for themselves, so make one with `--reply-to` a bundle from this depot";
            return Err(Error::Invalid(format!("the bundle holds only a mainline for vans; {advice}")));
        }
        let mut skipped = 0;
        for (index, leg) in header.legs.iter().enumerate() {
            if self.is_depot() || tables::RETAINED.has(session, &leg.step.claim.to)? {
                skipped = index + 1;
            }
        }
        match header.legs.get(skipped) {
            Some(leg) if retained(session, leg.from)?.is_none() => {
                Err(wrong_base("mainline", leg.from, ours))
            }
            _ => Ok((ledger, bulk_base, skipped)),
        }
    }

    /// The bundle's commits, and which of them the maker had merged.
    fn read_commits(
        &self,
        header: &Header,
        reader: &mut Reader<impl Read>,
        session: &Session,
        mut ledger: Ledger,
        bulk_base: Mainline,
    ) -> Result<(Vec<HeldCommit>, Vec<CommitId>)> {
        let (mut commits, mut merged) = (Vec::new(), Vec::new());
        for _ in 0..header.commits {
            let (held, is_merged) = self.read_commit(reader, session, ledger, bulk_base.version)?;
            ledger = held.ledger;
            merged.extend(is_merged.then_some(held.id));
            commits.push(held);
        }
        Ok((commits, merged))
    }

    /// The next commit, and whether the maker had merged it.
    fn read_commit(
        &self,
        reader: &mut Reader<impl Read>,
        session: &Session,
        ledger_base: Ledger,
        bulk_base: Version,
    ) -> Result<(HeldCommit, bool)> {
        let item = reader.item()?;
        let (commit, signature): (Commit, _) = decode(&item)?;
        // Format 1 ends before this.
        let is_merged = decode::<(Commit, Signature, bool)>(&item).is_ok_and(|(.., is_merged)| is_merged);
        commit.check(self.fleet(), &signature)?;
        let ledger = Ledger(sections::Reader::new(reader.blocks()).apply(session, ledger_base.0)?);
        commit.check_ledger(session, ledger, ledger_base)?;
        let mut sections = sections::Reader::new(reader.blocks());
        let (change, marks) = if commit.bulk {
            let mut apply = |mut version: Version| {
                for tree in version.trees_mut() {
                    *tree = sections.apply(session, *tree)?;
                }
                Ok::<_, Error>(version)
            };
            let before = apply(bulk_base)?;
            let change = Change { before, after: apply(before)? };
            commit.check_bulk_change(session, change, sections.apply(session, Tree::EMPTY)?)?
        } else {
            unpack(sections, session, Default::default(), &commit)?
        };
        Ok((
            HeldCommit { id: commit.id(), commit, signature, arrived: self.now(), change, ledger, marks },
            is_merged,
        ))
    }

    /// Stores the commits that are of use here. Returns how many were new and not barred, and how many were barred.
    fn keep_commits(&self, commits: Vec<HeldCommit>) -> Result<(u64, u64)> {
        let (session, mut new, mut taken, mut barred) = (self.session()?, Vec::new(), 0, 0);
        let ledger = current(&session)?.mainline.ledger;
        for held in commits {
            let is_barred = match self.admit_commit(held.id, &held.commit) {
                Err(Error::Refused(_)) => {
                    barred += 1;
                    continue;
                }
                admitted => admitted?,
            };
            let is_here = if ledger.has_merged(&session, held.id)? {
                !self.is_depot() || tables::COMMITS.has(&session, &held.id)?
            } else {
                tables::INBOX.has(&session, &held.id)?
            };
            barred += u64::from(is_barred);
            taken += u64::from(!is_barred && !is_here);
            new.extend((!is_here).then_some(held));
        }
        // Each comes after those that it needs, so a cut between two batches only leaves work for the next try.
        new.chunks(MOST_IN_A_BATCH)
            .try_for_each(|some| self.keep_shared(&session, Batch::default(), some))?;
        Ok((taken, barred))
    }
}

fn wrong_base(kind: &str, base: impl std::fmt::Display, ours: Mainline) -> Error {
    Error::Invalid(format!(
        "the bundle was made for {kind} {base}, which this replica does not have; it is at {}. Make a bundle \
         here, and have the other replica answer it with `larch bundle create FILE --reply-to BUNDLE`",
        ours.id()
    ))
}
