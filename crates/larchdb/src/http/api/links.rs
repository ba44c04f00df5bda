//! Waiting for a depot, and controlling the links.

use std::time::{Duration, Instant};

use futures::FutureExt;

use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::Outcome;
use crate::http::reply;
use crate::rows::{Row, attachments_row, link_settings_row, transfers_row};

const LINE_EVERY: Duration = Duration::from_secs(1);

pub fn wait(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let (replica, started) = (call.replica(), Instant::now());
    let timeout = call.query.parsed("timeout").map_or(Duration::MAX, Duration::from_secs);
    let wait = replica.start_wait(call.query.required("until")?.parse()?)?;
    let wait = if call.query.flag("except_local") { wait.except_local() } else { wait };
    // The first line goes at once, which gives back this request's turn at making rows.
    let mut pause = Duration::ZERO;
    loop {
        let is_reached = wait.at_most(pause)?;
        let transfers = replica.transfers()?;
        let row = attachments_row(Row::new().with("reached", is_reached), &replica.attachments().status()?);
        lines.part(|out| out.row(transfers_row(row, transfers.as_ref())))?;
        pause = timeout.saturating_sub(started.elapsed()).min(LINE_EVERY);
        let is_unwanted = call.shared.stopped().now_or_never().or(lines.abandoned().now_or_never()).is_some();
        if is_reached || pause.is_zero() || is_unwanted {
            return Ok(());
        }
        call.pass.check()?;
    }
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
