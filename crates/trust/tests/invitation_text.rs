//! An invitation survives copying, and a damaged one is never mistaken for another.

mod common;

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
