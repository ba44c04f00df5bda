//! An invitation survives copying, and a damaged one is never mistaken for another.

use crate::common;

use larch_trust::{Invitation, Refusal, Role};

#[test]
fn copying_is_tolerated_and_damage_is_caught() {
    let invitation = common::found("depot-1").invite("van-1", Role::Van, [7; 32]).unwrap();
    let line = invitation.to_string();
    let wrapped = format!("\u{feff} {}\r\n{}\r\n", &line[..70], &line[70..]);
    assert_eq!(wrapped.parse(), Ok(invitation));
    for at in 0..line.len() {
        let mut typo = line.clone();
        typo.replace_range(at..=at, if &line[at..=at] == "A" { "B" } else { "A" });
        assert_eq!(typo.parse::<Invitation>(), Err(Refusal::InvitationDamaged));
        assert_eq!(line[..at].parse::<Invitation>(), Err(Refusal::InvitationDamaged));
    }
}

#[test]
fn secrets_are_cut_out_of_messages() {
    let depot = common::found("depot-1");
    let invitation = depot.invite("van-1", Role::Van, [7; 32]).unwrap();
    let key = larch_trust::RecoveryKey::new(depot.certificate.fleet(), [8; 32]);
    assert_eq!(
        larch_trust::without_secrets(&format!("cannot open {invitation}: no '{key}'")),
        "cannot open larch-invite-1:…: no 'larch-recovery-secret-1:…'"
    );
}
