//! A depot's signed decision about one topic, such as a limit of review or one held commit.
//!
//! To add a kind of decision, add a [`Kind`] and tell [`strictest`](crate::strictest) which of two of its values is the
//! stricter. Links, bundles, backups and revocations then handle it like the others.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::certificate::Mark;
use crate::keys::{Digest, digest, shorten};
use crate::{Certificate, FleetId, Identity, Refusal, Signature};

/// A stolen depot must not be able to make a fact that no message carries.
const MOST_BYTES: usize = 4 << 20;

/// What sort of thing is decided. It is stored, so add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// Which work depots hold for review.
    ReviewPolicy,
    /// Whether records merge by field.
    MergingPolicy,
    /// Whether one commit is held.
    Hold,
    /// When the invitations for a name with no key were cancelled.
    Invitations,
}

/// One thing that is decided. A choice has no effect on any other topic.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic {
    /// Says how to read the subject and the values.
    pub kind: Kind,
    /// Which thing of that kind.
    pub subject: Vec<u8>,
}

/// Who stores a decision and passes it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    /// Only depots.
    Depots,
    /// Every member, including small and limited devices. Such decisions must be few, and hold no key or value.
    Everyone,
}

/// What a decision does to its topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// Gives the topic a value.
    Choose {
        /// The encoded value.
        value: Vec<u8>,
        /// The choices that it ends, along with all that those had ended.
        replaces: BTreeSet<Mark>,
        /// Without this, a restored depot could sign the very bytes of a choice that has since been ended.
        nonce: [u8; 32],
    },
    /// Carries over a value from a release in which the highest edition of a whole [`Kind`] won.
    Inherit {
        /// The encoded value.
        value: Vec<u8>,
        /// It ends all inherited values of that kind with a lower edition.
        edition: u64,
    },
    /// Says that these choices were a thief's. Whatever they had ended counts again.
    Dismiss(BTreeSet<Mark>),
}

/// An [`Act`] that a depot has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    by: Certificate,
    topic: Topic,
    audience: Audience,
    pub(crate) act: Act,
    signature: Signature,
}

impl Decision {
    pub(crate) fn sign(depot: &Identity, topic: Topic, audience: Audience, act: Act) -> Decision {
        let signature = depot.key.sign(&signed(&depot.certificate, &topic, audience, &act));
        Decision { by: depot.certificate.clone(), topic, audience, act, signature }
    }

    /// The depot that signed it.
    pub fn by(&self) -> &Certificate {
        &self.by
    }

    /// What it is about.
    pub fn topic(&self) -> &Topic {
        &self.topic
    }

    /// Who stores it.
    pub fn audience(&self) -> Audience {
        self.audience
    }

    /// The value that it gives its topic. A dismissal gives none.
    pub fn value(&self) -> Option<&[u8]> {
        match &self.act {
            Act::Choose { value, .. } | Act::Inherit { value, .. } => Some(value),
            Act::Dismiss(_) => None,
        }
    }

    /// The edition of an earlier release that it carries over, if it does.
    pub fn edition(&self) -> Option<u64> {
        match self.act {
            Act::Inherit { edition, .. } => Some(edition),
            Act::Choose { .. } | Act::Dismiss(_) => None,
        }
    }

    /// The name by which a choice replaces it. Every depot that inherits one edition gives it the same name, so a depot
    /// that is upgraded late brings back nothing that has been replaced meanwhile.
    pub(crate) fn name(&self) -> Mark {
        match self.act {
            Act::Inherit { .. } => {
                shorten(digest("larch 3 inherited", &[&bytes_of(&(&self.topic, &self.act))]))
            }
            Act::Choose { .. } | Act::Dismiss(_) => self.mark(),
        }
    }

    /// The name by which it is dismissed, or outlives its signer. It covers the signer.
    pub(crate) fn mark(&self) -> Mark {
        shorten(self.id())
    }

    pub(crate) fn id(&self) -> Digest {
        signed(&self.by, &self.topic, self.audience, &self.act)
    }

    pub(crate) fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        self.by.check(fleet)?;
        self.by.require_depot()?;
        self.by.key().verify(&self.id(), &self.signature)
    }

    pub(crate) fn is_too_long(&self) -> bool {
        let marks = match &self.act {
            Act::Choose { replaces: marks, .. } | Act::Dismiss(marks) => marks.len(),
            Act::Inherit { .. } => 0,
        };
        self.topic.subject.len() + self.value().map_or(0, <[u8]>::len) + marks * size_of::<Mark>()
            > MOST_BYTES
    }
}

fn signed(by: &Certificate, topic: &Topic, audience: Audience, act: &Act) -> Digest {
    digest("larch 3 decision", &[&by.id(), &bytes_of(&(topic, audience, act))])
}

fn bytes_of(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard encodes any sized value into a vector")
}
