//! What `serve` prints: events on standard output, and the library's log on standard error.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use itertools::Itertools;
use jiff::Timestamp;
use larchdb::sync::{Event, Observer};
use serde_json::{Value, json};

use super::{Guarded, Output, Row};

/// A reader that falls this far behind loses events, because the node must not wait for it.
const BACKLOG: usize = 4096;
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

pub fn log_to_stderr(level: tracing::Level, json: bool) {
    let log = tracing_subscriber::fmt().with_max_level(level).with_writer(|| Guarded::always(io::stderr()));
    if json { log.json().flatten_event(true).init() } else { log.init() }
}

/// Prints events on a thread of its own.
pub struct EventLog {
    /// `None` is the end.
    queue: mpsc::SyncSender<Option<(Timestamp, Event)>>,
    ended: mpsc::Receiver<()>,
}

impl EventLog {
    pub fn start(json: bool) -> EventLog {
        let ((queue, queued), (end, ended)) = (mpsc::sync_channel(BACKLOG), mpsc::channel());
        thread::spawn(move || {
            let (mut out, mut next_progress) = (Output::new(json), Instant::now());
            while let Ok(Some((time, event))) = queued.recv() {
                if let Event::Downloading { done, total } | Event::Copying { done, total } = event {
                    if done < total && Instant::now() < next_progress {
                        continue;
                    }
                    next_progress = Instant::now() + PROGRESS_EVERY;
                }
                // A replica goes on serving when no one reads its events.
                _ = print(&mut out, time, event);
            }
            _ = end.send(());
        });
        EventLog { queue, ended }
    }

    pub fn observer(&self) -> Observer {
        let queue = self.queue.clone();
        Arc::new(move |event| _ = queue.try_send(Some((Timestamp::now(), event))))
    }

    /// Prints what is queued, unless the reader is stuck.
    pub fn finish(self) {
        _ = self.queue.try_send(None);
        _ = self.ended.recv_timeout(Duration::from_secs(1));
    }
}

fn print(out: &mut Output, time: Timestamp, event: Event) -> anyhow::Result<()> {
    let (name, fields) = describe(event);
    let row = || {
        let row =
            fields.iter().fold(Row::new().with("event", name), |row, (name, value)| row.with(name, value));
        row.text("time", format_args!("{time:.3}"))
    };
    let pairs = || fields.iter().map(|(name, value)| format!("{name}={value}")).join(" ");
    out.emit(row, || format!("{time:.3} {name} {}", pairs()))?;
    out.flush()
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
        Event::Failed { task, reason } => ("failed", vec![("task", json!(task)), ("reason", json!(reason))]),
        other => ("other", vec![("detail", json!(format!("{other:?}")))]),
    }
}
