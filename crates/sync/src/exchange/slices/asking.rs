//! What a device asks for, and the answers.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_core::replica::coverage::{DeviceStanding, Hitch};
use larch_history::deletions::DeletionNews;
use larch_history::imports::Notice;
use larch_history::{CommitId, MainlineId, Slice, Whole};
use larch_records::encoding::{decode, digest, encode};
use larch_records::tagged;
use larch_transfer::Parcel;
use larch_tree::{Coverage, Hash};
use serde::{Deserialize, Serialize};

use super::evidence::Evidence;
use crate::Result;
use crate::exchange::Exchange;
use crate::exchange::sections::Reader;
use crate::tables::COMMITS;

/// A delta up to this size comes in its message. A larger one is a parcel, whose transfer resumes after a cut.
const LARGEST_INLINE: usize = 32 << 10;
const LONGEST_ANSWER: usize = 2 * LARGEST_INLINE;
const LARGEST_IN_MEMORY: usize = 32 << 20;

/// The slice that a device has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub slice: Slice,
    /// Of its version.
    pub stamp: Hash,
}

/// Stands for a [`Held`] that the server knows. A hundred ranges would take more bytes than a night's edits.
pub type SliceName = [u8; 16];

tagged! {
    #[derive(Clone, Debug, Default)]
    pub struct Ask {
        1 => held: Option<Held>,
        /// `None` for the keys that it holds.
        2 => other_keys: Option<Coverage>,
        /// Its own commits, for word of which have merged.
        3 => commits: BTreeSet<CommitId>,
        /// Whether a depot should first merge all that it can.
        4 => wants_newest: bool,
        /// Whether it has a seed to compare trees with, and so wants no delta.
        8 => has_seed: bool,
        /// From a device that has offered a depot all its commits, and will leave its mainline if that is lost.
        9 => leaving: Option<Leaving>,
        /// Whether its trail has only its present mainline, as after an upgrade.
        11 => lacks_a_trail: bool,
        /// In a bundle: a ledger that it had, and its later commits that an earlier server could not give back.
        12 => overdue: Option<(Hash, BTreeSet<CommitId>)>,
        /// In a bundle: the merged commits that it carries only because a van lacked them.
        13 => resent: BTreeSet<CommitId>,
        /// The keys that it holds, and whose deletions it has not been told.
        14 => untold: Coverage,
        /// Whether a van may prove that some ranges are as they were. Larch 0.3.0 cannot check that.
        320 => takes_comparisons: bool,
    }
}

tagged! {
    #[derive(Clone, Debug, Default)]
    pub struct Leaving {
        /// Ledgers that its mainline covers, newest first.
        1 => trail: Vec<Hash>,
        /// Its commits, all of which the depot must have merged first.
        2 => kept: Vec<CommitId>,
        /// Those that it has dropped since they merged, and so cannot give again.
        3 => dropped: Vec<CommitId>,
    }
}

tagged! {
    pub enum Answer {
        /// The device has that very slice. With `lacks_saves`, a transaction has kept the depot's own saves out of it.
        1 => Same { 1 => lacks_saves: bool },
        /// The server's mainline lacks some of the device's, or may. If that `is_lost`, so does every depot's.
        2 => Behind { 1 => mainline: MainlineId, 2 => commits: u64, 3 => is_lost: bool },
        /// The depot is still merging, and should be asked again.
        3 => Busy,
        4 => Newer { 1 => offer: Box<Offer>, 2 => lacks_saves: bool },
        /// The depot has much to merge, and will say when to ask again.
        5 => Later { 1 => has_all_it_holds: bool },
        /// Another answer, encoded in a parcel so that it resumes after a cut. It may list thousands of commits.
        6 => Long { 1 => parcel: Parcel },
    }
}

tagged! {
    pub struct Offer {
        1 => of: Whole,
        /// Of the slice's version.
        2 => roots: [Hash; 3],
        /// What the ledger says of the device's commits.
        3 => entries: BTreeMap<CommitId, Bytes>,
        /// From what the device holds of the keys that it asked for. Without one it compares trees.
        4 => delta: Option<Load>,
        /// From a van. A depot's own word is enough.
        5 => evidence: Option<Evidence>,
        /// The places among `entries` of the commits whose edits the delta [takes as known](super::own_work).
        6 => own_work: Vec<u32>,
        /// If this mainline lacks some of the device's: the newest ledger of its trail that it has all of.
        7 => trail_ends: Option<Hash>,
        /// Ledgers from before any in the device's trail, oldest first. A backup may be older than the device.
        8 => trail_begins: Vec<Hash>,
        /// The rejections and reverts of the device's work that its mainline lacked. They are only shown to its crew.
        120 => taken_back: Vec<crate::TakenBack>,
        /// Other members' imports that may concern the device's ranges, by the commit that tells of them.
        130 => imports: Vec<(CommitId, Vec<Notice>)>,
        131 => deletions: Option<DeletionNews>,
        /// The latest that a commit of this mainline was sealed. Larch 0.3.0 does not say.
        140 => last_sealed: u64,
        /// When the depot was last restored. It may have lost any commit that was sealed before.
        141 => restored: Option<u64>,
    }
}

/// A depot's offer that was not asked for, to a device that holds the slice which it comes `after`.
#[derive(Serialize, Deserialize)]
pub struct Push {
    pub after: SliceName,
    pub offer: Offer,
}

/// Encoded changes.
#[derive(Clone, Serialize, Deserialize)]
pub enum Load {
    Blocks(Vec<Bytes>),
    Parcel(Parcel),
}

impl Held {
    pub fn name(&self) -> SliceName {
        digest("larch slice", self).0.first_chunk().copied().unwrap_or_default()
    }

    /// The fleet's mainline that it is a slice of, and the root of that one's ledger.
    pub fn made_on(&self) -> (MainlineId, Hash) {
        (self.slice.of.id, self.slice.of.ledger)
    }

    pub fn of(standing: &DeviceStanding) -> Option<Held> {
        let stamp = larch_core::proof::stamp_of(&standing.mainline.version.roots());
        standing.slice.clone().map(|slice| Held { slice, stamp })
    }
}

impl Ask {
    /// For the keys that the device needs, and word of its unmerged commits and those `merged` ones.
    pub fn of(standing: &DeviceStanding, merged: &BTreeSet<CommitId>) -> Ask {
        Ask {
            held: Held::of(standing),
            other_keys: (!standing.holds_what_it_needs()).then(|| standing.needed.clone()),
            commits: &standing.unmerged | merged,
            lacks_a_trail: standing.lacks_a_trail,
            untold: standing.untold.clone(),
            takes_comparisons: true,
            ..Ask::default()
        }
    }

    /// The same, from a device that will leave its mainline if that is lost.
    pub fn leaving(standing: &DeviceStanding) -> Result<Ask> {
        let session = &standing.session;
        let mut leaving =
            Leaving { trail: Slice::trail(session, standing.mainline.ledger)?, ..Leaving::default() };
        for id in standing.all_sent()? {
            if COMMITS.has(session, &id)? { &mut leaving.kept } else { &mut leaving.dropped }.push(id);
        }
        Ok(Ask { leaving: Some(leaving), ..Ask::of(standing, &BTreeSet::new()) })
    }

    pub fn keys(&self) -> Coverage {
        self.other_keys
            .as_ref()
            .or(self.held.as_ref().map(|held| &held.slice.coverage))
            .cloned()
            .unwrap_or_default()
    }
}

impl Answer {
    /// Puts it in a parcel if it is long, and there is room.
    pub fn shortened(self, exchange: &Exchange) -> Result<Answer> {
        let encoded = encode(&self);
        if encoded.len() <= LONGEST_ANSWER {
            return Ok(self);
        }
        match exchange.put_within_room(encoded.chunks(LONGEST_ANSWER).map(|it| Ok(encoded.slice_ref(it)))) {
            Err(error) if error.is_full_disk() => Ok(self),
            put => put.map(|parcel| Answer::Long { parcel }),
        }
    }

    /// The answer in a parcel that has been fetched, which is then taken off the shelf.
    pub fn read_long(exchange: &Exchange, parcel: Parcel) -> Result<Answer> {
        let blocks: Result<Vec<_>, _> = exchange.shelf.blocks(parcel)?.collect();
        exchange.shelf.remove(parcel.id)?;
        decode(&blocks?.concat())
    }

    /// Whether the server's mainline is known to have all of the device's, and so all its merged commits.
    pub fn covers_the_device(&self) -> bool {
        match self {
            Answer::Same { .. } | Answer::Newer { .. } => true,
            Answer::Behind { .. } | Answer::Busy | Answer::Long { .. } => false,
            Answer::Later { has_all_it_holds } => *has_all_it_holds,
        }
    }

    pub fn lacks_saves(&self) -> bool {
        matches!(self, Answer::Same { lacks_saves: true } | Answer::Newer { lacks_saves: true, .. })
    }

    /// What the device is left waiting for by a round that ends with this answer of a `depot`.
    pub fn hitch(&self, depot: &str, has_untaken: bool) -> Option<Hitch> {
        let is_lost = matches!(self, Answer::Behind { is_lost: true, .. });
        (has_untaken || matches!(self, Answer::Behind { .. })).then(|| Hitch {
            depot: depot.into(),
            has_untaken,
            is_lost,
        })
    }
}

impl Load {
    pub fn pack(
        exchange: &Exchange,
        mut blocks: impl Iterator<Item = larch_transfer::Result<Bytes>>,
    ) -> Result<Load> {
        exchange.code(|| {
            let (mut first, mut bytes) = (Vec::new(), 0);
            while bytes <= LARGEST_INLINE {
                let Some(block) = blocks.next().transpose()? else { return Ok(Load::Blocks(first)) };
                bytes += block.len();
                first.push(block);
            }
            exchange.put_within_room(first.into_iter().map(Ok).chain(blocks)).map(Load::Parcel)
        })
    }

    /// For a disk with no room for a parcel. It must fit in one message, and starts again after a cut.
    pub fn in_memory(
        exchange: &Exchange,
        blocks: impl Iterator<Item = larch_transfer::Result<Bytes>>,
    ) -> Result<Load> {
        let mut bytes = 0;
        let fitting = blocks.map(|block| {
            let block = block?;
            bytes += block.len();
            if bytes <= LARGEST_IN_MEMORY { Ok(block) } else { Err(larch_store::Error::Full.into()) }
        });
        exchange.code(|| fitting.collect::<Result<_>>().map(Load::Blocks))
    }

    pub fn parcel(&self) -> Option<Parcel> {
        if let Load::Parcel(parcel) = self { Some(*parcel) } else { None }
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Load::Blocks(blocks) => blocks.iter().map(|block| block.len() as u64).sum(),
            Load::Parcel(parcel) => parcel.bytes,
        }
    }

    /// Gives the blocks to `read`. A parcel must have been fetched, and is then taken off the shelf.
    pub fn unpack<T>(self, exchange: &Exchange, read: impl FnOnce(Reader) -> Result<T>) -> Result<T> {
        exchange.code(|| match self {
            Load::Blocks(blocks) => read(Reader::new(blocks.into_iter().map(Ok))),
            Load::Parcel(parcel) => {
                let unpacked = read(Reader::new(exchange.shelf.blocks(parcel)?));
                exchange.shelf.remove(parcel.id)?;
                unpacked
            }
        })
    }
}
