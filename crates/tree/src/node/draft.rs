//! Making nodes.

use super::{
    ENTRY_OVERHEAD, HEADER, Node,
    run::{Half, Run},
};
use crate::{Hash, Kind, Link, Place, Result, link::LINK_BYTES};

/// A new node that lacks its hash, which is cheaper to work out for many at once.
pub(crate) struct Draft {
    bytes: Vec<u8>,
    places: Vec<Place>,
}

impl Draft {
    /// The node of one or more `runs`, which must fit.
    pub fn of(level: u8, runs: &[Run]) -> Draft {
        let (count, size) =
            runs.iter().fold((0, HEADER), |(count, size), run| (count + run.len(), size + run.size()));
        let first = HEADER + ENTRY_OVERHEAD * count;
        let mut bytes = Vec::with_capacity(size);
        bytes.extend([[level, 0], (first as u16).to_le_bytes()].as_flattened());
        bytes.resize(first, 0);
        let mut slot = HEADER;
        for half in [Half::Keys, Half::Payloads] {
            for run in runs {
                run.write_ends(half, bytes.len(), bytes[slot..].as_chunks_mut().0);
                slot += 2 * run.len();
                bytes.extend_from_slice(run.bytes(half));
            }
        }

        let mut places = Vec::with_capacity(if level > 0 { count } else { 0 });
        runs.iter().for_each(|run| places.extend_from_slice(run.places()));
        bytes[1] = match level {
            0 if places.is_empty() => Kind::Keys,
            0 => Kind::KeysWithLargeValues,
            _ => kind_above(&bytes[size - count * LINK_BYTES..]),
        } as u8;
        Draft { bytes, places }
    }

    /// A piece of a large value.
    pub fn piece(data: &[u8]) -> Draft {
        Draft { bytes: [&[0, Kind::Value as u8, HEADER as u8, 0], data].concat(), places: Vec::new() }
    }

    pub fn finish(self) -> Result<Node> {
        Node::from_stored(Hash::of(&self.bytes), self.bytes, self.places)
    }

    pub fn finish_all(drafts: Vec<Draft>) -> impl Iterator<Item = Result<Node>> {
        let hashes = Hash::of_many(&Vec::from_iter(drafts.iter().map(|draft| &draft.bytes[..])));
        drafts.into_iter().zip(hashes).map(|(draft, hash)| Node::from_stored(hash, draft.bytes, draft.places))
    }
}

/// The kind of an inner node with these links.
fn kind_above(links: &[u8]) -> Kind {
    let links = links.chunks(LINK_BYTES).filter_map(|link| Link::decode(link, Place::default()));
    links.map(|(link, _)| link.kind).find(|kind| *kind != Kind::Keys).unwrap_or(Kind::Keys)
}
