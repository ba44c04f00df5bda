//! Asking a peer for one commit that cannot go in a [run](super::runs), and checking, decoding and storing what comes.

use larch_core::replica::{current, retained};
use larch_history::{Change, CommitId, HeldCommit, Ledger, Mainline, MainlineId, Saves, Version};
use larch_store::Session;
use larch_transfer::Parcel;
use larch_tree::{Hash, Tree};
use tokio::sync::oneshot;

use crate::exchange::packing::replaced::guess_replaced;
use crate::exchange::packing::{Base, HeadStart, Rebuilt, unpack_from, unpack_rest};
use crate::exchange::safekeeping::Around;
use crate::exchange::sections::Reader;
use crate::sync::Node;
use crate::sync::link::message::{Cargo, Package, Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::room::allowance::Allowance;
use crate::{Error, Result};

/// How to ask for a commit's change.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// [Decoded](super::decoded) if that suits the commit, and otherwise patched.
    Decoded,
    /// Against the nearest version that both ends hold.
    Patched,
    /// The same, after the peer chose one that is gone.
    PatchedAgain,
    Whole,
    /// Its stored trees, which takes neither the encoder of changes nor room on the peer's disk.
    Trees,
    ForSafekeeping(Option<Around>),
}

/// A commit whose change is still to come, and the sessions that keep the trees which it has so far.
struct Arriving {
    held: HeldCommit,
    sessions: Vec<Session>,
}

impl Node {
    /// Asks for ever plainer forms, until one can be used.
    pub(in crate::sync) async fn fetch_in_any_form(
        &self,
        peer: &Peer,
        id: CommitId,
        allowance: Option<&Allowance<'_>>,
    ) -> Result<()> {
        let mut undecodable = None;
        let first = self.wants_decoded_from(peer).then_some(Form::Decoded);
        for form in first.into_iter().chain([Form::Patched, Form::PatchedAgain, Form::Whole, Form::Trees]) {
            if form == Form::PatchedAgain && undecodable.is_some() {
                continue;
            }
            match self.fetch_commit(peer, id, form, allowance).await {
                Ok(true) => return Ok(()),
                Ok(false) => tracing::debug!(?id, "a commit is asked for in another form"),
                Err(error @ (Error::Malformed(_) | Error::Delta(_))) => {
                    undecodable = undecodable.or(Some(error))
                }
                Err(error) => return Err(error),
            }
        }
        let is_patched =
            || Error::Malformed("answer: it is patched, though a whole change was asked for".into());
        Err(undecodable.unwrap_or_else(is_patched))
    }

    /// False if the change came patched against a version that is not here, or decoded over too slow a link.
    pub(in crate::sync) async fn fetch_commit(
        &self,
        peer: &Peer,
        id: CommitId,
        form: Form,
        allowance: Option<&Allowance<'_>>,
    ) -> Result<bool> {
        let (request, around) = match form {
            Form::ForSafekeeping(around) => (Request::Safekeep { id, around }, around),
            Form::Decoded => (Request::DecodedCommit { id }, None),
            form => {
                let (again, as_trees) = (form == Form::PatchedAgain, form == Form::Trees);
                let (whole, was_cut) = (form == Form::Whole || as_trees, self.requests.is_repeated(peer, id));
                (Request::Commit { id, whole, again, as_trees, was_cut }, None)
            }
        };
        let package: Option<Package> = ask(&peer.caller, &request).await?;
        let Package { commit, signature, cargo, ledger_length } = package.ok_or(Error::MissingChange(id))?;
        if commit.id() != id {
            return Err(Error::Malformed(format!("answer: it is not commit {}", id.short())));
        }
        commit.check(self.replica.fleet(), &signature)?;
        if !self.admit_from(peer, &commit).await? {
            return Ok(true);
        }

        let (session, ledger) = match ledger_length == 0 && commit.is_without_its(Ledger::default()) {
            true => (self.replica.session()?, Ledger::default()),
            false => self.ledger_named_by(peer, &commit, ledger_length).await?,
        };
        let leave = self.leave_for(&cargo, allowance).await?;
        let session = session.within(leave.bytes);
        let (arrived, change, marks) = (self.replica.now(), Change::default(), Tree::EMPTY);
        let held =
            HeldCommit { id, commit, signature, arrived, change, ledger, marks, saves: Saves::default() };
        let mut arriving = Arriving { held, sessions: vec![session.clone()] };

        let (base, bytes) = match &cargo {
            Cargo::Trees { change, saves } => {
                return leave
                    .watch(peer, self.take_trees(peer, arriving, (*change, *saves), around))
                    .await
                    .map(|()| true);
            }
            Cargo::Blocks { base, blocks } => (*base, blocks.iter().map(|block| block.len() as u64).sum()),
            Cargo::Parcel { base, parcel } => (*base, parcel.bytes),
        };
        let share = self.share_of_room(peer, &arriving.held.commit, bytes).await?;
        let Some(mut start) = base.unwrap_or(Base::Nothing).mainline(&session, &arriving.held.commit)? else {
            return Ok(false);
        };
        let mut head_start =
            base.map_or(Ok(None), |base| HeadStart::if_usual(&session, base, start, &arriving.held.commit))?;
        let parcel = match cargo {
            Cargo::Blocks { blocks, .. } => {
                self.work(|node| node.shelf.put(blocks.into_iter().map(Ok))).await?
            }
            Cargo::Parcel { parcel, base: Some(Base::Decoded) } => {
                match self.fetch_decoded(peer, parcel).await? {
                    true => parcel,
                    false => return Ok(false),
                }
            }
            Cargo::Parcel { parcel, .. } => {
                let fetch = (parcel, self.swarm.fetch(parcel, peer.name()));
                head_start = self.decode_while_fetching(fetch, &session, &arriving.held, head_start).await?;
                parcel
            }
            Cargo::Trees { .. } => unreachable!("trees were taken above"),
        };
        if let Some(Base::Replaced(roots)) = base {
            start = match leave.watch(peer, self.fetch_replaced(peer, &mut arriving, parcel, roots)).await {
                // The peer lends those trees only for a while, and asking again renews that.
                Err(Error::Transfer(_)) if !peer.caller.is_closed() => return Ok(false),
                fetched => Mainline { version: fetched?, ..start },
            };
        }

        let turn = self.coders.turn(arriving.held.commit.summary.edits, || self.is_intended(id)).await;
        // A second source may have brought it meanwhile.
        if self.view().inbox.contains_key(&id) {
            return Ok(true);
        }
        let (decoding, decoded) = oneshot::channel::<()>();
        // The job owns every session, since it carries on if the link closes.
        let job = self.keep_fetched(base.map(|base| (base, parcel)), move |node| {
            let Arriving { mut held, sessions } = arriving;
            let position = head_start.as_ref().map_or(0, |it| it.position);
            let reader = Reader::new(node.shelf.blocks_within(parcel, position..parcel.bytes)?);
            (held.change, held.marks, held.saves) = node.code(|| match (head_start, base, around) {
                (Some(so_far), ..) => unpack_rest(so_far, reader, &session, &held.commit),
                (_, Some(base), _) => unpack_from(reader, &session, base, start, &held.commit),
                (_, None, Some(around)) => around.unpack(reader, &session, &held.commit),
                (_, None, None) => Err(held.commit.mismatch("base")),
            })?;
            drop(decoding);
            Ok(Arriving { held, sessions })
        });
        self.coders.decode_and_store(turn, decoded, job).await?;
        if let Some(share) = share {
            self.work(|_| share.keep()).await;
        }
        Ok(true)
    }

    /// The values that the commit replaced: this replica's own, mended where the peer's differ.
    async fn fetch_replaced(
        &self,
        peer: &Peer,
        arriving: &mut Arriving,
        parcel: Parcel,
        roots: [Hash; 3],
    ) -> Result<Version> {
        let (session, held) = (arriving.sessions[0].clone(), arriving.held.clone());
        let turn = self.coders.turn(0, || false).await;
        let guessing =
            self.work(move |node| guess_replaced(Reader::new(node.shelf.blocks(parcel)?), &session, &held));
        let guess = guessing.await?;
        drop(turn);
        self.fetch_version(peer, roots, guess, &mut arriving.sessions).await
    }

    /// A bulk change has whole versions, which are compared with mainline's. Any other has only its own keys.
    async fn take_trees(
        &self,
        peer: &Peer,
        arriving: Arriving,
        (roots, [keys, log]): ([[Hash; 3]; 2], [Hash; 2]),
        around: Option<Around>,
    ) -> Result<()> {
        let Arriving { mut held, mut sessions } = arriving;
        if Change::digest(&roots) != held.commit.change {
            return Err(Error::Malformed(format!("commit {}: its trees do not match it", held.id.short())));
        }
        if roots[0] != Version::default().roots() {
            tracing::warn!(id = ?held.id, peer = peer.name(), "a commit comes by comparing trees, since no delta could be used");
        }
        let fetching = async {
            let marks = held.commit.marks.unwrap_or(Tree::EMPTY.hash());
            let marks = self.fetch_tree(peer, marks, Tree::EMPTY, &mut sessions).await?;
            let mine = if held.commit.bulk { current(&sessions[0])?.mainline } else { Mainline::default() };
            let kept = |end: fn(Around) -> MainlineId| {
                let kept = around.filter(|_| held.commit.bulk).map(|it| retained(&sessions[0], end(it)));
                kept.transpose().map(|kept| kept.flatten().unwrap_or(mine))
            };
            let (earlier, later) = (kept(|it| it.0)?, kept(|it| it.1)?);
            let is_merged = mine.ledger.has_merged(&sessions[0], held.id)?;
            let before = self.fetch_version(peer, roots[0], earlier.version, &mut sessions).await?;
            let nearest = if before.is_empty() || is_merged { later.version } else { before };
            let after = self.fetch_version(peer, roots[1], nearest, &mut sessions).await?;
            let keys = self.fetch_tree(peer, keys, Tree::EMPTY, &mut sessions).await?;
            let log = self.fetch_tree(peer, log, Tree::EMPTY, &mut sessions).await?;
            Ok((Change { before, after }, marks, Saves { keys, log }))
        };
        (held.change, held.marks, held.saves) = self.within_room(peer, &held.commit, fetching).await?;
        self.keep_fetched(None, move |_| {
            let (session, change) = (&sessions[0], held.change);
            (held.change, held.marks) = if held.commit.bulk {
                held.commit.check_bulk_change(session, change, held.marks)?
            } else {
                let mut rebuilt = Rebuilt::default();
                rebuilt.add(session, &held.commit, change.updates(session))?;
                rebuilt.check(&held.commit, held.marks)?
            };
            // The id covers the rows, so only trees that are built from those are sure to be everybody's.
            let saves = Saves::default().with_rows(session, held.saves.rows(session)?)?;
            held.saves = held.commit.check_saves(session, held.change, saves)?;
            Ok(Arriving { held, sessions })
        })
        .await
    }

    /// Stores the commit that `finish` completes.
    async fn keep_fetched(
        &self,
        came_in: Option<(Base, Parcel)>,
        finish: impl FnOnce(&Node) -> Result<Arriving> + Send + 'static,
    ) -> Result<()> {
        self.write(move |node| {
            finish(node).and_then(|it| node.keep_commit(&it.sessions[0], it.held, came_in))
        })
        .await
    }
}
