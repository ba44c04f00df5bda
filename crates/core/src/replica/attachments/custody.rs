//! Who keeps an attachment until when. Nothing here reads a disk.

use std::collections::BTreeSet;

use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};

/// How many depots keep each attachment, if the fleet has so many.
pub const COPIES: usize = 2;

/// Why an attachment is on this replica. A later reason replaces an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// Somebody here asked to read it.
    Fetched,
    /// A peer handed it over, to a depot or to a van that carries it.
    Taken,
    /// It was attached here.
    Own,
}

/// What a replica owes an attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// To keep it, and pass it on.
    Owed,
    /// To keep it.
    Kept,
    /// Nothing.
    Cached,
}

/// The record of an attachment that is here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    pub bytes: u64,
    pub source: Source,
    /// The other replicas that are depots and have it, when last heard.
    pub depots: BTreeSet<PublicKey>,
    /// Its turn in the order of use.
    pub used: u64,
}

impl Holding {
    /// `depots` are those in good standing, so revoking a lost one makes its attachments owed again.
    pub fn place(&self, keeps_for_good: bool, depots: &BTreeSet<PublicKey>) -> Place {
        let elsewhere = self.depots.intersection(depots).count();
        match (self.source, keeps_for_good) {
            (Source::Fetched, _) => Place::Cached,
            (_, true) if elsewhere + 1 >= COPIES => Place::Kept,
            (_, false) if elsewhere >= depots.len().clamp(1, COPIES) => Place::Cached,
            _ => Place::Owed,
        }
    }
}

/// Every state that one van and three depots can reach, if one depot is lost or wiped at any moment.
#[cfg(test)]
mod model {
    use super::*;

    /// Replica 0 is the van.
    #[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
    struct Fleet {
        /// The depots that each holder believes to have it.
        holders: [Option<BTreeSet<PublicKey>>; 4],
        depots: BTreeSet<PublicKey>,
        losses: u8,
    }

    fn key(replica: usize) -> PublicKey {
        PublicKey([replica as u8; 32])
    }

    impl Fleet {
        fn place(&self, replica: usize) -> Option<Place> {
            let holding =
                Holding { bytes: 0, source: Source::Own, depots: self.holders[replica].clone()?, used: 0 };
            Some(holding.place(replica > 0, &self.depots))
        }

        fn with(&self, change: impl FnOnce(&mut Fleet)) -> Fleet {
            let mut next = self.clone();
            change(&mut next);
            next
        }

        /// What the replicas do by themselves: ask, hand over and drop.
        fn work(&self) -> Vec<Fleet> {
            let mut next = Vec::new();
            for (from, believed) in
                self.holders.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?)))
            {
                for to in (1..4).filter(|&to| to != from && self.depots.contains(&key(to))) {
                    let mut heard = if from == 0 {
                        self.holders[to].clone().unwrap_or_default()
                    } else {
                        believed.clone()
                    };
                    heard.remove(&key(to));
                    heard.extend(self.holders[to].as_ref().map(|_| key(to)));
                    next.push(self.with(|it| it.holders[from] = Some(heard)));
                    if self.place(from) == Some(Place::Owed) && self.holders[to].is_none() {
                        let known = BTreeSet::from_iter((from > 0).then(|| key(from)));
                        next.push(self.with(|it| it.holders[to] = Some(known)));
                    }
                }
                if self.place(from) == Some(Place::Cached) {
                    next.push(self.with(|it| it.holders[from] = None));
                }
            }
            next
        }

        /// A depot comes back empty, or is lost and revoked.
        fn mishaps(&self) -> impl Iterator<Item = Fleet> {
            (1..4).flat_map(|depot| [(depot, false), (depot, true)]).map(|(depot, is_revoked)| {
                self.with(|it| {
                    (it.holders[depot], it.losses) = (None, it.losses + 1);
                    it.depots.retain(|other| !is_revoked || *other != key(depot));
                })
            })
        }

        fn copies_at_depots(&self) -> usize {
            self.holders[1..].iter().flatten().count()
        }
    }

    fn reach(from: Fleet, moves: impl Fn(&Fleet) -> Vec<Fleet>) -> BTreeSet<Fleet> {
        let (mut seen, mut next) = (BTreeSet::new(), vec![from]);
        while let Some(fleet) = next.pop() {
            if seen.insert(fleet.clone()) {
                next.extend(moves(&fleet));
            }
        }
        seen
    }

    #[test]
    fn one_lost_depot_loses_nothing_and_two_copies_are_made_again() {
        let start = Fleet {
            holders: [Some(BTreeSet::new()), None, None, None],
            depots: (1..4).map(key).collect(),
            losses: 0,
        };
        let moves =
            |it: &Fleet| it.work().into_iter().chain(it.mishaps().filter(|it| it.losses <= 1)).collect();
        let states = reach(start, moves);
        assert!(states.iter().any(|it| it.holders[0].is_none() && it.losses == 1));
        for fleet in states {
            assert!(fleet.holders[0].is_some() || fleet.copies_at_depots() + usize::from(fleet.losses) >= 2);
            assert!(
                fleet.copies_at_depots() >= 2
                    || reach(fleet, Fleet::work).iter().any(|it| it.copies_at_depots() >= 2)
            );
        }
    }
}
