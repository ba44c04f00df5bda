//! Putting a leaf back together. Any bytes give a bounded result or `None`.

use larch_tree::{Kind, MAX_NODE};

use super::{FIRST_NUMERIC, IS_NUMERIC, NODE_HEADER};

/// Copies are made in blocks of this size, which needs no branch on the unpredictable lengths of most gaps.
const BLOCK: usize = 32;

/// A shared text, and the gap after it. Positions are in the source that everything is copied from.
struct Column {
    text: usize,
    text_length: usize,
    next_gap: usize,
    form: u8,
    shortest: u8,
}

struct Reader<'a> {
    all: &'a [u8],
    at: usize,
}

impl<'a> Reader<'a> {
    fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        self.at += length;
        self.all.get(self.at - length..self.at)
    }

    fn byte(&mut self) -> Option<u8> {
        Some(self.take(1)?[0])
    }

    fn size(&mut self) -> Option<usize> {
        Some(u16::from_le_bytes([self.byte()?, self.byte()?]).into()).filter(|size| *size <= MAX_NODE)
    }

    fn column(&mut self) -> Option<Column> {
        let (text_length, text) = (self.byte()?.into(), self.at);
        self.take(text_length)?;
        Some(Column { text, text_length, next_gap: 0, form: self.byte()?, shortest: self.byte()? })
    }

    /// The length of every gap, column by column.
    fn lengths(&mut self, columns: &[Column], count: usize) -> Option<Vec<u16>> {
        let planes = |column: &Column| column.form % IS_NUMERIC;
        let pairs =
            self.take((count * columns.iter().map(|it| usize::from(planes(it))).sum::<usize>()).div_ceil(2))?;
        let mut nibbles = vec![0; 2 * pairs.len()];
        spread(pairs, 0, &mut nibbles);
        let mut nibbles = nibbles.chunks(count);
        let mut all = vec![0; columns.len() * count];
        for (column, lengths) in columns.iter().zip(all.chunks_mut(count)) {
            lengths.fill(column.shortest.into());
            for plane in 0..planes(column) {
                for (length, &nibble) in lengths.iter_mut().zip(nibbles.next()?) {
                    *length += u16::from(nibble) << (4 * plane);
                }
            }
        }
        Some(all)
    }
}

/// The leaf's canonical bytes.
pub fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let mut reader = Reader { all: packed, at: 0 };
    let (count, size) = (reader.size().filter(|count| *count > 0)?, reader.size()?);
    let widths = [reader.byte()?, reader.byte()?].map(usize::from);
    let mut columns = Vec::with_capacity(widths[0] + widths[1]);
    for _ in 0..widths[0] + widths[1] {
        columns.push(reader.column()?);
    }
    let lengths = reader.lengths(&columns, count)?;
    let pairs = reader.size().and_then(|length| reader.take(length))?;

    let mut source = vec![0; packed.len() + 2 * pairs.len() + BLOCK];
    let (copy_of_packed, numeric) = source.split_at_mut(packed.len());
    copy_of_packed.copy_from_slice(packed);
    spread(pairs, FIRST_NUMERIC, numeric);
    let mut stream_ends = [reader.at, packed.len()];
    for (column, lengths) in columns.iter_mut().zip(lengths.chunks(count)) {
        let end = &mut stream_ends[usize::from(column.form & IS_NUMERIC != 0)];
        column.next_gap = *end;
        *end += lengths.iter().map(|&length| usize::from(length)).sum::<usize>();
    }

    let mut leaf = vec![0; size + BLOCK];
    let (mut at, mut first_column) = (NODE_HEADER + 4 * count, 0);
    let mut offsets = Vec::with_capacity(2 * count + 2);
    offsets.extend([[0, Kind::Keys as u8], (at as u16).to_le_bytes()]);
    for width in widths {
        let (columns, lengths) = (&mut columns[first_column..][..width], &lengths[first_column * count..]);
        for entry in 0..count {
            for (index, column) in columns.iter_mut().enumerate() {
                let length = usize::from(lengths[index * count + entry]);
                copy(&mut leaf, &mut at, &source, column.text, column.text_length)?;
                copy(&mut leaf, &mut at, &source, column.next_gap, length)?;
                column.next_gap += length;
            }
            offsets.push((at as u16).to_le_bytes());
        }
        first_column += width;
    }
    leaf.truncate(size);
    leaf.get_mut(..2 * offsets.len())?.copy_from_slice(offsets.as_flattened());
    (at == size).then_some(leaf)
}

/// Gives each nibble a byte, counting from `first`. In this form it compiles to vector instructions.
fn spread(pairs: &[u8], first: u8, bytes: &mut [u8]) {
    for (both, &pair) in bytes.as_chunks_mut().0.iter_mut().zip(pairs) {
        let pair = u16::from(pair);
        *both = (((pair | pair << 4) & 0x0f0f) + 0x0101 * u16::from(first)).to_le_bytes();
    }
}

/// What is written beyond `length` is overwritten by the next copy.
#[inline(always)]
fn copy(to: &mut [u8], at: &mut usize, from: &[u8], start: usize, length: usize) -> Option<()> {
    if length <= BLOCK {
        to.get_mut(*at..*at + BLOCK)?.copy_from_slice(from.get(start..start + BLOCK)?);
    } else {
        to.get_mut(*at..*at + length)?.copy_from_slice(from.get(start..start + length)?);
    }
    *at += length;
    Some(())
}
