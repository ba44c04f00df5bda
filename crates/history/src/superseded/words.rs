//! Lineage, for people.

use itertools::Itertools;

use super::{Entries, Lineage, Succession};

const MOST_NAMED: usize = 12;

impl Lineage {
    pub fn in_words(&self, parent: &str) -> String {
        let told = |id: &String| match self.origins.iter().find(|it| it.id == *id) {
            Some(origin) if origin.is_unnamed => Some(format!("{parent} came from another range")),
            Some(origin) => Some(format!("{parent} came from {}", origin.parent)),
            None => self.changes.iter().find(|it| it.id == *id).map(Succession::in_words),
        };
        let standing = match self.last_id() {
            None if self.is_withheld() => format!("a change of {parent} that reaches other ranges"),
            None => format!("{parent} stays as it is"),
            Some(_) => self.ids().filter_map(told).join("; then "),
        };
        let standing = match self.late_use(&None).filter(|used| used.as_ref() != self.last_id()) {
            Some(_) => format!("{standing}, although somebody has deleted {parent}"),
            None => standing,
        };
        match &self.overruled[..] {
            [] => standing,
            all => format!("{standing} (overruled: {})", all.iter().map(Succession::in_words).join("; ")),
        }
    }
}

impl Succession {
    pub fn in_words(&self) -> String {
        let verb = match (self.from.0.len(), self.into.0.len()) {
            (1, 1) => "was replaced by",
            (1, _) => "was split into",
            (_, 1) => "were joined into",
            _ => "were divided anew into",
        };
        format!("{} {verb} {}", self.from.in_words(), self.into.in_words())
    }
}

impl Entries {
    fn in_words(&self) -> String {
        let mut names = self.0.keys().take(MOST_NAMED).cloned().collect_vec();
        names.extend((self.0.len() > MOST_NAMED).then(|| format!("{} more", self.0.len() - MOST_NAMED)));
        match names.split_last() {
            Some((last, rest @ [_, ..])) => format!("{} and {last}", rest.join(", ")),
            _ => names.concat(),
        }
    }
}
