//! What a depot of Larch 0.1 must catch up on, when a later release first opens it.

use std::collections::BTreeSet;

use larch_store::{Batch, Session};
use larch_trust::{Certificate, Role, Roster};

use super::RosterCache;
use super::invitations::lapse_unused;
use crate::replica::days;
use crate::tables::{HOLD, IDENTITY};
use crate::{Replica, Result};

impl Replica {
    /// In 0.1 a revocation covered one key, and not the name's later keys. And 0.1 did not note where
    /// a depot was, so any may be a restored copy that lacks revocations: the operator must confirm its members.
    pub(in crate::replica) fn upgrade_members(&self) -> Result<()> {
        if !self.duties().judges_members {
            return Ok(());
        }
        self.add_facts(|session, roster, batch| {
            HOLD.set(batch, &(), &());
            let own = self.identity(session)?;
            let (disk, made_by) = (&self.environment().disk, own.certificate.issued() + days(1));
            if [self.dir(), &self.dir().join("segments")].iter().any(|dir| disk.may_be_a_copy(dir, made_by)) {
                return self.distrust_restored_state(session, batch).map(|()| Vec::new());
            }
            let by_this_depot = roster.in_force().filter(|it| it.by().key() == own.certificate.key());
            let vans = by_this_depot.map(|it| it.who()).filter(|it| it.role() == Role::Van);
            vans.map(|van| Ok(own.revoke(van, roster, (self.environment().random)())?)).collect()
        })
        .map(drop)
    }

    /// Repeats this depot's revocations of vans from 0.1, if another release upgraded it or it was then a copy. A restored
    /// depot waits until it has caught up, or it would shut out the replacements that it has forgotten.
    pub(super) fn repeat_old_revocations(&self) -> Result<()> {
        let session = self.session()?;
        let (own, roster) = (self.identity(&session)?, self.roster(&session)?);
        if revoked_only_by_key(&roster, &own.certificate).is_empty()
            || roster.vet(&own.certificate).is_err()
            || self.doubts_roster(&session)?
        {
            return Ok(());
        }
        self.add_facts(|_, roster, _| {
            let vans = revoked_only_by_key(roster, &own.certificate).into_iter();
            vans.map(|van| Ok(own.revoke(van, roster, (self.environment().random)())?)).collect()
        })
        .map(drop)
    }
}

/// A step of the upgrade. Larch 0.1 left a name's invitations good when another depot revoked it, and nothing says
/// whether one was made before that.
pub(in crate::replica) fn void_invitations(session: &Session, batch: &mut Batch) -> Result<()> {
    let Some(identity) = IDENTITY.get(session, &())? else { return Ok(()) };
    let roster = RosterCache::new(identity.certificate.fleet()).read(session)?;
    let of_0_1 = roster.in_force().filter(|it| it.covers_name() && !it.asks_for_vouchers());
    let names = BTreeSet::from_iter(of_0_1.map(|it| it.who().name()));
    lapse_unused(session, batch, |name| names.contains(name))
}

/// The vans that `depot` or an earlier key of its own has revoked, and under whose names any new key is let in.
fn revoked_only_by_key<'a>(roster: &'a Roster, depot: &Certificate) -> Vec<&'a Certificate> {
    let covered =
        BTreeSet::from_iter(roster.in_force().filter(|it| it.asks_for_vouchers()).map(|it| it.who().name()));
    let is_own = |by: &Certificate| {
        by.key() == depot.key() || by.name() == depot.name() && roster.is_merely_replaced(by.key())
    };
    let own = roster.in_force().filter(|it| it.covers_name() && is_own(it.by())).map(|it| it.who());
    own.filter(|it| {
        it.role() == Role::Van && !covered.contains(it.name()) && roster.is_firmly_revoked(it.key())
    })
    .collect()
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
fn so_it_does_on_a_depot_that_missed_that_upgrade() {
    let (dir, now) = (tempfile::tempdir().unwrap(), 1_800_000_000);
    let stored = concat!(env!("CARGO_MANIFEST_DIR"), "/../larchdb/tests/fixtures/replaced-van-under-0.1/d1");
    assert!(
        std::process::Command::new("cp").args(["-r", stored]).arg(dir.path()).status().unwrap().success()
    );
    let start_at = |time: u64| {
        let environment =
            crate::Environment { clock: std::sync::Arc::new(move || time), ..Default::default() };
        let depot = Replica::open_in(environment, &dir.path().join("d1")).unwrap();
        depot.recall_revocations().map(|()| depot).unwrap()
    };
    let own = start_at(now).0.identity.clone();
    let newer =
        own.issue("van", Role::Van, larch_trust::SecretKey::from_seed([1; 32]).public(), now).unwrap();
    let [roster, again] =
        [8, 9].map(|day| start_at(now + days(day))).map(|it| it.roster(&it.session().unwrap()).unwrap());
    assert!(roster.vet(&newer).is_err());
    assert!(roster.members().any(|it| it.certificate.name() == "van" && roster.vet(it.certificate).is_ok()));
    assert_eq!(roster.fact_count(), again.fact_count());
}

#[test]
fn an_upgrade_that_had_no_room_is_still_due_after_a_write() {
    use crate::tables::LIFE;
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let mut batch = larch_store::Batch::default();
    LIFE.forged().remove(&mut batch, &());
    depot.session().unwrap().commit(batch).unwrap();
    let is_done = || LIFE.has(&depot.session().unwrap(), &()).unwrap();
    depot.notice_copy().unwrap();
    assert!(!is_done());
    depot.note_place_after_upgrade().unwrap();
    assert!(is_done());
}
