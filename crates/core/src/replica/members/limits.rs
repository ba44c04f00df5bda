//! Which limits a new key gets. A name keeps its limits until an operator states others.

use larch_trust::{Certificate, Refusal};
use serde::{Deserialize, Serialize};

use crate::Access;
use crate::tables::plain_record;

plain_record!(Source);

/// Where an invitation's limits came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// They are the last that this depot knew for the name. Another depot may have narrowed them since.
    #[default]
    Inherited,
    /// An operator stated them.
    Stated,
    /// The invitation is for a member that this depot has never heard of.
    Unknown,
}

impl Source {
    /// The limits for a key that was invited with `invited`, and replaces the `old` certificate of `name`.
    pub fn limits(self, invited: Access, name: &str, old: Option<&Certificate>) -> Result<Access, Refusal> {
        match (self, old) {
            (Source::Stated, _) | (Source::Inherited, None) => Ok(invited),
            (Source::Inherited | Source::Unknown, Some(old)) => Ok(invited.within(&Access::of(old))),
            (Source::Unknown, None) => Err(Refusal::LimitsUnknown { name: name.into() }),
        }
    }
}

/// The one among `candidates` that gives no more than any other does.
pub fn narrowest(candidates: &[Access]) -> Option<&Access> {
    candidates.iter().find(|it| candidates.iter().all(|other| other.covers(it)))
}
