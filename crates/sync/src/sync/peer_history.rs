//! A key's history on a peer's mainline, which travels a page at a time.

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::thread::JoinHandle;

use bytes::{Bytes, BytesMut};
use larch_core::replica::coverage::Screen;
use larch_net::Link;
use larch_records::encoding::{decode_start, encode};
use larch_records::names;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::sync::Node;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::{CommitId, Error, KeyHistory, KeyWrite, LogEntry, Result, State, Update};

/// A page ends once its writes weigh this much. A write that weighs more travels apart.
const PAGE_BYTES: usize = 4 << 20;
/// A page also ends after this many searches, so that a long log holds no worker for long.
const SEARCHES_PER_PAGE: usize = 5;
const PART_BYTES: usize = 16 << 20;
const LARGEST_WRITE: usize = 1 << 30;

/// Two lists follow it: the commits whose writes are provisional, and what mainline made of writes.
/// An earlier Larch leaves them out.
#[derive(Default, Serialize, Deserialize)]
struct Page {
    /// Each with its update, unless that is too large for a page.
    writes: Vec<(LogEntry, Option<Update>)>,
    commits_not_here: u64,
    /// The commit that the next page follows, unless this is the last.
    next: Option<CommitId>,
}

impl Node {
    /// The page that follows `after`. It is compressed, since a conflict's sides recur in write after write.
    pub(crate) fn history_page(&self, screen: &Screen, key: &[u8], after: Option<CommitId>) -> Result<Bytes> {
        let main = self.replica.snapshot(names::MAIN)?;
        let session = self.replica.session()?;
        let (mut writes, mut page, mut weight) = (main.writes(key, after)?, Page::default(), 0);
        let (mut provisional, mut merged) = (Vec::new(), BTreeMap::new());
        'page: for _ in 0..SEARCHES_PER_PAGE {
            page.next = writes.search()?;
            while let Some(write) = writes.next_found()? {
                let write = screen.write(&session, write)?;
                let (id, own_weight) = (write.entry.id, write.weight());
                weight += own_weight;
                provisional.extend(write.is_provisional.then_some(id));
                let fits = own_weight <= PAGE_BYTES;
                merged.extend(write.merged.filter(|_| fits).map(|state| (id, state)));
                page.writes.push((write.entry, fits.then_some(write.update)));
                if weight >= PAGE_BYTES {
                    page.next = Some(id);
                    break 'page;
                }
            }
        }
        page.commits_not_here = writes.commits_not_here();
        let bytes = encode(&(page, provisional, merged));
        Ok(zstd::bulk::compress(&bytes, zstd::DEFAULT_COMPRESSION_LEVEL)?.into())
    }

    /// A part of the bytes of what commit `id` did to `key`. Only the last part is short.
    pub(super) fn part_of_write(
        &self,
        screen: &Screen,
        id: CommitId,
        key: Bytes,
        part: usize,
    ) -> Result<Bytes> {
        let main = self.replica.snapshot(names::MAIN)?;
        let write = main.writes(&key, None)?.by_commit(id)?.ok_or(Error::MissingChange(id))?;
        let write = screen.write(&self.replica.session()?, write)?;
        let whole = encode(&(write.update, write.merged));
        Ok(Bytes::copy_from_slice(whole.chunks(PART_BYTES).nth(part).unwrap_or_default()))
    }

    /// Asks the peer on `link` who wrote `key` on its mainline, for as long as `pages` are taken.
    pub(super) async fn ask_history(
        &self,
        link: Link,
        key: Bytes,
        pages: &mpsc::Sender<KeyHistory>,
        has_given_pages: &mut bool,
    ) -> Result<()> {
        self.visit_to_read(link, async |peer| {
            let mut after = None;
            loop {
                let packed: Bytes = ask(&peer.caller, &Request::History { key: key.clone(), after }).await?;
                let page = zstd::bulk::decompress(&packed, 4 * PAGE_BYTES);
                let bytes = page.map_err(|cause| Error::Malformed(format!("history: {cause}")))?;
                let (page, rest): (Page, _) = decode_start(&bytes)?;
                let (provisional, rest): (Vec<CommitId>, _) = decode_appended(rest)?;
                let (mut merged, _): (BTreeMap<CommitId, State>, _) = decode_appended(rest)?;
                let mut history = KeyHistory { writes: Vec::new(), commits_not_here: page.commits_not_here };
                for (entry, update) in page.writes {
                    let (update, merged) = match update {
                        Some(update) => (update, merged.remove(&entry.id)),
                        None => large_write(peer, entry.id, &key).await?,
                    };
                    let is_provisional = provisional.contains(&entry.id);
                    history.writes.push(KeyWrite { entry, update, is_provisional, merged });
                }
                (after, *has_given_pages) = (page.next, true);
                if pages.send(history).await.is_err() || after.is_none() {
                    return Ok(());
                }
            }
        })
        .await
    }
}

fn decode_appended<T: DeserializeOwned + Default>(rest: &[u8]) -> Result<(T, &[u8])> {
    if rest.is_empty() { Ok((T::default(), rest)) } else { decode_start(rest) }
}

async fn large_write(peer: &Peer, id: CommitId, key: &Bytes) -> Result<(Update, Option<State>)> {
    let mut whole = BytesMut::new();
    for part in 0..LARGEST_WRITE / PART_BYTES {
        let bytes: Bytes = ask(&peer.caller, &Request::Write { id, key: key.clone(), part }).await?;
        whole.extend_from_slice(&bytes);
        if bytes.len() != PART_BYTES {
            let (update, rest) = decode_start(&whole)?;
            return Ok((update, decode_appended(rest)?.0));
        }
    }
    Err(Error::Invalid(format!(
        "the write of commit {} is over 1 GiB; read it on the peer itself",
        id.short()
    )))
}

/// The writes to one key on a peer's mainline. See [`Replica::writes_from`](crate::Replica::writes_from).
pub struct PeerWrites {
    pages: mpsc::Receiver<KeyHistory>,
    fetching: Option<JoinHandle<Result<()>>>,
    page: std::vec::IntoIter<KeyWrite>,
    commits_not_here: u64,
}

impl PeerWrites {
    /// Runs `fetch` on a thread of its own, a page ahead of the reader.
    pub(super) fn fetched_by(
        fetch: impl FnOnce(&mpsc::Sender<KeyHistory>) -> Result<()> + Send + 'static,
    ) -> Result<PeerWrites> {
        let (sender, pages) = mpsc::channel(1);
        let fetching = Some(std::thread::Builder::new().spawn(move || fetch(&sender))?);
        Ok(PeerWrites { pages, fetching, page: Vec::new().into_iter(), commits_not_here: 0 })
    }

    /// How many of the commits so far the peer could not search. A depot keeps them all.
    pub fn commits_not_here(&self) -> u64 {
        self.commits_not_here
    }
}

impl Iterator for PeerWrites {
    type Item = Result<KeyWrite>;

    fn next(&mut self) -> Option<Result<KeyWrite>> {
        while self.page.len() == 0 {
            let Some(KeyHistory { writes, commits_not_here }) = self.pages.blocking_recv() else {
                return self
                    .fetching
                    .take()?
                    .join()
                    .unwrap_or_else(|panic| resume_unwind(panic))
                    .err()
                    .map(Err);
            };
            self.page = writes.into_iter();
            self.commits_not_here = self.commits_not_here.saturating_add(commits_not_here);
        }
        self.page.next().map(Ok)
    }
}
