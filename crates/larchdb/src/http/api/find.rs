//! Searching by place and by field, and the indexes for that.

use parking_lot::Mutex;

use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::{Outcome, Problem, Refusal};
use crate::http::reply;
use crate::rows::{entry_row, index_row, provisional, subject_row};
use crate::{Bounds, Query, Subject};

fn query(call: &Call) -> Result<Query, String> {
    let point = call.query.text("point").map(Bounds::parse_point).transpose()?;
    let bbox = call.query.text("bbox").map(str::parse).transpose()?;
    let fields = match call.query.text("where") {
        Some(json) if json.starts_with('{') => Query::parse_fields(json)?,
        one => one.map(Query::parse_field).into_iter().collect::<Result<_, _>>()?,
    };
    match (point, bbox) {
        (Some(_), Some(_)) => Err("give a point or a bbox, and not both".into()),
        (None, None) if fields.is_empty() => Err("say what to find, with point, bbox or where".into()),
        _ => Ok(Query { area: point.or(bbox), fields }),
    }
}

pub fn find(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let (query, version) = (query(call).map_err(Problem::invalid)?, call.snapshot()?);
    let found = call.replica().find(&version, query, call.query.range())?;
    lines.come_from(&version);
    if version.is_range_provisional(&call.query.range())? {
        lines.mark_provisional();
    }
    if let Some(reason) = found.unindexed() {
        lines.set_header("larch-scanned", reason.name());
    }
    let (guesses, has_values) = (version.guesses()?, !call.query.flag("keys"));
    let turn = call.shared.parallel_scans.try_acquire();
    let found = if turn.is_ok() { found } else { found.sparing_memory() };
    lines.whole(|out| {
        let (out, refusal) = (Mutex::new(out), Refusal::default());
        for record in found.matches_observed(|_| refusal.note(out.lock().give_way())).take(call.query.limit())
        {
            let record = refusal.or(record)?;
            let row = entry_row(&record.key, has_values.then_some(&record.value[..]), record.in_conflict);
            let is_marked = guesses.contains(&record.key)? || version.may_lack_save_of(&record.key)?;
            out.lock().row(provisional(row, is_marked))?;
        }
        Ok(())
    })
}

fn subject(call: &Call) -> Outcome<Subject> {
    Subject::named(call.query.required("index")?, call.query.parsed("field")).map_err(Problem::invalid)
}

pub fn indexes(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let all = call.replica().indexes().list()?;
    lines.rows(|| all.iter().map(|index| Ok(index_row(index))))
}

pub fn add_index(call: &mut Call) -> Outcome {
    let added = call.replica().indexes().add(subject(call)?, call.query.range(), |_| Ok(()))?;
    Ok(reply::json(index_row(&added)))
}

pub fn drop_index(call: &mut Call) -> Outcome {
    let subject = subject(call)?;
    call.replica().indexes().remove(&subject)?;
    Ok(reply::json(subject_row(&subject)))
}
