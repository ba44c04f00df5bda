//! Taking another depot's pack as it is. Its hashes prove the copy, and each commit is checked against its id whenever
//! it is read, as it was when it was packed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use larch_store::{Batch, Pack, Session};
use larch_tree::{Edit, Hash, KeyRange, Tree};
use larch_trust::Certificate;
use serde::{Deserialize, Serialize};

use super::OldCommits;
use super::form::{self, Signer};
use crate::encoding::encode;
use crate::history::{Arrears, CommitId, Ledger, LedgerName};
use crate::limits::limits;
use crate::streams::join;
use crate::tables::{ARREARS, LEDGERS, PACKED_LEDGERS, SIGNERS};
use crate::{Error, Result};

const MOST_OFFERED: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OfferedPack {
    pub root: Hash,
    /// Its first commit and its last.
    pub ends: [CommitId; 2],
}

impl OfferedPack {
    /// The packs that have commits from `first` to `last`, highest first.
    pub fn between(session: &Session, [first, last]: [CommitId; 2]) -> Result<Vec<OfferedPack>> {
        let mut offered = Vec::new();
        for pack in session.packs_down_from(&last.to_bytes()).take(MOST_OFFERED) {
            let pack = pack?;
            let Some([low, high]) = pack.ends(session)? else { continue };
            let ends = [CommitId::from_bytes(&low)?, CommitId::from_bytes(&high)?];
            if ends[1] < first {
                break;
            }
            offered.push(OfferedPack { root: pack.tree.hash(), ends });
        }
        Ok(offered)
    }

    /// Whether most of the commits that the `merged` ledger has in its range are in arrears.
    pub fn is_worth_copying(&self, session: &Session, merged: Tree) -> Result<bool> {
        let lacking = ARREARS.get(session, &())?.unwrap_or_default().lacking.0;
        Ok(2 * lacking.count(session, self.range())? > merged.count(session, self.range())?)
    }

    fn range(&self) -> KeyRange {
        let [start, end] = self.ends.map(|id| Bound::Included(id.to_bytes().into()));
        KeyRange { start, end }
    }
}

/// The ledgers and certificates that a pack names, for a depot that lacks them.
#[derive(Serialize, Deserialize)]
pub struct NamedInPack {
    /// The recipes of the abridged ledgers, by the ledger that they are cut from.
    pub recipes: BTreeMap<LedgerName, Vec<(Hash, Bytes)>>,
    /// The rest, as a batch with no commits.
    pub others: Bytes,
}

impl NamedInPack {
    pub fn gather(session: &Session, ledgers: &[Hash], signers: &[Signer]) -> Result<NamedInPack> {
        let (mut recipes, mut whole) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for &root in ledgers {
            match session.recipe_of(root)? {
                Some((recipe, fuller)) => {
                    recipes.entry(Ledger(fuller).name(session)?).or_default().push((root, recipe))
                }
                None => whole.push(root),
            }
        }
        Ok(NamedInPack { recipes, others: OldCommits::named(session, &whole, signers)?.to_bytes()? })
    }

    /// Has `batch` keep those whose fuller ledgers are here.
    pub fn keep_recipes(self, session: &Session, batch: &mut Batch) -> Result<()> {
        for ((root, _), recipes) in self.recipes {
            let Some(fuller) = LEDGERS.get(session, &root)? else { continue };
            for (root, recipe) in recipes {
                Session::keep_recipe(batch, root, recipe, fuller.ledger.0);
            }
        }
        Ok(())
    }
}

/// A pack with just those of its commits that are in arrears, and what they name.
pub struct CopiedPack {
    tree: Tree,
    commits: Vec<CommitId>,
    /// Each with the height of a commit that names it.
    ledgers: BTreeMap<Hash, u32>,
    signers: BTreeSet<Signer>,
}

impl CopiedPack {
    /// `any` certificate will do.
    pub fn read(
        session: &Session,
        offered: OfferedPack,
        tree: Tree,
        any: &Certificate,
    ) -> Result<CopiedPack> {
        let lacking =
            ARREARS.get(session, &())?.unwrap_or_default().lacking.0.range(session, offered.range());
        let lacking = lacking.filter_ok(|(_, summary)| !summary.is_empty()).map(|entry| Ok(entry?.0));
        let records = Pack::default().holding(tree).records(session, &[]).map(|it| it.map_err(Error::from));
        let (commits, ledgers, signers) = Default::default();
        let (mut copied, mut others, any) =
            (CopiedPack { tree, commits, ledgers, signers }, Vec::new(), encode(any));
        for pair in join(records, lacking, |(key, _), id| key.cmp(id)) {
            match pair? {
                EitherOrBoth::Both((key, bytes), _) => {
                    let id = CommitId::from_bytes(&key)?;
                    let commit = form::outline((id, &bytes), Some(any.clone()))?;
                    commit.require_known_rules()?;
                    copied.ledgers.entry(commit.ledger).or_insert(id.height);
                    copied.signers.insert(form::signer_in(id, &bytes)?);
                    copied.commits.push(id);
                }
                EitherOrBoth::Left((key, _)) => others.push(key),
                EitherOrBoth::Right(_) => {}
            }
        }
        let parts = others.into_iter().flat_map(|key| tree.range(session, KeyRange::prefix(&key[..])));
        copied.tree = tree.apply(session, parts.map_ok(|(key, _)| Edit::delete(key)))?;
        Ok(copied)
    }

    /// The ledgers that are not here, lowest first.
    pub fn lacking_ledgers(&self, session: &Session) -> Result<Vec<LedgerName>> {
        let if_lacking = |(&root, &height)| Ok((!LEDGERS.has(session, &root)?).then_some((root, height)));
        self.ledgers.iter().sorted_by_key(|(_, height)| **height).map(if_lacking).flatten_ok().collect()
    }

    pub fn lacking_signers(&self, session: &Session) -> Result<Vec<Signer>> {
        self.signers.iter().map(|&it| Ok((!SIGNERS.has(session, &it)?).then_some(it))).flatten_ok().collect()
    }

    /// Has `batch` keep it, if its ledgers are here. Its certificates must be. The caller holds `Lock::Packs`.
    pub fn keep(&self, session: &Session, batch: &mut Batch) -> Result<()> {
        for root in self.ledgers.keys() {
            if !PACKED_LEDGERS.has(session, root)? {
                let Some(kept) = LEDGERS.get(session, root)? else { return Ok(()) };
                PACKED_LEDGERS.set(batch, root, &kept);
            }
        }
        session.adopt_pack(batch, self.tree, 2 * limits().commits_packed_at_once as u64)?;
        Arrears::strike(session, batch, &self.commits)
    }
}
