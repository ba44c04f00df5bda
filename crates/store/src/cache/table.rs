//! A hash table from places to nodes, whose readers take no lock and write no shared memory.
//!
//! All of the cache's `unsafe` is here. It rests on one rule: a node or an array of slots that a reader could
//! reach is freed only through `crossbeam_epoch`, after every thread that was pinned then has unpinned.

use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crossbeam_epoch::{Atomic, Guard, Owned, Shared};
use larch_tree::{Node, Place};
use parking_lot::{Mutex, MutexGuard};
use prefetch_index::prefetch_index;

use super::slots::{Contents, GOLDEN, Slot, Slots};

const FEWEST_SLOTS: usize = 16;
/// Removed nodes are handed over to be freed this many at a time.
const RETIRED_BATCH: usize = 16;
/// How many visits of the evicting hand a node can survive without a read.
const MOST_CREDIT: u8 = 3;

/// A node that stays alive for as long as its reader stays pinned.
pub(crate) struct Hit<'a> {
    node: ManuallyDrop<Arc<Node>>,
    pinned: PhantomData<&'a Guard>,
}

impl<'a> Hit<'a> {
    #[inline]
    pub fn node(&self) -> &'a Node {
        // SAFETY: the table's count on the node lasts for `'a`.
        unsafe { &*Arc::as_ptr(&self.node) }
    }

    /// Asks memory for the node's first fields.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_index(std::slice::from_ref(self.node()), 0);
    }

    pub fn share(&self) -> Arc<Node> {
        Arc::clone(&self.node)
    }
}

#[derive(Default)]
struct Ledger {
    len: usize,
    hand: usize,
    retired: Vec<Arc<Node>>,
}

/// A reader that meets a writer may miss a node that is there. It never gets another place's node.
#[derive(Default)]
pub(super) struct Table {
    slots: Atomic<Slots>,
    ledger: Apart<Mutex<Ledger>>,
}

/// Keeps what writers change off the cache lines that readers need.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Apart<T>(pub T);

impl Table {
    #[inline]
    fn slots<'a>(&'a self, guard: &'a Guard) -> Option<&'a Slots> {
        // SAFETY: replaced slots are freed through the epoch, and the last ones only when `self` is dropped.
        unsafe { self.slots.load(Acquire, guard).as_ref() }
    }

    /// Asks memory for the slot that [`Table::get`] will read first.
    #[inline]
    pub fn prefetch(&self, place: Place, guard: &Guard) {
        self.slots(guard).inspect(|slots| prefetch_index(&slots.0, slots.home(place)));
    }

    #[inline(always)]
    pub fn get<'a>(&'a self, place: Place, guard: &'a Guard) -> Option<Hit<'a>> {
        let slots = self.slots(guard)?;
        let (index, found) = slots.probe(place);
        let node = found?.node;
        let credit = slots.0[index].credit.load(Relaxed);
        if credit < MOST_CREDIT {
            slots.0[index].credit.store(credit + 1, Relaxed);
        }
        // SAFETY: it was read whole from a slot while this thread was pinned, so the table's count on the node
        // outlasts the pin. `ManuallyDrop` leaves that count alone.
        Some(Hit { node: ManuallyDrop::new(unsafe { Arc::from_raw(node) }), pinned: PhantomData })
    }

    pub fn lock<'a>(&'a self, guard: &'a Guard) -> Writer<'a> {
        Writer { table: self, ledger: self.ledger.0.lock(), guard }
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        // SAFETY: every reader borrows the table, so there is none, and what is deferred may be freed at once.
        self.lock(unsafe { crossbeam_epoch::unprotected() }).clear(|_| {});
    }
}

/// The one thread that may change a table.
pub(super) struct Writer<'a> {
    table: &'a Table,
    ledger: MutexGuard<'a, Ledger>,
    guard: &'a Guard,
}

impl<'a> Writer<'a> {
    /// The place must not be in the table.
    pub fn insert(&mut self, place: Place, node: Arc<Node>, credit: u8) {
        let slots = match self.table.slots(self.guard) {
            Some(slots) if 3 * (self.ledger.len + 1) <= 2 * slots.0.len() => slots,
            full => self.grow(full.map_or(&[], |slots| &slots.0)),
        };
        let contents = Contents { place, node: Arc::into_raw(node).cast_mut() };
        slots.0[slots.probe(place).0].write(contents, credit.min(MOST_CREDIT));
        self.ledger.len += 1;
    }

    fn grow(&mut self, old: &[Slot]) -> &'a Slots {
        let new = Slots((0..FEWEST_SLOTS.max(2 * old.len())).map(|_| Slot::default()).collect());
        for (slot, contents) in old.iter().filter_map(|slot| Some((slot, slot.read()?))) {
            new.0[new.probe(contents.place).0].write(contents, slot.credit.load(Relaxed));
        }
        self.replace_slots(Owned::new(new).into_shared(self.guard));
        self.table.slots(self.guard).expect("they were just put there")
    }

    fn replace_slots(&mut self, new: Shared<'_, Slots>) {
        let old = self.table.slots.swap(new, Release, self.guard);
        if !old.is_null() {
            // SAFETY: no reader that pins from now on can reach them, and only this writer took them out.
            unsafe { self.guard.defer_destroy(old) };
            self.guard.flush();
        }
    }

    /// Removes the node of `place`, if it is there, and lends it a last time.
    pub fn remove(&mut self, place: Place) -> Option<&Node> {
        let slots = self.table.slots(self.guard)?;
        let (index, found) = slots.probe(place);
        let found = found?;
        slots.vacate(index);
        self.ledger.len -= 1;
        if self.ledger.retired.len() >= RETIRED_BATCH {
            self.hand_over_retired();
        }
        Some(self.retire(found))
    }

    /// Removes a node that has not been read lately, unless the table is empty.
    pub fn evict(&mut self) -> Option<&Node> {
        let slots = self.table.slots(self.guard).filter(|_| self.ledger.len > 0)?;
        // A hand that went slot by slot would leave the slots ahead of it crowded, and their probes long.
        let stride = (GOLDEN >> (64 - slots.0.len().ilog2())) as usize | 1;
        loop {
            self.ledger.hand = slots.wrap(self.ledger.hand + stride);
            let slot = &slots.0[self.ledger.hand];
            match (slot.read(), slot.credit.load(Relaxed)) {
                (None, _) => {}
                (Some(victim), 0) => return self.remove(victim.place),
                (Some(_), credit) => slot.credit.store(credit - 1, Relaxed),
            }
        }
    }

    pub fn clear(&mut self, mut on_removal: impl FnMut(&Node)) {
        let Some(slots) = self.table.slots(self.guard) else { return };
        let all = Vec::from_iter(slots.0.iter().filter_map(Slot::read));
        self.replace_slots(Shared::null());
        all.into_iter().for_each(|contents| on_removal(self.retire(contents)));
        self.ledger.len = 0;
        self.hand_over_retired();
    }

    /// Takes back the count on a node that has just left the table.
    fn retire(&mut self, contents: Contents) -> &Node {
        // SAFETY: `insert` gave up this count, and a node leaves the table once.
        self.ledger.retired.push_mut(unsafe { Arc::from_raw(contents.node) })
    }

    fn hand_over_retired(&mut self) {
        let retired = std::mem::take(&mut self.ledger.retired);
        self.guard.defer(move || drop(retired));
        // Otherwise they would wait in this thread's own list, which an idle thread never empties.
        self.guard.flush();
    }
}
