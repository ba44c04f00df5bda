//! Codes which entries a block edits, and how.

use super::Edition;
use super::predictor::{Predictor, Topic, context, contexts};
use crate::Result;
use crate::block::Budget;
use crate::sites::{Action, Step};
use crate::streams::{unzigzag, zigzag};

const ACTIONS: usize = Action::Overwrite as usize + 1;

/// Writes `given`, or reads if it is empty.
pub fn code(
    predictor: &mut Predictor,
    edition: Edition,
    given: &[Step],
    budget: &mut Budget,
) -> Result<Vec<Step>> {
    let count = predictor.number(Topic::Size.given(0u8, contexts![0]), given.len() as u64);
    let count = usize::try_from(count).unwrap_or(usize::MAX);
    budget.spend_on_edits(count)?;
    let mut steps = Vec::with_capacity(count);
    let (mut next_rank, mut source) = (0u64, 0u64);
    let (mut last_pattern, mut had_pattern) = (0u64, false);
    // The latest actions and the bit lengths of the latest gaps, a byte each, and their running mean.
    let (mut actions, mut lengths, mut mean_length, mut last_gap) = (0u32, 0u32, 0u32, 0u64);
    for index in 0..count {
        let given = given.get(index).copied().unwrap_or_default();
        let contexts = contexts![
            context!(lengths as u16 == 0, actions as u8 == (actions >> 8) as u8),
            context!(mean_length >> 4),
            context!(lengths as u8, actions as u8),
            context!(last_gap),
        ];
        let gap = predictor.number(Topic::Gap.given(0u8, contexts), given.rank.wrapping_sub(next_rank));
        let length = u64::BITS - gap.leading_zeros();
        (lengths, mean_length, last_gap) = (lengths << 8 | length, (3 * mean_length + 16 * length) / 4, gap);

        let contexts = contexts![context!(gap == 0, actions as u8), 0, context!(gap == 0, actions)];
        let code = predictor.symbol(Topic::Action.given(0u8, contexts), ACTIONS, given.action as usize);
        let action = Action::from_code(code)?;
        actions = actions << 8 | code as u32;
        if action.has_source() {
            let distance = zigzag(given.source.wrapping_sub(source) as i64);
            source = source.wrapping_add_signed(unzigzag(
                predictor.number(Topic::Size.given(1u8, contexts![1]), distance),
            ));
        }
        let mut step = Step { rank: next_rank.saturating_add(gap), action, source, pattern: None };
        if action == Action::Insert && edition != Edition::First {
            let contexts = contexts![context!(1u8, had_pattern), context!(1u8, actions as u16, gap == 0)];
            had_pattern = predictor.flag(Topic::Reference.given(1u8, contexts), given.pattern.is_some());
            step.pattern = had_pattern
                .then(|| code_pattern(predictor, [last_pattern, step.rank], given.pattern.unwrap_or(0)));
            last_pattern = step.pattern.unwrap_or(last_pattern);
        }
        next_rank = step.next_rank();
        steps.push(step);
    }
    Ok(steps)
}

/// A pattern's rank, from the nearer of two `anchors`.
fn code_pattern(predictor: &mut Predictor, anchors: [u64; 2], rank: u64) -> u64 {
    let is_second = rank.abs_diff(anchors[1]) < rank.abs_diff(anchors[0]);
    let is_second = predictor.flag(Topic::Reference.given(2u8, contexts![2]), is_second);
    let (anchor, contexts) = (anchors[usize::from(is_second)], contexts![context!(3u8, is_second)]);
    anchor.wrapping_add_signed(
        predictor.signed(Topic::Reference.given(3u8, contexts), rank.wrapping_sub(anchor) as i64),
    )
}
