//! Asking a peer for many small commits at once, and answering that with a [`Run`].

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Either, Itertools};
use larch_core::replica::commits::{Admission, Gate};
use larch_core::replica::{current, retained};
use larch_history::{CommitId, HeldCommit, Ledger, Mainline, MainlineId};
use larch_store::Session;
use larch_tree::Hash;
use larch_trust::Certificate;
use serde::{Deserialize, Serialize};

use crate::exchange::runs::{self, Common, Effort, Gathering, Run, Small, Unpacked};
use crate::exchange::safekeeping::Around;
use crate::sync::Node;
use crate::sync::commits::intake::Arrival;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::role::Tie;
use crate::{Access, Error, Result};

/// A cut resends a run whole.
const LONGEST_RUN: usize = 64 << 10;
/// So once that may have happened, runs are shorter.
const LONGEST_RUN_AGAIN: usize = 4 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    /// Ascending.
    pub commits: Vec<CommitId>,
    /// The asker's mainline, and how many commits it has.
    pub held: (MainlineId, u64),
    pub bases: Bases,
    pub was_cut: bool,
}

/// The mainlines that a run may refer to.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Bases {
    /// Any that the asker is likely to keep.
    Likely,
    /// Only the asker's own, since the last guess was wrong.
    Held,
    /// The asker has merged the commits, and wants copies.
    Around(Around),
}

#[derive(Serialize, Deserialize)]
pub struct Consignment {
    /// The mainline that the run is patched against, and one that has its new values.
    pub bases: [Option<MainlineId>; 2],
    pub run: Run,
    /// The places in the order of the commits that are large, or not here. The run has the first of the others.
    pub alone: Vec<usize>,
}

/// The commits that are still not here after a run.
#[derive(Default)]
pub struct Fetched {
    pub alone: Vec<CommitId>,
    /// There was no room for these in the run.
    pub later: Vec<CommitId>,
}

impl Node {
    pub(in crate::sync) async fn consign(&self, peer: &Peer, order: Order) -> Result<Consignment> {
        let Order { mut commits, held, bases, was_cut } = order;
        commits.truncate(runs::MOST_COMMITS);
        let is_repeated =
            commits.first().is_some_and(|&id| bases != Bases::Held && self.requests.is_repeated(peer, id))
                || was_cut;
        // This sync would not wait for the answer, and `undo` could then not be sure that a commit was refused.
        if is_repeated && peer.state().has_refused_this_sync {
            return std::future::pending().await;
        }
        let _turn = self.coders.turn_for_a_run(peer.is_depot()).await;
        let sought = peer.state().sought.clone();
        let sender = peer.told.lock().certificate.clone();
        let (is_between_depots, is_to_a_depot) =
            (matches!(self.tie_to(peer), Tie::DepotToDepot(_)), peer.is_depot());
        self.work(move |node| {
            let is_sent = |id: &CommitId| commits.contains(id);
            let session = node.replica.despite_full_disk(|| node.replica.session_for_sending(is_sent))?;
            let (mut gathering, mut alone) = (Gathering::default(), Vec::new());
            for (at, &id) in commits.iter().enumerate() {
                if gathering.is_full() {
                    break;
                }
                // Damage to one commit must not keep the others here. Asking for it alone reports that.
                let read = node.commit_to_give(&session, id, sought.contains(&id)).ok().flatten();
                match read.and_then(|held| Small::read(&session, &held).ok().flatten()) {
                    Some(small) => gathering.add(small),
                    None => alone.push(at),
                }
            }
            // A van's commits replace the values of the mainline that they were made on, which a depot is likely to keep.
            let made_on = gathering.commits().next_back().filter(|_| !is_between_depots);
            let made_on =
                made_on.filter(|it| is_to_a_depot && it.ledger.len() <= held.1).map(|it| it.commit.mainline);
            let own = current(&session)?.mainline.id();
            let (likely, later) = match bases {
                Bases::Likely => (made_on.into_iter().chain([held.0, own]).collect(), None),
                Bases::Held => (vec![held.0], None),
                Bases::Around(Around(earlier, later)) => (vec![earlier, later], retained(&session, later)?),
            };
            let bases =
                [likely.into_iter().find_map(|id| retained(&session, id).transpose()).transpose()?, later];
            let roster = node.view().roster.clone();
            let common =
                Common { roster: is_between_depots.then_some(&*roster), ..common(bases, sender.as_ref()) };
            // Each depot sends every commit to several others.
            let effort = if is_between_depots { Effort::Fast } else { Effort::Strong };
            let longest = if is_repeated { LONGEST_RUN_AGAIN } else { LONGEST_RUN };
            let run = gathering.pack(&session, &common, effort, longest)?;
            if run.is_none() && gathering.commits().next().is_some() {
                alone.extend((0..).find(|at| !alone.contains(at)));
            }
            Ok(Consignment { bases: bases.map(|it| Some(it?.id())), run: run.unwrap_or_default(), alone })
        })
        .await
    }

    /// Stores those of `commits` that are needed here and that one run brings.
    pub(super) async fn fetch_run(&self, peer: &Peer, commits: &[CommitId]) -> Result<Fetched> {
        let needed = self.needed_among(commits).await?;
        if needed.len() < commits.len() {
            self.refresh().await?;
        }
        self.order_run(peer, needed, Bases::Likely).await
    }

    pub(super) async fn order_run(
        &self,
        peer: &Peer,
        commits: Vec<CommitId>,
        bases: Bases,
    ) -> Result<Fetched> {
        let Some(&first) = commits.first() else { return Ok(Fetched::default()) };
        tracing::debug!(?commits, peer = peer.name(), "a run is fetched");
        let was_cut = self.requests.is_repeated(peer, first);
        for bases in [bases, Bases::Held] {
            let view = self.view();
            let order =
                Order { commits: commits.clone(), held: (view.mainline, view.commits), bases, was_cut };
            drop(view);
            let Consignment { bases, run, alone } = ask(&peer.caller, &Request::Run { order }).await?;
            let (alone, mut sent): (Vec<_>, Vec<_>) =
                commits.iter().enumerate().partition_map(|(at, &id)| {
                    if alone.contains(&at) { Either::Left(id) } else { Either::Right(id) }
                });
            if run.len() > sent.len() || run.len() + alone.len() == 0 {
                break;
            }
            let later = sent.split_off(run.len());
            if let Some(failed) = self.take_run(peer, bases, run, sent).await? {
                return Ok(Fetched { alone: [alone, failed].concat(), later });
            }
        }
        Err(Error::Malformed("answer: it is not the run that was asked for".into()))
    }

    /// Gives the commits that it could not take, or `None` if the base is not here.
    async fn take_run(
        &self,
        peer: &Peer,
        named: [Option<MainlineId>; 2],
        run: Run,
        sent: Vec<CommitId>,
    ) -> Result<Option<Vec<CommitId>>> {
        if sent.is_empty() {
            return Ok(Some(sent));
        }
        let turn = self.turn_to_take_a_run(peer).await;
        let (sender, is_counted) = (peer.certificate.clone(), !peer.is_depot());
        let reading = self.work(move |node| -> Result<_> {
            let (session, roster, bytes) = (node.replica.session()?, node.view().roster.clone(), run.bytes());
            let [base, later] = named.map(|id| id.map_or(Ok(None), |id| retained(&session, id)));
            let (base, later) = (base?, later?);
            if [base, later].map(|it| it.is_some()) != named.map(|it| it.is_some()) {
                return Ok(None);
            }
            let common = Common { roster: Some(&roster), ..common([base, later], Some(&sender)) };
            let unpacked = run.unpack(&session, &common, (node.replica.fleet(), node.replica.now()))?;
            let mut read = node.admit_run(&session, base, sent.into_iter().zip(unpacked))?;
            if is_counted {
                let all = read.arrival.commits.iter().chain(read.unplaced.iter().map(|(held, _)| held));
                read.arrival.shares = node.replica.room().reserve_for_run(all, bytes as u64)?;
            }
            Ok(Some(read))
        });
        let Some(Read { mut arrival, unplaced, mut failed }) = reading.await? else { return Ok(None) };
        drop(turn);
        if !unplaced.is_empty() {
            let all = arrival.commits.iter().chain(unplaced.iter().map(|(held, _)| held));
            let mut along = BTreeMap::from_iter(all.map(|held| (held.id, held.clone())));
            // The others may be just what a recipe for those ledgers lacks, and the next tick need not wait with them.
            if matches!(self.tie_to(peer), Tie::DepotToDepot(_)) {
                let rest = Arrival { sessions: arrival.sessions.clone(), ..Arrival::default() };
                self.take_in(std::mem::replace(&mut arrival, rest)).await?;
            }
            // One run's ledgers are close to each other, and far from those of the other runs under way.
            let mut last = peer.last_ledger.lock().await;
            for (held, length) in unplaced {
                match self.next_ledger(peer, &held.commit, length, &mut last, &mut along).await {
                    Ok((session, ledger)) => {
                        arrival.commits.push(HeldCommit { ledger, ..held });
                        arrival.sessions.push(session);
                    }
                    Err(_) => failed.push(held.id),
                }
            }
        }
        self.take_in(arrival).await.map(|()| Some(failed))
    }

    fn admit_run(
        &self,
        session: &Session,
        base: Option<Mainline>,
        commits: impl Iterator<Item = (CommitId, Result<Unpacked>)>,
    ) -> Result<Read> {
        let (gate, mut read) = (Gate::open(&self.replica, session)?, Read::default());
        let mut ledgers = BTreeMap::<Hash, _>::from_iter(base.map(|it| (it.ledger.hash(), Some(it.ledger))));
        let mut admit = |id: CommitId, unpacked: Result<Unpacked>| -> Result<()> {
            let Unpacked { held, ledger_length } = unpacked?;
            if held.id != id {
                return Err(Error::Malformed(format!("answer: it is not commit {}", id.short())));
            }
            match gate.admit(id, &held.commit, self.is_sought(id))? {
                Admission::Take(_) => Access::require_allowed(session, &held)?,
                Admission::Skip => return Ok(()),
                Admission::Refuse(bar) => return Err(bar.into()),
            }
            let root = held.commit.ledger;
            let here = match ledgers.get(&root) {
                Some(known) => *known,
                None => self.ledger_for(session, &held.commit, ledger_length.unwrap_or_default())?,
            };
            ledgers.insert(root, here);
            let is_stray = ledger_length == Some(0) && held.commit.is_without_its(Ledger::default());
            match here.or(is_stray.then(Ledger::default)) {
                Some(ledger) => {
                    held.commit.check_ledger(session, ledger, ledger)?;
                    read.arrival.commits.push(HeldCommit { ledger, ..held });
                }
                None => read.unplaced.push((held, ledger_length.unwrap_or_default())),
            }
            Ok(())
        };
        let mut failed = BTreeSet::new();
        for (id, unpacked) in commits {
            if let Err(error) = admit(id, unpacked) {
                tracing::debug!(?id, %error, "a commit cannot be taken from its run");
                failed.insert(id);
            }
        }
        read.failed.extend(failed);
        read.arrival.sessions.push(session.clone());
        Ok(read)
    }
}

#[derive(Default)]
struct Read {
    arrival: Arrival,
    /// Those whose ledgers must be fetched first, with the lengths of those.
    unplaced: Vec<(HeldCommit, u64)>,
    failed: Vec<CommitId>,
}

fn common([base, later]: [Option<Mainline>; 2], sender: Option<&Certificate>) -> Common<'_> {
    let made_on = base.map(|it| (it.id(), it.ledger.hash()));
    let [base, later] = [base, later].map(|it| it.unwrap_or_default().version);
    Common { base, later, made_on, sender, roster: None }
}
