//! Compressing one node, with nothing but its own bytes.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io;

use larch_tree::{Kind, MAX_NODE, Node};
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

use super::numbers::{self, Parts};
use super::{branches, huffman, repeats, template};

/// A batch smaller than this is a small save, which is better quick than small.
const WORTH_A_TRIAL: usize = 12;
/// By how many 256ths a template may be larger than zstd's result.
const TEMPLATE_ALLOWANCE: usize = 32;
/// Leaves differ, so those that follow a trial may be larger than its limit by one part in this many.
const SLACK_ONE_IN: usize = 4;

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
    /// A template of `len` bytes under LZ4, which finds the repeats within and between its gaps.
    SqueezedTemplate {
        len: u16,
        block: Field<'a>,
    },
    /// A template's head, and the gaps that are not numeric under a Huffman code.
    CodedTemplate {
        head: Field<'a>,
        gaps: Field<'a>,
    },
    /// The canonical bytes under a Huffman code.
    Coded(Field<'a>),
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

    fn squeezed(template: &[u8]) -> Option<Self> {
        let len = template.len().try_into().ok()?;
        Some(Packed::SqueezedTemplate { len, block: Field(lz4_flex::block::compress(template).into()) })
    }

    /// `None` if zstd would do much better with the gaps, or if a code would do nothing.
    fn coded(template: &[u8]) -> Option<Self> {
        let (head, gaps) = template::split(template).filter(|(_, gaps)| !repeats::are_common(gaps))?;
        let gaps = huffman::pack(gaps).filter(|coded| coded.len() < gaps.len())?;
        Some(Packed::CodedTemplate { head: Field(head.to_vec().into()), gaps: Field(gaps.into()) })
    }

    /// Whether [`Packed::find`] can read it.
    pub fn is_template(&self) -> bool {
        matches!(self, Packed::Template(_) | Packed::SqueezedTemplate { .. } | Packed::CodedTemplate { .. })
    }

    /// The value of `key`, if the leaf has it. `None` if it is not a sound template.
    pub fn find(&self, key: &[u8]) -> Option<Option<Vec<u8>>> {
        match self {
            Packed::CodedTemplate { head, gaps } => {
                template::find_apart(&head.0, huffman::Reader::new(&gaps.0)?.parts(), key)
            }
            _ => template::find(&self.template()?, key),
        }
    }

    /// The leaf as a template, if it is packed as a sound one.
    fn template(&self) -> Option<Cow<'_, [u8]>> {
        match self {
            Packed::Template(field) => Some(field.0[..].into()),
            Packed::SqueezedTemplate { len, block } => {
                lz4_flex::block::decompress(&block.0, (*len).into()).ok().map(Cow::Owned)
            }
            Packed::CodedTemplate { head, gaps } => huffman::unpack_after(&head.0, &gaps.0).map(Cow::Owned),
            _ => None,
        }
    }

    pub fn size(&self) -> usize {
        match self {
            Packed::Plain(field)
            | Packed::Zstd(field)
            | Packed::Template(field)
            | Packed::SqueezedTemplate { block: field, .. }
            | Packed::Coded(field)
            | Packed::Branches(field) => field.0.len(),
            Packed::CodedTemplate { head, gaps } => head.0.len() + gaps.0.len(),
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
            Packed::Template(_) | Packed::SqueezedTemplate { .. } | Packed::CodedTemplate { .. } => {
                template::unpack(&self.template()?)
            }
            Packed::Coded(field) => huffman::unpack_after(&[], &field.0),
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
    /// With no trial to go by: a template if that halves the leaf, and otherwise as `Coded`.
    Untried,
    /// It is squeezed if it takes more than this many 256ths of a leaf's size.
    Template {
        limit: usize,
    },
    /// A coded template where there is one, and otherwise zstd.
    Coded,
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
        Chooser { method: (nodes < WORTH_A_TRIAL).then_some(Method::Untried) }
    }

    pub fn pack<'a>(&mut self, node: &'a Node) -> io::Result<Packed<'a>> {
        let bytes = node.canonical();
        let packed = match self.method {
            _ if node.level() > 0 => Packed::Branches(Field(branches::pack(node).into())),
            // No template fits a piece, and taking its numbers apart slows a save by far more than it shrinks it.
            _ if node.kind() == Kind::Value => pack_piece(bytes)?,
            Some(Method::Untried) => match template::pack(node) {
                Some(template) if template.len() <= bytes.len() / 2 => {
                    Packed::Template(Field(template.into()))
                }
                template => coded_or_zstd(template, bytes)?,
            },
            Some(Method::Coded) => coded_or_zstd(template::pack(node), bytes)?,
            Some(Method::Template { limit }) => {
                template_within(node, bytes.len() * limit / 256).map_or_else(|| Packed::zstd(bytes), Ok)?
            }
            Some(Method::Numbers) => Packed::numbers(bytes)?,
            Some(Method::Zstd) => Packed::zstd(bytes)?,
            None => self.hold_trial(node)?,
        };
        Ok(if packed.size() < bytes.len() { packed } else { Packed::Plain(bytes[..].into()) })
    }

    fn hold_trial(&mut self, leaf: &Node) -> io::Result<Packed<'static>> {
        let bytes = leaf.canonical();
        let allowed = |rival: &Packed| rival.size() * (256 + TEMPLATE_ALLOWANCE) / 256;
        let (zstd, template) = (Packed::zstd(bytes)?, template::pack(leaf));
        let (most, best) = match template {
            Some(template) if template.len() <= allowed(&zstd) => {
                (allowed(&zstd), Packed::Template(Field(template.into())))
            }
            _ => {
                let rival = std::cmp::min_by_key(zstd, Packed::numbers(bytes)?, Packed::size);
                let quickest_first = [Packed::squeezed, Packed::coded].into_iter();
                let mut quicker = quickest_first.filter_map(|pack| pack(template.as_deref()?));
                let most = allowed(&rival);
                (most, quicker.find(|it| it.size() <= most).unwrap_or(rival))
            }
        };
        self.method = Some(match best {
            Packed::Numbers { .. } => Method::Numbers,
            Packed::Zstd(_) => Method::Zstd,
            Packed::CodedTemplate { .. } => Method::Coded,
            _ => Method::Template { limit: most * 256 / bytes.len() },
        });
        Ok(best)
    }
}

/// Neighbouring values need not be alike, so each piece is judged alone.
fn pack_piece(bytes: &[u8]) -> io::Result<Packed<'_>> {
    if repeats::are_common(bytes) {
        return Packed::zstd(bytes);
    }
    Ok(huffman::pack(bytes).map_or(Packed::Plain(bytes.into()), |coded| Packed::Coded(Field(coded.into()))))
}

fn coded_or_zstd(template: Option<Vec<u8>>, bytes: &[u8]) -> io::Result<Packed<'static>> {
    template.and_then(|template| Packed::coded(&template)).map_or_else(|| Packed::zstd(bytes), Ok)
}

/// The leaf as a template, which is squeezed if it has more than `most` bytes. `None` if that is not nearly enough.
fn template_within(leaf: &Node, most: usize) -> Option<Packed<'static>> {
    let template = template::pack(leaf)?;
    let squeezed = if template.len() > most { Packed::squeezed(&template) } else { None };
    let best =
        squeezed.filter(|it| it.size() < template.len()).unwrap_or(Packed::Template(Field(template.into())));
    (best.size() <= most + most / SLACK_ONE_IN).then_some(best)
}

#[cfg(test)]
mod tests {
    use larch_tree::{Edit, MemoryNodes, Tree};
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
    fn templates_whose_gaps_repeat_are_squeezed_and_any_damage_is_survived() {
        let (rng, nodes) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(0), MemoryNodes::new());
        // Each outline ends where it began, which a template alone cannot use.
        let records = (0..3000).map(|key| {
            let (first, second) = (rng.random::<[u8; 32]>(), rng.random::<[u8; 32]>());
            Ok(Edit::put(format!("{key:08}"), [&b"outline"[..], &first, &second, &first].concat()))
        });
        Tree::EMPTY.apply(&nodes, records).unwrap();
        let leaves = Vec::from_iter(nodes.written_since(0).into_iter().filter(|node| node.level() == 0));
        let mut chooser = Chooser::for_batch(leaves.len());
        for leaf in &leaves {
            let packed = chooser.pack(leaf).unwrap();
            assert!(matches!(packed, Packed::SqueezedTemplate { .. }));
            assert_eq!(packed.unpack().unwrap(), leaf.canonical()[..]);
            let found = template::find(&packed.template().unwrap(), leaf.key(1));
            assert_eq!(found.unwrap().unwrap(), leaf.payload(1));
            (0..50).for_each(|_| assert_survives_damage(&packed, rng));
        }
    }

    fn assert_survives_damage(packed: &Packed, rng: &mut impl Rng) {
        let mut stored = postcard::to_stdvec(packed).unwrap();
        let at = rng.random_range(0..stored.len());
        stored[at] = rng.random();
        let damaged = postcard::from_bytes::<Packed>(&stored).ok().and_then(|packed| packed.unpack());
        assert!(damaged.is_none_or(|bytes| bytes.len() <= u16::MAX.into()));
    }

    #[test]
    fn any_text_comes_back_and_any_damage_is_survived() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for _ in 0..5000 {
            let text = text(rng);
            for packed in [Packed::zstd(&text).unwrap(), Packed::numbers(&text).unwrap()] {
                assert_eq!(packed.unpack().unwrap(), text);
                assert_survives_damage(&packed, rng);
            }
        }
    }
}
