//! The order of a depot's mainlines, and which of them are *ticks*: small merges that a step may pass over.

use larch_history::{Mainline, MainlineId, Retained};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::tables::{BEFORE_LOSS, NEXT, TICKS};
use crate::{Result, tables};

crate::tables::own_tables!();

pub struct Succession;

/// What a merge is for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stride {
    /// Vans get it as a step of its own.
    Step,
    /// Devices get it now, and vans in one step with the ticks around it.
    Tick,
}

/// The mainlines that one step spans, after its start.
pub struct Span {
    from: MainlineId,
    passed: Vec<MainlineId>,
    pub end: Retained,
}

impl Succession {
    /// Notes that a merge made `new` of `old`.
    pub fn extend(
        session: &Session,
        batch: &mut Batch,
        (old, new): (Mainline, Mainline),
        stride: Stride,
    ) -> Result<()> {
        NEXT.set(batch, &old.id(), &new.id());
        if stride == Stride::Tick {
            let since = Succession::ticking_since(session, old.id())?.unwrap_or(old.ledger.len());
            TICKS.set(batch, &new.id(), &since);
        }
        Ok(())
    }

    /// The mainline after `id`. Once a step has passed over that one, it is the step's end.
    pub fn next(session: &Session, id: MainlineId) -> Result<Option<MainlineId>> {
        NEXT.get(session, &id)
    }

    /// If `id` is a tick: how many commits mainline had before that run of ticks.
    pub fn ticking_since(session: &Session, id: MainlineId) -> Result<Option<u64>> {
        TICKS.get(session, &id)
    }

    pub fn is_tick(session: &Session, id: MainlineId) -> Result<bool> {
        TICKS.has(session, &id)
    }

    /// The next step after `from`. It takes in as many ticks as it can, until mainline has `commits`.
    pub fn span(session: &Session, from: MainlineId, commits: u64) -> Result<Option<Span>> {
        let after = |id| -> Result<_> {
            Succession::next(session, id)?.map_or(Ok(None), |next| tables::RETAINED.get(session, &next))
        };
        let Some(end) = after(from)? else { return Ok(None) };
        let mut span = Span { from, passed: Vec::new(), end };
        while let id = span.end.mainline.id()
            && Succession::is_tick(session, id)?
            && span.end.mainline.ledger.len() < commits
            && !BEFORE_LOSS.has(session, &id)?
            && let Some(next) = after(id)?
            && Succession::is_tick(session, next.mainline.id())?
        {
            span.passed.push(id);
            span.end = next;
        }
        Ok(Some(span))
    }

    /// For a mainline that is no longer retained.
    pub fn forget(batch: &mut Batch, id: MainlineId) {
        NEXT.remove(batch, &id);
        TICKS.remove(batch, &id);
    }
}

impl Span {
    /// Notes that the step is published. A depot that is behind then makes it in one merge, and needs none of its ticks.
    pub fn close(&self, batch: &mut Batch) {
        let end = self.end.mainline.id();
        TICKS.remove(batch, &end);
        self.passed.iter().chain([&self.from]).for_each(|id| NEXT.set(batch, id, &end));
    }
}
