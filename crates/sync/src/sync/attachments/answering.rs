//! Answering a peer's calls about attachments.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use larch_attachments::{Id, Label};
use larch_core::replica::attachments::{COPIES, Offered, Place, PurgeSums, require_access};
use larch_net::{BACKGROUND, Incoming};
use larch_records::encoding::{decode, encode};
use larch_trust::{PublicKey, Refusal};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout;

use super::Porter;
use super::message::{Call, Found, MOST_HOPS, PAGE, Question, Standing, Verdict, Word};
use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::waiting::patience::Awaited;
use crate::{Attachments, Error, Result};

/// How many uploads one link may have open. Each holds a file.
const MOST_ARRIVING: usize = 2 * super::giving::AT_ONCE;

/// Takes one link's calls. They are answered by a task of their own, which outlasts the link until it has written every
/// piece that had come.
pub struct Desk {
    node: Node,
    peer: Arc<Peer>,
    calls: Option<UnboundedSender<Incoming>>,
}

impl Desk {
    pub fn hand(&mut self, incoming: Incoming) {
        let calls = self.calls.get_or_insert_with(|| {
            let (node, peer, (calls, mut waiting)) =
                (self.node.clone(), self.peer.clone(), unbounded_channel());
            tokio::spawn(async move {
                let waiting = futures::stream::poll_fn(|context| waiting.poll_recv(context));
                waiting.for_each_concurrent(None, |call| node.porter().reply(&peer, call)).await;
            });
            calls
        });
        _ = calls.send(incoming);
    }
}

impl Porter<'_> {
    pub fn desk(self, peer: &Arc<Peer>) -> Desk {
        Desk { node: self.0.clone(), peer: peer.clone(), calls: None }
    }

    async fn reply(self, peer: &Arc<Peer>, Incoming { body, reply, .. }: Incoming) {
        let (Some(reply), body) = (reply, &body[..]) else { return };
        let answer = match Call::unknown_in(body) {
            Some(number) => Err(Error::Invalid(format!("request {number} is of a later release of Larch"))),
            None => async { self.answer(peer, decode(body)?).await }.await,
        };
        reply.send(answer.map_err(|error| {
            if error.is_own_fault() {
                self.0.report_failure("serving attachments", &error);
            }
            error.to_string()
        }));
    }

    async fn answer(self, peer: &Arc<Peer>, call: Call) -> Result<Bytes> {
        self.0.view().roster.standing(&peer.certificate)?;
        Ok(match call {
            Call::PurgeSums => encode(&self.read(|it| PurgeSums::read(&it.0.session()?)).await?),
            Call::Purged { group, ids, after } => encode(&self.compare_purges(group, ids, after).await?),
            Call::Purge { purges } => encode(&self.write(|it| it.hear_purges(purges)).await?),
            _ if self.0.slicing.is_device() => {
                return Err(Error::Invalid("this is a device; ask a depot or a full van".into()));
            }
            Call::Standing { question, .. } if question.ids.len() > PAGE => {
                return Err(Error::Malformed("question: it names too many attachments".into()));
            }
            Call::Standing { question, hops, asker_has_them } => {
                encode(&match self.0.replica.duties().keeps_history {
                    true => Some(self.give_word(peer, question, hops, asker_has_them).await?),
                    false => self.pass_question_on(question, hops).await,
                })
            }
            Call::Offer { label } => encode(&self.hear_offer(peer, *label).await?),
            Call::Put { id, piece, bytes } => encode(&self.take_piece(peer, id, piece, bytes).await?),
            Call::Find { id, hops, asked } => {
                let found = self.find(id, hops.min(MOST_HOPS), asked).await?;
                if let Found::At { label, .. } = &found {
                    require_access(&peer.certificate, label.key())?;
                }
                encode(&found)
            }
            Call::Get { id, key, piece, via } => {
                require_access(&peer.certificate, &key)?;
                self.get(id, key, piece, via).await?
            }
            Call::Shared { first, last } => encode(&self.digest_of_shared(peer, first..=last).await?),
            Call::Give => encode(&Box::pin(self.give_to_caller(peer)).await?),
            Call::Dismissed { ids } => {
                encode(&self.read(|it| it.dismissed_among(ids.into_iter().take(PAGE))).await?)
            }
            Call::Owed { after } => {
                peer.certificate.require_depot()?;
                let page = self
                    .write(move |it| it.place_again().and_then(|()| it.page(&[Place::Owed], after, PAGE)));
                encode(&Vec::from_iter(page.await?.into_iter().map(|(id, _)| id)))
            }
        })
    }

    async fn give_word(
        self,
        asker: &Peer,
        question: Question,
        hops: u8,
        asker_has_them: bool,
    ) -> Result<Word> {
        let (ids, partner) =
            (question.ids.clone(), (asker_has_them && asker.is_depot()).then(|| asker.certificate.key()));
        let mut standings = self.write(move |it| standings_here(it, &ids, partner)).await?;
        if hops > 0 && standings.iter().any(Standing::is_lacked) {
            let others = self.onward();
            let asking = others.iter().map(|other| {
                timeout(Awaited::Route.limit(), self.ask_standing(other, question.ids.clone(), 0, false))
            });
            let answers = Vec::from_iter(join_all(asking).await.into_iter().flatten().flatten().flatten());
            let may_be_elsewhere =
                self.read(|it| it.depots(&it.0.session()?)).await?.len() >= 1 + answers.len() + COPIES;
            for theirs in answers {
                for (ours, (_, theirs)) in
                    standings.iter_mut().zip(theirs).filter(|(ours, _)| ours.is_lacked())
                {
                    *ours = theirs;
                }
            }
            for standing in standings.iter_mut().filter(|it| may_be_elsewhere && it.is_lacked()) {
                *standing = Standing::NotInReach;
            }
        }
        self.read(move |it| Ok(Word::sign(&it.0.identity(&it.0.session()?)?, &question, standings))).await
    }

    async fn pass_question_on(self, question: Question, hops: u8) -> Option<Word> {
        let next = self.onward().into_iter().next()?;
        let call =
            Call::Standing { question, hops: hops.min(MOST_HOPS).checked_sub(1)?, asker_has_them: false };
        timeout(Awaited::Receipt.limit(), call.to(&next)).await.ok()?.ok()?
    }

    async fn hear_offer(self, peer: &Peer, label: Label) -> Result<Verdict> {
        let (id, sender) = (label.id(), peer.certificate.clone());
        let mut open = peer.attachments.arriving.lock().await;
        open.remove(&id);
        Ok(match self.write(move |it| it.consider(label, &sender)).await? {
            Offered::Here => Verdict::Has,
            Offered::Purged(purge) => Verdict::Purged(purge),
            Offered::Wanted(arriving) => {
                // The sender has given up on some. What came of them stays.
                if open.len() >= MOST_ARRIVING {
                    open.clear();
                }
                Verdict::Wants(open.entry(id).or_insert(arriving).incoming.missing())
            }
        })
    }

    async fn take_piece(self, peer: &Peer, id: Id, piece: u32, bytes: Bytes) -> Result<()> {
        let mut open = peer.attachments.arriving.lock().await;
        let mut arriving =
            open.remove(&id).ok_or_else(|| Error::Invalid(format!("attachment {id} is not awaited")))?;
        let arriving = self.read(move |_| arriving.put(piece, &bytes).map(|()| arriving)).await?;
        if !arriving.incoming.is_whole() {
            open.insert(id, arriving);
            return Ok(());
        }
        drop(open);
        self.write(move |_| arriving.finish()).await
    }

    async fn find(self, id: Id, hops: u8, asked: BTreeSet<PublicKey>) -> Result<Found> {
        let here = self.read(move |it| {
            it.recall_purges()?;
            if let Some(purge) = it.purge_to_tell(&it.0.session()?, id)? {
                return Ok(Some(Found::Purged(purge.into())));
            }
            let opened = it
                .open_to_send(id)
                .inspect_err(|error| tracing::warn!(%error, "an attachment cannot be read"));
            Ok(opened.ok().flatten().map(|(label, _)| Found::At { label: label.into(), via: Vec::new() }))
        });
        if let Some(found) = here.await? {
            return Ok(found);
        }
        let mut others = self.onward();
        others.retain(|it| hops > 0 && !asked.contains(&it.certificate.key()));
        let search =
            timeout(Awaited::Van.limit(), self.ask_around(&others, id, hops.saturating_sub(1), asked));
        Ok(match search.await {
            Ok(Ok(Some((next, Found::At { label, via })))) => {
                Found::At { label, via: [next.certificate.key()].into_iter().chain(via).collect() }
            }
            Ok(Ok(Some((_, purged)))) => purged,
            _ => Found::Nowhere,
        })
    }

    /// A piece is passed through, and never stored on the way.
    async fn get(self, id: Id, key: Bytes, piece: u32, via: Vec<PublicKey>) -> Result<Bytes> {
        if let Some((next, via)) = via.split_first().filter(|_| via.len() <= MOST_HOPS.into()) {
            let next = self.onward().into_iter().find(|it| it.certificate.key() == *next);
            let next =
                next.ok_or_else(|| Error::Peer("the link to the replica that has it is gone".into()))?;
            return Ok(next
                .caller
                .call(BACKGROUND, encode(&Call::Get { id, key, piece, via: via.into() }))
                .await?);
        }
        self.read(move |it| {
            it.recall_purges()?;
            it.require_unpurged(&it.0.session()?, id)?;
            let gone = || Error::Peer(format!("{} no longer has it", it.0.name()));
            let (label, mut pieces) = it.open_labelled(id)?.ok_or_else(gone)?;
            if *label.key() != key || !pieces.all().contains(&piece) {
                return Err(Refusal::BadSignature.into());
            }
            Ok(encode(&pieces.read(piece).map_err(|error| it.noting_damage(id, error))?))
        })
        .await
    }
}

/// What this depot has itself. `partner` is a depot that has them all.
pub(super) fn standings_here(
    attachments: Attachments,
    ids: &[Id],
    partner: Option<PublicKey>,
) -> Result<Vec<Standing>> {
    attachments.recall_purges()?;
    let (session, mut standings) = (attachments.0.session()?, Vec::new());
    for &id in ids {
        standings.push(match attachments.purge_to_tell(&session, id)? {
            Some(purge) => Standing::Purged(purge.into()),
            None => Standing::At(attachments.keepers(&session, id)?),
        });
    }
    if let Some(partner) = partner {
        let noted = attachments.edit(|register| {
            BTreeSet::from_iter(ids)
                .into_iter()
                .try_for_each(|&id| register.update(id, |it| it.depots.extend([partner])))
        });
        _ = noted
            .inspect_err(|error| attachments.0.carry_on_after("noting another depot's attachments", error));
    }
    Ok(standings)
}
