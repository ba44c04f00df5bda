#![allow(dead_code, clippy::unwrap_used)]

use larch_trust::{Fact, Identity, Refusal, Role, Roster, SecretKey};

pub const NOW: u64 = 1_800_000_000;

pub fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(blake3::hash(name.as_bytes()).into())
}

pub fn found(name: &str) -> Identity {
    Identity::found(name, key(name), NOW).unwrap()
}

pub fn join(depot: &Identity, name: &str, role: Role) -> Identity {
    Identity { key: key(name), certificate: depot.issue(name, role, key(name).public(), NOW).unwrap() }
}

pub fn roster_of(members: &[&Identity]) -> Roster {
    let mut roster = Roster::new(members[0].certificate.fleet());
    for member in members {
        assert!(roster.learn(Fact::Admitted(member.certificate.clone())).unwrap());
    }
    roster
}

pub fn revoke(roster: &mut Roster, depot: &Identity, who: &Identity) {
    roster.learn(depot.revoke(&who.certificate, roster, [0; 32]).unwrap()).unwrap();
}

pub fn admit(roster: &Roster, peer: &Identity) -> Result<(), Refusal> {
    roster.admit(&peer.certificate, peer.key.public(), Some(NOW))
}
