//! The ranges that a device holds.

use crate::http::call::Call;
use crate::http::problem::{Outcome, Problem};
use crate::http::reply;
use crate::rows::scope_row;
use crate::{Coverage, Result, Scope};

pub fn get(call: &mut Call) -> Outcome {
    Ok(reply::json(scope_row(&call.replica().scope())?))
}

pub fn add(call: &mut Call) -> Outcome {
    change(call, Scope::add)
}

pub fn remove(call: &mut Call) -> Outcome {
    change(call, Scope::remove)
}

pub fn set(call: &mut Call) -> Outcome {
    change(call, Scope::set)
}

fn change(call: &mut Call, change: fn(&Scope, &Coverage) -> Result<()>) -> Outcome {
    let keys = Coverage::from(call.query.range());
    if keys.is_empty() || keys == Coverage::all() {
        return Err(Problem::invalid("name a range that has some keys but not all, with prefix, from or to"));
    }
    change(&call.replica().scope(), &keys)?;
    get(call)
}
