//! What a certificate allows its holder: a role, and for a van perhaps less than all of it.

use serde::{Deserialize, Serialize};

use crate::{Refusal, Role};

/// The kinds of restriction that this build enforces. Add a kind only with the code that enforces it.
const ENFORCED: [u32; 3] = [Restriction::READ_ONLY, Restriction::RANGES, Restriction::MANY_RANGES];
/// Ranges that fit in this keep the form that every release with limits can read.
const LONGEST_PLAIN_RANGES: usize = 8 << 10;

/// One limit on a van, as it is signed. Its body is opaque, so that any build can check and pass on a
/// certificate with kinds that it has never heard of. None may be skipped: see [`Restriction::require_enforced`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Restriction {
    kind: u32,
    body: Vec<u8>,
}

/// The keys from the first bound up to, but not including, the second. `None` is the end of all keys.
pub type KeySpan = (Vec<u8>, Option<Vec<u8>>);

impl Restriction {
    const READ_ONLY: u32 = 1;
    const RANGES: u32 = 2;
    /// The bounds in order, each as how many bytes it shares with the one before, and the rest. An odd one out has no end.
    const MANY_RANGES: u32 = 4;

    /// The member may write no key.
    pub fn read_only() -> Restriction {
        Restriction { kind: Restriction::READ_ONLY, body: Vec::new() }
    }

    /// The member may hold and write only the keys in these spans, which ascend.
    pub fn to_ranges(spans: &[KeySpan]) -> Restriction {
        let body = encode(&spans);
        if body.len() <= LONGEST_PLAIN_RANGES {
            return Restriction { kind: Restriction::RANGES, body };
        }
        let bounds = spans.iter().flat_map(|(start, end)| [start].into_iter().chain(end));
        let shortened = bounds.scan(&[][..], |last, bound| {
            let shared = std::mem::replace(last, bound).iter().zip(bound).take_while(|(a, b)| a == b).count();
            Some((shared, &bound[shared..]))
        });
        Restriction { kind: Restriction::MANY_RANGES, body: encode(&Vec::from_iter(shortened)) }
    }

    /// What it adds to a certificate.
    pub fn bytes(&self) -> usize {
        self.body.len()
    }

    /// Whether it is [`read_only`](Restriction::read_only).
    pub fn is_read_only(&self) -> bool {
        self.kind == Restriction::READ_ONLY
    }

    /// Its spans, if it is one [`to_ranges`](Restriction::to_ranges). One that cannot be read allows no key.
    pub fn ranges(&self) -> Option<Vec<KeySpan>> {
        match self.kind {
            Restriction::RANGES => Some(postcard::from_bytes(&self.body).unwrap_or_default()),
            Restriction::MANY_RANGES => {
                let shortened: Vec<(usize, &[u8])> = postcard::from_bytes(&self.body).unwrap_or_default();
                let mut bounds = shortened.into_iter().scan(Vec::new(), |bound, (shared, rest)| {
                    bound.truncate(shared);
                    bound.extend(rest);
                    Some(bound.clone())
                });
                Some(std::iter::from_fn(|| Some((bounds.next()?, bounds.next()))).collect())
            }
            _ => None,
        }
    }

    /// Refuses a restriction that this build would not hold the member `name` to.
    pub(crate) fn require_enforced(&self, name: &str) -> Result<(), Refusal> {
        if ENFORCED.contains(&self.kind) { Ok(()) } else { Err(Refusal::Unenforced { name: name.into() }) }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard encodes any sized value into a vector")
}

/// The first two variants have the bytes of [`Role`], which stood here in format 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Terms {
    Depot,
    Van,
    /// All the restrictions apply at once.
    RestrictedVan(Vec<Restriction>),
}

impl Terms {
    pub fn role(&self) -> Role {
        if *self == Terms::Depot { Role::Depot } else { Role::Van }
    }

    pub fn restrictions(&self) -> &[Restriction] {
        match self {
            Terms::RestrictedVan(restrictions) => restrictions,
            Terms::Depot | Terms::Van => &[],
        }
    }

    /// What is signed: one byte for a plain role, as in format 1, and more for anything else.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("postcard encodes any sized value into a vector")
    }
}

impl From<Role> for Terms {
    fn from(role: Role) -> Terms {
        match role {
            Role::Depot => Terms::Depot,
            Role::Van => Terms::Van,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Certificate, Fact, Identity, Roster, SecretKey};

    /// What a later release would issue.
    fn restricted(restrictions: Vec<Restriction>) -> (Identity, Certificate) {
        let depot = Identity::found("depot", SecretKey::from_seed([1; 32]), 0).unwrap();
        let member = ("van", Terms::RestrictedVan(restrictions), SecretKey::from_seed([2; 32]).public());
        let van = Certificate::sign(&depot.key, Some(&depot.certificate), member, 0).unwrap();
        (depot, van)
    }

    #[test]
    fn many_ranges_take_few_bytes_and_read_back() {
        let bound = |number: usize| format!("parcel/12020231{number:06}").into_bytes();
        let mut spans = Vec::from_iter((0..1000).map(|it| (bound(it * 37), Some(bound(it * 37 + 9)))));
        for last_end in [spans[999].1.clone(), None] {
            spans[999].1 = last_end;
            let restriction = Restriction::to_ranges(&spans);
            assert!(restriction.bytes() < 9000 && restriction.require_enforced("van").is_ok());
            assert_eq!(restriction.ranges().unwrap(), spans);
        }
    }

    #[test]
    fn restrictions_keep_their_bytes() {
        let ranges = Restriction::to_ranges(&[(b"a".into(), Some(b"b".into())), (b"x".into(), None)]);
        let terms = Terms::RestrictedVan(vec![Restriction::read_only(), ranges]);
        assert_eq!(terms.to_bytes(), b"\x02\x02\x01\x00\x02\x09\x02\x01a\x01\x01b\x01x\x00");
        assert_eq!([Role::Depot, Role::Van].map(|role| Terms::from(role).to_bytes()), [[0], [1]]);
    }

    #[test]
    fn one_that_is_not_enforced_is_never_issued_or_ignored() {
        for restriction in
            [Restriction { kind: 3, body: Vec::new() }, Restriction { kind: 99, body: vec![7] }]
        {
            let (depot, van) = restricted(vec![restriction.clone()]);
            let unenforced = Refusal::Unenforced { name: "van".into() };
            assert_eq!(
                depot.issue_restricted("van", vec![restriction], van.key(), 0),
                Err(unenforced.clone())
            );
            assert_eq!(depot.renew(&van, 1), Err(unenforced.clone()));

            let mut roster = Roster::new(van.fleet());
            assert_eq!(roster.learn(Fact::Admitted(van.clone())), Ok(true));
            assert_eq!(roster.admit(&van, van.key(), None), Err(unenforced));
            roster.learn(depot.revoke(&van, &roster, [0; 32]).unwrap()).unwrap();
            assert!(roster.is_revoked(&van.key()));
        }
    }

    #[test]
    fn none_can_be_removed_or_changed() {
        let (_, van) = restricted(vec![Restriction::read_only()]);
        let bytes = postcard::to_stdvec(&van).unwrap();
        let terms = 32 + 1 + 4..32 + 1 + 4 + 4;
        assert_eq!(bytes[terms.clone()], [2, 1, 1, 0]);
        for other in [&[1][..], &[2, 0], &[2, 1, 2, 0]] {
            let altered = [&bytes[..terms.start], other, &bytes[terms.end..]].concat();
            let altered: Certificate = postcard::from_bytes(&altered).unwrap();
            assert_eq!(altered.check(van.fleet()), Err(Refusal::BadSignature));
        }
    }
}
