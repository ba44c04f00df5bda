//! What a node's tasks need to know of the replica, read once for each change to it.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use larch_core::replica::attachments::{Signals, Summary};
use larch_core::replica::commits::Gate;
use larch_core::replica::custody::Mirrored;
use larch_core::replica::heirs::HeirLapse;
use larch_core::replica::members::keepsake::Keepsake;
use larch_core::replica::rescue::unless_damaged;
use larch_core::replica::review::{FreshStarts, HeardHolds, Hold};
use larch_core::replica::succession::Succession;
use larch_core::replica::{KnownDepots, LinkSettings, Tickets, Underway, current, held};
use larch_history::{CommitId, Ledger, Mainline, MainlineId, Slice};
use larch_store::Session;
use larch_tree::Hash;
use larch_trust::Roster;

use crate::exchange::runs;
use crate::sync::step::Step;
use crate::tables::{HAS_MET_A_DEPOT, HEAD, INDEXES_WANTED, SOUGHT_LEDGERS};
use crate::{Replica, Result, tables};

/// It holds names and counts and no trees, so it keeps nothing from being collected.
#[derive(Clone)]
pub struct View {
    pub sequence: u64,
    pub mainline: MainlineId,
    pub root: Hash,
    pub commits: u64,
    pub keys: u64,
    pub head: Option<Step>,
    /// If mainline is a tick: how many commits it had before that run of ticks.
    pub ticking_since: Option<u64>,
    /// When this replica took the mainline that its head leads to, if that is the current one.
    pub head_taken: Option<u64>,
    /// Every mainline that a van has reached, with the empty one. A depot has these only in its clone.
    pub reached: Arc<BTreeSet<MainlineId>>,
    /// Whether a van has applied steps of a chain that lacks some of its own mainline.
    pub has_fork: bool,
    pub inbox: BTreeMap<CommitId, Incoming>,
    /// The same by author. It is made when first needed, since a depot looks there for each of its vans.
    by_author: OnceLock<BTreeMap<Arc<str>, Vec<CommitId>>>,
    /// The edits of those that wait for no operator.
    pub backlog: u64,
    /// How many of them lack their ledgers.
    pub strays: usize,
    /// Those that this replica made.
    pub own: Vec<CommitId>,
    /// On a depot, those of them that wait for an operator.
    pub holds: Arc<BTreeMap<CommitId, Hold>>,
    /// And those that it has failed to merge.
    pub unmergeable: BTreeSet<CommitId>,
    /// On a van, those of them that a depot is known to hold, and whether the van's own work waits for one.
    pub heard_holds: HeardHolds,
    pub is_work_held: bool,
    pub fresh_starts: FreshStarts,
    /// Barred commits that are here. They are offered on the way to the depots.
    pub barred: Vec<CommitId>,
    /// Barred commits that a depot has accepted, and that are not here.
    pub accepted: Vec<CommitId>,
    /// Whether a new depot has yet to take some commits of its mainline, and those of them that its inbox waits for.
    pub lacks_history: bool,
    pub awaited_history: BTreeSet<CommitId>,
    /// The commits that wait for those, and that an operator has written off.
    pub left_out: BTreeSet<CommitId>,
    pub history_to_come: Option<crate::HistoryToCome>,
    pub has_known_damage: bool,
    pub mirrored: Option<Mirrored>,
    /// On a van, the commits that depots were last heard to lack.
    pub sought: larch_core::replica::custody::Hops,
    /// On a depot, who was last sending each commit that others wait for.
    pub senders: BTreeMap<CommitId, String>,
    pub roster: Arc<Roster>,
    pub keepsake: Option<Keepsake>,
    pub heir_lapses: BTreeSet<HeirLapse>,
    pub links: LinkSettings,
    pub tickets: Tickets,
    pub attachments: Signals,
    /// Grows whenever an attachment is stored or used.
    pub attachment_uses: u64,
    pub uncommitted_attachments: usize,
    pub may_have_indexes: bool,
    /// Whether some device has named a mainline that this depot lacked.
    pub may_seek_ledgers: bool,
    pub has_met_a_depot: bool,
    pub depots: KnownDepots,
    /// `None` during a clone.
    pub branch: Option<BranchView>,
}

#[derive(Clone)]
pub struct Incoming {
    pub author: Arc<str>,
    pub edits: u64,
    /// Whether it is worth asking for in a run.
    pub may_be_small: bool,
    lacks_its_ledger: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub struct BranchView {
    pub mainline: MainlineId,
    pub root: Hash,
    pub moves: u64,
    pub has_saves: bool,
}

impl View {
    /// Reads the replica, reusing what has not changed since `old`. Damage to a tree must not make this fail, since
    /// no link could then be opened to mend it.
    pub fn read(replica: &Replica, old: Option<&View>) -> Result<View> {
        let session = replica.session()?;
        let newest = current(&session)?;
        let name = |mainline: Mainline| -> Result<_> {
            let named = unless_damaged(Slice::fleets_name_for(&session, mainline))?;
            Ok(named.unwrap_or_else(|| (mainline.id(), mainline.ledger.len())))
        };
        let (mainline, commits) = name(newest.mainline)?;
        let has_moved = old.is_none_or(|old| old.mainline != mainline);
        let inbox = read_inbox(&session, newest.mainline.ledger, old, has_moved)?;
        let (mut reached, mut has_fork) = (BTreeSet::from([Mainline::default().id()]), false);
        let branch = tables::BRANCHES.get(&session, &replica.default_branch().into())?;
        if !replica.duties().merges || branch.is_none() {
            for item in tables::RETAINED.all(&session) {
                let (id, retained) = item?;
                reached.insert(id);
                has_fork |= retained.number > newest.number;
            }
        }
        let branch = branch.map(|head| -> Result<_> {
            let has_saves = replica.has_loose_ends(&session, &head)?;
            Ok(BranchView {
                mainline: name(head.mainline)?.0,
                root: head.working.contents.hash(),
                moves: head.moves,
                has_saves,
            })
        });
        let branch = branch.transpose()?;
        let roster = replica.roster(&session)?;
        let head = HEAD.get(&session, &())?.filter(|head| head.still_counts(&roster));
        let barred = Gate::open(replica, &session)?.barred()?;
        let holds: BTreeMap<_, _> = tables::HOLDS.all(&session).collect::<Result<_>>()?;
        let unmergeable = BTreeSet::from_iter(crate::tables::UNMERGEABLE.keys(&session)?);
        let unheld = inbox.iter().filter(|(id, _)| !holds.contains_key(id) && !unmergeable.contains(id));
        let own = inbox.iter().filter(|(_, commit)| *commit.author == *replica.name());
        let attachments = Summary::read(&session)?;
        Ok(View {
            strays: inbox.values().filter(|it| it.lacks_its_ledger).count(),
            own: own.map(|(id, _)| *id).collect(),
            backlog: unheld.fold(0, |sum, (_, commit)| sum.saturating_add(commit.edits)),
            sequence: session.sequence(),
            mainline,
            keys: newest.mainline.version.contents.len(),
            root: newest.mainline.version.contents.hash(),
            commits,
            head,
            ticking_since: Succession::ticking_since(&session, mainline)?,
            head_taken: head.filter(|head| head.claim.to == mainline).map(|_| newest.arrived),
            heir_lapses: HeirLapse::all(&session)?,
            reached: Arc::new(reached),
            has_fork,
            inbox,
            by_author: OnceLock::new(),
            holds: Arc::new(holds),
            unmergeable,
            heard_holds: HeardHolds::read(&session)?,
            is_work_held: unless_damaged(HeardHolds::awaited(replica, &session))?
                .is_some_and(|it| !it.is_empty()),
            fresh_starts: FreshStarts::read(&session)?,
            lacks_history: replica.lacks_history(&session)?,
            history_to_come: crate::HistoryToCome::read(&session)?,
            awaited_history: larch_history::Arrears::awaited(&session)?.into_values().collect(),
            left_out: larch_history::Arrears::left_out(&session, newest.mainline.ledger)?,
            has_known_damage: crate::tables::KNOWN_DAMAGE.has(&session, &())?,
            mirrored: Mirrored::read(&session, &roster)?,
            senders: Underway::senders(&session)?,
            sought: replica.sought(&session)?,
            barred: barred.iter().filter(|it| it.is_here).map(|it| it.id).collect(),
            accepted: barred.iter().filter(|it| it.is_accepted && !it.is_here).map(|it| it.id).collect(),
            roster,
            keepsake: unless_damaged(Keepsake::of(replica, &session))?.flatten(),
            links: LinkSettings::read(&session)?,
            uncommitted_attachments: crate::tables::UNCOMMITTED_ATTACHMENTS.keys(&session)?.len(),
            attachments: attachments.signals,
            attachment_uses: attachments.uses,
            may_have_indexes: INDEXES_WANTED.all(&session).next().is_some(),
            may_seek_ledgers: SOUGHT_LEDGERS.all(&session).next().is_some(),
            has_met_a_depot: HAS_MET_A_DEPOT.has(&session, &())?,
            tickets: Tickets::read(&session)?,
            depots: KnownDepots::read(&session)?,
            branch,
        })
    }

    /// The commits in the inbox that `author` made.
    pub fn inbox_of(&self, author: &str) -> impl Iterator<Item = CommitId> {
        let by_author = self.by_author.get_or_init(|| {
            let mut all = BTreeMap::<_, Vec<_>>::new();
            self.inbox
                .iter()
                .for_each(|(id, commit)| all.entry(commit.author.clone()).or_default().push(*id));
            all
        });
        by_author.get(author).into_iter().flatten().copied()
    }

    /// The commits in the inbox that wait for no operator.
    pub fn unheld(&self) -> impl Iterator<Item = &CommitId> {
        self.inbox.keys().filter(|id| self.may_merge(id))
    }

    pub fn is_unheld(&self, id: &CommitId) -> bool {
        self.inbox.contains_key(id) && self.may_merge(id)
    }

    fn may_merge(&self, id: &CommitId) -> bool {
        !self.holds.contains_key(id) && !self.unmergeable.contains(id)
    }

    /// The oldest of a van's own commits, unless they wait for an operator and not for the depot.
    pub fn due_to_merge(&self, van: &str) -> Option<CommitId> {
        self.inbox_of(van).next().filter(|_| !self.is_work_held)
    }

    pub fn has_saves(&self) -> bool {
        self.branch.is_some_and(|branch| branch.has_saves)
    }

    /// The edits of those of `commits` that are in the inbox.
    pub fn edits_in(&self, commits: impl IntoIterator<Item: Borrow<CommitId>>) -> u64 {
        let waiting = commits.into_iter().filter_map(|id| self.inbox.get(id.borrow()));
        waiting.fold(0, |sum, commit| sum.saturating_add(commit.edits))
    }

    pub fn published_commits(&self) -> u64 {
        self.head.map_or(0, |head| head.claim.commits)
    }

    /// Whether the head vouches for the current mainline. The empty one needs no word.
    pub fn is_published(&self) -> bool {
        self.head.map_or(self.commits == 0, |head| head.claim.to == self.mainline)
    }
}

/// This runs at every change, beside thousands of commits. So it walks `old` alongside, and looks up only what is new.
fn read_inbox(
    session: &Session,
    ledger: Ledger,
    old: Option<&View>,
    has_mainline_moved: bool,
) -> Result<BTreeMap<CommitId, Incoming>> {
    let (ids, earlier) = (tables::INBOX.keys(session)?, old.into_iter().flat_map(|old| &old.inbox));
    let mut inbox = Vec::with_capacity(ids.len());
    for pair in ids.into_iter().merge_join_by(earlier, |id, (known, _)| id.cmp(known)) {
        let (Some(id), known) = pair.left_and_right() else { continue };
        let may_have_merged = has_mainline_moved || known.is_none();
        if may_have_merged && unless_damaged(ledger.has_merged(session, id))? == Some(true) {
            continue;
        }
        if let Some((_, known)) = known.filter(|(_, it)| !it.lacks_its_ledger) {
            inbox.push((id, known.clone()));
        } else {
            let held = held(session, id)?;
            let (edits, may_be_small) = (held.commit.summary.edits, runs::may_be_small(&held.commit));
            let (author, lacks_its_ledger) = (held.author().into(), held.lacks_its_ledger());
            inbox.push((id, Incoming { author, edits, may_be_small, lacks_its_ledger }));
        }
    }
    Ok(BTreeMap::from_iter(inbox))
}
