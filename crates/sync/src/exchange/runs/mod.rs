//! A *run*: many small commits as one delta, for links, carriers and bundles alike.
//!
//! Their edits share one pass of the codec, and whatever the receiver can work out is left out: ids, digests, counts,
//! and parents within the run. It makes each commit again, and the author's signature proves the result.

mod headings;
mod writes;

use bytes::Bytes;
use itertools::{Itertools, izip};
pub use larch_delta::Effort;
use larch_delta::frames::Search;
use larch_history::saves::Row;
use larch_history::{Change, Commit, Counts, HeldCommit, MainlineId, Update, Version};
use larch_records::encoding::{decode, encode};
use larch_tree::{Nodes, Tree};
use larch_trust::{Certificate, FleetId, Roster, Signature};
use serde::{Deserialize, Serialize};

use self::headings::{Contents, Headings};
use self::writes::{Allowance, Known, Write, Writes};
use super::packing::saves::{self, Frame};
use crate::{Error, Result};

pub const MOST_COMMITS: usize = 256;
/// A larger commit pays for a delta of its own, which can resume after a cut.
pub const MOST_EDITS: u64 = 64;
/// Of keys and values, in one commit and in one run.
const HEAVIEST_COMMIT: usize = 128 << 10;
const HEAVIEST_RUN: usize = 2 << 20;
/// The model takes most of a millisecond to start at each end, and has learnt too little from fewer edits to repay it.
const FEWEST_MODELLED_EDITS: u64 = 16;
/// A version's three trees, and the marks.
const TREES: usize = 4;

/// What both ends of a run have.
#[derive(Clone, Copy, Default)]
pub struct Common<'a> {
    /// The version that values are patched against.
    pub base: Version,
    /// A version that has most of the commits' new values, which then do not travel.
    pub later: Version,
    /// A mainline that commits may have been made on, and the root of its ledger.
    pub made_on: Option<(MainlineId, larch_tree::Hash)>,
    /// The sender's certificate. It has been checked.
    pub sender: Option<&'a Certificate>,
    pub roster: Option<&'a Roster>,
}

impl Common<'_> {
    fn trees(&self) -> [Known; TREES] {
        let ([a, b, c], [x, y, z]) = (self.base.trees(), self.later.trees());
        [(a, x), (b, y), (c, z), (Tree::EMPTY, Tree::EMPTY)].map(|(base, later)| Known { base, later })
    }
}

/// Whether a commit may travel in a run, as far as its header tells.
pub fn may_be_small(commit: &Commit) -> bool {
    commit.summary.edits <= MOST_EDITS && !commit.bulk && !commit.is_format_1()
}

/// A commit that can travel in a run, read into memory.
pub struct Small {
    pub held: HeldCommit,
    writes: [Vec<Write>; TREES],
    saves: Vec<Row>,
    weight: usize,
}

impl Small {
    /// About what its values cost in a run, which nobody records. It goes by the bytes that each write changes.
    pub fn likely_bytes(&self) -> u64 {
        self.writes[0].iter().map(|write| write.changed_bytes() as u64).sum()
    }

    /// `None` if the commit must travel alone.
    pub fn read(nodes: &dyn Nodes, held: &HeldCommit) -> Result<Option<Small>> {
        if !may_be_small(&held.commit) {
            return Ok(None);
        }
        let (mut left, mut writes) = (Allowance(HEAVIEST_COMMIT), <[Vec<Write>; TREES]>::default());
        let Change { before, after } = held.change;
        let pairs = izip!(before.trees(), after.trees()).chain([(Tree::EMPTY, held.marks)]);
        for (writes, (old, new)) in izip!(&mut writes, pairs) {
            let Some(all) = Write::between(nodes, old, new, &mut left)? else { return Ok(None) };
            *writes = all;
        }
        let mut saves = Vec::new();
        for row in
            if held.saves.is_empty() { None } else { Some(held.saves.rows(nodes)?) }.into_iter().flatten()
        {
            let row = row?;
            if !left.take(row.weight()) {
                return Ok(None);
            }
            saves.push(row);
        }
        let is_light = left.take(encode(&held.commit).len());
        Ok(is_light.then(|| Small { held: held.clone(), writes, saves, weight: HEAVIEST_COMMIT - left.0 }))
    }
}

/// Small commits that are gathered for a run, parents first.
#[derive(Default)]
pub struct Gathering {
    commits: Vec<Small>,
    weight: usize,
}

impl Gathering {
    pub fn is_full(&self) -> bool {
        self.commits.len() == MOST_COMMITS || self.weight + HEAVIEST_COMMIT > HEAVIEST_RUN
    }

    pub fn add(&mut self, commit: Small) {
        self.weight += commit.weight;
        self.commits.push(commit);
    }

    pub fn commits(&self) -> impl DoubleEndedIterator<Item = &HeldCommit> {
        self.commits.iter().map(|small| &small.held)
    }

    /// A run of as many of the first commits as fit in `most_bytes`. `None` if even the first does not.
    pub fn pack(
        &self,
        nodes: &dyn Nodes,
        common: &Common,
        most_effort: Effort,
        most_bytes: usize,
    ) -> Result<Option<Run>> {
        let mut count = self.commits.len();
        while count > 0 {
            let run = Run::of(nodes, common, &self.commits[..count], most_effort)?;
            count = match run.as_ref().map(Run::bytes) {
                Some(bytes) if bytes <= most_bytes => return Ok(run),
                Some(bytes) => (count * most_bytes / bytes * 7 / 8).max(1).min(count - 1),
                None => count / 2,
            };
        }
        Ok(None)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Run {
    signatures: Vec<Signature>,
    outline: Frame,
    /// For each tree that is written to, the blocks of its deltas.
    deltas: Vec<writes::Deltas>,
}

/// All but signatures and values, which compresses well as one.
#[derive(Serialize, Deserialize)]
struct Outline {
    headings: Headings,
    writes: [Option<Writes>; TREES],
    /// A block for each commit, which is empty if that has one save.
    saves: Vec<Bytes>,
}

/// A commit whose signature, change and saves have been checked. It has no ledger yet.
pub struct Unpacked {
    pub held: HeldCommit,
    /// How many entries that ledger has at the sender, unless it is the ledger of [`Common::made_on`].
    pub ledger_length: Option<u64>,
}

impl Run {
    /// A run of the small commits that `commits` begin with, for a thin link or a file. `None` if the first must go alone.
    pub fn from_start_of(
        nodes: &dyn Nodes,
        common: &Common,
        commits: &[HeldCommit],
        most_bytes: usize,
    ) -> Result<Option<Run>> {
        let (mut gathering, mut commits) = (Gathering::default(), commits.iter());
        while !gathering.is_full()
            && let Some(Some(small)) = commits.next().map(|held| Small::read(nodes, held)).transpose()?
        {
            gathering.add(small);
        }
        gathering.pack(nodes, common, Effort::Strong, most_bytes)
    }

    /// `None` if the values that these are patched against are very heavy.
    fn of(nodes: &dyn Nodes, common: &Common, commits: &[Small], most_effort: Effort) -> Result<Option<Run>> {
        let edits: u64 = commits.iter().map(|it| it.held.commit.summary.edits).sum();
        let effort = if edits < FEWEST_MODELLED_EDITS { Effort::Fast } else { most_effort };
        let search = if effort == Effort::Strong { Search::Best } else { Search::Near };
        let (mut writes, mut deltas) = (<[Option<Writes>; TREES]>::default(), Vec::new());
        let mut left = Allowance(HEAVIEST_RUN);
        for (tree, known) in common.trees().into_iter().enumerate() {
            let by_commit = commits.iter().map(|it| &it.writes[tree][..]).collect_vec();
            if by_commit.iter().any(|it| !it.is_empty()) {
                let Some(packed) = Writes::pack(nodes, known, &by_commit, effort, &mut left)? else {
                    return Ok(None);
                };
                writes[tree] = Some(packed.0);
                deltas.push(packed.1);
            }
        }
        let saves = commits.iter().map(|it| saves::open_block(nodes, it.saves.clone(), &it.held, search));
        let headings = Headings::of(common, commits.iter().map(|it| &it.held))?;
        let outline =
            Frame::of(&encode(&Outline { headings, writes, saves: saves.try_collect()? }), &[], search)?;
        Ok(Some(Run { signatures: commits.iter().map(|it| it.held.signature).collect(), outline, deltas }))
    }

    /// How many commits it has.
    pub fn len(&self) -> usize {
        self.signatures.len()
    }

    pub fn bytes(&self) -> usize {
        let blocks = self.deltas.iter().flatten().flatten();
        self.len() * size_of::<Signature>() + self.outline.len() + blocks.map(Bytes::len).sum::<usize>()
    }

    /// Each commit, with its trees in `nodes`. One that is bad fails only itself and its descendants in the run.
    pub fn unpack(
        self,
        nodes: &dyn Nodes,
        common: &Common,
        (fleet, now): (FleetId, u64),
    ) -> Result<Vec<Result<Unpacked>>> {
        let count = self.len();
        if count == 0 {
            return Ok(Vec::new());
        }
        let Outline { headings, writes, saves } = decode(&self.outline.open(&[], HEAVIEST_RUN)?)?;
        if count > MOST_COMMITS || saves.len() != count {
            return Err(malformed());
        }
        let mut by_commit = vec![<[Vec<Write>; TREES]>::default(); count];
        // Twice what is patched against, the values that the deltas bring, and the writes that name them.
        let (mut deltas, mut left) = (self.deltas.into_iter(), Allowance(6 * HEAVIEST_RUN));
        for (tree, (known, writes)) in izip!(common.trees(), writes).enumerate() {
            let Some(writes) = writes else { continue };
            for (commit, write) in
                writes.unpack(nodes, known, deltas.next().ok_or_else(malformed)?, &mut left)?
            {
                by_commit.get_mut(commit).ok_or_else(malformed)?[tree].push(write);
            }
        }
        let mut reader = headings.reader(common, (fleet, now), count)?;
        let commits = izip!(by_commit, saves, self.signatures).map(|(writes, saves, signature)| {
            reader.next(signature, |time| contents(nodes, writes, saves, time))
        });
        Ok(commits.collect())
    }
}

/// Builds a commit's trees just as its author's were built, whatever the writes are.
fn contents(nodes: &dyn Nodes, writes: [Vec<Write>; TREES], saves: Bytes, time: u64) -> Result<Contents> {
    let [values, conflicts, long_sides, marks] = writes;
    let updates: Vec<Update> = if conflicts.is_empty() && long_sides.is_empty() {
        values.into_iter().filter_map(Write::into_update).collect()
    } else {
        let scratch = larch_tree::MemoryNodes::new();
        let [a, b, c] = [values, conflicts, long_sides].map(|it| Write::trees(&scratch, &it));
        let [before, after] = [0, 1].map(|end| -> Result<_> {
            let tree = |pair: &Result<[Tree; 2]>| pair.as_ref().map(|it| it[end]).map_err(|_| malformed());
            Ok(Version::from_trees([tree(&a)?, tree(&b)?, tree(&c)?]))
        });
        Change { before: before?, after: after? }.updates(&scratch).try_collect().map_err(|_| malformed())?
    };
    let mut counts = Counts::default();
    updates.iter().for_each(|update| counts.add(update));
    let (change, [_, marks]) = (Change::default().with(nodes, &updates)?, Write::trees(nodes, &marks)?);
    let saves =
        saves::from_blocks(nodes, (!saves.is_empty()).then_some(Ok(saves)).into_iter(), change, time)?;
    if !saves.are_sound(nodes, change)? {
        return Err(malformed());
    }
    Ok(Contents { change, counts, marks, saves, digest_of_saves: saves.digest(nodes)? })
}

fn malformed() -> Error {
    Error::Malformed("run of commits".into())
}
