//! The commits of a bundle. The ledger of each is a delta from that of the one before.

use std::collections::BTreeSet;
use std::io::{Read, Write};

use itertools::Itertools;
use larch_core::replica::{current, retained};
use larch_history::{Change, Commit, CommitId, HeldCommit, Ledger, Saves, Version};
use larch_records::encoding::{decode, encode};
use larch_store::Session;
use larch_tree::{Edit, KeyRange, Tree};
use larch_trust::Signature;
use serde::{Deserialize, Serialize};

use super::apply::wrong_base;
use super::header::Header;
use super::runs::next_run;
use super::stream::{Reader, Writer};
use crate::exchange::packing::{blocks_of, saves, unpack};
use crate::exchange::sections::{self, blocks_between};
use crate::{Error, Replica, Result, tables};

#[derive(Default)]
pub struct Carried {
    pub commits: Vec<HeldCommit>,
    pub merged_by_maker: Vec<CommitId>,
    /// How many commits are needed here, and cannot be read for want of a bulk load's base or a device's ledger.
    pub left_out: u64,
    /// Every commit in the bundle, whether or not it could be read.
    pub named: BTreeSet<CommitId>,
}

/// What a bundle says of a run's commits, which it names by their places in the run.
#[derive(Serialize, Deserialize)]
struct AboutRun {
    merged_by_maker: Vec<usize>,
    /// Those whose ledgers differ from the one before. A list of blocks follows for each.
    new_ledgers: Vec<usize>,
}

pub fn write_commits(
    writer: &mut Writer<impl Write>,
    session: &Session,
    mut left: &[HeldCommit],
    mut ledger: Ledger,
    bulk_base: Version,
) -> Result<()> {
    let ours = current(session)?.mainline.ledger;
    loop {
        if let Some((run, commits)) = next_run(session, &mut left)? {
            let are_merged: Vec<_> =
                commits.iter().map(|held| ours.has_merged(session, held.id)).try_collect()?;
            let steps =
                commits.iter().map(|held| [std::mem::replace(&mut ledger, held.ledger).0, held.ledger.0]);
            let (new_ledgers, steps): (_, Vec<_>) =
                steps.enumerate().filter(|(_, [old, new])| old != new).unzip();
            let merged_by_maker = are_merged.into_iter().positions(|it| it).collect();
            writer.run(&run, &AboutRun { merged_by_maker, new_ledgers })?;
            steps
                .into_iter()
                .try_for_each(|[old, new]| writer.blocks(blocks_between(session, 0, [old], [new])))?;
        } else if let Some(held) = left.split_off_first() {
            write_commit(writer, session, held, std::mem::replace(&mut ledger, held.ledger), bulk_base)?;
        } else {
            return Ok(());
        }
    }
}

fn write_commit(
    writer: &mut Writer<impl Write>,
    session: &Session,
    held: &HeldCommit,
    ledger: Ledger,
    bulk_base: Version,
) -> Result<()> {
    let is_merged = current(session)?.mainline.ledger.has_merged(session, held.id)?;
    writer.item(&encode(&(&held.commit, &held.signature, is_merged)))?;
    writer.blocks(blocks_between(session, 0, [ledger.0], [held.ledger.0]))?;
    if !held.commit.bulk {
        // Whole values, because by the time that a file arrives its base may have been collected.
        return writer.blocks(blocks_of(session, Default::default(), held)?);
    }
    let (before, after) = (held.change.before, held.change.after);
    let [old, new] = [[bulk_base, before], [before, after]].map(|pair| pair.map(|it| it.trees()).concat());
    let change = blocks_between(
        session,
        u64::MAX,
        old.into_iter().chain([Tree::EMPTY]),
        new.into_iter().chain([held.marks]),
    );
    writer.blocks(change.chain(saves::blocks(session, held)?))
}

impl Replica {
    pub(super) fn read_commits(
        &self,
        header: &Header,
        reader: &mut Reader<impl Read>,
        session: &Session,
    ) -> Result<Carried> {
        if reader.is_from_or_for_a_device() {
            return super::devices::read_commits(self, header, reader, session);
        }
        let ours = current(session)?.mainline;
        let mut ledger = match tables::LEDGERS.get(session, &header.ledger_base)? {
            Some(kept) => kept.ledger,
            None if header.ledger_base == Ledger::default().hash() => Ledger::default(),
            None => return Err(wrong_base("the mainline whose ledger is", header.ledger_base, ours)),
        };
        let (bulk_base, mut carried) = (retained(session, header.bulk_base)?, Carried::default());
        let mut left = header.commits;
        while left > 0 {
            let item = reader.item()?;
            if item.is_empty() {
                let (commits, AboutRun { merged_by_maker, new_ledgers }) = reader.run(self, session)?;
                left = left.saturating_sub(commits.len() as u64);
                for (at, held) in commits.into_iter().enumerate() {
                    match new_ledgers.contains(&at) {
                        true => ledger = read_ledger(reader, session, &held.commit, ledger, ours.ledger)?,
                        false => held.commit.check_ledger(session, ledger, ledger)?,
                    }
                    carried.named.insert(held.id);
                    carried.merged_by_maker.extend(merged_by_maker.contains(&at).then_some(held.id));
                    carried.commits.push(HeldCommit { ledger, ..held });
                }
                continue;
            }
            left -= 1;
            let (commit, signature): (Commit, _) = decode(&item)?;
            // Format 1 ends before this.
            let is_merged = decode::<(Commit, Signature, bool)>(&item).is_ok_and(|(.., is_merged)| is_merged);
            commit.check(self.fleet(), &signature)?;
            let id = commit.id();
            carried.named.insert(id);
            carried.merged_by_maker.extend(is_merged.then_some(id));
            ledger = read_ledger(reader, session, &commit, ledger, ours.ledger)?;
            let (change, marks, saves) = match (commit.bulk, bulk_base) {
                (false, _) => {
                    unpack(sections::Reader::new(reader.blocks()), session, Version::default(), &commit)?
                }
                (true, Some(base)) => {
                    read_bulk(sections::Reader::new(reader.blocks()), session, base.version, &commit)?
                }
                (true, None) => {
                    reader.blocks().try_for_each(|block| block.map(drop))?;
                    let is_here =
                        tables::COMMITS.has(session, &id)? || ours.ledger.has_merged(session, id)?;
                    carried.left_out += u64::from(!is_here);
                    continue;
                }
            };
            carried.commits.push(HeldCommit {
                id,
                commit,
                signature,
                arrived: self.now(),
                change,
                ledger,
                marks,
                saves,
            });
        }
        Ok(carried)
    }
}

fn read_ledger(
    reader: &mut Reader<impl Read>,
    session: &Session,
    commit: &Commit,
    base: Ledger,
    ours: Ledger,
) -> Result<Ledger> {
    let ledger = Ledger(sections::Reader::new(reader.blocks()).apply(session, base.0)?);
    commit.check_ledger(session, ledger, base)?;
    if base.len() == 0 && ledger.len() > ours.len() / 2 {
        sharing_nodes(session, ledger, ours)
    } else {
        Ok(ledger)
    }
}

/// `whole`, made from the nodes of `ours`. A depot keeps every ledger, and must not keep each as a copy of its own.
fn sharing_nodes(session: &Session, whole: Ledger, ours: Ledger) -> Result<Ledger> {
    let edits = ours
        .0
        .diff(session, whole.0, KeyRange::ALL)
        .map(|it| it.map(|it| Edit { key: it.key, value: it.new }));
    Ok(Ledger(ours.0.apply(session, edits)?))
}

fn read_bulk(
    mut sections: sections::Reader,
    session: &Session,
    base: Version,
    commit: &Commit,
) -> Result<(Change, Tree, Saves)> {
    let mut apply = |mut version: Version| {
        for tree in version.trees_mut() {
            *tree = sections.apply(session, *tree)?;
        }
        Ok::<_, Error>(version)
    };
    let before = apply(base)?;
    let change = Change { before, after: apply(before)? };
    let checked = commit.check_bulk_change(session, change, sections.apply(session, Tree::EMPTY)?)?;
    saves::read(sections, session, commit, checked)
}
