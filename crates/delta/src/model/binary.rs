//! Codes a binary value byte by byte, beside the bytes of a reference.

use super::key::byte_at;
use super::predictor::{Predictor, Topic, context};
use super::{LONGEST_MODELLED, Relation};
use crate::Result;
use crate::error::require;
use crate::streams::{copies, unzigzag, zigzag};

/// Positions share what they learn beyond this.
const POSITIONS: usize = 512;

pub struct BinaryModel {
    /// For each relation and position: positive where changes are small steps, as in counters.
    creeps: [[i8; POSITIONS]; 2],
}

impl Default for BinaryModel {
    fn default() -> Self {
        BinaryModel { creeps: [[0; POSITIONS]; 2] }
    }
}

impl BinaryModel {
    pub fn code(
        &mut self,
        predictor: &mut Predictor,
        reference: &[u8],
        relation: Relation,
        value: &[u8],
    ) -> Result<Vec<u8>> {
        let contexts = [context!(2u8, relation as u8), context!(reference.len() as u32)];
        let resized = predictor.flag(Topic::Form.given(3u8, contexts), value.len() != reference.len());
        let mut length = reference.len() as u64;
        if resized {
            length = predictor.number(Topic::Size.given(2u8, [2, context!(length)]), value.len() as u64);
        }
        require(length <= LONGEST_MODELLED as u64, "a value is too long for the model")?;
        let copies = if predictor.is_reading() { Vec::new() } else { copies::find(reference, value) };
        let may_jump =
            resized || predictor.flag(Topic::Form.given(4u8, [context!(4u8)]), is_shifted(&copies));
        let mut copies = copies.iter().filter(|_| may_jump).peekable();

        let mut found = Vec::with_capacity(length as usize);
        // The last bytes written, and for each of them a bit that is set if it was a change.
        let (mut cursor, mut recent, mut changes) = (0usize, 0u32, 0u32);
        let mut changed_places = 0;
        for at in 0..length as usize {
            let byte = value.get(at).copied().unwrap_or(0);
            if may_jump {
                let jump =
                    copies.next_if(|copy| copy.to == at).map_or(0, |copy| copy.from as i64 - cursor as i64);
                cursor = code_jump(predictor, reference, cursor, changes, recent, jump)?;
            }
            let (place, expected) = (cursor.min(POSITIONS - 1) as u16, byte_at(reference, cursor));
            let contexts = [
                context!(relation as u8, place, changes & 3),
                context!(relation as u8, place, changed_places),
                context!(relation as u8, place, expected, changes & 1),
                context!(relation as u8, changes as u16),
                context!(recent as u16, expected, changes & 1),
            ];
            let same = Topic::SameByte.given(relation as u8, contexts);
            let is_same = expected < 256 && predictor.flag(same, u16::from(byte) == expected);
            let byte = match is_same {
                true => expected as u8,
                false => self.code_byte(predictor, relation, (at, place), expected as u8, recent, byte),
            };
            if !is_same && changes & 1 == 0 {
                changed_places = context!(changed_places, place);
            }
            (cursor, recent, changes) =
                (cursor + 1, recent << 8 | u32::from(byte), changes << 1 | u32::from(!is_same));
            found.push(byte);
        }
        Ok(found)
    }

    fn code_byte(
        &mut self,
        predictor: &mut Predictor,
        relation: Relation,
        (at, place): (usize, u16),
        expected: u8,
        recent: u32,
        byte: u8,
    ) -> u8 {
        let creep = &mut self.creeps[relation as usize][usize::from(place)];
        let creeps = *creep > 0;
        let origin = if creeps { expected } else { 0 };
        let contexts = [
            context!(creeps, place),
            context!(creeps, place, expected),
            context!(creeps, recent as u8, at as u8 % 4),
            context!(creeps, recent as u16),
            context!(creeps, recent << 8),
            context!(creeps, recent, place),
        ];
        let known = Topic::Byte.given(context!(creeps, place.min(128)), contexts);
        let byte = (predictor.bits(known, 8, byte.wrapping_sub(origin).into()) as u8).wrapping_add(origin);
        // A step counts for the position only if it is much shorter than the byte itself.
        let step = (byte.wrapping_sub(expected) as i8).unsigned_abs();
        *creep = creep.saturating_add(if step <= 8 && step < byte / 4 { 1 } else { -1 }).clamp(-8, 16);
        byte
    }
}

fn is_shifted(copies: &[copies::Copy]) -> bool {
    copies.iter().any(|copy| copy.from != copy.to && copy.length >= 16)
}

fn code_jump(
    predictor: &mut Predictor,
    reference: &[u8],
    cursor: usize,
    changes: u32,
    recent: u32,
    jump: i64,
) -> Result<usize> {
    let contexts = [
        context!(5u8, changes & 1),
        context!(cursor as u32, changes & 1),
        context!(recent as u8, changes & 3),
    ];
    if !predictor.flag(Topic::SameByte.given(2u8, contexts), jump != 0) {
        return Ok(cursor);
    }
    let jump = predictor.number(Topic::Distance.given(0u8, [0, context!(cursor as u32)]), zigzag(jump));
    let target = (cursor as u64).wrapping_add_signed(unzigzag(jump));
    require(target < reference.len() as u64, "a jump leaves its value")?;
    Ok(target as usize)
}
