//! Compressing one node, with nothing but its own bytes.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io;

use larch_tree::{MAX_NODE, Node};
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

use super::numbers::{self, Parts};
use super::{branches, template};

/// A batch smaller than this is a small save, which is better quick than small.
const WORTH_A_TRIAL: usize = 4;
/// By how many 256ths a template may be larger than zstd's result.
const TEMPLATE_ALLOWANCE: usize = 32;

thread_local! {
    static COMPRESSOR: RefCell<Option<Compressor<'static>>> = const { RefCell::new(None) };
    static DECOMPRESSOR: RefCell<Option<Decompressor<'static>>> = const { RefCell::new(None) };
}

/// Frees this thread's zstd contexts, until it next needs them.
pub(crate) fn release_contexts() {
    drop((COMPRESSOR.take(), DECOMPRESSOR.take()));
}

#[derive(Serialize, Deserialize)]
pub(super) struct Field<'a>(#[serde(borrow, with = "serde_bytes")] pub Cow<'a, [u8]>);

impl<'a> From<&'a [u8]> for Field<'a> {
    fn from(bytes: &'a [u8]) -> Field<'a> {
        Field(bytes.into())
    }
}

/// A node's canonical bytes as they are stored.
#[derive(Serialize, Deserialize)]
pub(super) enum Packed<'a> {
    Plain(#[serde(borrow)] Field<'a>),
    Zstd(Field<'a>),
    /// The [`Parts`], of which the first two are under zstd.
    Numbers {
        len: u16,
        skeleton: Field<'a>,
        shapes: Field<'a>,
        digits: Field<'a>,
    },
    Template(Field<'a>),
    Branches(Field<'a>),
}

fn compress(bytes: &[u8]) -> io::Result<Field<'static>> {
    COMPRESSOR.with_borrow_mut(|slot| {
        let compressor = match slot {
            Some(compressor) => compressor,
            None => {
                let mut compressor = Compressor::new(1)?;
                // Shorter matches in so small an input cost more than they save.
                compressor.set_parameter(CParameter::MinMatch(7))?;
                slot.insert(compressor)
            }
        };
        Ok(Field(compressor.compress(bytes)?.into()))
    })
}

fn decompress(Field(frame): &Field) -> Option<Vec<u8>> {
    let len = zstd::zstd_safe::get_frame_content_size(frame).ok()?.filter(|len| *len <= MAX_NODE as u64)?;
    let mut bytes = Vec::with_capacity(len as usize);
    DECOMPRESSOR
        .with_borrow_mut(|zstd| zstd.get_or_insert_default().decompress_to_buffer(frame, &mut bytes))
        .ok()?;
    Some(bytes)
}

impl Packed<'_> {
    fn zstd(bytes: &[u8]) -> io::Result<Self> {
        compress(bytes).map(Packed::Zstd)
    }

    fn numbers(bytes: &[u8]) -> io::Result<Self> {
        let parts = numbers::split(bytes);
        let (skeleton, shapes) = (compress(&parts.skeleton)?, compress(&parts.shapes)?);
        Ok(Packed::Numbers { len: bytes.len() as u16, skeleton, shapes, digits: Field(parts.digits.into()) })
    }

    pub fn size(&self) -> usize {
        match self {
            Packed::Plain(field)
            | Packed::Zstd(field)
            | Packed::Template(field)
            | Packed::Branches(field) => field.0.len(),
            Packed::Numbers { skeleton, shapes, digits, .. } => {
                skeleton.0.len() + shapes.0.len() + digits.0.len()
            }
        }
    }

    /// `None` if it is malformed.
    pub fn unpack(&self) -> Option<Vec<u8>> {
        match self {
            Packed::Plain(field) => Some(field.0.to_vec()),
            Packed::Zstd(frame) => decompress(frame),
            Packed::Template(field) => template::unpack(&field.0),
            Packed::Branches(field) => branches::unpack(&field.0),
            Packed::Numbers { len, skeleton, shapes, digits } => {
                let (skeleton, shapes) = (decompress(skeleton)?, decompress(shapes)?);
                numbers::join(
                    Parts { skeleton: &skeleton, shapes: &shapes, digits: &digits.0 },
                    (*len).into(),
                )
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Method {
    /// For as long as it stays within this many 256ths of a leaf's size.
    Template {
        limit: usize,
    },
    Numbers,
    Zstd,
}

/// No method suits all data, so the first leaf of a batch is packed in several ways, and the rest as the
/// winner was. A template is several times quicker both ways, so it wins even when it is a little larger.
pub(super) struct Chooser {
    method: Option<Method>,
}

impl Chooser {
    pub fn for_batch(nodes: usize) -> Chooser {
        Chooser { method: (nodes < WORTH_A_TRIAL).then_some(Method::Template { limit: 128 }) }
    }

    pub fn pack<'a>(&mut self, node: &'a Node) -> io::Result<Packed<'a>> {
        let bytes = node.canonical();
        let template = |limit: usize| {
            let packed = template::pack(node).filter(|packed| packed.len() * 256 <= bytes.len() * limit);
            packed.map(|packed| Packed::Template(Field(packed.into())))
        };
        let packed = match self.method {
            _ if node.level() > 0 => Packed::Branches(Field(branches::pack(node).into())),
            Some(Method::Template { limit }) => template(limit).map_or_else(|| Packed::zstd(bytes), Ok)?,
            Some(Method::Numbers) => Packed::numbers(bytes)?,
            Some(Method::Zstd) => Packed::zstd(bytes)?,
            None => {
                let zstd = Packed::zstd(bytes)?;
                let limit = zstd.size() * (256 + TEMPLATE_ALLOWANCE) / bytes.len();
                let best = match template(limit) {
                    Some(packed) => packed,
                    None => std::cmp::min_by_key(zstd, Packed::numbers(bytes)?, Packed::size),
                };
                self.method = Some(match best {
                    Packed::Template(_) => Method::Template { limit },
                    Packed::Numbers { .. } => Method::Numbers,
                    _ => Method::Zstd,
                });
                best
            }
        };
        Ok(if packed.size() < bytes.len() { packed } else { Packed::Plain(bytes[..].into()) })
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn text(rng: &mut impl Rng) -> Vec<u8> {
        let alphabets: [&[u8]; 5] =
            [b"0123456789", b"0-", b"-9,\xff\0\xb5", b"000000000000000000001-a", b"/09:.-"];
        let (alphabet, longest) = (alphabets.choose(rng).unwrap(), [3, 40, MAX_NODE].choose(rng).unwrap());
        (0..rng.random_range(0..=*longest)).map(|_| *alphabet.choose(rng).unwrap()).collect()
    }

    #[test]
    fn any_text_comes_back_and_any_damage_is_survived() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for _ in 0..5000 {
            let text = text(rng);
            for packed in [Packed::zstd(&text).unwrap(), Packed::numbers(&text).unwrap()] {
                assert_eq!(packed.unpack().unwrap(), text);
                let mut stored = postcard::to_stdvec(&packed).unwrap();
                let at = rng.random_range(0..stored.len());
                stored[at] = rng.random();
                let damaged = postcard::from_bytes::<Packed>(&stored).ok().and_then(|packed| packed.unpack());
                assert!(damaged.is_none_or(|bytes| bytes.len() <= u16::MAX.into()));
            }
        }
    }
}
