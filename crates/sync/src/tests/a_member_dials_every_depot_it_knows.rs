//! Nothing that a member meets at one address makes it forget the other depots.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;

use larch_core::replica::KnownDepots;
use tracing_mutex::parkinglot::Mutex;

use super::support::*;
use crate::{Edit, Replica, Role};

/// An address that leads to one server after another, as a host name does.
struct Name {
    address: String,
    target: Arc<Mutex<Option<String>>>,
}

impl Name {
    fn of(served: &Served) -> Name {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let name = Name { address: listener.local_addr().unwrap().to_string(), target: Arc::default() };
        name.lead_to(Some(served));
        let target = name.target.clone();
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Some(Ok(far)) = target.lock().clone().map(TcpStream::connect) else { continue };
                for (from, to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                    std::thread::spawn(move || {
                        std::io::copy(&mut &from, &mut &to).ok();
                        to.shutdown(Shutdown::Both).ok();
                    });
                }
            }
        });
        name
    }

    fn lead_to(&self, served: Option<&Served>) {
        *self.target.lock() = served.map(|it| it.address.clone());
    }
}

/// A depot that is served behind the address which it tells its members.
struct Depot {
    replica: Replica,
    served: Option<Served>,
    public: Name,
}

impl Depot {
    fn new(replica: Replica, served: Served) -> Depot {
        let public = Name::of(&served);
        replica.set_public_address(Some(&public.address)).unwrap();
        Depot { replica, served: Some(served), public }
    }

    /// Another address of it, such as an operator would give.
    fn name(&self) -> Name {
        Name::of(self.served.as_ref().unwrap())
    }

    fn stop(&mut self, names: &[&Name]) {
        names.iter().chain([&&self.public]).for_each(|name| name.lead_to(None));
        self.served = None;
    }

    fn restart_with_a_new_key(&mut self, names: &[&Name]) {
        self.stop(names);
        self.replica = self.replica.rekey().unwrap();
        self.served = Some(serve(&self.replica, &[]));
        names.iter().chain([&&self.public]).for_each(|name| name.lead_to(self.served.as_ref()));
    }
}

/// Two depots, and a van that was cloned from the first by that name.
fn fleet() -> ([Depot; 2], Name, Replica, tempfile::TempDir) {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let first = Depot::new(fleet.depot, fleet.served);
    let second = Depot::new(second.clone(), serve(&second, &[&first.public.address]));
    let (name, invitation) = (first.name(), first.replica.invite("van-1", Role::Van).unwrap());
    let van =
        Replica::clone_from(&name.address, fleet.dir.path().join("van"), &invitation, Default::default());
    let van = van.unwrap();
    learn(&van, &name, &[&first.public, &second.public]);
    ([first, second], name, van, fleet.dir)
}

fn knows(van: &Replica, addresses: &[&Name]) -> bool {
    let session = van.session().unwrap();
    let known = KnownDepots::read(&session).unwrap();
    addresses.iter().all(|it| known.at(&it.address).is_some())
}

fn learn(van: &Replica, from: &Name, addresses: &[&Name]) {
    eventually("the van knew the addresses", || knows(van, addresses) || van.sync(&from.address).is_err());
}

#[track_caller]
fn assert_delivers(van: &Replica, peer: &Name, depot: &Depot) {
    let _served = serve(van, &[&peer.address]);
    let value = text(&home(van).snapshot().unwrap(), "work").unwrap_or_default() + "more";
    commit_edit(&home(van), Edit::put("work", value.clone()));
    eventually("the depot had the work", || text(&main_of(&depot.replica), "work").as_ref() == Some(&value));
}

#[test]
fn a_van_that_was_cloned_by_name_fails_over_at_its_first_serve() {
    let ([mut first, second], name, _, dir) = fleet();
    let invitation = first.replica.invite("van-2", Role::Van).unwrap();
    let van = Replica::clone_from(&name.address, dir.path().join("van-2"), &invitation, Default::default());
    first.stop(&[&name]);
    assert_delivers(&van.unwrap(), &name, &second);
}

#[test]
fn a_sync_by_another_address_ends_no_failover() {
    let ([mut first, second], name, van, _dir) = fleet();
    let yard = first.name();
    [&name, &yard].iter().for_each(|it| _ = van.sync(&it.address).unwrap());
    first.stop(&[&name, &yard]);
    assert_delivers(&van, &name, &second);
}

#[test]
fn a_new_key_of_the_vans_own_depot_ends_no_failover() {
    let ([mut first, second], name, van, _dir) = fleet();
    first.restart_with_a_new_key(&[&name]);
    assert_delivers(&van, &name, &first);
    first.stop(&[&name]);
    assert_delivers(&van, &name, &second);
}

#[test]
fn a_learned_depot_with_a_new_key_is_greeted() {
    let ([mut first, mut second], name, van, _dir) = fleet();
    assert_delivers(&van, &name, &second);
    first.stop(&[&name]);
    second.restart_with_a_new_key(&[]);
    assert_delivers(&van, &name, &second);
}

#[test]
fn a_revoked_depot_that_answers_keeps_no_van_and_no_photo_from_the_others() {
    let ([first, second], name, van, _dir) = fleet();
    assert_delivers(&van, &name, &second);
    second.replica.revoke("depot-1").unwrap();
    let photo = home(&second.replica).attach("photo", &b"the front"[..]).unwrap().0;
    van.sync(&second.public.address).unwrap();
    van.attachments().open(&photo, None).unwrap();
    assert_delivers(&van, &name, &second);
    drop(first);
}

#[test]
fn a_photo_is_read_past_a_stranger_at_a_depots_address() {
    let ([first, second], name, van, _dir) = fleet();
    let photo = home(&second.replica).attach("photo", &b"the front"[..]).unwrap().0;
    let strangers = Fleet::with_keys(0);
    [&name, &first.public].iter().for_each(|it| it.lead_to(Some(&strangers.served)));
    van.attachments().open(&photo, None).unwrap();
}

#[test]
fn a_depot_that_has_moved_is_dialled_at_its_new_address() {
    let ([first, mut second], name, van, _dir) = fleet();
    assert_delivers(&van, &name, &second);
    let new = first.name();
    name.lead_to(None);
    first.replica.set_public_address(Some(&new.address)).unwrap();
    learn(&van, &second.public, &[&new]);
    second.stop(&[]);
    assert_delivers(&van, &name, &first);
}
