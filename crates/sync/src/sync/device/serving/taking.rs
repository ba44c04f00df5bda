//! Taking a device's commits. Once one has its ledger beside it, it is like any van's.

use std::collections::{BTreeMap, BTreeSet};

use larch_core::replica::commits::{Admission, Gate};
use larch_core::replica::coverage::{place_strays, stray};
use larch_core::replica::current;
use larch_history::{Change, CommitId, HeldCommit, MainlineId, Version};
use larch_store::Session;
use larch_tree::Hash;

use super::Host;
use crate::exchange::packing::{reversal, unpack};
use crate::exchange::runs::Common;
use crate::exchange::slices::{Placer, is_lacking, sought_among};
use crate::sync::commits::intake::Arrival;
use crate::sync::device::message::{Delivery, Held, Lacking, Load, Seen};
use crate::sync::role::Acting;
use crate::sync::waiting::patience::Awaited;
use crate::tables::COMMITS;
use crate::{Access, Error, Result};

/// The slice that a call's commits are patched against.
enum Base {
    Named(Option<Held>),
    Found(Found),
}

#[derive(Clone)]
struct Found {
    /// It keeps the version, and whatever is decoded against that.
    session: Session,
    version: Version,
    made_on: Option<(MainlineId, Hash)>,
}

struct Opened {
    found: Found,
    commits: Vec<Delivered>,
    /// That of a large commit, which is still to be decoded, and any commit that it reverses.
    change: Option<(Load, Option<CommitId>)>,
    run_bytes: Option<u64>,
    /// What is wrong with the next commit of the run. Those before it are taken all the same.
    fault: Option<Error>,
}

struct Delivered {
    held: HeldCommit,
    seen: Option<Seen>,
    has_ledger: bool,
}

impl Host {
    pub(super) async fn hear_offer(
        &self,
        held: Option<Held>,
        offered: BTreeSet<CommitId>,
        if_sought: bool,
        has_more: bool,
    ) -> Result<Lacking> {
        // The device is about to ask for a mainline with them, and their ledgers may have been found or given up since.
        let commits = offered.clone();
        self.place_strays(|depot| place_strays(depot, commits)).await;
        self.look_up(move |host| host.lacking_among(held, offered, if_sought, has_more)).await
    }

    fn lacking_among(
        &self,
        held: Option<Held>,
        offered: BTreeSet<CommitId>,
        if_sought: bool,
        has_more: bool,
    ) -> Result<Lacking> {
        let (session, mut commits) = (self.replica.session()?, BTreeSet::new());
        let gate = Gate::open(&self.replica, &session)?;
        for id in offered {
            commits.extend(self.wants(&session, &gate, id)?.then_some(id));
        }
        let sought =
            if if_sought { sought_among(&self.replica, &session, &commits)? } else { BTreeSet::new() };
        let has_base =
            (has_more || !commits.is_empty()) && self.cutter().copy_of(&session, held.as_ref())?.is_some();
        Ok(Lacking { commits, has_base, sought })
    }

    fn wants(&self, session: &Session, gate: &Gate, id: CommitId) -> Result<bool> {
        let keeps_it = self.replica.duties().keeps_history || self.is_sought(id);
        let is_wanted = is_lacking(session, id)? || keeps_it && !COMMITS.has(session, &id)?;
        Ok(is_wanted && !gate.holds_barred(id)?)
    }

    /// Gives those that it could not take, or `None` if it lacks the base.
    pub(super) async fn take_all(
        &self,
        held: Option<Held>,
        deliveries: Vec<Delivery>,
    ) -> Result<Option<BTreeSet<CommitId>>> {
        let (mut placer, mut named) = (Placer::default(), Vec::new());
        let mut base = Base::Named(held);
        for delivery in deliveries {
            let turn = self.turn_to_take_a_run(self.device()).await;
            let Some(opened) = self.work(move |host| host.open(base, delivery)).await? else {
                return Ok(None);
            };
            drop(turn);
            let Opened { found, commits, change, run_bytes, fault } = opened;
            self.state.unmerged.lock().extend(commits.iter().map(|it| it.held.id));
            named.extend(commits.iter().map(|it| it.held.id));
            if let Acting::Depot(depot) = self.acting() {
                depot.sight_delivery(self.device(), &named);
            }
            let (mut arrival, refusal);
            (arrival, refusal, placer) = self.place_all(commits, run_bytes, placer).await?;
            arrival.sessions.push(found.session.clone());
            match change {
                Some((change, reverses)) => {
                    let reversed = self.look_up(move |host| host.own_change(reverses)).await?;
                    if reversed.is_none() && reverses.is_some() && !arrival.commits.is_empty() {
                        return Ok(None);
                    }
                    self.take_large(&found, arrival, change, reversed).await?
                }
                None => self.take_in(arrival).await?,
            }
            refusal.or(fault).map_or(Ok(()), Err)?;
            base = Base::Found(found);
        }
        Ok(Some(placer.unplaced))
    }

    /// Decodes a run, and checks the signatures. `None` if the base is not here.
    fn open(&self, base: Base, delivery: Delivery) -> Result<Option<Opened>> {
        let found = match base {
            Base::Found(found) => found,
            Base::Named(held) => {
                let session = self.replica.session()?;
                let copy = self.cutter().copy_of(&session, held.as_ref())?;
                if copy.is_none() && held.is_some() {
                    return Ok(None);
                }
                let version = copy.map(|it| it.trees.version).unwrap_or_default();
                Found { session, version, made_on: held.as_ref().map(Held::made_on) }
            }
        };
        let (session, now, mut commits, mut fault) = (&found.session, self.replica.now(), Vec::new(), None);
        let mut add = |held: HeldCommit, seen| {
            self.cutter().check_author(&held.commit)?;
            let has_ledger = self.cutter().ledger_here(session, held.commit.ledger)?.is_some();
            commits.push(Delivered { held, seen, has_ledger });
            Ok::<_, Error>(())
        };
        let (change, run_bytes) = match delivery {
            Delivery::Run { run, seen } => {
                let (bytes, mut seen, sender) =
                    (run.bytes() as u64, seen.into_iter(), &self.device().certificate);
                let common = Common {
                    base: found.version,
                    made_on: found.made_on,
                    sender: Some(sender),
                    ..Common::default()
                };
                let unpacked = run.unpack(session, &common, (self.replica.fleet(), now))?;
                fault = unpacked.into_iter().try_for_each(|it| add(it?.held, seen.next())).err();
                (None, Some(bytes))
            }
            Delivery::Alone { commit, signature, change, reverses, seen } => {
                commit.check(self.replica.fleet(), &signature)?;
                add(HeldCommit::without_trees(*commit, signature, now), seen)?;
                (Some((change, reverses)), None)
            }
        };
        Ok(Some(Opened { found, commits, change, run_bytes, fault }))
    }

    /// Admits the commits and gives them their ledgers, as far as the first that is refused.
    async fn place_all(
        &self,
        commits: Vec<Delivered>,
        run_bytes: Option<u64>,
        mut placer: Placer,
    ) -> Result<(Arrival, Option<Error>, Placer)> {
        let mut fates = BTreeMap::new();
        for Delivered { held, .. } in commits.iter().filter(|it| !it.has_ledger) {
            let (id, root) = (held.id, held.commit.ledger);
            if !fates.contains_key(&root) && !self.look_up(move |host| host.has_taken(id)).await? {
                // The commit can wait here for a peer that is slow to answer.
                let is_found = match self.find_ledger(root).await {
                    Err(error) if !error.is_own_fault() && self.replica.duties().merges => false,
                    found => found?.is_some(),
                };
                fates.insert(root, if is_found { None } else { Some(self.inquire(root).await?) });
            }
        }
        let _turn = self.coders.turn_for_a_run(false).await;
        self.work(move |host| {
            let (session, mut arrival) = (host.replica.session()?, Arrival::default());
            let gate = Gate::open(&host.replica, &session)?;
            let placed = commits.into_iter().try_for_each(|Delivered { held, seen, .. }| {
                placer.hear(seen);
                let root = held.commit.ledger;
                if !host.admits(&session, &gate, &held)? {
                    return Ok(());
                }
                let is_merged = current(&session)?.mainline.ledger.has_merged(&session, held.id)?;
                let placed = placer.place(&host.cutter(), &session, held.clone())?;
                if is_merged && host.replica.duties().keeps_history {
                    // It only fills a gap in history, and a new footing would change what it had seen.
                    arrival.commits.extend(placed.filter(|it| it.footing.is_none()).map(|it| it.held));
                    return Ok(());
                } else if let Some(placed) = placed {
                    arrival.commits.extend(placed.into_commits());
                    return Ok(());
                }
                if placer.unplaced.len() == 1 {
                    host.state.awaited.lock()[0] =
                        fates.get(&root).copied().flatten().map(|fate| (root, fate));
                }
                if let Some(sight) = placer.take_as_stray(&host.cutter().search(&session), &held)? {
                    arrival.sights.push((held.id, sight));
                    arrival.commits.push(held);
                }
                Ok(())
            });
            if let Some(bytes) = run_bytes {
                let own = arrival.commits.iter().filter(|held| held.author() == host.device().name());
                arrival.shares = host.replica.room().reserve_for_run(own, bytes)?;
            }
            arrival.sessions.push(session.clone());
            Ok((arrival, placed.err(), placer))
        })
        .await
    }

    fn admits(&self, session: &Session, gate: &Gate, held: &HeldCommit) -> Result<bool> {
        let id = held.id;
        if !self.wants(session, gate, id)? {
            return Ok(false);
        }
        Access::require_allowed(session, held)?;
        match gate.admit(id, &held.commit, self.is_sought(id))? {
            Admission::Take(_) => Ok(true),
            Admission::Skip => Ok(stray(session, id)?.is_some()),
            // The device learns of that from its next slice.
            Admission::Refuse(_) if current(session)?.mainline.ledger.has_written_off(session, id)? => {
                Ok(false)
            }
            Admission::Refuse(bar) => Err(bar.into()),
        }
    }

    fn has_taken(&self, id: CommitId) -> Result<bool> {
        let session = self.replica.session()?;
        Ok(COMMITS.has(&session, &id)?
            && (!is_lacking(&session, id)? || Gate::open(&self.replica, &session)?.holds_barred(id)?))
    }

    /// The change of that commit, if it is here and the device's own, and a session that keeps it.
    fn own_change(&self, id: Option<CommitId>) -> Result<Option<(Session, Change)>> {
        let (Some(id), session) = (id, self.replica.session()?) else { return Ok(None) };
        let held =
            COMMITS.if_here(&session, &id)?.filter(|it| self.cutter().check_author(&it.commit).is_ok());
        Ok(held.map(|held| (session, held.change)))
    }

    /// `placed` has the commit last, if it is wanted, and still without its change.
    async fn take_large(
        &self,
        base: &Found,
        mut placed: Arrival,
        change: Load,
        reversed: Option<(Session, Change)>,
    ) -> Result<()> {
        let Some(mut held) = placed.commits.pop() else { return Ok(()) };
        let (device, id, Found { session, version: base, .. }) = (self.device(), held.id, base.clone());
        let share = self.share_of_room(device, &held.commit, change.bytes()).await?;
        let mut sole_reader = None;
        if let Some(parcel) = change.parcel() {
            let mut patience = Awaited::Van.limit();
            while sole_reader.is_none() {
                let (turn, swarm) = (self.state.serving.fetching.turn(id).await, self.own_swarm());
                if self.work(move |host| host.has_taken(id)).await? {
                    return Ok(());
                }
                let fetch = swarm.fetch(parcel, device.name());
                match turn.unless_stalled(fetch, || swarm.progress().0, &mut patience).await {
                    Some(fetched) => sole_reader = fetched.map(|()| Some(turn))?,
                    None => swarm.put_away().await,
                }
            }
        }
        let turn = self.coders.turn(held.commit.summary.edits, || false).await;
        let decoding = self.work(move |host| -> Result<_> {
            (held.change, held.marks, held.saves) = change.unpack(host, |reader| match &reversed {
                Some((session, earlier)) => reversal::unpack(reader, session, *earlier, &held.commit),
                None => unpack(reader, &session, base, &held.commit),
            })?;
            placed.sessions.extend(reversed.map(|(session, _)| session));
            placed.commits.push(held);
            placed.shares.extend(share);
            Ok((placed, sole_reader))
        });
        let (placed, _sole_reader) = decoding.await?;
        drop(turn);
        self.take_in(placed).await
    }
}
