//! Guessing how much of a run of commits is left at its end, without comparing the two mainlines.
//!
//! It samples the commits' edits and not the keys, so edits that lie close together do not mislead it.

use std::ops::Bound;

use larch_history::{Change, Ledger, Mainline, Summary, Update, Version};
use larch_store::Session;
use larch_tree::KeyRange;

use super::route::Route;
use super::step::Step;
use crate::{Result, tables};

/// Enough to tell a share to within a twentieth.
const SAMPLES: u64 = 256;

/// About how many bytes one delta to `to` would take in place of `route`. It starts from the mainline with that
/// `ledger`, whose `version` makes the guess better if it is at hand.
pub fn guess_bytes(
    session: &Session,
    (ledger, version): (Ledger, Option<Version>),
    to: Mainline,
    route: &Route,
) -> Result<u64> {
    let (edits, lasting) = (route.edits().max(1) as f64, lasting_edits(session, ledger, version, to)? as f64);
    let bytes_left = |step: &Step| {
        let (bytes, own) = (step.claim.parcel.map_or(0, |it| it.bytes) as f64, step.claim.edits as f64);
        // A key's rank costs a bit less each time that the edits lie twice as close. Runs of keys cost none to begin with.
        let closer = own * (lasting / own.max(1.0)).max(1.0).log2() / 8.0;
        if closer < bytes { bytes - closer } else { bytes }
    };
    Ok((route.steps.iter().map(bytes_left).sum::<f64>() * lasting / edits) as u64)
}

/// About how many edits that delta would hold. An edit counts for less if its value is short.
fn lasting_edits(session: &Session, from: Ledger, old: Option<Version>, to: Mainline) -> Result<u64> {
    let gained: Vec<_> = to.ledger.gained_since(session, from).collect::<Result<_>>()?;
    // Deletions cost next to nothing, so what they leave says nothing of the bytes.
    let values = |it: &Summary| it.edits.saturating_sub(it.tally.map_or(0, |tally| tally.deleted));
    let sum =
        |count: &dyn Fn(&Summary) -> u64| gained.iter().map(|(_, it)| count(it)).fold(0, u64::saturating_add);
    let (edits, stride) = (sum(&|it| it.edits), sum(&values).div_ceil(SAMPLES).max(1));
    let (mut sampled, mut lasting, mut next) = (Sampled::default(), Sampled::default(), stride / 2);
    for (id, summary) in &gained {
        while next < values(summary) {
            let change = tables::COMMITS.if_here(session, id)?.map(|held| held.change).unwrap_or_default();
            if let Some(update) = edit_at(session, change, next as f64 / values(summary) as f64)? {
                sampled.add(&update);
                let now = to.version.state(session, &update.key)?;
                let is_shown = now == update.new || now.is_conflict();
                if is_shown && old.map(|old| old.state(session, &update.key)).transpose()? != Some(now) {
                    lasting.add(&update);
                }
            }
            next = next.saturating_add(stride);
        }
        next -= values(summary);
    }
    let share = |part: f64, whole: f64| if whole > 0.0 { part / whole } else { 1.0 };
    Ok((edits as f64 * share(lasting.count, sampled.count).min(share(lasting.bytes, sampled.bytes))) as u64)
}

#[derive(Default)]
struct Sampled {
    count: f64,
    bytes: f64,
}

impl Sampled {
    fn add(&mut self, update: &Update) {
        self.count += 1.0;
        self.bytes += update.new.value().map_or(0, |value| value.len()) as f64;
    }
}

/// The first edit from that share of the way through the change's keys.
fn edit_at(session: &Session, Change { before, after }: Change, share: f64) -> Result<Option<Update>> {
    let Some(last) = after.contents.len().checked_sub(1) else { return Ok(None) };
    let rank = ((after.contents.len() as f64 * share).round() as u64).min(last);
    let Some((key, _)) = after.contents.select_many(session, &[rank])?.pop() else { return Ok(None) };
    before
        .diff(session, after, KeyRange { start: Bound::Included(key), end: Bound::Unbounded })
        .next()
        .transpose()
}
