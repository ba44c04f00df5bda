//! A range of one version, as the writers of files read it.

use indicatif::ProgressBar;
use itertools::Itertools;
use larch_formats::{Entry, Source};
use larchdb::{KeyRange, Snapshot};

pub struct Selection {
    pub snapshot: Snapshot,
    pub range: KeyRange,
    pub progress: ProgressBar,
}

impl Source for Selection {
    fn parts(&self, keys: u64) -> impl Iterator<Item = larch_tree::Result<KeyRange>> {
        self.progress.reset();
        let parts = std::iter::once(self.snapshot.split(self.range.clone(), keys)).flatten_ok();
        parts.map(|part| Ok(part??)).inspect(move |_| self.progress.inc(keys))
    }

    fn entries(&self, range: KeyRange) -> impl Iterator<Item = Entry> {
        self.snapshot.range(range).map(|entry| Ok(entry?))
    }
}
