//! Waiting for a depot, and controlling the links.

use std::time::{Duration, Instant};

use futures::FutureExt;
use hyper::StatusCode;

use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::{Outcome, Problem};
use crate::http::reply;
use crate::rows::{Row, attachments_row, link_settings_row, transfers_row};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Nothing is sent until the wait has ended, so that the status says how. A script may wipe the van on that alone.
pub fn wait(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let (replica, started) = (call.replica(), Instant::now());
    let timeout = call.query.parsed("timeout").map_or(Duration::MAX, Duration::from_secs);
    let wait = replica.start_wait(call.query.required("until")?.parse()?)?;
    let wait = if call.query.flag("except_local") { wait.except_local() } else { wait };
    let left = || timeout.saturating_sub(started.elapsed());
    lines.give_up_turn();
    while !wait.at_most(left().min(LOOK_EVERY))? {
        if lines.is_unwanted() || call.shared.stopped().now_or_never().is_some() || left().is_zero() {
            let message = "the wait has ended with no word from a depot; /v1/status says where the work is";
            return Err(Problem::new(StatusCode::GATEWAY_TIMEOUT, "not_reached", message));
        }
        call.pass.check()?;
    }
    let row = attachments_row(Row::new().with("reached", true), &replica.attachments().status()?);
    let row = transfers_row(row, replica.transfers()?.as_ref());
    lines.part(|out| out.row(row))
}

pub fn pause(call: &mut Call) -> Outcome {
    call.replica().pause()?;
    settings(call)
}

pub fn resume(call: &mut Call) -> Outcome {
    call.replica().resume()?;
    settings(call)
}

pub fn settings(call: &mut Call) -> Outcome {
    Ok(reply::json(link_settings_row(Row::new(), &call.replica().link_settings()?)))
}

pub fn change_settings(call: &mut Call) -> Outcome {
    let (replica, rate) = (call.replica(), call.query.text("link_rate").map(str::parse).transpose()?);
    call.query.text("public_address").map(|address| replica.set_public_address(Some(address))).transpose()?;
    rate.map(|rate| replica.set_link_rate(rate)).transpose()?;
    settings(call)
}
