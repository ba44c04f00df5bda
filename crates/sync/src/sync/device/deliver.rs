//! Handing a device's commits to its server.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::{Either, Itertools};
use larch_core::replica::Underway;
use larch_core::replica::coverage::{DeviceStanding, share_originals};
use larch_core::replica::undo::Tip;
use larch_history::{CommitId, HeldCommit};
use larch_net::Link;
use larch_records::encoding::encode;
use larch_trust::Certificate;

use super::Device;
use super::message::{Call, Delivery, Held, Lacking, Load};
use crate::exchange::packing::{blocks_of, reversal};
use crate::exchange::runs::{Common, MOST_COMMITS, Run, may_be_small};
use crate::exchange::slices::Witness;
use crate::sync::link::peer::Peer;
use crate::sync::role::Acting;
use crate::tables::{COMMITS, INBOX};
use crate::{Error, Result};

/// A call takes no more once it has so many runs and large commits, or so many bytes. A cut costs at most one call.
const MOST_IN_A_CALL: usize = 64;
const MOST_BYTES_IN_A_CALL: usize = 64 << 10;
/// So many commits cost less to send twice than a round trip to ask whether the server has their base.
const FEW: usize = 4;
/// The ids of so many take about as many bytes as a call.
const MANY: usize = 1024;
/// A large commit is compared with so many earlier ones, in case it takes one of them back.
const MOST_SOURCES: usize = 16;

/// What became of the commits that were offered.
#[derive(Clone, Default)]
pub struct Delivered {
    /// The server holds these durably.
    pub taken: BTreeSet<CommitId>,
    /// It cannot take these, since it cannot find the ledger that they or their parents name.
    pub stranded: BTreeSet<CommitId>,
}

impl Device {
    /// On a full disk: hands the device's work over, and says what has become of that work, and whether its commits can now go.
    pub(in crate::sync) async fn only_deliver(&self, link: Link) -> Result<(String, bool)> {
        let borrow = || self.work(|device| device.replica.store().borrow_reserve());
        let room = borrow().await?;
        self.visit(link, async |server| {
            self.until(Some(server), |_| (server.state().news_heard > 0).then_some(())).await;
            // Sealing may have to collect, which needs the reserve. Earlier commits can go even if it fails.
            drop(room);
            let sealed = self.write_branch(|device, turn| device.replica.seal_on_full_disk(turn)).await;
            let (room, standing) = (borrow().await?, self.standing().await?);
            // With no slice, it cannot tell whether a depot has lost some of its merged commits.
            let (from, is_depot, name) = (standing.clone(), server.is_depot(), server.name());
            let commits =
                self.work(move |_| if is_depot { from.all_sent() } else { Ok(from.outgoing.clone()) });
            let delivered = self.deliver(server, &standing, &commits.await?, is_depot).await?;
            // Attachments may be what fills the disk, and can be dropped once the depots have them.
            drop((room, standing));
            let unsent = Box::pin(self.porter().sync_with(server)).await?.attachments.count;
            let has_freed_commits = is_depot && self.free_commits(server).await;
            let fate = match (delivered.stranded.is_empty(), is_depot) {
                (false, _) => {
                    format!("is still only here, since {name} lacks a mainline that it was made on")
                }
                (true, false) => format!("was handed to {name}, which is no depot"),
                (true, true) if unsent > 0 => format!("has reached {name}, but {unsent} of its attachments have not"),
                (true, true) => "was delivered".into(),
            };
            let fate = match sealed {
                Err(error) if error.is_full_disk() => Ok(format!(
                    "is not all sent: its newest saves need room for a copy before they can go. What it had committed {fate}"
                )),
                sealed => sealed.map(|()| fate),
            };
            Ok((fate?, has_freed_commits))
        })
        .await
    }

    /// Has the originals that the depot seeks go with the other commits.
    pub(super) async fn offer_originals(&self, depot: &Peer) -> Result<()> {
        let commits = self.standing().await?.originals.clone();
        let Lacking { sought, .. } =
            Call::Offer { held: None, commits, if_sought: true, has_more: false }.to(depot).await?;
        self.write(move |device| share_originals(&device.replica, &sought)).await
    }

    /// Whether it has handed over so many commits that a list of them may outlast a link.
    pub(super) async fn has_handed_over_many(&self, standing: &Arc<DeviceStanding>) -> Result<bool> {
        let from = standing.clone();
        Ok(standing.outgoing.len() > MANY && self.work(move |_| handed_over(&from)).await?.len() > MANY)
    }

    /// With `tells_sight`, each commit goes with what a depot needs to give it a footing.
    pub(super) async fn deliver(
        &self,
        server: &Peer,
        standing: &Arc<DeviceStanding>,
        commits: &BTreeSet<CommitId>,
        tells_sight: bool,
    ) -> Result<Delivered> {
        let _turn = server.delivering.lock().await;
        let known = if tells_sight || !server.is_depot() {
            BTreeSet::new()
        } else {
            commits & &server.state().delivered
        };
        let (from, mut unasked) = (standing.clone(), commits - &known);
        let mut so_far = Delivered { taken: known, stranded: BTreeSet::new() };
        if unasked.is_empty() {
            return Ok(so_far);
        }
        let mut packing = Packing {
            standing: standing.clone(),
            base: Held::of(standing),
            sender: server.told.lock().certificate.clone(),
            tells_sight,
            left: BTreeSet::new(),
            stranded: BTreeSet::new(),
        };
        let mut offered_last = BTreeSet::new();
        if !tells_sight {
            let (small, sent) =
                self.work(move |_| Ok::<_, Error>((never_sent(&from)?, handed_over(&from)?))).await?;
            packing.left = &unasked & &small;
            // Offering so many again could take up every link, so the others go first.
            if sent.len() > MANY {
                offered_last = &unasked & &sent;
            }
        }
        unasked.retain(|id| !packing.left.contains(id) && !offered_last.contains(id));
        while !(unasked.is_empty() && packing.left.is_empty() && offered_last.is_empty()) {
            if unasked.is_empty() && packing.left.is_empty() {
                (unasked, packing.base) = (std::mem::take(&mut offered_last), Held::of(standing));
            }
            if !unasked.is_empty() || packing.left.len() > FEW && so_far.taken.is_empty() {
                let (held, has_more) = (packing.base.take(), !packing.left.is_empty());
                let name = held.as_ref().map(Held::name);
                let offer = Call::Offer { held: name, commits: unasked.clone(), if_sought: false, has_more };
                let lacking: Lacking = offer.about(held.clone(), server).await?;
                packing.base = held.filter(|_| lacking.has_base);
                for id in std::mem::take(&mut unasked) {
                    if lacking.commits.contains(&id) { &mut packing.left } else { &mut so_far.taken }
                        .insert(id);
                }
            }
            let (sent, commits);
            ((sent, commits), packing) =
                self.work(move |device| packing.next_call(device).map(|it| (it, packing))).await?;
            if !sent.is_empty() {
                let call = Call::Deliver { base: packing.base.as_ref().map(Held::name), commits };
                let answer = call.about::<Option<BTreeSet<CommitId>>>(packing.base.clone(), server).await;
                if server.is_depot() && answer.as_ref().is_err_and(is_a_refusal) {
                    self.work(|device| Tip::note_refused(&device.replica)).await;
                }
                match answer? {
                    Some(untaken) => {
                        so_far.taken.extend(&sent - &untaken);
                        packing.stranded.extend(&sent & &untaken);
                    }
                    None if packing.base.take().is_some() => packing.left.extend(sent),
                    None => {
                        return Err(Error::Malformed("answer: it lacks a base, though there is none".into()));
                    }
                }
            }
            if let Acting::Van(van) = self.acting() {
                van.hear_progress(server, so_far.taken.iter().copied().collect());
            }
            // After a cut, the next delivery must not begin with the same commits again.
            if !packing.left.is_empty() {
                self.store_underway().await;
            }
        }
        let delivered = &mut server.state().delivered;
        *delivered = &standing.outgoing & &(&*delivered | &so_far.taken);
        Ok(Delivered { stranded: packing.stranded, ..so_far })
    }
}

/// Whether the server has said that it could not store a delivery.
pub(super) fn is_a_refusal(error: &Error) -> bool {
    matches!(error, Error::Net(larch_net::Error::Refused(_)))
}

/// The commits that some server has said that it holds.
fn handed_over(DeviceStanding { session, outgoing, .. }: &DeviceStanding) -> Result<BTreeSet<CommitId>> {
    Ok(Underway::read(session)?.holders.into_keys().filter(|id| outgoing.contains(id)).collect())
}

/// The small commits that no server is known to hold. They go without an offer.
fn never_sent(DeviceStanding { session, outgoing, .. }: &DeviceStanding) -> Result<BTreeSet<CommitId>> {
    let (holders, mut found) = (Underway::read(session)?.holders, BTreeSet::new());
    for id in outgoing.iter().filter(|id| !holders.contains_key(id)) {
        found.extend(COMMITS.get(session, id)?.filter(|held| may_be_small(&held.commit)).map(|held| held.id));
    }
    Ok(found)
}

/// The commits that a server lacks, as they are cut into calls.
struct Packing {
    standing: Arc<DeviceStanding>,
    /// The device's slice, unless the server lacks it.
    base: Option<Held>,
    sender: Option<Certificate>,
    tells_sight: bool,
    left: BTreeSet<CommitId>,
    stranded: BTreeSet<CommitId>,
}

impl Packing {
    /// Encodes the first commits that are left, enough for one call. They go whole if the slice is damaged.
    fn next_call(&mut self, device: &Device) -> Result<(BTreeSet<CommitId>, Vec<Delivery>)> {
        let left = self.left.clone();
        match self.pack_a_call(device) {
            Err(error) if error.is_on_this_disk() && self.base.take().is_some() => {
                self.left = left;
                self.pack_a_call(device)
            }
            packed => packed,
        }
    }

    fn pack_a_call(&mut self, device: &Device) -> Result<(BTreeSet<CommitId>, Vec<Delivery>)> {
        let standing = self.standing.clone();
        // Patching makes trees of the values that a commit replaced. They need no room while they are small.
        let (session, replica) = (&device.replica.store().session_for_reading()?, &device.replica);
        // From here on their merges are final. One that was undone since the round began must not go.
        let sending =
            replica.despite_full_disk(|| replica.session_for_sending(|id| self.left.contains(id)))?;
        for id in &standing.outgoing {
            if !INBOX.has(&sending, id)? {
                self.left.remove(id);
            }
        }
        let (base, sender) =
            (self.base.as_ref().map(|_| standing.mainline.version).unwrap_or_default(), self.sender.clone());
        let made_on = self.base.as_ref().map(Held::made_on);
        let common = Common { base, made_on, sender: sender.as_ref(), ..Common::default() };
        let (mut sent, mut packed, mut bytes, mut witness) =
            (BTreeSet::new(), Vec::new(), 0, Witness::default());
        while packed.len() < MOST_IN_A_CALL && bytes < MOST_BYTES_IN_A_CALL / 2 {
            let next = self.next_commits()?;
            let Some(first) = next.first() else { break };
            let run = Run::from_start_of(session, &common, &next, MOST_BYTES_IN_A_CALL)?;
            let commits = &next[..run.as_ref().map_or(1, Run::len)];
            // A footing would leave out those that are stranded.
            let told = commits.iter().filter(|_| self.tells_sight && self.stranded.is_empty());
            let mut seen: Vec<_> = told.map(|held| witness.seen_by(session, held)).try_collect()?;
            packed.push(if let Some(run) = run {
                bytes += run.bytes() + encode(&seen).len();
                Delivery::Run { run, seen }
            } else {
                let reversed = self.reversed_by(first)?;
                let blocks = || match &reversed {
                    Some(earlier) => reversal::blocks(session, earlier.change, first).map(Either::Left),
                    None => blocks_of(session, base, first).map(Either::Right),
                };
                let change = match blocks().and_then(|blocks| Load::pack(device, blocks)) {
                    Err(error) if error.is_full_disk() => {
                        replica.despite_full_disk(|| Load::in_memory(device, blocks()?))?
                    }
                    packed => packed?,
                };
                bytes += change.bytes() as usize;
                let (commit, signature) = (first.commit.clone().into(), first.signature);
                Delivery::Alone {
                    commit,
                    signature,
                    change,
                    reverses: reversed.map(|it| it.id),
                    seen: seen.pop(),
                }
            });
            sent.extend(commits.iter().filter_map(|held| self.left.take(&held.id)));
        }
        Ok((sent, packed))
    }

    /// The recent commit whose old values `held` brings back, as an undo or a revert does.
    fn reversed_by(&self, held: &HeldCommit) -> Result<Option<HeldCommit>> {
        let standing = &self.standing;
        let recent = &standing.last_merged(MOST_SOURCES)? | &standing.outgoing;
        // A server that has lacked a base gets no other.
        let earlier = recent.range(..held.id).rev().take(MOST_SOURCES).filter(|_| self.base.is_some());
        let earlier = earlier.filter_map(|id| COMMITS.get(&standing.session, id).transpose());
        reversal::best_among(&standing.session, held, earlier.try_collect()?)
    }

    /// The first that are left and can go, as many as one run could have.
    fn next_commits(&mut self) -> Result<Vec<HeldCommit>> {
        let mut next: Vec<HeldCommit> = Vec::new();
        for id in self.left.clone() {
            match COMMITS.get(&self.standing.session, &id)? {
                // One that merged long ago may have been dropped.
                None => _ = self.left.remove(&id),
                Some(held) if held.commit.parents.iter().any(|it| self.stranded.contains(it)) => {
                    self.stranded.extend(self.left.take(&id))
                }
                Some(held) => next.push(held),
            }
            if next.len() == MOST_COMMITS || next.last().is_some_and(|it| !may_be_small(&it.commit)) {
                break;
            }
        }
        Ok(next)
    }
}
