//! Checking a replica, copying it, and getting back into one that does not open.

use std::path::{Path, absolute};

use larch_store::{Damage, OnProgress, Salvaged, Store};
use larch_transfer::Flaw;
use larch_tree::Hash;

use super::rescue::salvage::identity::replace_lost_identity;
use super::{Replica, copies, rescue};
use crate::tables::{COMMITS_ASIDE, HEADS_ASIDE, IDENTITY, INBOX_ASIDE, PACKS_ASIDE, TAGS_ASIDE, if_damaged};
use crate::{Environment, Result};

/// What [`Replica::verify`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verified {
    /// How many sound nodes were read.
    pub nodes: u64,
    /// Their size, uncompressed.
    pub bytes: u64,
    /// The damaged nodes. What lies below one is checked only once it is mended.
    pub damaged: Vec<Damage>,
    /// Whether only deleted or undone work reached them. That work is then out of the way, and they count no more.
    pub only_in_deleted_work: bool,
    /// Stored deltas that were damaged. They have been set aside, and are made or fetched again when needed.
    pub damaged_deltas: Vec<Hash>,
    /// Whether any of those nodes and deltas is wrong or missing. If not, reads failed, and they may all be sound.
    pub has_wrong_bytes: bool,
    /// On a depot or its backup: how many old commits earlier damage has taken, and no peer has given back.
    pub lost_commits: u64,
    /// What was found of the attachments.
    pub attachments: super::VerifiedAttachments,
}

impl Replica {
    /// Reads and rehashes everything that is retained.
    pub fn verify(&self) -> Result<Verified> {
        self.verify_observed(None)
    }

    /// [`verify`](Replica::verify), telling how far it has come.
    pub fn verify_observed(&self, on_progress: OnProgress) -> Result<Verified> {
        self.take_back_readable_commits();
        let larch_store::Verified { nodes, bytes, mut damaged, mut has_wrong_bytes, mut set_aside } =
            self.store().verify_observed(on_progress)?;
        let only_in_deleted_work = !damaged.is_empty()
            && self.may_tidy()
            && self.gets_round(&damaged)
            && self.store().verify_observed(on_progress)?.damaged.is_empty();
        self.note_damage(!damaged.is_empty() && !only_in_deleted_work);
        // A pack stays aside only while some commit of it is nowhere else here.
        set_aside.retain(|it| PACKS_ASIDE.key_in(&it.record).is_some());
        has_wrong_bytes |=
            set_aside.iter().any(|it| self.store().check_node(&it.link).is_err_and(|it| it.is_damage()));
        let only_in_deleted_work = only_in_deleted_work && set_aside.is_empty();
        damaged.append(&mut set_aside);
        let (damaged_deltas, flaws): (_, Vec<_>) =
            super::steps::parcels::set_aside_damaged_parcels(self)?.into_iter().unzip();
        let has_wrong_bytes = has_wrong_bytes || flaws.contains(&Flaw::WrongBytes);
        let attachments = self.attachments().verify(self.may_tidy(), on_progress)?;
        let lost = rescue::unless_damaged(self.inventory()?.lost_history())?;
        let found = Verified {
            lost_commits: lost.map_or(0, |it| it.count()),
            attachments,
            nodes,
            bytes,
            damaged,
            only_in_deleted_work,
            damaged_deltas,
            has_wrong_bytes,
        };
        if !self.may_tidy() {
            self.leave_word_of_damage(&found);
        }
        Ok(found)
    }

    /// Makes a `copy`, and tries once more if it met damage that lay only in deleted work.
    pub(super) fn despite_deleted_damage<T>(&self, copy: impl Fn() -> Result<T>) -> Result<T> {
        self.take_back_readable_commits();
        let can_do_without = || self.store().verify().is_ok_and(|it| self.gets_round(&it.damaged));
        copy().or_else(|error| if error.is_on_this_disk() && can_do_without() { copy() } else { Err(error) })
    }

    /// A fault may have passed since they were set aside, and a lone replica has no sync to notice that.
    fn take_back_readable_commits(&self) {
        let take_back = || {
            let session = self.session()?;
            let has_any =
                COMMITS_ASIDE.all(&session).next().is_some() || PACKS_ASIDE.all(&session).next().is_some();
            if has_any && self.may_tidy() { self.take_back_set_aside() } else { Ok(()) }
        };
        _ = take_back()
            .inspect_err(|error| self.carry_on_after("taking back commits that were set aside", error));
    }

    /// Checking a copy must change nothing in it.
    pub(super) fn may_tidy(&self) -> bool {
        self.session().and_then(|session| self.is_fresh_copy(&session)).is_ok_and(|is_copy| !is_copy)
    }

    /// Whether some of `damaged` lay only in what was deleted, which is now out of the way. If that fails, as on
    /// a read-only disk, the damage is what the caller must hear of.
    fn gets_round(&self, damaged: &[Damage]) -> bool {
        !damaged.is_empty() && self.drop_damaged_remains(damaged).unwrap_or(false)
    }

    pub fn salvage(dir: impl AsRef<Path>) -> Result<Salvaged> {
        super::require_owner(dir.as_ref())?;
        crate::threads::require(crate::threads::FOR_LOCAL_WORK)?;
        Replica::salvage_in(Environment::default(), &absolute(dir)?)
    }

    pub fn salvage_in(environment: Environment, dir: &Path) -> Result<Salvaged> {
        let on_loss = |later| {
            let mut batch = copies::becoming_a_copy();
            rescue::salvage::keep_later(later, &mut batch);
            batch
        };
        let mut salvaged = Store::salvage(environment.disk.clone(), dir, on_loss)?;
        let open = || Store::open(environment.disk.clone(), dir);
        salvaged.mended_catalog = open()?.mend_catalog()?;
        salvaged.lost_commits |= replace_lost_identity(&environment, &open()?.session()?)?;
        if !IDENTITY.has(&open()?.session()?, &())? {
            return Ok(salvaged);
        }
        if Replica::open_in(environment.clone(), dir)?.still_needs_lost_nodes(&mut salvaged)? {
            let again = Store::salvage_from_lost_nodes(environment.disk.clone(), dir, on_loss)?;
            salvaged.lost_commits = again.lost_commits;
        }
        if salvaged.lost_commits {
            let replica = Replica::open_in(environment, dir)?;
            replica.note_lapse()?;
            replica.attachments().tidy_if_able();
            replica.take_back_set_aside()?;
            let session = replica.session()?;
            for id in INBOX_ASIDE.keys(&session)? {
                tracing::warn!(commit = %id.short(), "a later commit cannot be read, and waits for a peer that has it");
            }
            for name in [HEADS_ASIDE.keys(&session)?, TAGS_ASIDE.keys(&session)?].concat() {
                tracing::warn!(name, "a later branch or tag cannot be read, and waits for a peer to mend it");
            }
        }
        Ok(salvaged)
    }

    /// A lone depot's newest nodes are nowhere else. It makes again those that it can, and lets go of what it can do
    /// without. Says if that is not enough, and a part of its log is gone.
    fn still_needs_lost_nodes(&self, salvaged: &mut Salvaged) -> Result<bool> {
        if salvaged.lost_commits
            || !self.duties().merges
            || self.roster(&self.session()?)?.depots().nth(1).is_some()
        {
            return Ok(false);
        }
        let (mut damaged, mut tried) = (self.store().verify()?.damaged, Vec::new());
        // A mended node may show others below it.
        while !tried.contains(&damaged)
            && let mended @ 1.. = self.mend_alone(&damaged)?
        {
            salvaged.mended_nodes += mended;
            tried.push(std::mem::replace(&mut damaged, self.store().verify()?.damaged));
        }
        if damaged.is_empty() {
            return Ok(false);
        }
        if damaged.iter().any(|damage| !if_damaged(&damage.record).is_spare()) {
            return Ok(salvaged.lost_nodes);
        }
        salvaged.set_aside_nodes = damaged.len();
        self.drop_damaged_spares(&damaged).map(|()| false)
    }
}
