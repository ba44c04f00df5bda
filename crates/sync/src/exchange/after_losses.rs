//! Which mainline from before a large loss a step brings values back from.
//!
//! Every van waits while a step is encoded, and a table that is imported daily leaves dozens of such mainlines. So a
//! sample of the step picks one, and says whether it is worth encoding against.

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_core::replica::{before_losses, is_large_for};
use larch_delta::Effort;
use larch_history::Mainline;
use larch_store::Session;
use larch_tree::{KeyRange, Tree, Value};

use super::conflict_blocks::patches;
use super::step::blend::{Bases, EDITS_PER_PICK};
use crate::Result;

const SAMPLES: u64 = 256;

/// What the step from `start`, of about so many `edits`, might be cheaper against. There are two at most.
pub fn promising_bases(session: &Session, start: Mainline, to: Mainline, edits: u64) -> Result<Vec<Bases>> {
    // Only a step that is large, or much in conflict with the loss, is searched.
    let conflicts = to.version.conflicts.len().abs_diff(start.version.conflicts.len());
    let mut losses = before_losses(session)?;
    losses.retain(|&kept| {
        let is_earlier = kept.id() != start.id() && kept.ledger.len() < to.ledger.len();
        is_earlier && (is_large_for(kept, edits) || conflicts >= edits / EDITS_PER_PICK)
    });
    if losses.is_empty() {
        return Ok(Vec::new());
    }
    let (keys, new) = sample(session, start, to, edits)?;
    let values_in = |mainline: Mainline| mainline.version.contents.get_many_unloaded(session, &keys);
    let old = values_in(start)?;
    let score = |kept: Mainline| {
        let is_of_use = |(kept, old, new): &(Option<Value>, &Option<Value>, &Value)| {
            kept.is_some() && (old.is_none() || is_same(kept, new) && !is_same(old, new))
        };
        values_in(kept).map(|values| (izip!(values, &old, &new).filter(is_of_use).count(), kept))
    };
    let scores: Vec<_> = losses.into_iter().map(score).try_collect()?;
    let best = scores.into_iter().max_by_key(|(useful, kept)| (*useful, kept.ledger.len()));
    let Some((_, kept)) = best else { return Ok(Vec::new()) };

    // This serves a van that missed the loss, and never has to apply it.
    let is_nearer =
        is_large_for(kept, edits) && 6 * patch_bytes(&values_in(kept)?, &new)? < 5 * patch_bytes(&old, &new)?;
    let blend = Bases::drawing_on(session, start, Some(kept), to, edits)?;
    Ok(is_nearer.then(|| kept.into()).into_iter().chain(blend.second.map(|_| blend)).collect())
}

/// Some of the keys that the step gives a value or a conflict, with their new values.
fn sample(session: &Session, start: Mainline, to: Mainline, edits: u64) -> Result<(Vec<Bytes>, Vec<Value>)> {
    let (old, new) = (start.version, to.version);
    let written = |old: Tree, new| {
        let keys = old.diff(session, new, KeyRange::ALL).filter_map_ok(|it| it.new.map(|_| it.key));
        keys.process_results(|keys| keys.step_by(edits.div_ceil(SAMPLES).max(1) as usize).collect_vec())
    };
    let keys = written(old.contents, new.contents)?.into_iter().merge(written(old.conflicts, new.conflicts)?);
    let keys = keys.dedup().collect_vec();
    let values = new.contents.get_many_unloaded(session, &keys)?;
    Ok(keys.into_iter().zip(values).filter_map(|(key, value)| Some((key, value?))).unzip())
}

/// What `values` take as patches against `references`. A large value is not read, and counts whole unless it is the same.
pub fn patch_bytes(references: &[Option<Value>], values: &[Value]) -> Result<usize> {
    let (mut small, mut large) = (Vec::new(), 0);
    for (reference, value) in references.iter().zip(values).filter(|(old, new)| !is_same(old, new)) {
        match (reference, value) {
            (Some(Value::Small(reference)), Value::Small(value)) => {
                small.push((reference.clone(), value.clone()))
            }
            (_, Value::Small(value)) => small.push((Bytes::new(), value.clone())),
            (_, Value::Large(_)) => large += value.len(),
        }
    }
    Ok(large + patches::write(small, Effort::Strong)?.iter().map(Bytes::len).sum::<usize>())
}

pub fn is_same(left: &Option<Value>, right: &Value) -> bool {
    match (left, right) {
        (Some(Value::Small(left)), Value::Small(right)) => left == right,
        (Some(Value::Large(left)), Value::Large(right)) => left.hash == right.hash,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use larch_core::replica::current;

    use super::*;
    use crate::{Edit, Replica};

    const ROWS: u64 = 1200;

    #[test]
    fn a_table_that_is_imported_daily_is_encoded_against_no_earlier_day_unless_that_comes_back() -> Result<()>
    {
        let dir = tempfile::tempdir().expect("a folder");
        let depot = Replica::init(dir.path().join("depot"), "depot-1")?;
        let import = |edition: u64| {
            let mut random = larch_workload::Random::new(edition);
            let rows = (0..ROWS).map(|row| Edit::put(format!("t/{row:05}"), format!("{:x}", random.bits())));
            depot.branch("main")?.save(rows)?;
            depot.integrate_the_rest(None)?;
            Ok::<_, crate::Error>(current(&depot.session()?)?.mainline)
        };
        let days: Vec<_> = (0..20).map(import).try_collect()?;
        let session = depot.session()?;
        assert_eq!(before_losses(&session)?.len(), 19);
        assert!(promising_bases(&session, days[18], days[19], ROWS)?.is_empty());

        let again = import(3)?;
        let bases = promising_bases(&depot.session()?, days[19], again, ROWS)?;
        let ends = bases.iter().map(|it| (it.start.id(), it.second.map(|it| it.id()))).collect_vec();
        assert_eq!(ends, [(days[3].id(), None), (days[19].id(), Some(days[3].id()))]);
        Ok(())
    }
}
