//! A trial: nodes stored as patches on a whole, older node.
//!
//! A patch holds every change since its base, so a node is never more than two reads. Its place names both, which
//! lets them be read together and marked without reading. That fits 64 bits only while segment numbers are small.
//! Repair, the scrub and recovery from a crash know nothing of patches.

use std::sync::LazyLock;

use larch_tree::{Link, Node, Piece, Place};
use serde::{Deserialize, Serialize};

use super::{Entry, SegmentId, fingerprint};

const IS_PATCHED: u64 = 1 << 63;
const BASE_ORDINAL_BITS: u32 = 15;
pub(crate) const PATCH_ORDINAL_BITS: u32 = 16;

/// The largest patch of a leaf, and of a parent, in bytes. `LARCH_PATCHES=400,800` turns the trial on.
pub(crate) static LIMITS: LazyLock<[usize; 2]> = LazyLock::new(|| {
    let given = std::env::var("LARCH_PATCHES").unwrap_or_default();
    let (leaf, parent) = given.split_once(',').unwrap_or_default();
    [leaf, parent].map(|limit| limit.parse().unwrap_or(0))
});

fn narrow(place: Place, bits: u32) -> Option<u64> {
    let (segment, ordinal) = super::split(place);
    (segment.0 < 1 << 15 && ordinal < 1 << bits).then_some(u64::from(segment.0) << bits | ordinal as u64)
}

fn widen(narrow: u64, bits: u32) -> Place {
    SegmentId((narrow >> bits) as u32).place((narrow % (1 << bits)) as usize)
}

/// Where the node's own entry is.
pub(crate) fn own(place: Place) -> Place {
    if place.0 & IS_PATCHED == 0 { place } else { widen(place.0 % (1 << 32), PATCH_ORDINAL_BITS) }
}

pub(crate) fn base_of(place: Place) -> Option<Place> {
    (place.0 & IS_PATCHED != 0).then(|| widen((place.0 & !IS_PATCHED) >> 32, BASE_ORDINAL_BITS))
}

pub(crate) fn joined(base: Place, patch: Place) -> Option<Place> {
    Some(Place(IS_PATCHED | narrow(base, BASE_ORDINAL_BITS)? << 32 | narrow(patch, PATCH_ORDINAL_BITS)?))
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Step<'a> {
    Kept {
        start: u16,
        end: u16,
    },
    /// An entry of the base, whose payload keeps so many bytes at each end.
    Changed {
        index: u16,
        head: u16,
        tail: u16,
        middle: &'a [u8],
        place: Option<Place>,
    },
    Added {
        key: &'a [u8],
        payload: &'a [u8],
        place: Option<Place>,
    },
}

#[derive(Serialize, Deserialize)]
struct Patch<'a> {
    base: [u8; 8],
    #[serde(borrow)]
    steps: Vec<Step<'a>>,
}

impl<'a> Patch<'a> {
    fn read(stored: &'a [u8], node: larch_tree::Hash, place: Place) -> Option<Patch<'a>> {
        postcard::from_bytes(Entry::body(stored, fingerprint(node), own(place))?).ok()
    }
}

fn common(left: impl Iterator<Item = u8>, right: impl Iterator<Item = u8>) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).count()
}

/// The patch that makes `node` from the base of `former`, whose own patch is `stored` if it has one.
pub(crate) fn make(
    node: &Node,
    former: &Node,
    place: Place,
    stored: Option<&[u8]>,
) -> Option<(Entry, Place)> {
    let base = base_of(place).unwrap_or(place);
    narrow(base, BASE_ORDINAL_BITS)?;
    let earlier = match base_of(place) {
        Some(_) => Patch::read(stored?, former.hash(), place)?,
        None => Patch {
            base: fingerprint(former.hash()).to_le_bytes(),
            steps: vec![Step::Kept { start: 0, end: former.entry_count() as u16 }],
        },
    };
    let mut origins = Vec::with_capacity(former.entry_count());
    for step in earlier.steps {
        match step {
            Step::Kept { start, end } => {
                origins.extend((start..end).map(|start| Step::Kept { start, end: start + 1 }))
            }
            step => origins.push(step),
        }
    }
    let (mut steps, mut at) = (Vec::new(), 0);
    for index in 0..node.entry_count() {
        let (key, payload, place) = (node.key(index), node.payload(index), node.places().get(index).copied());
        while at < origins.len() && former.key(at) < key {
            at += 1;
        }
        let step = match origins.get(at).filter(|_| former.key(at) == key) {
            Some(&same) if former.payload(at) == payload && former.places().get(at) == place.as_ref() => same,
            Some(&Step::Kept { start, .. }) => {
                changed(start, [u16::MAX; 2], former.payload(at), payload, place)
            }
            Some(&Step::Changed { index, head, tail, .. }) => {
                changed(index, [head, tail], former.payload(at), payload, place)
            }
            _ => Step::Added { key, payload, place },
        };
        match (steps.last_mut(), step) {
            (Some(Step::Kept { end, .. }), Step::Kept { start, .. }) if *end == start => *end += 1,
            _ => steps.push(step),
        }
    }
    let body = postcard::to_stdvec(&Patch { base: earlier.base, steps }).ok()?;
    (body.len() <= LIMITS[usize::from(node.level() > 0)]).then(|| (Entry::of_body(node, body), base))
}

fn changed<'a>(index: u16, most: [u16; 2], old: &[u8], new: &'a [u8], place: Option<Place>) -> Step<'a> {
    let head = common(old.iter().copied(), new.iter().copied()).min(most[0].into());
    let tail =
        common(old[head..].iter().rev().copied(), new[head..].iter().rev().copied()).min(most[1].into());
    Step::Changed { index, head: head as u16, tail: tail as u16, middle: &new[head..new.len() - tail], place }
}

/// The node of `link`, from its two entries. Each must pass its checksum.
pub(crate) fn apply(stored: &[u8], stored_base: &[u8], link: &Link) -> Option<Node> {
    let patch = Patch::read(stored, link.hash, link.place)?;
    let base = Entry::decode_base(stored_base, u64::from_le_bytes(patch.base), base_of(link.place)?)?;
    let pieces = Vec::from_iter(patch.steps.iter().map(|step| match *step {
        Step::Kept { start, end } => Piece::Kept(start.into()..end.into()),
        Step::Changed { index, head, tail, middle, place } => {
            let old = base.payload(index.into());
            let payload = [&old[..head.into()], middle, &old[old.len() - usize::from(tail)..]].concat();
            Piece::New(base.key(index.into()), payload, place)
        }
        Step::Added { key, payload, place } => Piece::New(key, payload.into(), place),
    }));
    base.spliced(link.hash, &pieces).ok().filter(|node| node.is_named_by(link))
}
