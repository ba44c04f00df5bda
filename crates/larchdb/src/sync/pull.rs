//! Fetching the commits that a peer has and this replica lacks.

use std::convert::Infallible;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larch_store::{Batch, Session};
use larch_transfer::fetch_tree;
use larch_tree::{Hash, Tree};
use tokio::time::sleep;

use super::message::{Cargo, Package, Request, ask};
use super::node::{FIRST_RETRY, LAST_RETRY};
use super::peer::Peer;
use super::safekeeping::Around;
use super::{Event, Node};
use crate::exchange::packing::{keep_commit, unpack};
use crate::exchange::parcels::Packed;
use crate::exchange::sections::Reader;
use crate::history::{Change, Commit, CommitId, HeldCommit, Inbox, Ledger, Version, tables};
use crate::replica::{current, retained};
use crate::{Error, Result};

/// Enough small commits to fill a thin link at a long round trip, so round trips do not grow with commits.
const AT_ONCE: usize = 192;
const LOOK_FOR_ACCEPTED_EVERY: std::time::Duration = std::time::Duration::from_secs(3);

/// How to ask for a commit's change.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// Against the mainline that it was made on, if the peer sees fit.
    Patched,
    Whole,
    ForSafekeeping(Option<Around>),
}

impl Node {
    pub(super) async fn keep_pulling(&self, peer: &Peer) -> Infallible {
        let mut pulls = FuturesUnordered::new();
        loop {
            let has_room = pulls.len() < AT_ONCE;
            let next = peer.until(|| {
                let mut state = peer.state();
                let id = state.wanted.pop_first()?;
                Some(state.pulling.insert(id).then_some(id))
            });
            tokio::select! { biased;
                Some(()) = pulls.next() => {}
                id = next, if has_room => pulls.extend(id.map(|id| self.pull(peer, id))),
            }
        }
    }

    async fn pull(&self, peer: &Peer, id: CommitId) {
        let (mut pause, mut is_here) = (FIRST_RETRY, true);
        while let Err(error) = self.claim_and_fetch(peer, id).await {
            self.report_failure("fetching a commit", &error);
            let is_final = matches!(error, Error::Refused(_) | Error::MissingChange(_));
            // A van that carried a revoked van's commit has done nothing wrong itself.
            // Nor has one that knows of a twin only from its mainline.
            let is_only_listed = matches!(error, Error::MissingChange(_)) && peer.state().twin == Some(id);
            if !is_only_listed && !peer.state().withheld.contains_key(&id) {
                self.update_peer(peer, |state| state.failure = Some(error.into()));
            }
            if is_final || self.is_brief {
                is_here = false;
                break;
            }
            // Nothing waits for a commit that has failed once, since it may go on failing for hours.
            self.update_peer(peer, |state| state.pulling.remove(&id));
            sleep(pause).await;
            pause = LAST_RETRY.min(pause * 2);
        }
        if is_here && !peer.is_depot() {
            peer.state().taken.push(id);
        }
        self.update_peer(peer, |state| {
            state.pulling.remove(&id);
            state.twin.take_if(|twin| *twin == id && is_here);
        });
    }

    /// The commits that others in the inbox wait for.
    pub(super) async fn needed(&self) -> Result<Vec<CommitId>> {
        self.work(|node| {
            let session = node.replica.session()?;
            let waiting = Inbox::read(&session, current(&session)?.mainline.ledger)?.waiting;
            Ok(waiting.into_iter().flat_map(|(_, needs)| needs).collect())
        })
        .await
    }

    async fn claim_and_fetch(&self, peer: &Peer, id: CommitId) -> Result<()> {
        if self.view().inbox.contains_key(&id) {
            return Ok(());
        }
        let _claim = self.claim(peer, id).await;
        let is_wanted_anyway = peer.state().twin == Some(id) || self.is_sought(id);
        if !self.write(move |node| node.lacks(id, is_wanted_anyway)).await? {
            return Ok(());
        }
        tracing::debug!(?id, peer = peer.name(), "a commit is fetched");
        let mut form = Form::Patched;
        while !self.fetch_commit(peer, id, form).await? {
            tracing::debug!(?id, "a commit's base is not here, so it is fetched whole");
            if std::mem::replace(&mut form, Form::Whole) == Form::Whole {
                return Err(Error::Malformed(
                    "answer: it is patched, though a whole change was asked for".into(),
                ));
            }
        }
        Ok(())
    }

    fn lacks(&self, id: CommitId, is_wanted_anyway: bool) -> Result<bool> {
        let session = self.replica.session()?;
        let is_merged = current(&session)?.mainline.ledger.has_merged(&session, id)?;
        if !tables::COMMITS.has(&session, &id)? {
            return Ok(!is_merged || is_wanted_anyway || self.replica.is_depot());
        }
        // A restored replica may hold, as local work, a commit that it went on to share.
        if !is_merged && !tables::INBOX.has(&session, &id)? {
            let mut batch = Batch::default();
            tables::COMMITS.expect_unchanged(&mut batch, &session, &id)?;
            tables::INBOX.set(&mut batch, &id, &());
            session.commit(batch)?;
        }
        Ok(false)
    }

    /// False if the change came patched against a mainline that is not here.
    pub(super) async fn fetch_commit(&self, peer: &Peer, id: CommitId, form: Form) -> Result<bool> {
        let (request, around) = match form {
            Form::ForSafekeeping(around) => (Request::Safekeep { id, around }, around),
            form => (Request::Commit { id, whole: form == Form::Whole }, None),
        };
        let package: Option<Package> = ask(&peer.caller, &request).await?;
        let Package { commit, signature, cargo } = package.ok_or(Error::MissingChange(id))?;
        if commit.id() != id {
            return Err(Error::Malformed(format!("answer: it is not commit {}", id.short())));
        }
        commit.check(self.replica.fleet(), &signature)?;
        self.check_author(peer, &commit).await?;

        let session = self.replica.session()?;
        let mut sessions = Vec::new();
        let mine = current(&session)?.mainline;
        let ledger = match tables::LEDGERS.get(&session, &commit.ledger)? {
            Some(kept) => commit.check_ledger(&session, kept.ledger, kept.ledger).map(|()| kept.ledger)?,
            None => {
                let ledger =
                    Ledger(self.fetch_tree(peer, commit.ledger, mine.ledger.0, &mut sessions).await?);
                let (commit, session) = (commit.clone(), session.clone());
                self.work(move |_| commit.check_ledger(&session, ledger, mine.ledger))
                    .await
                    .map(|()| ledger)?
            }
        };
        let mut held = HeldCommit {
            id,
            commit,
            signature,
            arrived: self.replica.now(),
            change: Change::default(),
            ledger,
            marks: Tree::EMPTY,
        };

        let (is_patched, parcel) = match cargo {
            Cargo::Trees(roots) if held.commit.bulk && Change::digest(&roots) == held.commit.change => {
                if let Some(root) = held.commit.marks {
                    held.marks = self.fetch_tree(peer, root, Tree::EMPTY, &mut sessions).await?;
                }
                let before = self.fetch_version(peer, roots[0], mine.version, &mut sessions).await?;
                let nearest = if before.is_empty() { mine.version } else { before };
                let after = self.fetch_version(peer, roots[1], nearest, &mut sessions).await?;
                // The job owns every session, since it carries on if the link closes.
                let keeping = self.write(move |_| {
                    let keeper = sessions.last().unwrap_or(&session);
                    (held.change, held.marks) =
                        held.commit.check_bulk_change(keeper, Change { before, after }, held.marks)?;
                    keep_commit(keeper, &held, None)
                });
                return keeping.await.map(|()| true);
            }
            Cargo::Trees(_) => {
                return Err(Error::Malformed(format!("commit {}: its trees do not match it", id.short())));
            }
            Cargo::Blocks { is_patched, .. } | Cargo::Parcel { is_patched, .. }
                if is_patched && around.is_none() && retained(&session, held.commit.mainline)?.is_none() =>
            {
                return Ok(false);
            }
            Cargo::Blocks { is_patched, blocks } => {
                (is_patched, self.work(|node| node.shelf.put(blocks.into_iter().map(Ok))).await?)
            }
            Cargo::Parcel { is_patched, parcel } => {
                (is_patched, self.swarm.fetch(parcel, peer.name()).await.map(|()| parcel)?)
            }
        };
        let _turn = self.coders.turn(held.commit.summary.edits, || self.is_intended(id)).await;
        // A second source may have brought it meanwhile.
        if self.view().inbox.contains_key(&id) {
            return Ok(true);
        }
        self.write(move |node| {
            let base = retained(&session, held.commit.mainline)?.filter(|_| is_patched).unwrap_or_default();
            let keeper = sessions.last().unwrap_or(&session);
            let reader = Reader::new(node.shelf.blocks(parcel)?);
            if let Some(around) = around.filter(|_| is_patched) {
                (held.change, held.marks) = node.code(|| around.unpack(reader, keeper, &held.commit))?;
                return keep_commit(keeper, &held, None).map(|()| true);
            }
            (held.change, held.marks) = node.code(|| unpack(reader, keeper, base.version, &held.commit))?;
            keep_commit(keeper, &held, Some(Packed { is_patched, parcel, made: held.arrived })).map(|()| true)
        })
        .await
    }

    /// A van carries a barred commit that a depot seeks, since the depot's operator may have accepted it.
    async fn check_author(&self, peer: &Peer, commit: &Commit) -> Result<()> {
        let (id, author, commit) = (commit.id(), commit.certificate.clone(), commit.clone());
        if !self.replica.is_depot() && self.is_sought(id) && commit.summary.author != self.replica.name() {
            return Ok(());
        }
        let admitted = self.work(move |node| node.replica.admit_commit(id, &commit)).await;
        if matches!(admitted, Err(Error::Refused(_))) {
            self.update_peer(peer, |state| state.withheld.insert(id, author));
        }
        admitted
    }

    /// A peer offers a commit only once, so a barred one is asked for again when it has been accepted or adopted,
    /// or its author is back in.
    pub(super) async fn pull_once_accepted(&self, peer: &Peer) -> Result<()> {
        let withheld = peer.until(|| Some(peer.state().withheld.clone()).filter(|it| !it.is_empty())).await;
        sleep(LOOK_FOR_ACCEPTED_EVERY).await;
        for (id, author) in withheld {
            if self.view().roster.check_author(&author, &id.hash.0).is_ok()
                || self.work(move |node| node.replica.is_accepted(&node.replica.session()?, id)).await?
            {
                self.update_peer(peer, |state| state.withheld.remove(&id).map(|_| state.wanted.insert(id)));
            }
        }
        Ok(())
    }

    /// Fetches a tree, and adds the session that keeps it to `sessions`.
    pub(super) async fn fetch_tree(
        &self,
        peer: &Peer,
        wanted: Hash,
        have: Tree,
        sessions: &mut Vec<Session>,
    ) -> Result<Tree> {
        let progress = |done, total| self.report(Event::Copying { done, total });
        let (session, tree) =
            fetch_tree(self.replica.store(), &peer.caller, wanted, have, self.replica.now(), &progress)
                .await?;
        sessions.push(session);
        Ok(tree)
    }

    pub(super) async fn fetch_version(
        &self,
        peer: &Peer,
        roots: [Hash; 3],
        have: Version,
        sessions: &mut Vec<Session>,
    ) -> Result<Version> {
        let mut version = have;
        // The contents may take hours, and the peer keeps the other trees for less than that.
        for (tree, wanted) in version.trees_mut().into_iter().zip(roots).rev() {
            *tree = self.fetch_tree(peer, wanted, *tree, sessions).await?;
        }
        Ok(version)
    }
}
