//! Finding an attachment that is not here, and fetching it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use larch_attachments::{Id, Reference};
use larch_core::replica::attachments::{Arriving, Offered, require_match};
use larch_trust::{PublicKey, Role};
use tokio::time::{Instant, timeout};
use tracing_mutex::parkinglot::Mutex;

use super::Porter;
use super::giving::AT_ONCE;
use super::message::{Call, Found, MOST_HOPS, PAGE};
use crate::sync::link::peer::Peer;
use crate::sync::waiting::patience::Awaited;
use crate::{Error, ErrorKind, Result};

/// A server that has just started, or has just lost its link, is given this long to make one.
const LINK_WITHIN: Duration = Duration::from_secs(4);
/// If the first replica that has an attachment finds it damaged, the second try leads to another.
const TRIES_OF_A_PEER: usize = 2;
const REPORT_EVERY: Duration = Duration::from_secs(2);
const MEND_EVERY: Duration = Duration::from_secs(600);

/// Is told how many bytes of an attachment are here.
pub type OnBytes<'a> = &'a (dyn Fn(Id, u64) + Sync);

/// What is sought. Mending knows only the id.
#[derive(Clone, Copy)]
pub struct Sought {
    pub id: Id,
    pub reference: Option<Reference>,
}

impl Porter<'_> {
    pub(super) async fn fetch_for_readers(self) -> Result<()> {
        let received = Mutex::new(BTreeMap::new());
        let on_bytes = |id, bytes| _ = received.lock().insert(id, bytes);
        let fetch = |reference: Reference| async move {
            let outcome =
                self.fetch(Sought { id: reference.id, reference: Some(reference) }, &on_bytes).await;
            self.write(move |it| it.end_want(reference.id, &outcome)).await.map(|()| reference.id)
        };
        let (mut fetches, mut started, mut waiting) = (FuturesUnordered::new(), BTreeSet::new(), Vec::new());
        let (mut seen, mut report_at) = (0, Instant::now());
        loop {
            while fetches.len() < AT_ONCE
                && let Some(reference) = waiting.pop()
            {
                fetches.push(fetch(reference));
            }
            let is_idle = fetches.is_empty();
            let news = self.0.until(None, |view| Some(view.attachments.wanted).filter(|&it| it != seen));
            tokio::select! { biased;
                Some(ended) = fetches.next() => {
                    started.remove(&ended?);
                    // A reader may have asked for it again meanwhile.
                    seen = if waiting.is_empty() { 0 } else { seen };
                }
                now = news => {
                    seen = now;
                    // The newest come first: somebody may be waiting for just one, behind a whole range.
                    waiting.extend(self.read(|it| it.wanted()).await?.into_iter().filter(|it| started.insert(it.id)));
                }
                () = tokio::time::sleep_until(report_at), if !is_idle => {
                    report_at = Instant::now() + REPORT_EVERY;
                    let news = std::mem::take(&mut *received.lock());
                    self.read(|it| news.into_iter().try_for_each(|(id, bytes)| it.note_received(id, bytes))).await.ok();
                }
            }
        }
    }

    /// Tries to mend what is damaged whenever there is new damage or another way to a depot, and now and then.
    pub(super) async fn keep_mending(self) -> Result<()> {
        let signs = |view: &crate::sync::view::View| {
            let ways = || Vec::from_iter(self.onward().iter().map(|it| it.since));
            (view.attachments.wanted > 0).then(|| (view.attachments.wanted, ways()))
        };
        let seen = self.0.until(None, signs).await;
        let damaged = self.read(|it| it.damaged()).await?;
        let mend = |id| async move {
            _ = self.write(move |it| it.take_back(id)).await;
            let mended = self.fetch(Sought { id, reference: None }, &|_, _| ()).await;
            _ = mended.inspect_err(|error| tracing::debug!(%error, "an attachment stays damaged"));
        };
        stream::iter(damaged).for_each_concurrent(AT_ONCE, mend).await;
        _ = timeout(MEND_EVERY, self.0.until(None, |view| signs(view).filter(|it| *it != seen))).await;
        Ok(())
    }

    /// From any peer. It turns to another for as long as there is one, or the last brought some of it.
    async fn fetch(self, sought: Sought, on_bytes: OnBytes<'_>) -> Result<()> {
        let (id, mut failed, mut reason) = (sought.id, Vec::<Arc<Peer>>::new(), None);
        let mut progressed_at = Instant::now();
        let has_progressed = std::sync::atomic::AtomicBool::new(false);
        let on_bytes = |id, bytes| {
            has_progressed.store(true, std::sync::atomic::Ordering::Relaxed);
            on_bytes(id, bytes);
        };
        while !self.read(move |it| Ok(it.folder().has(id)?)).await? {
            // A van whose links break goes round its depots, which takes a while.
            let has_lost_a_link = failed.iter().any(|it| it.caller.is_closed());
            if has_lost_a_link && progressed_at.elapsed() >= Awaited::Answer.limit() {
                return Err(Error::Unavailable {
                    id,
                    reason: "each link broke before a piece of it came".into(),
                });
            }
            let link_within = if has_lost_a_link { Awaited::Service.limit() } else { LINK_WITHIN };
            let is_linked = |_: &_| {
                self.0
                    .peers()
                    .iter()
                    .any(|it| !it.caller.is_closed() && it.state().news_heard > 0)
                    .then_some(())
            };
            _ = timeout(link_within, self.0.until(None, is_linked)).await;
            let usable = |mut peers: Vec<Arc<Peer>>| {
                let failures = |peer: &Arc<Peer>| failed.iter().filter(|it| Arc::ptr_eq(it, peer)).count();
                peers.retain(|peer| !peer.is_brief && failures(peer) < TRIES_OF_A_PEER);
                peers
            };
            // A neighbour's link is the cheaper one for a van, and the dearer one for a depot.
            let mut rings = [(usable(self.0.linked(Role::Van)), 0), (usable(self.onward()), MOST_HOPS)];
            if self.0.replica.duties().keeps_history {
                rings.reverse();
            }
            let mut source = None;
            for (peers, hops) in &rings {
                let patience = if *hops == 0 { Awaited::Route } else { Awaited::Receipt }.limit();
                match timeout(patience, self.ask_around(peers, id, *hops, BTreeSet::new())).await {
                    Ok(Ok(None)) | Err(_) => {}
                    Ok(Ok(found)) => {
                        source = found;
                        break;
                    }
                    Ok(Err(error)) => reason = Some(error.to_string()),
                }
            }
            let Some((peer, found)) = source else {
                if let Some(broken) = rings.iter().flat_map(|(peers, _)| peers).find(|it| it.caller.was_cut())
                {
                    failed.push(broken.clone());
                    continue;
                }
                let is_alone = rings.iter().all(|(peers, _)| peers.is_empty());
                let usual =
                    if is_alone { "this replica has no link" } else { "it may not have reached a depot yet" };
                return Err(Error::Unavailable { id, reason: reason.unwrap_or_else(|| usual.into()) });
            };
            match self.take(&peer, sought, found, &on_bytes).await {
                Err(error) if matches!(error.kind(), ErrorKind::Peer | ErrorKind::Refused) => {
                    reason = Some(error.to_string());
                    if has_progressed.swap(false, std::sync::atomic::Ordering::Relaxed) {
                        progressed_at = Instant::now();
                    } else {
                        failed.push(peer);
                    }
                }
                outcome => return outcome,
            }
        }
        Ok(())
    }

    /// From one peer, and those behind it.
    pub(super) async fn fetch_from(
        self,
        peer: &Arc<Peer>,
        sought: Sought,
        on_bytes: OnBytes<'_>,
    ) -> Result<()> {
        let (id, name) = (sought.id, peer.name());
        for is_last in (1..=TRIES_OF_A_PEER).map(|tries| tries == TRIES_OF_A_PEER) {
            let reason = match self
                .ask_around(std::slice::from_ref(peer), id, MOST_HOPS, BTreeSet::new())
                .await?
            {
                Some((_, found)) => match self.take(peer, sought, found, on_bytes).await {
                    Err(error) if error.kind() == ErrorKind::Peer && !is_last && !peer.caller.is_closed() => {
                        continue;
                    }
                    outcome => return outcome,
                },
                None => {
                    format!("{name} was asked; it may not have reached a depot yet")
                }
            };
            return Err(Error::Unavailable { id, reason });
        }
        unreachable!("the last try returns")
    }

    /// The first of `peers` that knows where it is. It fails only if none does, and one of them failed.
    pub(super) async fn ask_around(
        self,
        peers: &[Arc<Peer>],
        id: Id,
        hops: u8,
        mut asked: BTreeSet<PublicKey>,
    ) -> Result<Option<(Arc<Peer>, Found)>> {
        if hops > 0 {
            asked.extend(peers.iter().map(|it| it.certificate.key()).chain([self.0.replica.key()]));
        }
        let (call, mut outcome, mut answers) =
            (&Call::Find { id, hops, asked }, Ok(None), FuturesUnordered::new());
        for peer in peers.iter().map(Arc::clone) {
            answers.push(async move { call.to::<Found>(&peer).await.map(|found| (peer, found)) });
        }
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((_, Found::Nowhere)) => {}
                Ok(found) => return Ok(Some(found)),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    async fn take(
        self,
        peer: &Peer,
        Sought { id, reference }: Sought,
        found: Found,
        on_bytes: OnBytes<'_>,
    ) -> Result<()> {
        let false_word = || Error::Peer(format!("{} gave a false answer about it", peer.name()));
        match found {
            Found::At { label, via } if label.id() == id => {
                reference.map(|it| require_match(&label, &it)).transpose()?;
                let arriving = self.write(|it| it.expect(*label)).await?;
                self.download(peer, arriving, via, on_bytes).await?;
                // What a depot has had to get from a van may be at no other depot.
                if self.0.replica.duties().keeps_history && !peer.is_depot() {
                    self.write(move |it| it.keep_cached([id])).await?;
                }
                Ok(())
            }
            Found::Purged(purge) => {
                let hear = self.write(move |it| {
                    it.hear_purges(vec![*purge])?;
                    it.require_unpurged(&it.0.session()?, id)
                });
                hear.await.and(Err(false_word()))
            }
            _ => Err(false_word()),
        }
    }

    async fn download(
        self,
        peer: &Peer,
        arriving: Arriving,
        via: Vec<PublicKey>,
        on_bytes: OnBytes<'_>,
    ) -> Result<()> {
        let (label, wanted) =
            (arriving.incoming.label().clone(), arriving.incoming.missing().into_iter().flatten());
        let (Reference { id, bytes: size, .. }, arriving) =
            (label.reference(), Arc::new(Mutex::new(Some(arriving))));
        let ready = |piece| {
            let call = Call::Get { id, key: label.key().clone(), piece, via: via.clone() };
            std::future::ready(Ok(async move { call.to::<Bytes>(peer).await }))
        };
        let done = |piece, bytes: Bytes| {
            let arriving = arriving.clone();
            let put = move |it: &mut Arriving| it.put(piece, &bytes).map(|()| it.incoming.missing_bytes());
            async move {
                let missing = self.read(move |_| arriving.lock().as_mut().map_or(Ok(0), put)).await?;
                on_bytes(id, size - missing);
                Ok(())
            }
        };
        Box::pin(peer.attachments.down.convey((&peer.caller, false), (size, wanted), ready, done)).await?;
        self.write(move |_| arriving.lock().take().map_or(Ok(()), Arriving::finish)).await
    }

    /// On a one-off sync between depots, takes the second copy of all that only `peer` has.
    pub(super) async fn take_owed(self, peer: &Arc<Peer>) -> Result<()> {
        let take = |id| async move {
            let Found::At { label, via } =
                (Call::Find { id, hops: 0, asked: BTreeSet::new() }).to(peer).await?
            else {
                return Ok(());
            };
            let sender = peer.certificate.clone();
            match self.write(move |it| it.consider(*label, &sender)).await? {
                Offered::Wanted(arriving) => self.download(peer, *arriving, via, &|_, _| ()).await,
                Offered::Here | Offered::Purged(_) => Ok(()),
            }
        };
        let mut after = None;
        loop {
            let mut ids: Vec<Id> = Call::Owed { after }.to(peer).await?;
            ids.truncate(PAGE);
            let Some(last) = ids.last().copied().filter(|&last| Some(last) > after) else { return Ok(()) };
            after = Some(last);
            let mut taking = stream::iter(ids.clone()).map(take).buffer_unordered(AT_ONCE);
            while let Some(outcome) = taking.next().await {
                match outcome {
                    Err(error) if peer.caller.is_closed() => return Err(error),
                    Err(error) => self.0.report_failure("taking attachments", &error),
                    Ok(()) => {}
                }
            }
            self.hear_standing(peer, ids).await?;
        }
    }
}
