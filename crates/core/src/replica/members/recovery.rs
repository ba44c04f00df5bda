//! The fleet's recovery key: making it, trusting it, and settling a dispute with it.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf, absolute};

use larch_store::{Batch, Session};
use larch_trust::{Fact, PublicKey, RecoveryKey, Refusal, Roster};
use serde::{Deserialize, Serialize};

use super::keys_called;
use crate::tables::{FACTS, KEY_FILE, RECOVERY, plain_record};
use crate::{Environment, Error, Replica, Result};

plain_record!(Recovery);

/// Whose rulings this replica heeds. A new replica takes it from the depot that invited it.
#[derive(Clone, Serialize, Deserialize)]
pub enum Recovery {
    Trusted(PublicKey),
    /// Nobody's, until all depots name one key. These were out before that was possible, and have no say.
    Awaited {
        excused: BTreeSet<PublicKey>,
    },
}

impl Recovery {
    pub fn read(session: &Session, roster: &Roster) -> Result<Recovery> {
        Ok(RECOVERY
            .get(session, &())?
            .unwrap_or_else(|| Recovery::Awaited { excused: roster.revoked_depots() }))
    }
}

/// Who is in and who is out after [`Replica::recover`].
#[derive(Clone, Debug)]
pub struct Recovered {
    /// The depots in good standing.
    pub depots: Vec<String>,
    /// The members that were let back in.
    pub reinstated: Vec<String>,
    /// The members that stay out only on the word of a depot that is itself out, which may have been the
    /// thief's, and any that only an earlier recovery key had let in.
    pub still_revoked: Vec<String>,
}

impl Replica {
    pub fn init_with_recovery_key(
        dir: impl AsRef<Path>,
        name: &str,
        key_file: impl AsRef<Path>,
    ) -> Result<Replica> {
        let (dir, key_file) = (absolute(dir)?, absolute(key_file)?);
        require_outside(&dir, &key_file)?;
        with_new_file(&key_file, |file| {
            let replica = Replica::init_in(Environment::default(), &dir, name)?;
            replica.write_recovery_key(file, &key_file).map(|_| replica)
        })
    }

    /// Where the key may not be written beside `dir`, the fleet starts without one, as [`Replica::membership`] says.
    pub(in crate::replica) fn init_with_key_beside(dir: &Path, name: &str) -> Result<Replica> {
        let replica = Replica::init_in(Environment::default(), dir, name)?;
        replica.start_record();
        match replica.create_recovery_key(replica.key_file_beside()?, false) {
            Ok(_) | Err(Error::Invalid(_)) => replica.keep_key_twice(),
            Err(error) => return Err(error),
        }
        Ok(replica)
    }

    fn key_file_beside(&self) -> Result<PathBuf> {
        let mut path = self.dir().canonicalize()?.into_os_string();
        path.push(format!("-{:.8}.recovery-key", self.fleet()));
        Ok(path.into())
    }

    /// Comes before a member joins over the network. Whoever stole this machine would otherwise have that member too.
    #[doc(hidden)]
    pub fn require_recovery_key_moved(&self) -> Result<()> {
        if self.key_file_beside()?.try_exists()? { Err(Refusal::RecoveryKeyUnmoved.into()) } else { Ok(()) }
    }

    /// On a depot, makes a recovery key, writes its secret to the new file `key_file`, and
    /// [trusts](Replica::trust_recovery_key) it. Returns its public half. Keep the file on no server.
    /// It repeats the ruling of the key that it replaces, unless that had reinstated other members.
    pub fn create_recovery_key(&self, key_file: impl AsRef<Path>, replace: bool) -> Result<PublicKey> {
        self.require_depot()?;
        self.recall_revocations()?;
        self.require_no_other_key(None, replace)?;
        let key_file = absolute(key_file)?;
        require_outside(self.dir(), &key_file)?;
        with_new_file(&key_file, |file| self.write_recovery_key(file, &key_file))
    }

    fn write_recovery_key(&self, mut file: &File, path: &Path) -> Result<PublicKey> {
        let key = RecoveryKey::new(self.fleet(), (self.environment().random)());
        writeln!(file, "{key}")?;
        larch_store::sync_in_place(file, path)?;
        self.name_recovery_key(key.public(), Some(path))?;
        self.repeat_ruling(&key).map(|()| key.public())
    }

    /// A replica that trusts the `new` key takes no ruling of the old one. That key may have been stolen, so only the
    /// operator can say which members to reinstate again.
    fn repeat_ruling(&self, new: &RecoveryKey) -> Result<()> {
        if self.roster(&self.session()?)?.ruling().is_none() {
            return Ok(());
        }
        let repeat = |session: &Session, roster: &Roster, _: &mut Batch| {
            let own = self.identity(session)?.certificate;
            let (ruling, mut after) = (roster.rule(new, &own, &BTreeSet::new(), self.now())?, roster.clone());
            after.learn(ruling.clone())?;
            let is_same = roster.members().all(|it| it.revoked == after.is_revoked(&it.certificate.key()));
            Ok(Vec::from_iter((is_same && roster.standing(&own).is_ok()).then_some(ruling)))
        };
        self.add_facts(repeat).map(drop)
    }

    /// Makes this replica heed the rulings of `key`. Vans take the key by themselves once every depot has done
    /// this. A replica that trusts a key already changes it only here, and only if told to `replace` it.
    pub fn trust_recovery_key(&self, key: PublicKey, replace: bool) -> Result<()> {
        self.recall_revocations()?;
        self.require_no_other_key(Some(key), replace)?;
        self.name_recovery_key(key, None)
    }

    pub(super) fn name_recovery_key(&self, key: PublicKey, key_file: Option<&Path>) -> Result<()> {
        self.add_facts(|session, _, batch| {
            RECOVERY.set(batch, &(), &Recovery::Trusted(key));
            // A path that is not UTF-8 has no encoding in a record.
            if let Some(path) = key_file.filter(|path| path.to_str().is_some()) {
                KEY_FILE.set(batch, &(), &path.into());
            }
            Ok(Vec::from_iter(self.identity(session)?.endorse(key).ok()))
        })
        .map(drop)
    }

    fn require_no_other_key(&self, new: Option<PublicKey>, replace: bool) -> Result<()> {
        match self.roster(&self.session()?)?.recovery_key() {
            Some(old) if Some(old) != new && !replace => Err(Error::Invalid(format!(
                "this replica trusts the recovery key {old}; if that is lost or stolen, use --replace, here and on \
                 every other replica"
            ))),
            _ => Ok(()),
        }
    }

    /// On a depot, settles who is in the fleet, in favour of this depot and of the members to `reinstate`, by name
    /// or key. Revocations of those are undone, and no key that is out can revoke them again. Every other becomes final.
    /// The word spreads with sync, even to replicas that have shut this depot out.
    pub fn recover(&self, key: &RecoveryKey, reinstate: &[&str]) -> Result<Recovered> {
        self.require_depot()?;
        self.recall_revocations()?;
        let (before, after) = self.add_facts(|session, roster, _| {
            let own = self.identity(session)?.certificate;
            let reinstated = reinstate.iter().map(|name| self.key_called(roster, name)).collect::<Result<_>>()?;
            let ruling = roster.rule(key, &own, &reinstated, self.now())?;
            self.require_no_lost_retirement(session, roster)?;
            let mut after = roster.clone();
            after.learn(ruling.clone())?;
            after.standing(&own)?;
            let is_out = roster.standing(&own).is_err();
            let mut accusers = roster.in_force().filter(|it| is_out && it.shuts_out(&own)).map(|it| roster.on_word_of(it));
            match accusers.find(|it| after.standing(it).is_ok() && !reinstated.contains(&own.key())) {
                Some(accuser) => Err(Error::Invalid(format!(
                    "{0} revoked this depot, and would stay in the fleet; if it is stolen, run `larch revoke {0}` \
                     first, and if that was a mistake, add `--reinstate {1}`",
                    accuser.name(),
                    own.key()
                ))),
                None => Ok(vec![ruling]),
            }
        })?;
        let reinstated = after.members().filter(|it| !it.revoked && before.is_revoked(&it.certificate.key()));
        let doubtful = after
            .in_force()
            .filter(|it| !it.is_retirement() && after.standing(after.on_word_of(it)).is_err());
        let doubtful = Vec::from_iter(doubtful);
        let still_revoked = after.members().filter(|it| it.revoked).map(|it| it.certificate).filter(|it| {
            !before.is_revoked(&it.key()) || doubtful.iter().any(|revocation| revocation.shuts_out(it))
        });
        Ok(Recovered {
            depots: sorted_names(after.depots()),
            reinstated: sorted_names(reinstated.map(|it| it.certificate)),
            still_revoked: sorted_names(still_revoked),
        })
    }

    /// A name's earlier keys may be in a thief's hands, so none is let back in by a guess.
    fn key_called(&self, roster: &Roster, name_or_key: &str) -> Result<PublicKey> {
        match Vec::from_iter(keys_called(roster, name_or_key))[..] {
            [key] => Ok(key),
            [] => Err(Error::NotFound { kind: "member", name: name_or_key.into() }),
            _ => Err(Error::Invalid(format!(
                "{name_or_key} has had several keys; give one that `larch members` lists"
            ))),
        }
    }

    #[doc(hidden)]
    pub fn recovery(&self) -> Result<Recovery> {
        let session = self.session()?;
        Recovery::read(&session, &*self.roster(&session)?)
    }
}

/// Keeps what the inviting depot said, in the batch that keeps the new replica's certificate. The ruling among its
/// `facts` counts whichever key made it, since one stands until the key that replaced its own makes another.
pub fn inherit_recovery(batch: &mut Batch, recovery: &Recovery, facts: &[Fact]) {
    RECOVERY.set(batch, &(), recovery);
    if let Some(ruling) = facts.iter().rfind(|fact| matches!(fact, Fact::Ruled(_))) {
        FACTS.set(batch, &0, ruling);
    }
}

fn sorted_names<'a>(members: impl Iterator<Item = &'a larch_trust::Certificate>) -> Vec<String> {
    Vec::from_iter(members.map(|it| it.name().to_owned()).collect::<BTreeSet<_>>())
}

fn require_outside(dir: &Path, key_file: &Path) -> Result<()> {
    let real = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.into());
    if key_file.parent().is_some_and(|folder| real(folder).starts_with(real(dir))) {
        return Err(Error::Invalid(
            "a recovery key inside the replica would be stolen with it; put it elsewhere".into(),
        ));
    }
    Ok(())
}

/// Makes a private file that must not exist yet, and removes it again if `fill` fails before writing to it.
fn with_new_file<T>(path: &Path, fill: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    let file = larch_os::permissions::create_private(path);
    let file = file.map_err(|error| Error::Invalid(format!("cannot create {}: {error}", path.display())))?;
    let filled = fill(&file);
    if filled.is_err() && file.metadata()?.len() == 0 {
        std::fs::remove_file(path)?;
    }
    filled
}
