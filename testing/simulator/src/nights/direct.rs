//! The bytes of one delta between two versions, encoded apart from any replica.

use std::collections::{BTreeSet, HashMap};

use larch_delta::Effort;
use larch_tree::{Edit, Hash, KeyRange, MemoryNodes, Tree};
use larchdb::{Bytes, Replica, Result, Snapshot};

/// Keeps a copy of every version that it has been shown, since replicas let theirs go.
#[derive(Default)]
pub struct Yardstick {
    nodes: MemoryNodes,
    copies: HashMap<Hash, Tree>,
}

/// What a van held as its links opened.
pub struct Evening {
    pub to_send: u64,
    branch: Tree,
    hidden: BTreeSet<HiddenSide>,
}

/// A key, and a side of its conflict that the contents do not show.
type HiddenSide = (Bytes, Option<Bytes>);

impl Yardstick {
    pub fn evening(&mut self, van: &Replica) -> Result<Evening> {
        let (mainline, branch) = (van.snapshot("main")?, van.snapshot(van.default_branch())?);
        let (hidden, mainline, branch) = (hidden_sides(&branch)?, self.copy(&mainline)?, self.copy(&branch)?);
        Ok(Evening { to_send: self.between(mainline, branch)?, branch, hidden })
    }

    /// From the van's own branch to the mainline that it has now, with every side of its new conflicts.
    pub fn learned(&mut self, evening: &Evening, van: &Replica) -> Result<u64> {
        let morning = van.snapshot("main")?;
        let contents = self.copy(&morning)?;
        let mut bytes = self.between(evening.branch, contents)?;
        let mut sides = Vec::from_iter(hidden_sides(&morning)?.difference(&evening.hidden).cloned());
        while !sides.is_empty() {
            // A delta has one value for each key.
            let mut keys = BTreeSet::new();
            let layer = sides.extract_if(.., |(key, _)| keys.insert(key.clone()));
            let layer =
                evening.branch.apply(&self.nodes, layer.map(|(key, value)| Ok(Edit { key, value })))?;
            bytes += self.between(evening.branch, layer)?;
        }
        Ok(bytes)
    }

    fn copy(&mut self, snapshot: &Snapshot) -> Result<Tree> {
        if !self.copies.contains_key(&snapshot.root()) {
            let entries: Vec<_> = snapshot.range(KeyRange::ALL).collect::<Result<_>>()?;
            let edits = entries.into_iter().map(|(key, value)| Ok(Edit::put(key, value)));
            self.copies.insert(snapshot.root(), Tree::EMPTY.apply(&self.nodes, edits)?);
        }
        Ok(self.copies[&snapshot.root()])
    }

    fn between(&self, old: Tree, new: Tree) -> Result<u64> {
        let changes = old.diff(&self.nodes, new, KeyRange::ALL);
        let blocks = larch_delta::encode(&self.nodes, old, changes, Effort::Strong);
        blocks.map(|block| Ok(block?.len() as u64)).sum()
    }
}

fn hidden_sides(snapshot: &Snapshot) -> Result<BTreeSet<HiddenSide>> {
    let mut hidden = BTreeSet::new();
    for conflict in snapshot.conflicts(KeyRange::ALL) {
        let conflict = conflict?;
        let shown = snapshot.get(&conflict.key)?;
        let values = conflict.sides.iter().map(|side| side.value.clone());
        hidden.extend(values.filter(|value| *value != shown).map(|value| (conflict.key.clone(), value)));
    }
    Ok(hidden)
}
