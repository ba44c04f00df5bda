//! What a user does to read attachments that may not be here.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use itertools::Itertools;
use larch_attachments::{Reader, Reference};
use larch_core::replica::KnownDepots;
use larch_net::Link;
use tokio::sync::oneshot;
use tracing_mutex::parkinglot::Mutex;

use super::fetching::{OnBytes, Sought};
use super::giving::AT_ONCE;
use super::message::{MOST_HOPS, PAGE, Standing};
use crate::sync::Node;
use crate::{AttachmentCount, Attachments, Error, ErrorKind, Result, VerifiedAttachments};

const ASKS_NO_PEER: &str = "asks no peer until it is restored and has synced";

/// A file that another reader is fetching may leave the cache once that reader has opened it.
const MOST_TRIES: usize = 8;

/// What [`Attachments::fetch`] did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FetchedAttachments {
    /// Those that it fetched.
    pub fetched: AttachmentCount,
    /// Those that were here already.
    pub here: AttachmentCount,
    /// How many are purged, and so are nowhere.
    pub purged: u64,
}

impl Attachments<'_> {
    /// Opens an attachment, and first [fetches](Attachments::fetch) it if it is not here.
    pub fn open(self, reference: &Reference, from: Option<&str>) -> Result<Reader> {
        self.open_observed(reference, from, &|_, _| ())
    }

    /// [`open`](Attachments::open), telling `progress` how many bytes of a fetch have come, and of how many.
    #[doc(hidden)]
    pub fn open_observed(
        self,
        reference: &Reference,
        from: Option<&str>,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Reader> {
        if let Some(reader) = self.open_if_here(reference)? {
            return Ok(reader);
        }
        let mut tries = 0;
        loop {
            let kept = self.keep_for_reader(reference.id)?;
            tries += 1;
            let is_last = kept.is_some() || tries == MOST_TRIES;
            let fetched =
                self.fetch_observed(&[*reference], from, progress).and_then(|_| self.open_if_here(reference));
            drop(kept);
            match fetched {
                // The cache may have outgrown its limit while readers held its files.
                Ok(Some(reader)) => return self.0.despite_full_disk(|| self.trim_cache()).map(|()| reader),
                Ok(None) if is_last => {
                    let reason = "it was fetched, but did not stay in the cache".into();
                    return Err(Error::Unavailable { id: reference.id, reason });
                }
                Err(error) if is_last => return Err(error),
                Ok(None) | Err(_) => {}
            }
        }
    }

    /// Brings attachments into the cache, `from` the replica that serves at that address. With no address it uses the
    /// links of the process that serves this replica, or else dials the depots that it knows. If some cannot be had it
    /// fetches the rest, and then fails with [`Error::Unavailable`]. A fetch that is cut resumes.
    pub fn fetch(self, references: &[Reference], from: Option<&str>) -> Result<FetchedAttachments> {
        self.fetch_observed(references, from, &|_, _| ())
    }

    /// [`fetch`](Attachments::fetch), telling `progress` how many bytes have come, and of how many.
    pub fn fetch_observed(
        self,
        references: &[Reference],
        from: Option<&str>,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<FetchedAttachments> {
        let all = Vec::from_iter(references.iter().copied().unique_by(|it| it.id));
        let (here, wanted) = self.sort(&all)?;
        let bytes = |some: &[Reference]| some.iter().map(|it| it.bytes).sum::<u64>();
        if let ([one], []) = (&here[..], &wanted[..]) {
            // That is only a read, which must work on a disk that cannot be written.
            self.note_use(one.id);
        } else if self.cached_bytes_among(&here)? > 0 {
            self.0.despite_full_disk(|| self.renew(&Vec::from_iter(here.iter().map(|it| it.id))))?;
        }
        if !wanted.is_empty() {
            let (needed, limit) = (bytes(&wanted) + self.cached_bytes_among(&here)?, self.cache_limit()?);
            let needed =
                AttachmentCount { count: (wanted.len() + here.len()) as u64, bytes: needed }.room_in_cache();
            if all.len() > 1 && needed > limit {
                return Err(Error::Invalid(format!(
                    "these attachments take {needed} bytes, and the cache holds {limit}; fetch fewer, or raise its limit"
                )));
            }
            let total = bytes(&wanted);
            self.bring(&wanted, from, &|done| progress(done.min(total), total))?;
            // On a tight disk, the later ones push the earlier ones out.
            let dropped = self.sort(&all)?.1.len();
            if all.len() > 1 && dropped > 0 {
                let reason = format!(
                    "the disk has no room for {dropped} of these {} attachments; fetch fewer",
                    all.len()
                );
                return Err(std::io::Error::new(std::io::ErrorKind::StorageFull, reason).into());
            }
        }
        let count = |some: &[Reference]| AttachmentCount { count: some.len() as u64, bytes: bytes(some) };
        let fetched = count(&self.sort(&wanted)?.0);
        let purged = all.iter().filter(|it| self.is_purged(it).unwrap_or(false)).count() as u64;
        Ok(FetchedAttachments { fetched, here: count(&here), purged })
    }

    /// Those that are here, and those that are not. Purged ones are in neither.
    fn sort(self, references: &[Reference]) -> Result<(Vec<Reference>, Vec<Reference>)> {
        let (mut here, mut wanted) = (Vec::new(), Vec::new());
        for reference in references {
            if !self.is_purged(reference)? {
                if self.is_here(reference)? { &mut here } else { &mut wanted }.push(*reference);
            }
        }
        Ok((here, wanted))
    }

    fn bring(self, wanted: &[Reference], from: Option<&str>, progress: &(dyn Fn(u64) + Sync)) -> Result<()> {
        if from.is_none() && self.is_served()? {
            self.fetch_by_server(wanted, progress)?;
        }
        let addresses = match from {
            Some(from) => vec![from.to_owned()],
            None => {
                let session = self.0.session()?;
                KnownDepots::read(&session)?.addresses(&*self.0.roster(&session)?)
            }
        };
        let received = Mutex::new((0, BTreeMap::new()));
        let on_bytes = |id, bytes| {
            let (total, each) = &mut *received.lock();
            *total = *total + bytes - each.insert(id, bytes).unwrap_or(0);
            progress(*total);
        };
        let (mut reason, mut refusals) = (None, Vec::new());
        for address in addresses.iter().map(Some).chain([None]) {
            let left = self.sort(wanted)?.1;
            let Some(id) = left.first().map(|it| it.id) else { break };
            let Some(address) = address else {
                if reason.is_none() && !refusals.is_empty() {
                    return Err(refusals.remove(0));
                }
                let unknown = || "nothing serves this replica, and it knows no depot's address".into();
                return Err(Error::Unavailable { id, reason: reason.unwrap_or_else(unknown) });
            };
            self.0.require_no_backup(|| Error::Unavailable {
                id,
                reason: format!("a backup {ASKS_NO_PEER}"),
            })?;
            let sought = Vec::from_iter(left.iter().map(|&it| Sought { id: it.id, reference: Some(it) }));
            let errand = async |node: Node, link| node.fetch_attachments(link, &sought, &on_bytes).await;
            match self.0.call_on(address, Arc::new(drop), errand) {
                Err(Error::Unavailable { reason: why, .. }) => reason = Some(why),
                Err(error) if error.kind() == ErrorKind::Peer => _ = reason.get_or_insert(error.to_string()),
                // Whoever answers at one address says nothing of the others.
                Err(error @ (Error::Refused(_) | Error::OtherProtocol { .. })) => refusals.push(error),
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// On a depot: the keys of mainline whose attachments no depot is known to have. A van may have yet to deliver them.
    /// It asks the depot that serves at `address`, which asks those that it is linked to. With no address, it gives all
    /// that are [not kept here](Attachments::not_kept_here).
    pub fn find_absent(self, address: Option<&str>) -> Result<Vec<(bytes::Bytes, Reference)>> {
        let mut absent = self.not_kept_here()?;
        let Some(address) = address.filter(|_| !absent.is_empty()) else { return Ok(absent) };
        self.0.require_no_backup(|| {
            Error::Invalid(format!("a backup {ASKS_NO_PEER}; check the depot that it was made from"))
        })?;
        let pages =
            Vec::from_iter(absent.chunks(PAGE).map(|page| page.iter().map(|it| it.1.id).collect_vec()));
        let errand = async |node: Node, link| {
            node.visit_to_read(link, async |peer| {
                let mut standings = Vec::new();
                for ids in pages.iter() {
                    standings.extend(
                        node.porter()
                            .ask_standing(peer, ids.clone(), MOST_HOPS, false)
                            .await?
                            .unwrap_or_default(),
                    );
                }
                Ok(BTreeMap::from_iter(standings))
            })
            .await
        };
        let standings = self.0.call_on(address, Arc::new(drop), errand)?;
        absent.retain(|it| standings.get(&it.1.id).is_none_or(Standing::is_lacked));
        Ok(absent)
    }

    /// Mends the damaged ones from the replica that serves at `address`, and says how they then stand.
    pub(in crate::sync) fn mend_from(
        self,
        address: &str,
        mut found: VerifiedAttachments,
    ) -> Result<VerifiedAttachments> {
        let sought = Vec::from_iter(found.damaged.iter().map(|&id| Sought { id, reference: None }));
        let errand = async |node: Node, link| node.fetch_attachments(link, &sought, &|_, _| ()).await;
        match self.0.call_on(address, Arc::new(drop), errand) {
            Err(Error::Unavailable { .. }) => {}
            outcome => outcome?,
        }
        for id in std::mem::take(&mut found.damaged) {
            match self.open_labelled(id)? {
                Some((label, _)) => found.sound.add(label.reference().bytes),
                None => found.damaged.push(id),
            }
        }
        Ok(found)
    }
}

impl Node {
    async fn fetch_attachments(&self, link: Link, sought: &[Sought], on_bytes: OnBytes<'_>) -> Result<()> {
        // The visit ends with its link, and what has come by then must still be written.
        let ((met, meeting), (end, ended)) = (oneshot::channel(), oneshot::channel::<()>());
        let visit = self.visit_to_read(link, async |peer| {
            _ = met.send(peer.clone());
            _ = ended.await;
            Ok(())
        });
        let fetching = async {
            let (peer, _end) = (meeting.await.ok()?, end);
            let fetches = stream::iter(sought).map(|&it| self.porter().fetch_from(&peer, it, on_bytes));
            let outcomes = fetches.buffer_unordered(AT_ONCE).collect::<Vec<_>>().await;
            Some(outcomes.into_iter().filter(|it| !matches!(it, Err(Error::Purged { .. }))).collect())
        };
        match tokio::join!(visit, fetching) {
            (_, Some(Ok(()))) => Ok(()),
            (visited, fetched) => visited.and(fetched.unwrap_or(Ok(()))),
        }
    }
}
