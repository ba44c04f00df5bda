//! Rebuilding the ledgers of other depots' mainlines from the commits that are here.
//!
//! Before it merges, a depot tells the others which commits it will add to which ledger. So a *recipe* for each ledger
//! is on its way before any device can be given that ledger. If the depot then fails, its devices' work can still merge.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::coverage::make_up_for_footings;
use larch_tree::Hash;
use tokio::time::{Instant, sleep};
use tracing_mutex::parkinglot::Mutex;

use crate::Result;
use crate::exchange::ledgers::Recipe;
use crate::sync::Node;

/// A depot that is in step makes the ledger within this time anyway, as it repeats the merge.
const REPEATED_WITHIN: Duration = Duration::from_secs(3);
/// Recipes that cannot be used are given up, oldest first, once they name more commits than this.
const MOST_COMMITS: usize = 1 << 19;

/// Those whose ledgers may not be here, in the order that they were heard.
#[derive(Default)]
pub struct Recipes {
    open: Mutex<Open>,
    following: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Open {
    all: VecDeque<(Instant, Arc<Recipe>)>,
    roots: BTreeSet<Hash>,
    commits: usize,
}

impl Recipes {
    pub fn hear(&self, recipe: Recipe) {
        let Open { all, roots, commits } = &mut *self.open.lock();
        if roots.insert(recipe.to) {
            *commits += recipe.commits.len();
            all.push_back((Instant::now(), recipe.into()));
        }
        while let Some((_, oldest)) = all.pop_front_if(|_| *commits > MOST_COMMITS) {
            *commits -= oldest.commits.len();
            roots.remove(&oldest.to);
        }
    }

    fn heard_by(&self, time: Instant) -> Vec<Arc<Recipe>> {
        self.open
            .lock()
            .all
            .iter()
            .take_while(|(heard, _)| *heard <= time)
            .map(|(_, it)| it.clone())
            .collect()
    }

    fn forget(&self, done: &BTreeSet<Hash>) {
        let Open { all, roots, commits } = &mut *self.open.lock();
        all.retain(|(_, it)| !done.contains(&it.to));
        roots.retain(|root| !done.contains(root));
        *commits = all.iter().map(|(_, it)| it.commits.len()).sum();
    }
}

impl Node {
    /// Stores the ledger with that `root`, if there is a recipe for it and its commits are here.
    pub(in crate::sync) async fn rebuild_ledger(&self, root: Hash) -> Result<()> {
        // Hundreds of devices may name one ledger at once.
        let _alone = self.recipes.following.lock().await;
        let has_recipe = self.recipes.open.lock().roots.contains(&root);
        if has_recipe { self.follow_recipes(Instant::now()).await } else { Ok(()) }
    }

    /// Recipes are only in memory, so their ledgers are stored before anybody asks for them.
    pub(in crate::sync) async fn keep_rebuilding_ledgers(&self) -> Result<()> {
        self.until(None, |_| (self.recipes.open.lock().commits > 0).then_some(())).await;
        let heard_by = Instant::now();
        sleep(REPEATED_WITHIN).await;
        let _alone = self.recipes.following.lock().await;
        self.follow_recipes(heard_by).await
    }

    async fn follow_recipes(&self, heard_by: Instant) -> Result<()> {
        let recipes = self.recipes.heard_by(heard_by);
        self.write(move |node| {
            let done = node.rebuild_ledgers(recipes.iter().map(|it| &**it))?;
            node.recipes.forget(&done);
            if node.view().strays > 0 && !done.is_empty() {
                make_up_for_footings(&node.replica)
            } else {
                Ok(())
            }
        })
        .await
    }
}
