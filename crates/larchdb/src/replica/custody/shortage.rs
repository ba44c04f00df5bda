//! Telling a disk that stays short of room from one that another program has filled for a moment.

use larch_store::Batch;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::history::plain_record;
use crate::limits::limits;
use crate::replica::Replica;
use crate::tables::SHORT_FOR;

/// Looks that are fewer seconds apart count as one. On a full disk, each write brings another collection.
const LEAST_GAP: u64 = 60;

plain_record!(ShortFor);

/// How long a shortage has lasted. It goes by the machine's uptime, since a clock may be set to anything.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ShortFor {
    seconds: u64,
    /// The uptime at the last look.
    seen_at: u64,
}

impl ShortFor {
    fn is_brief(self) -> bool {
        self.seconds < limits().brief_shortage
    }

    fn seen_again(self, uptime: u64) -> ShortFor {
        // Across a restart of the machine, either of these is less than the time that has passed.
        let gap = uptime.checked_sub(self.seen_at).unwrap_or(uptime);
        if gap < LEAST_GAP || !self.is_brief() {
            return self;
        }
        // Room may have come and gone unseen, so two looks are never enough, however far apart.
        let counted = gap.min(limits().brief_shortage.saturating_sub(LEAST_GAP).max(LEAST_GAP));
        ShortFor { seconds: self.seconds + counted, seen_at: uptime }
    }
}

impl Replica {
    /// Forgets a shortage if the disk has its usual room again.
    pub(crate) fn notice_room(&self) -> Result<()> {
        if SHORT_FOR.has(&self.session()?, &())? && self.has_room_for_copies()? {
            self.is_only_briefly_short(false)?;
        }
        Ok(())
    }

    /// Notes whether the disk `is_short` of its usual room, and says whether that has only lately begun.
    pub(super) fn is_only_briefly_short(&self, is_short: bool) -> Result<bool> {
        let (noted, uptime) = (SHORT_FOR.get(&self.session()?, &())?, (self.environment().uptime)());
        let shortage = is_short
            .then(|| noted.map_or(ShortFor { seconds: 0, seen_at: uptime }, |it| it.seen_again(uptime)));
        let note = || {
            let mut batch = Batch::default();
            match shortage {
                Some(shortage) => SHORT_FOR.set(&mut batch, &(), &shortage),
                None => SHORT_FOR.remove(&mut batch, &()),
            }
            Ok(self.session()?.commit(batch)?)
        };
        // A disk that cannot take this could not record that a copy is dropped either.
        if shortage != noted
            && let Err(error) = self.despite_full_disk(note)
            && !error.is_full_disk()
        {
            return Err(error);
        }
        Ok(shortage.is_some_and(ShortFor::is_brief))
    }
}
