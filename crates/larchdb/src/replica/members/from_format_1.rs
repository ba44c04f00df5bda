//! What a depot of Larch 0.1 must catch up on, when a later release first opens it.

use std::collections::BTreeSet;

use larch_trust::Role;

use super::invitations::lapse_unused;
use crate::replica::days;
use crate::tables::HOLD;
use crate::{Replica, Result};

impl Replica {
    /// In 0.1 a revocation covered one key, and not the name's invitations or its later keys. And 0.1 did not note where
    /// a depot was, so only its files' dates can tell a restored copy, which may lack revocations.
    pub(in crate::replica) fn upgrade_members(&self) -> Result<()> {
        if !self.duties().judges_members {
            return Ok(());
        }
        self.add_facts(|session, roster, batch| {
            let own = self.identity(session)?;
            let (disk, made_by) = (&self.environment().disk, own.certificate.issued() + days(1));
            if [self.dir(), &self.dir().join("segments")].iter().any(|dir| disk.may_be_a_copy(dir, made_by)) {
                HOLD.set(batch, &(), &());
                return self.distrust_restored_state(session, batch).map(|()| Vec::new());
            }
            let names = BTreeSet::from_iter(roster.in_force().map(|it| it.who().name()));
            lapse_unused(session, batch, |name| names.contains(name))?;
            let by_this_depot = roster.in_force().filter(|it| it.by().key() == own.certificate.key());
            let vans = by_this_depot.map(|it| it.who()).filter(|it| it.role() == Role::Van);
            vans.map(|van| Ok(own.revoke(van, roster, (self.environment().random)())?)).collect()
        })
        .map(drop)
    }
}

#[test]
fn an_old_revocation_comes_to_cover_its_name() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let own = depot.identity(&depot.session().unwrap()).unwrap();
    let [stolen, newer, joiner] =
        [1, 2, 3].map(|seed| larch_trust::SecretKey::from_seed([seed; 32]).public());
    let [stolen, newer] = [stolen, newer].map(|key| own.issue("van", Role::Van, key, depot.now()).unwrap());
    let roster = || depot.roster(&depot.session().unwrap()).unwrap();
    // An heir's revocation covers one key, as all of 0.1's did.
    let larch_trust::Fact::Revoked(cause) = own.revoke(&stolen, &roster(), [0; 32]).unwrap() else {
        panic!()
    };
    depot.add_facts(|_, roster, _| Ok(vec![own.revoke_heir(&stolen, &cause, roster)?])).unwrap();
    let invitation = depot.invite("van", Role::Van).unwrap();
    assert!(roster().vet(&newer).is_ok());

    depot.upgrade_members().unwrap();
    assert!(roster().vet(&newer).is_err() && depot.redeem(&invitation.secret, joiner, None).is_err());
}

#[test]
fn an_upgrade_that_had_no_room_is_still_due_after_a_write() {
    use crate::tables::LIFE;
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let mut batch = larch_store::Batch::default();
    LIFE.remove(&mut batch, &());
    depot.session().unwrap().commit(batch).unwrap();
    let is_done = || LIFE.has(&depot.session().unwrap(), &()).unwrap();
    depot.notice_copy().unwrap();
    assert!(!is_done());
    depot.note_place_after_upgrade().unwrap();
    assert!(is_done());
}
