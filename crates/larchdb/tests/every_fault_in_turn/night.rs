//! The manual's steps, the night, and all that a user can see afterwards.

use std::collections::BTreeMap;
use std::path::Path;

use itertools::Itertools;
use larchdb::{Bytes, Error, ErrorKind, Replica};

use crate::fleets::{DIR, Fleet, Victim, import, on};
use crate::support::{main_of, serve, states};

type States = BTreeMap<Bytes, Vec<Option<Bytes>>>;

/// Each by the replica's name and its own.
#[derive(Default)]
pub struct Outcome {
    versions: BTreeMap<String, States>,
    facts: BTreeMap<String, String>,
}

pub struct Manual<'a> {
    fleet: &'a Fleet,
    depot: Replica,
    van: Replica,
}

impl Manual<'_> {
    /// Opens both replicas, with `salvage` if one is damaged.
    pub fn on(fleet: &Fleet) -> Manual<'_> {
        let [depot, van] = [&fleet.depot, &fleet.van].map(|disk| {
            let open = || Replica::open_in(on(disk), Path::new(DIR));
            open().unwrap_or_else(|error| {
                assert_eq!(error.kind(), ErrorKind::Damaged, "{error}");
                Replica::salvage_in(on(disk), Path::new(DIR)).unwrap();
                open().unwrap()
            })
        });
        fleet.confirm_members(&depot).unwrap();
        Manual { fleet, depot, van }
    }

    /// `verify --repair-from`.
    pub fn mend(&self, victim: Victim) {
        let (replica, peer) =
            if victim == Victim::Depot { (&self.depot, &self.van) } else { (&self.van, &self.depot) };
        assert_eq!(replica.repair(&serve(peer, &[]).address).unwrap().damaged, []);
    }

    pub fn outcome(self) -> Outcome {
        let Manual { fleet, depot, van } = self;
        let served = serve(&depot, &[]);
        van.sync(&served.address).unwrap();
        assert!(van.sync(&served.address).unwrap().is_same_mainline);
        drop(served);
        let mut outcome = Outcome::default();
        for (number, replica) in [depot, van].iter().enumerate() {
            replica.gc().unwrap();
            let copy = replica.back_up("/last-backup").unwrap();
            replica.report_lost_edits().unwrap();
            assert_eq!(copy.tags().unwrap(), replica.tags().unwrap());
            outcome.look_at(replica, fleet.files.get(number));
        }
        outcome
    }
}

/// Runs each command that reads much of the victim, on a disk that may be failing. It says whether all succeeded.
pub fn every_step(fleet: &Fleet, victim: Victim) -> bool {
    let open = |disk| Replica::open_in(on(disk), Path::new(DIR));
    let (Ok(depot), Ok(van)) = (open(&fleet.depot), open(&fleet.van)) else {
        let salvaged = Replica::salvage_in(on(fleet.disk(victim)), Path::new(DIR));
        println!("{salvaged:?}");
        return false;
    };
    let (replica, peer) = if victim == Victim::Depot { (&depot, &van) } else { (&van, &depot) };
    let steps: [&dyn Fn() -> larchdb::Result<()>; 5] = [
        &|| fleet.confirm_members(&depot),
        &|| replica.repair(&serve(peer, &[]).address).map(drop),
        &|| {
            let mut bundle = Vec::new();
            van.write_bundle(&larchdb::bundle::Scope::Commits, &mut bundle)?;
            depot.apply_bundle(&bundle[..])?;
            depot.integrate()?;
            let request = Box::new(van.write_bundle(&larchdb::bundle::Scope::Commits, std::io::sink())?);
            bundle.clear();
            depot.write_bundle(&larchdb::bundle::Scope::Reply(request), &mut bundle)?;
            van.apply_bundle(&bundle[..]).map(drop)
        },
        &|| replica.gc().map(drop),
        &|| replica.back_up("/backup").map(drop),
    ];
    let errors = steps.iter().filter_map(|step| step().err()).inspect(|error| println!("{error}"));
    errors.count() == 0
}

impl Outcome {
    fn look_at(&mut self, replica: &Replica, file: Option<&Vec<u8>>) {
        let name = |what: &str| format!("{} {what}", replica.name());
        assert_eq!(replica.verify().unwrap().damaged, []);
        assert!(replica.status().unwrap().waiting.is_empty());
        for revision in [replica.branches().unwrap(), replica.tags().unwrap()].concat() {
            self.versions.insert(name(&revision), states(&replica.snapshot(&revision).unwrap()));
        }
        let revoked = replica.members().unwrap().into_iter().filter(|it| it.revoked).map(|it| it.name);
        self.facts.insert(name("revoked"), revoked.collect_vec().join(" "));
        // The oldest commits, which no fault comes before.
        let log = main_of(replica).log().unwrap().map(Result::unwrap).collect_vec();
        let mut oldest =
            log.iter().rev().take(3).map(|it| format!("{} {}", it.id.short(), it.taken.is_some()));
        self.facts.insert(name("log"), oldest.join(", "));
        if let Some(file) = file {
            let told = import(replica, file).map(|it| (it.counts, it.notes));
            self.facts.insert(name("import"), format!("{told:?}"));
        }
        let survey = replica.branch("survey").unwrap();
        let mut undone = (0..3).map(|_| match survey.undo() {
            Err(Error::Invalid(refusal)) => refusal,
            undone => undone.unwrap().root().to_string(),
        });
        self.facts.insert(name("undo"), undone.join(", "));
    }

    pub fn assert_is(&self, expected: &Outcome) {
        expected.facts.iter().for_each(|(name, fact)| assert_eq!(&self.facts[name], fact, "{name}"));
        assert!(self.versions.keys().eq(expected.versions.keys()), "{:?}", self.versions.keys());
        for (name, version) in &expected.versions {
            let found = &self.versions[name];
            let differing =
                version.keys().chain(found.keys()).filter(|key| version.get(*key) != found.get(*key));
            assert_eq!(differing.collect_vec(), [&b""[..]; 0], "{name}");
        }
    }

    /// Every value is there, if only as a side of a conflict. One commit of the log can have taken one tag with it.
    pub fn assert_has_the_saves_of(&self, expected: &Outcome) {
        let (kept, lost): (Vec<_>, Vec<_>) =
            expected.versions.iter().partition(|(name, _)| self.versions.contains_key(*name));
        assert!(
            lost.len() <= 1 && lost.iter().all(|(name, _)| name.contains(" later-")),
            "{:?}",
            self.versions.keys()
        );
        for (name, version) in kept {
            let found = &self.versions[name];
            let sides = |all: &States, key: &Bytes| all.get(key).cloned().unwrap_or(vec![None]);
            let is_missing =
                |key: &&Bytes| sides(version, key).iter().any(|side| !sides(found, key).contains(side));
            // The last save to each branch has no later sign.
            let missing =
                version.keys().chain(found.keys()).filter(is_missing).filter(|key| !key.ends_with(b"/spare"));
            assert_eq!(missing.collect_vec(), [&b""[..]; 0], "{name}");
        }
    }
}
