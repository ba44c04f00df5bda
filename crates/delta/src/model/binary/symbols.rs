//! Codes the moves and the spelled bytes of a binary value, each in its contexts.

use super::landmarks::is_text;
use super::{BinaryModel, MOVES, Move, Outlook, REJOINING_REACH, Walk};
use crate::model::Relation;
use crate::model::key::byte_at;
use crate::model::predictor::{Predictor, Topic, context, contexts};
use crate::streams::{unzigzag, zigzag};

impl BinaryModel {
    pub(super) fn spell(&mut self, predictor: &mut Predictor, walk: &Walk, outlook: Outlook, byte: u8) -> u8 {
        let byte = match outlook.is_wordy {
            true => spell_letter(predictor, walk, outlook, byte),
            false => self.spell_number(predictor, walk, outlook, byte),
        };
        let wordiness = &mut self.wordiness[walk.kind_of_text()];
        *wordiness = (*wordiness + if is_text(byte) { 1 } else { -4 }).clamp(-16, 16);
        byte
    }

    fn spell_number(&mut self, predictor: &mut Predictor, walk: &Walk, outlook: Outlook, byte: u8) -> u8 {
        let Outlook { field, expected, above, column, echo, .. } = outlook;
        let is_like_above = above < 256 && (expected > 255 || walk.relation == Relation::Neighbour);
        let like = if is_like_above { above } else { expected };
        let creep = &mut self.creeps[(context!(field, walk.relation as u8) >> 54) as usize];
        let creeps = *creep > 0;
        let origin = if creeps { like as u8 } else { 0 };
        let contexts = contexts![
            context!(creeps, field),
            context!(creeps, field, like, walk.relation as u8),
            context!(creeps, walk.recent as u8, column),
            context!(creeps, walk.recent as u16),
            context!(creeps, walk.before_change, walk.changed, like, walk.moves),
            context!(creeps, echo, walk.echo_length),
        ];
        let known = Topic::Byte.given(context!(creeps, walk.changed.min(4)), contexts);
        let byte = (predictor.bits(known, 8, byte.wrapping_sub(origin).into()) as u8).wrapping_add(origin);
        // A step counts for the field only if it is much shorter than the byte itself.
        let step = (byte.wrapping_sub(like as u8) as i8).unsigned_abs();
        *creep = (*creep + if step <= 8 && step < byte / 4 { 1 } else { -1 }).clamp(-8, 16);
        byte
    }
}

#[inline(always)]
pub(super) fn code_move(
    predictor: &mut Predictor,
    walk: &Walk,
    outlook: Outlook,
    reference: &[u8],
    planned: Move,
) -> Move {
    let Outlook { field, expected, above, column, echo, countdown, .. } = outlook;
    let vote = if echo > 255 { 0 } else { 1 + u8::from(echo == expected) };
    let left = (reference.len() as isize - walk.cursor as isize).clamp(0, 1) as u8;
    let state = u64::from(walk.moves % 16 * 4 + left * 2 + walk.relation as u8);
    let in_text = walk.marks.text_length > 0;
    let contexts = contexts![
        context!(state, field),
        context!(state, vote, walk.echo_length, countdown, walk.kept.min(3), above == expected),
        context!(state, walk.before_change, walk.changed, walk.kept.min(2), walk.recent as u8 >> 5, column),
        context!(
            state,
            walk.recent as u8,
            expected >> 4,
            byte_at(reference, walk.cursor + 1) >> 4,
            countdown
        ),
    ];
    MOVES[predictor.symbol(
        Topic::Move.given(context!(state, in_text), contexts),
        MOVES.len(),
        planned as usize,
    )]
}

fn spell_letter(predictor: &mut Predictor, walk: &Walk, outlook: Outlook, byte: u8) -> u8 {
    let contexts = contexts![
        context!(walk.recent as u8, outlook.countdown.min(2)),
        context!(outlook.field, outlook.expected),
        context!(walk.recent as u16, outlook.countdown),
        context!(walk.recent << 8),
        walk.marks.text,
        context!(outlook.echo, walk.echo_length),
    ];
    predictor.bits(Topic::TextByte.given(walk.marks.name, contexts), 8, byte.into()) as u8
}

/// The byte at which the value rejoins its reference. Often it is the one after the old text.
pub(super) fn code_landing(predictor: &mut Predictor, walk: &Walk, reference: &[u8], byte: u8) -> u8 {
    let mut ahead = reference.iter().skip(walk.anchor + 1).take(REJOINING_REACH);
    let after_text = ahead.find(|&&byte| !is_text(byte)).copied().unwrap_or(0);
    let contexts = contexts![
        context!(walk.marks.name, walk.before_change),
        context!(after_text, walk.marks.text_length > 0),
        context!(byte_at(reference, walk.cursor + 1), walk.changed),
    ];
    predictor.bits(Topic::Landing.given(0u8, contexts), 8, byte.into()) as u8
}

pub(super) fn code_jump(predictor: &mut Predictor, walk: &Walk, reference: &[u8], target: usize) -> usize {
    let left = reference.len().wrapping_sub(walk.cursor) as u32;
    let contexts = contexts![0, context!(walk.cursor as u32), context!(left, walk.before_change)];
    let distance = zigzag(target as i64 - walk.cursor as i64);
    let distance = predictor.number(Topic::Distance.given(0u8, contexts), distance);
    walk.cursor.wrapping_add_signed(unzigzag(distance) as isize)
}
