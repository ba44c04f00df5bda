//! A lone depot and a van, switched off, on disks in memory.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Access, Disk, MemoryDisk};
use larchdb::bundle::Scope;
use larchdb::files::{ExportOptions, Format, Imported, ReadOptions};
use larchdb::sync::{CloneOptions, clone_over};
use larchdb::{Edit, Environment, KeyRange, Replica, Role};

use crate::spots::spots;
use crate::support::{frozen, home, key, noise, serve};

pub const DIR: &str = "/replica";

#[derive(Clone, Copy, PartialEq)]
pub enum Victim {
    Depot,
    Van,
}

#[derive(Default)]
pub struct Fleet {
    pub depot: MemoryDisk,
    pub van: MemoryDisk,
    /// For the depot and the van: an edited export that has been imported, and whose edit was then changed back.
    pub files: Vec<Vec<u8>>,
    pub commits_before_the_long_log: usize,
    is_of_format_1: bool,
}

/// The time is that of the stored fleet, which its certificates need.
pub fn on(disk: &MemoryDisk) -> Environment {
    Environment {
        disk: Arc::new(disk.clone()),
        clock: frozen::environment("").clock,
        ..Environment::default()
    }
}

fn open(disk: &MemoryDisk) -> Replica {
    Replica::open_in(on(disk), Path::new(DIR)).unwrap()
}

fn record(value: impl std::fmt::Display) -> String {
    format!(r#"{{"use":"{value}"}}"#)
}

pub fn import(replica: &Replica, file: &[u8]) -> larchdb::Result<Imported> {
    let file = larchdb::files::read(file, &ReadOptions::default(), &std::env::temp_dir()).unwrap();
    replica.branch("survey")?.import_file(file, false, || Ok(()))
}

/// Branches, tags and files that only this replica has. It returns the file.
fn work_locally(replica: &Replica) -> Vec<u8> {
    replica.create_branch("dropped", "main").unwrap().put("never sent", "anywhere").unwrap();
    replica.delete_branch("dropped").unwrap();
    let survey = replica.create_branch("survey", "main").unwrap();
    survey.put(key(200), record("orchard")).unwrap();
    let (range, mut file) = (KeyRange::prefix(key(200).as_bytes()), Vec::new());
    replica
        .export("survey", &ExportOptions { format: Format::JsonLines, range, name: None }, &mut file, |_| ())
        .unwrap();
    let file = String::from_utf8(file).unwrap().replace("orchard", "vineyard").into_bytes();
    assert_eq!(import(replica, &file).unwrap().counts.changed, 1);
    survey.put(key(200), record("orchard")).unwrap();
    replica.tag("surveyed", "survey").unwrap();
    for note in ["first", "second", "third"] {
        survey.put("note", note).unwrap();
    }
    file
}

impl Fleet {
    pub fn rich() -> Fleet {
        let (mut fleet, other_disk) = (Fleet::default(), MemoryDisk::new());
        let depot = Replica::init_in(on(&fleet.depot), Path::new(DIR), "depot-1").unwrap();
        let text = |n| record(larchdb::Hash::of(&noise(n, 8)));
        home(&depot).save((0..300).map(|n| Edit::put(key(n), text(n)))).unwrap();
        home(&depot).put("photo", noise(0, 12_000)).unwrap();
        let served = serve(&depot, &[]);
        let [van, other] = [(&fleet.van, "van-1"), (&other_disk, "van-2")].map(|(disk, name)| {
            let invitation = depot.invite(name, Role::Van).unwrap();
            let connect = async |key| Ok(larch_net::dial(&served.address, &key).await?);
            let cloning = clone_over(on(disk), Path::new(DIR), &invitation, CloneOptions::default(), connect);
            tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap()
        });
        // They arrive in another order than that of their heights, and in conflict.
        for (crew, commits) in [(&van, 2), (&other, 1)] {
            for number in 0..commits {
                home(crew).put(key(number), record(crew.name())).unwrap();
                home(crew).commit("").unwrap();
            }
        }
        for crew in [&van, &other, &van] {
            crew.sync(&served.address).unwrap();
        }
        drop(served);
        for replica in [&depot, &van] {
            fleet.files.push(work_locally(replica));
            // Enough records to be folded into the catalog's tree, and then to leave it small.
            let busy = replica.create_branch("busy", "main").unwrap();
            (0..300).for_each(|n| _ = busy.put("counter", n.to_string()).unwrap());
            replica.delete_branch("busy").unwrap();
            (0..300).for_each(|n| {
                replica.tag(&format!("tag-{n}"), "main").unwrap();
                replica.delete_tag(&format!("tag-{n}")).unwrap();
            });
            replica.gc().unwrap();
        }
        let mut bundle = Vec::new();
        home(&other).put(key(150), record("carried")).unwrap();
        other.write_bundle(&Scope::Commits, &mut bundle).unwrap();
        depot.apply_bundle(&bundle[..]).unwrap();
        depot.revoke("van-2").unwrap();
        home(&depot).put(key(100), record("office")).unwrap();

        let (crew, edits) = (home(&van), |from: usize| (from..300).step_by(80).map(key));
        crew.save(edits(5).map(|key| Edit::put(key, record("morning")))).unwrap();
        crew.put("mistake", "oops").unwrap();
        crew.commit("").unwrap();
        crew.undo().unwrap();
        crew.put("photo", [noise(0, 12_000), b"retouched".into()].concat()).unwrap();
        crew.commit("").unwrap();
        crew.save(edits(9).map(Edit::delete)).unwrap();
        fleet.copy()
    }

    pub fn of_format_1() -> Fleet {
        fn load(from: &Path, disk: &MemoryDisk, to: &Path) {
            if from.is_file() {
                let file = disk.open(to, Access::CreateNew).unwrap();
                return file.write_at(&std::fs::read(from).unwrap(), 0).unwrap();
            }
            disk.create_dir_all(to).unwrap();
            for name in from.read_dir().unwrap().map(|entry| entry.unwrap().file_name()) {
                load(&from.join(&name), disk, &to.join(&name));
            }
        }
        let fleet = Fleet { is_of_format_1: true, ..Fleet::default() };
        load(&frozen::fixture("depot-1"), &fleet.depot, Path::new(DIR));
        load(&frozen::fixture("van-1"), &fleet.van, Path::new(DIR));
        fleet
    }

    /// The manual's step after an upgrade from 0.1.
    pub fn confirm_members(&self, depot: &Replica) -> larchdb::Result<()> {
        if self.is_of_format_1 { depot.confirm_members().map(drop) } else { Ok(()) }
    }

    pub fn with_its_log_sealed(&self, victim: Victim) -> Fleet {
        let fleet = self.copy();
        open(fleet.disk(victim)).gc().unwrap();
        fleet.copy()
    }

    /// The same after more work, which is all in the victim's log. A later commit of the log repeats each tag and each
    /// branch, as its last save does, so that no one commit is the only sign of anything but itself.
    pub fn with_a_long_log(&self, victim: Victim) -> Fleet {
        let mut fleet = self.copy();
        let (depot, van) = (open(&fleet.depot), open(&fleet.van));
        self.confirm_members(&depot).unwrap();
        let replica = if victim == Victim::Depot { &depot } else { &van };
        replica.gc().unwrap();
        fleet.commits_before_the_long_log =
            spots(fleet.disk(victim)).iter().filter(|spot| spot.what == "commit").count();
        let later = replica.create_branch("later", "main").unwrap();
        for round in 0..3 {
            home(replica).put(format!("later/{round}"), "new").unwrap();
            home(replica).put("later/counter", round.to_string()).unwrap();
            later.put(format!("draft/{round}"), "local").unwrap();
            later.commit("").unwrap();
            match round {
                1 => drop(van.sync(&serve(&depot, &[]).address).unwrap()),
                _ if victim == Victim::Depot => drop(depot.integrate().unwrap()),
                _ => drop(home(&van).commit("").unwrap()),
            }
        }
        for name in ["later-1", "later-2"] {
            replica.tag(name, "later").unwrap();
        }
        for value in ["one", "two"] {
            later.put("draft/last", value).unwrap();
            home(replica).put("later/last", value).unwrap();
        }
        later.put("draft/last", "three").unwrap();
        home(replica).put("later/spare", "x").unwrap();
        later.put("draft/spare", "x").unwrap();
        home(replica).put("later/spare", "y").unwrap();
        fleet.copy()
    }

    pub fn disk(&self, victim: Victim) -> &MemoryDisk {
        if victim == Victim::Depot { &self.depot } else { &self.van }
    }

    pub fn copy(&self) -> Fleet {
        Fleet { depot: self.depot.copy(), van: self.van.copy(), files: self.files.clone(), ..*self }
    }
}
