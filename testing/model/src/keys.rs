//! What operators have done to keys, and so which refusals have a cause.

use std::collections::{BTreeMap, BTreeSet};

use larch_trust::PublicKey;

#[derive(Clone, Default)]
pub struct Keys {
    /// For each key, the key of the depot that admitted it.
    admitted_by: BTreeMap<PublicKey, PublicKey>,
    /// Keys that were replaced, or admitted by a key that was out. No operator asks to have those back.
    pub spent: BTreeSet<PublicKey>,
    /// Keys that a depot revoked, and that a ruling may bring back.
    pub revoked: BTreeSet<PublicKey>,
    /// Those of them that an earlier revocation of their name covered as soon as they were made.
    pub covered: BTreeSet<PublicKey>,
    /// For each name, the keys that were revoked under it, each with the number of that revocation.
    pub revoked_as: BTreeMap<String, Vec<(PublicKey, usize)>>,
    /// Whether anybody has used the recovery key.
    pub has_ruling: bool,
}

impl Keys {
    /// Whether some replica may have cause to refuse the key.
    pub fn is_in_doubt(&self, key: &PublicKey) -> bool {
        self.spent.contains(key) || self.revoked.contains(key)
    }

    pub fn are_untouched(&self) -> bool {
        self.spent.is_empty() && self.revoked.is_empty()
    }

    pub fn admit(&mut self, key: PublicKey, by: PublicKey) {
        self.admitted_by.insert(key, by);
        if self.is_in_doubt(&by) {
            self.spent.insert(key);
        }
    }

    /// A key that is put out takes with it those that it admitted, unless whoever put it out knew of them.
    pub fn spend_heirs(&mut self, key: PublicKey, known: &BTreeSet<PublicKey>) {
        let unknown = self.admitted_by.iter().filter(|(heir, by)| **by == key && !known.contains(heir));
        for heir in Vec::from_iter(unknown.map(|(heir, _)| *heir)) {
            self.spent.insert(heir);
            self.spend_heirs(heir, known);
        }
    }
}
