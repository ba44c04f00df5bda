//! What `serve` prints: events on standard output, and the library's log on standard error.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use jiff::Timestamp;
use larchdb::sync::{Event, Observer};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::Row;
use super::spool::Spool;

const PROGRESS_EVERY: Duration = Duration::from_secs(1);

pub struct ServerOutput {
    events: Spool,
    log: Spool,
    json: bool,
}

impl ServerOutput {
    pub fn start(level: tracing::Level, json: bool) -> io::Result<ServerOutput> {
        let (events, log) = (Spool::start(io::stdout())?, Spool::start(io::stderr())?);
        let writer = log.clone();
        let subscriber = tracing_subscriber::fmt().with_max_level(level).with_writer(move || writer.clone());
        if json {
            subscriber.json().flatten_event(true).init()
        } else {
            subscriber.init()
        }
        Ok(ServerOutput { events, log, json })
    }

    pub fn observer(&self) -> Observer {
        let (events, json, next_progress) = (self.events.clone(), self.json, Mutex::new(Instant::now()));
        Arc::new(move |event| {
            if let Event::Downloading { done, total } | Event::Copying { done, total } = event {
                let mut next = next_progress.lock();
                if done < total && Instant::now() < *next {
                    return;
                }
                *next = Instant::now() + PROGRESS_EVERY;
            }
            events.push(line(event, json));
        })
    }

    /// Prints what is queued. False if the reader of standard error is stuck.
    pub fn finish(self) -> bool {
        self.events.drain();
        self.log.drain()
    }
}

fn line(event: Event, json: bool) -> Vec<u8> {
    let ((name, fields), time) = (describe(event), Timestamp::now());
    let mut line = if json {
        let row =
            fields.iter().fold(Row::new().with("event", name), |row, (name, value)| row.with(name, value));
        row.text("time", format_args!("{time:.3}")).finish()
    } else {
        let pairs = fields.iter().map(|(name, value)| format!("{name}={value}")).join(" ");
        format!("{time:.3} {name} {pairs}").into_bytes()
    };
    line.push(b'\n');
    line
}

fn describe(event: Event) -> (&'static str, Vec<(&'static str, Value)>) {
    let text = |value: &dyn ToString| json!(value.to_string());
    match event {
        Event::Listening { address } => ("listening", vec![("address", text(&address))]),
        Event::Http { url } => ("http", vec![("url", json!(url))]),
        Event::Connected { peer } => ("connected", vec![("peer", json!(peer))]),
        Event::Disconnected { peer, reason, sent, received } => (
            "disconnected",
            vec![
                ("peer", json!(peer)),
                ("reason", json!(reason)),
                ("sent", json!(sent)),
                ("received", json!(received)),
            ],
        ),
        Event::Refused { reason } => ("refused", vec![("reason", json!(reason))]),
        Event::Mainline { id, root, commits } => {
            ("mainline", vec![("id", text(&id)), ("root", text(&root)), ("commits", json!(commits))])
        }
        Event::Crew { mainline, root } => {
            ("crew", vec![("mainline", text(&mainline)), ("root", text(&root))])
        }
        Event::Downloading { done, total } => {
            ("downloading", vec![("bytes", json!(done)), ("total", json!(total))])
        }
        Event::Copying { done, total } => ("copying", vec![("keys", json!(done)), ("total", json!(total))]),
        Event::Unreached { address, reason } => {
            ("unreached", vec![("dialled", json!(address)), ("reason", json!(reason))])
        }
        Event::Failed { task, reason } => ("failed", vec![("task", json!(task)), ("reason", json!(reason))]),
        other => ("other", vec![("detail", json!(format!("{other:?}")))]),
    }
}
