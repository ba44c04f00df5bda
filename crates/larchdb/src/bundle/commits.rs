//! Reading the commits of a bundle.

use std::collections::BTreeSet;
use std::io::Read;

use larch_store::Session;
use larch_tree::{Edit, KeyRange, Tree};
use larch_trust::Signature;

use super::apply::wrong_base;
use super::header::Header;
use super::stream::Reader;
use crate::encoding::decode;
use crate::exchange::{packing::unpack, sections};
use crate::history::{Change, Commit, CommitId, HeldCommit, Ledger, Saves, Version, tables};
use crate::replica::{current, retained};
use crate::{Error, Replica, Result};

#[derive(Default)]
pub struct Carried {
    pub commits: Vec<HeldCommit>,
    pub merged_by_maker: Vec<CommitId>,
    /// How many commits are needed here, and cannot be read for want of a bulk load's base or a device's ledger.
    pub left_out: u64,
    /// Every commit in the bundle, whether or not it could be read.
    pub named: BTreeSet<CommitId>,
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
        for _ in 0..header.commits {
            let item = reader.item()?;
            let (commit, signature): (Commit, _) = decode(&item)?;
            // Format 1 ends before this.
            let is_merged = decode::<(Commit, Signature, bool)>(&item).is_ok_and(|(.., is_merged)| is_merged);
            commit.check(self.fleet(), &signature)?;
            let (id, base) = (commit.id(), ledger);
            carried.named.insert(id);
            carried.merged_by_maker.extend(is_merged.then_some(id));
            ledger = Ledger(sections::Reader::new(reader.blocks()).apply(session, base.0)?);
            commit.check_ledger(session, ledger, base)?;
            if base.len() == 0 && ledger.len() > ours.ledger.len() / 2 {
                ledger = sharing_nodes(session, ledger, ours.ledger)?;
            }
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
    crate::exchange::packing::saves::read(sections, session, commit, checked)
}
