//! The signed parts of a run's commits, less what the receiver can work out.

use itertools::izip;
use larch_history::saves::CarriesSaves;
use larch_history::{
    Change, Commit, CommitId, Counts, HeldCommit, Ledger, MainlineId, Rules, Saves, Stint, Summary,
};
use larch_tree::{Hash, Tree};
use larch_trust::{Certificate, FleetId, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use super::{Common, Unpacked, malformed};
use crate::Result;

/// By column. One author's commits mostly have equal headings, and numbers that are close.
#[derive(Default, Serialize, Deserialize)]
pub struct Headings {
    headings: Vec<Heading>,
    /// Height, time, span and delay, each as a step from that of the commit before.
    numbers: [Vec<i64>; 4],
    /// Random, for the commits that have a [`Stint`].
    stints: Vec<[u8; 8]>,
}

#[derive(Serialize, Deserialize)]
struct Heading {
    signer: Signer,
    made_on: MadeOn,
    parents: Vec<Parent>,
    branch: String,
    message: String,
    imports: Option<String>,
    life: u32,
    merges_fields: bool,
    writes_off: Vec<CommitId>,
    /// With no id of the stint and no digest of the saves.
    rules: Rules,
}

#[derive(Serialize, Deserialize)]
enum Signer {
    Sender,
    Member(PublicKey),
    Spelt(Box<Certificate>),
}

#[derive(Serialize, Deserialize)]
enum MadeOn {
    Common,
    Spelt { mainline: MainlineId, ledger: Hash, length: u64 },
}

#[derive(Serialize, Deserialize)]
enum Parent {
    /// So many commits of the run lie between.
    Earlier(usize),
    Spelt(CommitId),
}

/// What a commit's writes and saves have come to.
pub struct Contents {
    pub change: Change,
    pub counts: Counts,
    pub marks: Tree,
    pub saves: Saves,
    pub digest_of_saves: Option<Hash>,
}

impl Headings {
    pub fn of<'a>(common: &Common, commits: impl Iterator<Item = &'a HeldCommit>) -> Result<Headings> {
        let (mut all, mut ids, mut last) = (Headings::default(), Vec::new(), [0u64; 4]);
        for held in commits {
            let Commit {
                height,
                summary,
                mainline,
                ledger,
                parents,
                merges_fields,
                writes_off,
                certificate,
                mut rules,
                change: _,
                bulk: _,
                marks: _,
            } = held.commit.clone();
            let Summary { branch, time, message, span, delay, life, imports, author: _, edits: _, tally: _ } =
                summary;
            for (column, last, number) in
                izip!(&mut all.numbers, &mut last, [height.into(), time, span, delay])
            {
                column.push(number.wrapping_sub(std::mem::replace(last, number)) as i64);
            }
            if let Some(mut stint) = rules.get::<Stint>()? {
                all.stints.push(std::mem::take(&mut stint.id));
                rules = rules.with(&stint);
            }
            let signer = match certificate.key() {
                _ if common.sender == Some(&certificate) => Signer::Sender,
                key if member(common, key) == Some(&certificate) => Signer::Member(key),
                _ => Signer::Spelt(certificate.into()),
            };
            let made_on = match common.made_on == Some((mainline, ledger)) {
                true => MadeOn::Common,
                false => MadeOn::Spelt { mainline, ledger, length: held.ledger.len() },
            };
            let parent =
                |id| ids.iter().rev().position(|it| *it == id).map_or(Parent::Spelt(id), Parent::Earlier);
            let (parents, rules) = (parents.into_iter().map(parent).collect(), with_digest(rules, None)?);
            all.headings.push(Heading {
                signer,
                made_on,
                parents,
                branch,
                message,
                imports,
                life,
                merges_fields,
                writes_off,
                rules,
            });
            ids.push(held.id);
        }
        Ok(all)
    }

    pub fn reader<'a>(
        self,
        common: &'a Common,
        (fleet, now): (FleetId, u64),
        count: usize,
    ) -> Result<Reader<'a>> {
        if self.headings.len() != count || self.numbers.iter().any(|column| column.len() != count) {
            return Err(malformed());
        }
        Ok(Reader {
            headings: self.headings.into_iter(),
            numbers: self.numbers.map(|column| (column.into_iter(), 0)),
            stints: self.stints.into_iter(),
            ids: Vec::new(),
            checked: Vec::new(),
            common,
            fleet,
            now,
        })
    }
}

pub struct Reader<'a> {
    headings: std::vec::IntoIter<Heading>,
    /// Each column, and its last number.
    numbers: [(std::vec::IntoIter<i64>, u64); 4],
    stints: std::vec::IntoIter<[u8; 8]>,
    /// Those of the commits so far, unless they were bad.
    ids: Vec<Option<CommitId>>,
    checked: Vec<Certificate>,
    common: &'a Common<'a>,
    fleet: FleetId,
    now: u64,
}

impl Reader<'_> {
    /// Makes the next commit, and checks it. `build` is given its time.
    pub fn next(
        &mut self,
        signature: Signature,
        build: impl FnOnce(u64) -> Result<Contents>,
    ) -> Result<Unpacked> {
        let made = self.make(signature, build);
        self.ids.push(made.as_ref().ok().map(|it| it.held.id));
        made
    }

    fn make(
        &mut self,
        signature: Signature,
        build: impl FnOnce(u64) -> Result<Contents>,
    ) -> Result<Unpacked> {
        let Heading {
            signer,
            made_on,
            parents,
            branch,
            message,
            imports,
            life,
            merges_fields,
            writes_off,
            mut rules,
        } = self.headings.next().ok_or_else(malformed)?;
        let [height, time, span, delay] = self.numbers.each_mut().map(|(column, last)| {
            *last = last.wrapping_add_signed(column.next().unwrap_or_default());
            *last
        });
        if let Some(mut stint) = rules.get::<Stint>()? {
            stint.id = self.stints.next().ok_or_else(malformed)?;
            rules = rules.with(&stint);
        }
        let certificate = self.certificate(signer)?;
        let ((mainline, ledger), ledger_length) = match made_on {
            MadeOn::Common => (self.common.made_on.ok_or_else(malformed)?, None),
            MadeOn::Spelt { mainline, ledger, length } => ((mainline, ledger), Some(length)),
        };
        let parents = parents.into_iter().map(|parent| match parent {
            Parent::Earlier(between) => {
                self.ids.iter().rev().nth(between).copied().flatten().ok_or_else(malformed)
            }
            Parent::Spelt(id) => Ok(id),
        });
        let parents = parents.collect::<Result<_>>()?;
        let Contents { change, counts, marks, saves, digest_of_saves } = build(time)?;
        let (author, edits, tally) =
            (certificate.name().into(), counts.edits.max(marks.len()), Some(counts.tally));
        let commit = Commit {
            height: height.try_into().map_err(|_| malformed())?,
            summary: Summary { author, branch, time, message, edits, tally, span, delay, life, imports },
            mainline,
            ledger,
            parents,
            change: Change::digest(&change.roots()),
            bulk: false,
            merges_fields,
            writes_off,
            certificate,
            rules: with_digest(rules, digest_of_saves)?,
            marks: Commit::root_of_marks(marks),
        };
        // A message can hide where the imports begin, and only the stored form says how every replica will read it.
        let commit: Commit = larch_records::encoding::decode(&larch_records::encoding::encode(&commit))?;
        if commit.saves_rule().digest != digest_of_saves {
            return Err(commit.mismatch("list of saves"));
        }
        let (id, arrived, ledger) = (commit.check_signed(&signature)?, self.now, Ledger::default());
        Ok(Unpacked {
            held: HeldCommit { id, commit, signature, arrived, change, ledger, marks, saves },
            ledger_length,
        })
    }

    /// Those of the sender and of the roster have been checked before.
    fn certificate(&mut self, signer: Signer) -> Result<Certificate> {
        match signer {
            Signer::Sender => self.common.sender.cloned().ok_or_else(malformed),
            Signer::Member(key) => member(self.common, key).cloned().ok_or_else(malformed),
            Signer::Spelt(certificate) => {
                if !self.checked.contains(&certificate) {
                    certificate.check(self.fleet)?;
                    self.checked.push((*certificate).clone());
                }
                Ok(*certificate)
            }
        }
    }
}

fn member<'a>(common: &Common<'a>, key: PublicKey) -> Option<&'a Certificate> {
    Some(common.roster?.member(&key)?.certificate)
}

fn with_digest(rules: Rules, digest: Option<Hash>) -> Result<Rules> {
    Ok(match rules.get::<CarriesSaves>()? {
        Some(rule) => rules.with(&CarriesSaves { digest, ..rule }),
        None => rules,
    })
}
