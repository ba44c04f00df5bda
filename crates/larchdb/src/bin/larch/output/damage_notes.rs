//! What the library does about damage, as notes. It may do so in any command, and only `serve` has a log.

use std::fmt::{Debug, Write};

use tracing::field::Field;
use tracing::{Event, Level, Metadata, Subscriber, span};

const SOURCES: [&str; 3] =
    ["larch_core::replica::rescue", "larch_core::replica::upkeep", "larch_store::log::recover"];

struct DamageNotes {
    json: bool,
}

pub fn show(json: bool) {
    // It fails only if there is a subscriber already.
    _ = tracing::subscriber::set_global_default(DamageNotes { json });
}

impl Subscriber for DamageNotes {
    fn enabled(&self, about: &Metadata) -> bool {
        *about.level() <= Level::WARN && SOURCES.iter().any(|source| about.target().starts_with(source))
    }

    fn event(&self, event: &Event) {
        let mut text = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            _ = match field.name() {
                "message" => write!(text, "{value:?}"),
                name => write!(text, " ({name} {value:?})"),
            }
        });
        super::note(text, self.json);
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
