//! Seeded histories of thefts and of all that changes who is in, with each replica hearing of them at its own time.
//!
//! Once the manual's steps are done and the replicas have met, no stolen key is in, and every honest member is.
//! On the way, a depot that has heard of a theft refuses the thief, also straight after a restore or a ruling.
//! `SEEDS=1000..2000` plays others.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use itertools::Itertools;
use larchdb::bundle::Scope;
use larchdb::sync::CloneOptions;
use larchdb::{Environment, ErrorKind, Invitation, RecoveryKey, Replica, Role};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use support::members::roll_back;
use support::*;

const STEPS: usize = 36;
/// The depot that is never stolen, retired or restored, at which the operator ends.
const SAFE: usize = 1;
const YEAR: u64 = 370 * 24 * 60 * 60;

struct Machine {
    replica: Replica,
    /// Stolen or retired. Either way a thief may come to use it.
    is_lost: bool,
    /// Lost with its disk, so that it tells nobody what it knew. The operator retires it only in the end.
    is_destroyed: bool,
    was_restored: bool,
    /// The records of revocations beside the directories that it was in before.
    old_records: Vec<PathBuf>,
    /// While it has to wait for the operator after a restore: the lost machines that it had heard of before.
    held: Option<BTreeSet<usize>>,
    /// The lost machines whose revocation has reached it.
    has_heard: BTreeSet<usize>,
    /// An unused invitation for a new key, and its depot.
    invited: Option<(usize, Invitation)>,
    backup: Option<Backup>,
}

struct Backup {
    dir: PathBuf,
    has_heard: BTreeSet<usize>,
    is_held: bool,
    old_records: Vec<Option<Vec<u8>>>,
}

impl Machine {
    fn read_old_records(&self) -> Vec<Option<Vec<u8>>> {
        self.old_records.iter().map(|path| std::fs::read(path).ok()).collect()
    }
}

struct World {
    machines: Vec<Machine>,
    /// Keys that the operator knows that he has to look for, since only a thief or a lost depot vouches for them.
    strangers: BTreeSet<String>,
    recovery: RecoveryKey,
    /// Seconds that the clocks are ahead.
    skipped: Arc<AtomicU64>,
    random: ChaCha8Rng,
    told: Vec<String>,
    dir: tempfile::TempDir,
}

fn key_of(replica: &Replica) -> String {
    replica.key().to_string()
}

/// `None` if it was refused.
fn allowed<T>(outcome: larchdb::Result<T>) -> Option<T> {
    let is_refusal = |kind| matches!(kind, ErrorKind::Refused | ErrorKind::Invalid | ErrorKind::NotFound);
    outcome
        .inspect_err(|error| assert!(is_refusal(error.kind()) || error.kind() == ErrorKind::Peer, "{error}"))
        .ok()
}

impl World {
    fn new(seed: u64) -> World {
        let dir = tempfile::tempdir().unwrap();
        let key_file = dir.path().join("key");
        let founder = Replica::init_with_recovery_key(dir.path().join("m0"), "m0", &key_file).unwrap();
        let mut world = World {
            machines: Vec::new(),
            strangers: BTreeSet::new(),
            recovery: std::fs::read_to_string(key_file).unwrap().parse().unwrap(),
            skipped: Arc::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            told: Vec::new(),
            dir,
        };
        world.add(founder, false, BTreeSet::new());
        for role in [Role::Depot, Role::Depot, Role::Van, Role::Van] {
            world.join(0, role, None, None).unwrap();
        }
        (1..3).for_each(|depot| _ = world.meet(depot, 0));
        world
    }

    fn open(&self, dir: &std::path::Path) -> Replica {
        let (skipped, usual) = (self.skipped.clone(), Environment::default());
        let now = usual.clock.clone();
        let clock = Arc::new(move || now() + skipped.load(Relaxed));
        Replica::open_in(Environment { clock, ..usual }, dir).unwrap()
    }

    fn add(&mut self, replica: Replica, is_lost: bool, has_heard: BTreeSet<usize>) {
        let dir = replica.dir().to_owned();
        drop(replica);
        self.machines.push(Machine {
            replica: self.open(&dir),
            is_lost,
            is_destroyed: false,
            was_restored: false,
            old_records: Vec::new(),
            held: None,
            has_heard,
            invited: None,
            backup: None,
        });
    }

    fn any(&mut self, fits: impl Fn(usize, &Machine) -> bool) -> Option<usize> {
        let left =
            self.machines.iter().enumerate().filter(|(index, it)| !it.is_destroyed && fits(*index, it));
        left.map(|(index, _)| index).choose(&mut self.random)
    }

    fn honest(&self) -> Vec<usize> {
        self.machines.iter().positions(|it| !it.is_lost).collect()
    }

    fn honest_depot(&mut self) -> Option<usize> {
        self.any(|_, it| !it.is_lost && it.replica.role() == Role::Depot)
    }

    fn meet(&mut self, caller: usize, called: usize) -> Option<()> {
        let served = serve(&self.machines[called].replica, &[]);
        let outcome = self.machines[caller].replica.sync(&served.address);
        let is_held = [caller, called].iter().any(|&it| self.machines[it].held.is_some());
        let is_held_off = outcome.as_ref().is_err_and(|it| it.to_string().contains("members --confirm"));
        assert!(is_held || !is_held_off, "{caller} and {called} wait for no cause: {:#?}", self.told);
        allowed(outcome)?;
        assert!(!is_held, "{caller} and {called} met before the members were confirmed: {:#?}", self.told);
        for (host, guest) in [(caller, called), (called, caller)] {
            assert!(!self.must_refuse(host, guest), "{host} had heard, and let {guest} in: {:#?}", self.told);
        }
        let heard = &self.machines[caller].has_heard | &self.machines[called].has_heard;
        [caller, called].into_iter().for_each(|index| self.machines[index].has_heard = heard.clone());
        Some(())
    }

    fn must_refuse(&self, host: usize, guest: usize) -> bool {
        let Machine { replica, is_lost, has_heard, .. } = &self.machines[host];
        let is_stranger = self.strangers.contains(&key_of(&self.machines[guest].replica));
        !is_lost && replica.role() == Role::Depot && has_heard.contains(&guest) && !is_stranger
    }

    /// The thieves whose keys the depot lists as revoked.
    fn thieves_out_at(&self, depot: usize) -> Vec<usize> {
        let members = self.machines[depot].replica.members().unwrap();
        let is_out =
            |it: &Machine| members.iter().any(|member| member.revoked && member.key == key_of(&it.replica));
        self.machines.iter().positions(|it| it.is_lost && !it.is_destroyed && is_out(it)).collect()
    }

    fn join(&mut self, depot: usize, role: Role, name: Option<String>, seed: Option<PathBuf>) -> Option<()> {
        let Machine { replica: inviter, is_lost, has_heard, .. } = &self.machines[depot];
        let place = format!("m{}", self.machines.len());
        let invitation = allowed(inviter.invite(name.as_ref().unwrap_or(&place), role))?;
        let dir = self.dir.path().join(format!("{place}-{}", self.told.len()));
        let options = CloneOptions { seed, observer: None };
        let new = allowed(Replica::clone_from(&serve(inviter, &[]).address, dir, &invitation, options))?;
        assert_eq!(text(&main_of(&new), "forged"), None, "a seed was believed: {:#?}", self.told);
        self.strangers.extend(is_lost.then(|| key_of(&new)));
        self.add(new, *is_lost, has_heard.clone());
        Some(())
    }

    fn invite(&mut self, member: usize, depot: usize) -> Option<()> {
        let (inviter, own) = (&self.machines[depot].replica, &self.machines[member].replica);
        let invitation = allowed(inviter.invite_keeping_old_key(own.name(), own.role()))?;
        self.machines[member].invited = Some((depot, invitation));
        Some(())
    }

    /// By the member's invitation, or else on a depot's own authority.
    fn rekey(&mut self, member: usize) -> Option<()> {
        let (replica, invited) =
            (self.machines[member].replica.clone(), self.machines[member].invited.take());
        let issuer = invited.as_ref().map_or(member, |(depot, _)| *depot);
        let is_void = self.must_refuse(issuer, member);
        if self.machines[issuer].is_destroyed {
            return None;
        }
        let outcome = match invited {
            Some((depot, it)) => replica.rekey_from(&serve(&self.machines[depot].replica, &[]).address, &it),
            None => replica.rekey(),
        };
        let (old, dir, is_done) = (key_of(&replica), replica.dir().to_owned(), allowed(outcome).is_some());
        // One that is refused half way may have changed the key all the same.
        self.machines[member].replica = self.open(&dir);
        let new = key_of(&self.machines[member].replica);
        if new != old {
            assert!(!is_void, "an invitation outlived the revocation of {member}: {:#?}", self.told);
            self.machines[member].backup = None;
            self.strangers
                .extend((self.machines[member].is_lost && self.machines[issuer].is_lost).then_some(new));
        }
        is_done.then_some(())
    }

    fn revoke(&mut self, depot: usize, member: usize) -> Option<()> {
        allowed(self.machines[depot].replica.revoke(self.machines[member].replica.name()))?;
        // For a name that the depot does not know, that only cancels invitations.
        self.knows(depot, member).then(|| _ = self.machines[depot].has_heard.insert(member))
    }

    fn knows(&self, depot: usize, member: usize) -> bool {
        let name = self.machines[member].replica.name();
        self.machines[depot].replica.members().unwrap().iter().any(|it| it.name == name)
    }

    /// Rules for the honest members that the depot lists as out.
    fn rule(&mut self, depot: usize) -> Option<()> {
        let keys = self.honest().into_iter().map(|index| key_of(&self.machines[index].replica)).collect_vec();
        let members = self.machines[depot].replica.members().unwrap();
        let wronged = members.iter().filter(|it| it.revoked && keys.contains(&it.key)).map(|it| &it.key[..]);
        let heard =
            self.thieves_out_at(depot).into_iter().filter(|&it| self.must_refuse(depot, it)).collect_vec();
        allowed(self.machines[depot].replica.recover(&self.recovery, &wronged.collect_vec()))?;
        let still_out = self.thieves_out_at(depot);
        let let_in = heard.iter().find(|thief| !still_out.contains(thief));
        assert_eq!(let_in, None, "a ruling at {depot} let a thief in: {:#?}", self.told);
        Some(())
    }

    fn step(&mut self) -> Option<String> {
        let (anyone, honest) = (self.any(|_, _| true)?, self.any(|_, it| !it.is_lost)?);
        let (depot, thief) = (self.honest_depot()?, self.any(|_, it| it.is_lost));
        if self.machines[depot].held.is_some() && self.told.len().is_multiple_of(2) {
            self.confirm(depot);
            return Some(format!("{depot} is confirmed"));
        }
        let role = *[Role::Van, Role::Van, Role::Depot].choose(&mut self.random)?;
        let (what, outcome) = match self.random.random_range(0..26) {
            0..7 => {
                let other = self.any(|index, _| index != anyone)?;
                (format!("{anyone} syncs with {other}"), self.meet(anyone, other))
            }
            7 => (format!("{depot} admits a {role}"), self.join(depot, role, None, None)),
            8 | 9 if honest != depot => (format!("{depot} invites {honest}"), self.invite(honest, depot)),
            10 | 11 => (format!("{anyone} takes a new key"), self.rekey(anyone)),
            12 | 13 if honest != depot && honest != SAFE => {
                self.machines[honest].is_lost = true;
                (format!("{honest} is lost, and {depot} revokes it"), self.revoke(depot, honest))
            }
            14 => {
                let (thief, victim) = (thief?, key_of(&self.machines[honest].replica));
                (format!("{thief} revokes {honest}"), allowed(self.machines[thief].replica.revoke(&victim)))
            }
            15 => (format!("{} admits a {role}", thief?), self.join(thief?, role, None, None)),
            16 => (format!("{depot} rules"), self.rule(depot)),
            17 | 20 if depot != SAFE => return self.back_up_or_restore(depot),
            18 if self.skipped.load(Relaxed) < 2 * YEAR => {
                ("a year passes".into(), Some(_ = self.skipped.fetch_add(YEAR, Relaxed)))
            }
            19 => {
                let lost = thief.filter(|lost| self.machines[depot].has_heard.contains(lost))?;
                let (name, role) =
                    (self.machines[lost].replica.name().into(), self.machines[lost].replica.role());
                let is_taken = self.honest().iter().any(|&it| self.machines[it].replica.name() == name);
                (
                    format!("{depot} replaces {lost}"),
                    (!is_taken).then(|| self.join(depot, role, Some(name), None))?,
                )
            }
            21 | 22 => (format!("{} calls {depot}", thief?), self.meet(thief?, depot)),
            23 | 24 if honest != depot => {
                let outcome = self.invite(honest, depot).and_then(|()| self.rekey(honest));
                let is_destroyed = depot != SAFE && self.random.random_ratio(1, 3);
                (self.machines[depot].is_lost, self.machines[depot].is_destroyed) =
                    (is_destroyed, is_destroyed);
                let fate = if is_destroyed { ", which is then destroyed" } else { "" };
                (format!("{honest} takes a new key at {depot}{fate}"), outcome)
            }
            25 if depot != SAFE => {
                (format!("{depot} admits a van and is rolled back"), self.roll_back(depot))
            }
            _ => return None,
        };
        Some(if outcome.is_some() { what } else { format!("{what}: refused") })
    }

    fn back_up_or_restore(&mut self, depot: usize) -> Option<String> {
        if let Some(backup) = self.machines[depot].backup.take() {
            return Some(self.restore(depot, backup));
        }
        let (machine, made) =
            (&mut self.machines[depot], self.dir.path().join(format!("b{}", self.told.len())));
        machine.replica.back_up(&made).unwrap();
        let dir = if self.random.random() { made.with_extension("carried-off") } else { made.clone() };
        std::fs::rename(made, &dir).unwrap();
        let told = format!("{depot} is backed up in {:?}", dir.file_name()?);
        machine.backup = Some(Backup {
            dir,
            has_heard: machine.has_heard.clone(),
            is_held: machine.held.is_some(),
            old_records: machine.read_old_records(),
        });
        Some(told)
    }

    /// The thieves that it had shut out are the first to call.
    fn restore(&mut self, depot: usize, backup: Backup) -> String {
        let (old, is_new_disk) = (self.machines[depot].replica.clone(), self.random.random::<bool>());
        let thieves =
            self.thieves_out_at(depot).into_iter().filter(|&it| self.must_refuse(depot, it)).collect_vec();
        let machine = &mut self.machines[depot];
        let had_heard = &machine.has_heard | &machine.held.take().unwrap_or_default();
        // Nothing shows which copy has marked an old record as out of date.
        let is_marked = backup.old_records != machine.read_old_records();
        machine.held = (is_new_disk || backup.is_held || is_marked).then_some(had_heard);
        let record = PathBuf::from(format!("{}-{:.8}.revocations", old.dir().display(), old.fleet()));
        machine.old_records.push(record.clone());
        if is_new_disk {
            std::fs::remove_file(record).ok();
            machine.has_heard = backup.has_heard;
        }
        (self.machines[depot].replica, self.machines[depot].was_restored) = (self.open(&backup.dir), true);
        drop(serve(&self.machines[depot].replica, &[]));
        let told = format!("{depot} is restored on {} disk", if is_new_disk { "a new" } else { "its" });
        for thief in thieves {
            assert!(self.meet(thief, depot).is_none(), "{told}, and lets {thief} in: {:#?}", self.told);
        }
        told
    }

    /// The manual's steps for a depot that was restored on a new disk. A name that has been given again is left alone.
    fn confirm(&mut self, depot: usize) {
        let Some(had_heard) = self.machines[depot].held.take() else { return };
        for lost in &had_heard - &self.machines[depot].has_heard {
            let name = self.machines[lost].replica.name();
            if self.honest().iter().all(|&it| self.machines[it].replica.name() != name) {
                self.revoke(depot, lost);
            }
        }
        self.machines[depot].replica.confirm_members().unwrap();
    }

    /// Its files go back to before an invitation was cancelled and a van admitted, and that van calls.
    fn roll_back(&mut self, depot: usize) -> Option<()> {
        let (replica, name) = (self.machines[depot].replica.clone(), format!("leaked-{}", self.told.len()));
        let (leaked, dir) = (replica.invite(&name, Role::Van).unwrap(), replica.dir().to_owned());
        let snapshot = self.dir.path().join(format!("snapshot-{}", self.told.len()));
        copy_dir(&dir, &snapshot);
        self.skipped.fetch_add(60, Relaxed);
        replica.revoke(&name).unwrap();
        self.join(depot, Role::Van, None, None)?;
        self.machines[depot].replica = self.machines[SAFE].replica.clone();
        drop(replica);
        roll_back(&dir, &snapshot);
        (self.machines[depot].replica, self.machines[depot].was_restored) = (self.open(&dir), true);
        self.meet(self.machines.len() - 1, depot)?;
        let (served, place) = (serve(&self.machines[depot].replica, &[]), self.dir.path().join(name));
        let joined = allowed(Replica::clone_from(&served.address, place, &leaked, CloneOptions::default()));
        assert!(joined.is_none(), "{depot} was rolled back, and honours a dead invitation: {:#?}", self.told);
        Some(())
    }

    /// One round of the manual's steps. Returns whether every honest member was in, and nothing was left to do.
    fn follow_the_manual(&mut self, round: usize) -> bool {
        let safe = self.machines[SAFE].replica.clone();
        let (before, others) = (safe.members().unwrap(), self.honest().into_iter().filter(|&it| it != SAFE));
        let refused = others.filter(|&member| self.meet(member, SAFE).is_none()).collect_vec();
        // A revocation is repeated only if the word of it has been lost, or cannot get here.
        for lost in 0..self.machines.len() {
            let is_forgotten = self.machines[lost].is_lost && !self.machines[SAFE].has_heard.contains(&lost);
            if (refused.is_empty() || round > 2) && is_forgotten {
                self.revoke(SAFE, lost);
            }
        }
        for stranger in
            safe.members().unwrap().iter().filter(|it| !it.revoked && self.strangers.contains(&it.key))
        {
            safe.revoke(&stranger.key).unwrap();
        }
        self.rule(SAFE);
        for &member in &refused {
            if self.meet(member, SAFE).is_none() {
                // If it is another depot that refuses this one, the refusal says to get a new key from it.
                let is_refuser = round % 4 == 3 && self.machines[member].replica.role() == Role::Depot;
                let (refused, inviter) = if is_refuser { (SAFE, member) } else { (member, SAFE) };
                self.invite(refused, inviter).and_then(|()| self.rekey(refused));
            }
        }
        self.told.push(format!("the operator's round {round} began with {refused:?} refused"));
        refused.is_empty() && before == safe.members().unwrap()
    }

    fn end(&mut self) {
        self.honest().into_iter().for_each(|member| self.confirm(member));
        // A restored depot may have forgotten a stolen member's very name, and only a new key for it shuts that out.
        if self.machines.iter().positions(|it| it.is_lost).any(|lost| !self.knows(SAFE, lost)) {
            for depot in self.honest().into_iter().filter(|&it| self.machines[it].was_restored).collect_vec()
            {
                self.machines[depot].invited = None;
                self.rekey(depot);
            }
        }
        let mut calm_rounds = (0..12).map(|round| self.follow_the_manual(round)).tuple_windows();
        let has_settled = calm_rounds.any(|(first, second)| first && second);
        assert!(has_settled, "some honest member never got back in: {:#?}", self.told);
        let depots = self
            .honest()
            .into_iter()
            .filter(|&it| self.machines[it].replica.role() == Role::Depot)
            .collect_vec();
        for &depot in &depots {
            let Some(member) = self.any(|index, it| !it.is_lost && index != depot) else { continue };
            assert!(self.meet(member, depot).is_some(), "{member} is out at {depot}: {:#?}", self.told);
        }
        for thief in self.machines.iter().positions(|it| it.is_lost && !it.is_destroyed).collect_vec() {
            for &depot in &depots {
                assert!(self.meet(thief, depot).is_none(), "{thief} is in at {depot}: {:#?}", self.told);
            }
            self.rekey(thief);
            assert!(self.meet(thief, SAFE).is_none(), "{thief} is in with a new key: {:#?}", self.told);
            self.seed_from(thief);
        }
    }

    fn seed_from(&mut self, thief: usize) -> Option<()> {
        let (replica, seed) = (&self.machines[thief].replica, self.dir.path().join(format!("seed-{thief}")));
        home(replica).put("forged", "thief").unwrap();
        allowed(
            (replica.role() == Role::Depot)
                .then(|| replica.write_bundle(&Scope::Whole, std::fs::File::create(&seed).unwrap()))?,
        )?;
        self.join(SAFE, Role::Van, None, Some(seed))
    }
}

#[test]
fn after_the_manuals_steps_every_stolen_key_is_out_and_every_honest_member_in() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split("..").map(|it| it.parse::<u64>().unwrap()).collect_tuple().unwrap();
    let play = |seed| {
        let mut world = World::new(seed);
        world.told.push(format!("seed {seed}"));
        while world.told.len() < STEPS {
            let told = world.step();
            world.told.extend(told);
        }
        world.end();
    };
    let failed = (first..end).filter(|&seed| std::panic::catch_unwind(|| play(seed)).is_err()).collect_vec();
    assert_eq!(failed, [0; 0]);
}
