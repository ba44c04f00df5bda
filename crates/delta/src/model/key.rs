//! Codes a new key between the two keys that it must lie between.

use larch_tree::MAX_KEY;

use super::Aside;
use super::predictor::{Predictor, Topic, context, contexts};
use crate::Result;
use crate::block::Budget;
use crate::error::require;
use crate::keys::{KeyTrail, common_prefix};
use crate::sites::Site;

/// Counters change their last bytes, so that many are asked about one by one.
const ASKED_SINGLY: usize = 5;
/// A longer tail is too slow to spell.
const LONGEST_SPELLED: usize = 96;

pub fn code(
    predictor: &mut Predictor,
    aside: &mut Aside,
    trail: &KeyTrail,
    site: &Site,
    key: &[u8],
) -> Result<Vec<u8>> {
    if let Some(renamed) = trail.renamed(site)
        && predictor.flag(Topic::Form.given(1u8, contexts![context!(1u8)]), renamed == key)
    {
        return Ok(renamed);
    }
    let (floor, ceiling) = (trail.floor(site), site.above.as_deref().unwrap_or(&[]));
    // Whatever lies between two keys has the prefix that they share.
    let implied = common_prefix(floor, ceiling);
    let kept = code_kept(predictor, floor, ceiling, implied, common_prefix(floor, key))?;
    let mut found = floor[..kept].to_vec();
    if predictor.flag(Topic::Form.given(2u8, contexts![context!(2u8)]), key.len() > kept + LONGEST_SPELLED) {
        found.extend(aside.patch(
            &floor[kept..],
            key.get(kept..).unwrap_or(&[]),
            &mut Budget::new(MAX_KEY),
        )?);
        return Ok(found);
    }
    if let Some(&low) = floor.get(kept) {
        let high = ceiling.get(kept).filter(|_| kept == implied);
        let room = high.map_or(0, |high| high.wrapping_sub(low));
        let from_end = (floor.len() - kept) as u32;
        let contexts = contexts![context!(room, from_end.min(2)), context!(room, low), context!(from_end)];
        let step = key.get(kept).map_or(0, |byte| byte.wrapping_sub(low).wrapping_sub(1));
        let step = predictor.number(Topic::KeyStep.given(0u8, contexts), step.into());
        found.push(low.wrapping_add(1).wrapping_add(step as u8));
    }
    spell_tail(predictor, floor, ceiling, key, found)
}

/// How many bytes of `floor` the key starts with.
fn code_kept(
    predictor: &mut Predictor,
    floor: &[u8],
    ceiling: &[u8],
    implied: usize,
    kept: usize,
) -> Result<usize> {
    let stop = floor.len().saturating_sub(ASKED_SINGLY).max(implied);
    for length in (stop + 1..=floor.len()).rev() {
        let (dropped, slack) = ((floor.len() - length) as u32, (length - implied).min(4) as u32);
        let (next, above) = (byte_at(floor, length), byte_at(ceiling, length));
        let contexts = contexts![
            context!(dropped, slack),
            context!(dropped, next),
            context!(dropped, slack, next, above)
        ];
        if predictor.flag(Topic::KeyCut.given(0u8, contexts), kept == length) {
            return Ok(length);
        }
    }
    if stop == implied {
        return Ok(implied);
    }
    let (low, high) = (byte_at(floor, implied), byte_at(ceiling, implied));
    let contexts = contexts![
        context!(9u8, ceiling.is_empty()),
        context!(high.wrapping_sub(low)),
        context!(implied as u32)
    ];
    let beyond = predictor.number(Topic::KeyCut.given(1u8, contexts), kept.saturating_sub(implied) as u64);
    require(beyond <= (stop - implied) as u64, "a key cannot be rebuilt")?;
    Ok(implied + beyond as usize)
}

fn spell_tail(
    predictor: &mut Predictor,
    floor: &[u8],
    ceiling: &[u8],
    key: &[u8],
    mut found: Vec<u8>,
) -> Result<Vec<u8>> {
    let (start, mut recent) =
        (found.len(), found.iter().fold(0u32, |recent, &byte| recent << 8 | u32::from(byte)));
    let (mut follows_ceiling, mut run) = (ceiling.starts_with(&found), 0u8);
    loop {
        let at = found.len();
        let left = floor.len().wrapping_sub(at) as u32;
        let (low, high) = (byte_at(floor, at), if follows_ceiling { byte_at(ceiling, at) } else { 257 });
        let contexts = contexts![
            context!(left, follows_ceiling),
            context!(left == 0),
            context!(low, run.min(2)),
            context!(high, left == 0),
            context!(recent as u8, (at - start).min(2) as u8),
            context!(recent << 8),
        ];
        let Some(byte) = predictor.letter(Topic::KeyLetter.given(0u8, contexts), key.get(at).copied()) else {
            return Ok(found);
        };
        require(at <= start + LONGEST_SPELLED, "a key is too long")?;
        follows_ceiling &= u16::from(byte) == high;
        run = if u16::from(byte) == low { run + 1 } else { 0 };
        recent = recent << 8 | u32::from(byte);
        found.push(byte);
    }
}

/// The byte at `index`, or 256 past the end.
pub fn byte_at(bytes: &[u8], index: usize) -> u16 {
    bytes.get(index).map_or(256, |&byte| byte.into())
}
