//! Keeping indexes up with a step of mainline while it is applied. Its decoder has each old and new value at hand, so this
//! reads nothing.

use bytes::Bytes;
use larch_history::Mainline;
use larch_index::{Rect, RunWriter};
use larch_store::{Batch, Session};
use larch_tree::Difference;
use parking_lot::Mutex;

use super::{Built, Indexes, built_name, commit_unless_overtaken, note_failure};
use crate::Result;
use crate::tables::INDEXES_BUILT;

/// These take about 100 MB. A step with more is left to a later update.
const MOST_STRAYS: usize = 1 << 20;

type Stray = (Bytes, Rect);

/// The entries that some edits need.
pub struct Strays<'a> {
    indexes: Indexes<'a>,
    session: &'a Session,
    found: Vec<(Built, Mutex<Vec<Stray>>)>,
}

impl<'a> Indexes<'a> {
    /// For edits to the second of these mainlines, whose old values come from the first.
    #[doc(hidden)]
    pub fn strays_from(self, session: &'a Session, mainlines: [Mainline; 2]) -> Strays<'a> {
        let covers = |built: &Built| {
            mainlines.iter().all(|it| built.covers(session, it.version.contents).unwrap_or(false))
        };
        let all = INDEXES_BUILT
            .all(session)
            .map_while(Result::ok)
            .filter_map(|(name, it)| (name == built_name(&it.subject)).then_some(it));
        Strays {
            indexes: self,
            session,
            found: all.filter(covers).map(|it| (it, Mutex::default())).collect(),
        }
    }
}

impl Strays<'_> {
    pub fn see(&self, changes: &[Difference]) {
        for (built, found) in &self.found {
            let own = changes.iter().filter(|change| built.keys.contains(&change.key));
            let strays = Vec::from_iter(own.filter_map(|Difference { key, old, new }| {
                built
                    .subject
                    .stray(old.as_deref(), new.as_deref())
                    .map(|rect| (Bytes::copy_from_slice(key), rect))
            }));
            let mut found = found.lock();
            if found.len() <= MOST_STRAYS {
                found.extend(strays);
            }
        }
    }

    /// Covers `mainline`, which is what just the edits that it has seen have made.
    pub fn reach(self, mainline: Mainline) {
        let contents = mainline.version.contents;
        let (session, dir) = (self.session, self.indexes.0.dir());
        let store = |mut built: Built, mut strays: Vec<Stray>| {
            let (name, mut writer, mut batch) =
                (built_name(&built.subject), RunWriter::new(session, dir), Batch::default());
            if strays.len() as u64 > built.most_at_once().min(MOST_STRAYS as u64)
                || built.covers(session, contents)?
            {
                return Ok(());
            }
            strays.sort_unstable();
            strays.into_iter().try_for_each(|(key, rect)| writer.add_key(key, rect))?;
            built.add_strays(writer, &|_| Ok(()))?;
            built.note_mainline(session, contents)?;
            INDEXES_BUILT.expect_unchanged(&mut batch, session, &name)?;
            INDEXES_BUILT.set(&mut batch, &name, &built);
            commit_unless_overtaken(session, batch)
        };
        for (built, strays) in self.found {
            _ = store(built, strays.into_inner()).inspect_err(note_failure);
        }
    }
}
