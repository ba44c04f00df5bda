//! Commits: signed changes that name everything their author had seen.

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::digest;
use larch_records::streams::join;
use larch_records::{CommitId, names};
use larch_tree::{Hash, KeyRange, Nodes, Tree};
use larch_trust::{Certificate, FleetId, Identity, Refusal, Role, Signature};
use serde::{Deserialize, Serialize};

use super::{
    Change, Counts, Footing, Ledger, MainlineId, Mark, Purpose, Rules, Saves, Stored, Summary, Update,
};
use crate::{Error, Result};

/// The longest commit message, in bytes.
pub const MAX_MESSAGE: usize = 4096;
/// Counts the commits that it writes off too.
pub const MOST_PARENTS: usize = 4096;

/// The part of a commit that its id covers.
#[derive(Clone, Debug, PartialEq)]
pub struct Commit {
    pub height: u32,
    pub summary: Summary,
    /// The mainline that the author's branch rested on, and the root of that mainline's ledger.
    pub mainline: MainlineId,
    pub ledger: Hash,
    /// The newest commits that the branch held beyond that mainline.
    pub parents: Vec<CommitId>,
    pub change: Hash,
    pub bulk: bool,
    /// Whether its JSON objects may merge field by field with those of commits that say the same.
    pub merges_fields: bool,
    /// Lost commits that mainline should stop waiting for. Only a depot names any.
    pub writes_off: Vec<CommitId>,
    pub certificate: Certificate,
    pub rules: Rules,
    /// The root of its [marks](HeldCommit::marks), if it has any.
    pub marks: Option<Hash>,
}

impl Commit {
    /// Whether Larch 0.1 made it. Such a commit names no rules, has no marks, and merges as it did then.
    pub fn is_format_1(&self) -> bool {
        self.summary.is_format_1()
    }

    /// What it is hashed and signed as.
    fn purpose(&self) -> &'static str {
        if self.is_format_1() { "larch commit" } else { "larch 2 commit" }
    }

    pub fn id(&self) -> CommitId {
        CommitId { height: self.height, hash: digest(self.purpose(), self) }
    }

    pub fn sign(&self, identity: &Identity) -> Signature {
        identity.sign(self.purpose(), &self.id().hash.0)
    }

    /// Checks everything about a received commit that needs neither its change nor its ledger.
    pub fn check(&self, fleet: FleetId, signature: &Signature) -> Result<()> {
        self.certificate.check(fleet)?;
        self.check_signed(signature).map(drop)
    }

    /// The same for one whose certificate has been checked. Gives its id.
    pub fn check_signed(&self, signature: &Signature) -> Result<CommitId> {
        let id = self.id();
        self.certificate.verify(self.purpose(), &id.hash.0, signature)?;
        self.check_form().map(|()| id)
    }

    /// The same without the signatures. A replica checks its own commits so, and seals none that peers would refuse.
    pub fn check_form(&self) -> Result<()> {
        let (Summary { author, branch, .. }, message) = (&self.summary, self.summary.stored_message());
        if author != self.certificate.name() {
            return Err(Refusal::BadSignature.into());
        }
        names::check_received(branch)?;
        names::check_owner(&self.certificate, branch)?;
        let is_for_depots = !self.writes_off.is_empty()
            || Purpose::of(self).rejected().is_some()
            || self.rules.has::<Footing>();
        if is_for_depots && self.certificate.role() != Role::Depot {
            return Err(Refusal::NotADepot { name: author.clone() }.into());
        }
        if message.len() > MAX_MESSAGE || self.parents.len() + self.writes_off.len() > MOST_PARENTS {
            return Err(Error::Malformed("commit: it is too large".into()));
        }
        self.rules.check()
    }

    /// Refuses to go on with a commit that only a later release can merge.
    pub fn require_known_rules(&self) -> Result<()> {
        let Some(tag) = self.rules.unknown().pop() else { return Ok(()) };
        let id = self.id().short();
        Err(Error::Invalid(format!(
            "commit {id} merges by rule {tag}, which is newer than this program: upgrade Larch"
        )))
    }

    /// A device's commit is stored and passed on with an empty ledger if its own is lost. It then needs a [`Footing`].
    pub fn is_without_its(&self, ledger: Ledger) -> bool {
        let may_be_a_devices = || self.certificate.role() == Role::Van && !self.bulk && !self.is_format_1();
        ledger.0.is_empty() && self.ledger != ledger.hash() && may_be_a_devices()
    }

    /// Checks a received ledger, and the height that follows from it. `sound` has been checked before.
    pub fn check_ledger(&self, nodes: &dyn Nodes, ledger: Ledger, sound: Ledger) -> Result<()> {
        if self.is_without_its(ledger) {
            return Ok(());
        }
        // Every merge compares ledgers, so one that cannot be compared would stop them all.
        sound.difference(nodes, ledger)?;
        let is_ours =
            ledger.hash() == self.ledger && ledger.next_height(nodes, &self.parents)? == self.height;
        if is_ours { Ok(()) } else { Err(self.mismatch("ledger or its height")) }
    }

    /// Passes a received change of those `counts` and its marks, if they are this commit's.
    pub fn check_change(&self, change: Change, counts: Counts, marks: Tree) -> Result<(Change, Tree)> {
        let is_ours = Change::digest(&change.roots()) == self.change
            && Commit::root_of_marks(marks) == self.marks
            && self.summary.matches(Counts { edits: counts.edits.max(marks.len()), ..counts });
        if is_ours { Ok((change, marks)) } else { Err(self.mismatch("change")) }
    }

    /// The same for a change that came as whole trees, which may become mainline's as they are.
    pub fn check_bulk_change(
        &self,
        nodes: &dyn Nodes,
        change: Change,
        marks: Tree,
    ) -> Result<(Change, Tree)> {
        if !change.before.is_canonical(nodes)? || !change.after.is_canonical(nodes)? {
            return Err(self.mismatch("list of conflicts"));
        }
        self.check_change(change, change.counts(nodes)?, marks)
    }

    pub fn root_of_marks(marks: Tree) -> Option<Hash> {
        (!marks.is_empty()).then(|| marks.hash())
    }

    pub fn mismatch(&self, part: &str) -> Error {
        Error::Malformed(format!("commit {}: its {part} does not match it", self.id().short()))
    }
}

/// A commit with everything that is needed to merge it or pass it on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldCommit {
    pub id: CommitId,
    pub commit: Commit,
    pub signature: Signature,
    /// When it came to this replica, by this replica's clock.
    pub arrived: u64,
    #[serde(skip)]
    pub change: Change,
    #[serde(skip)]
    pub ledger: Ledger,
    /// What the commit says of single keys besides their states. Only the rules of merging read the values,
    /// so a replica can keep and pass on the marks of a rule that it does not know.
    #[serde(skip)]
    pub marks: Tree,
    #[serde(skip)]
    pub saves: Saves,
}

impl HeldCommit {
    /// One whose change and ledger are still to come.
    pub fn without_trees(commit: Commit, signature: Signature, arrived: u64) -> HeldCommit {
        let (change, ledger, marks, saves) = Default::default();
        HeldCommit { id: commit.id(), commit, signature, arrived, change, ledger, marks, saves }
    }

    pub fn author(&self) -> &str {
        &self.commit.summary.author
    }

    /// Whether it can merge only on a [`Footing`].
    pub fn lacks_its_ledger(&self) -> bool {
        self.commit.is_without_its(self.ledger)
    }

    /// Each key in `range` that it changes or marks, with the change and the commits whose writes it withdraws there.
    pub fn writes<'a>(
        &self,
        nodes: &'a dyn Nodes,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<(Bytes, Option<Update>, Vec<CommitId>)>> + use<'a> {
        let marked = self.marks.range(nodes, range.clone()).map(|entry| Ok(entry?));
        let updates = self.change.before.diff(nodes, self.change.after, range);
        join(updates, marked, |update, (key, _)| update.key.cmp(key)).map_ok(|found| {
            let key = found.as_ref().map_any(|it| &it.key, |it| &it.0).reduce(|key, _| key).clone();
            let (update, marked) = found.left_and_right();
            (key, update, marked.map_or(Vec::new(), |(_, mark)| Mark::read(&mark).targets().into()))
        })
    }

    /// How many edits `commits` say that they have.
    pub fn edits_in(commits: &[HeldCommit]) -> u64 {
        commits.iter().map(|held| held.commit.summary.edits).fold(0, u64::saturating_add)
    }
}

impl Stored for HeldCommit {
    fn trees(&mut self) -> Vec<&mut Tree> {
        let marks = self.commit.marks.map(|_| &mut self.marks);
        let saves = self.commit.saves_rule().digest.map(|_| self.saves.trees_mut()).into_iter().flatten();
        self.change.trees_mut().chain([&mut self.ledger.0]).chain(marks).chain(saves).collect()
    }
}
