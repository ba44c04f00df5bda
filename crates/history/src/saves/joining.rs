//! Making one log of several that followed each other, for work that has to be saved again as one commit.

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::decode;
use larch_records::streams::batches;
use larch_tree::{KeyRange, Nodes};

use super::drafts::parts_of;
use super::rows::weight_of_key;
use super::{Extent, Heading, Part, Row, Saves};
use crate::{Change, Result, Update};

/// Some consecutive saves, and the change that they made. Any of their trees may be damaged.
#[derive(Clone, Copy)]
pub struct Stretch {
    pub saves: Saves,
    pub change: Change,
    /// That of a lone save, which is in no tree.
    pub time: u64,
    pub extent: Extent,
}

/// The log so far, and whether damage has kept anything out of it.
struct Joiner<'a> {
    nodes: &'a dyn Nodes,
    saves: Saves,
    extent: Extent,
}

impl Saves {
    /// The saves of all the `stretches`, which are oldest first and together made the change `whole`.
    pub fn joined(nodes: &dyn Nodes, stretches: &[Stretch], whole: Change) -> Result<(Saves, Extent)> {
        let mut joiner = Joiner { nodes, saves: Saves::default(), extent: Extent::All };
        let stretches: Vec<_> = stretches.iter().map(|&it| joiner.readable(it)).try_collect()?;
        match stretches[..] {
            [] => {}
            [only] => joiner.saves = only.saves,
            _ => joiner.join(&stretches)?,
        }
        let saves = joiner.saves.fitted_to(nodes, whole, whole.after, |_| true)?;
        // A depot would refuse the commit, and with it the last values too.
        Ok(match saves.are_sound(nodes, whole)? {
            true => (saves, joiner.extent),
            false => (Saves::default(), Extent::Partial),
        })
    }
}

impl Joiner<'_> {
    fn unless_damaged<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error) if error.is_on_this_disk() => {
                self.extent = Extent::Partial;
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// A stretch whose list is damaged counts as one save.
    fn readable(&mut self, stretch: Stretch) -> Result<Stretch> {
        if stretch.extent == Extent::Partial {
            self.extent = Extent::Partial;
        }
        let saves = self.unless_damaged(stretch.saves.digest(self.nodes))?.map(|_| stretch.saves);
        Ok(Stretch { saves: saves.unwrap_or_default(), ..stretch })
    }

    fn add(&mut self, rows: impl Iterator<Item = Result<Row>>) -> Result<()> {
        let added = self.saves.with_rows(self.nodes, rows);
        self.saves = self.unless_damaged(added)?.unwrap_or(self.saves);
        Ok(())
    }

    /// The largest stretch keeps its unlisted save, so only the keys that it shares with the others are read. A change
    /// that is damaged counts as the largest for that reason.
    fn join(&mut self, stretches: &[Stretch]) -> Result<()> {
        let nodes = self.nodes;
        let size = |it: &Stretch| it.change.count(nodes).unwrap_or(u64::MAX);
        let largest = stretches.iter().map(size).position_max().unwrap_or_default();
        let (mut numbered, mut first) = (Vec::new(), 0);
        for (at, &stretch) in stretches.iter().enumerate() {
            let unlisted = first + stretch.saves.unlisted(nodes)?;
            let lone = Row::Save(first, Heading { time: stretch.time, note: None });
            self.add([Ok(lone)].into_iter().chain((at == largest).then_some(Ok(Row::Unlisted(unlisted)))))?;
            if at != largest {
                self.add(stretch.change.updates(nodes).map_ok(|it| Row::Key(it.key, unlisted)))?;
            }
            self.add(stretch.saves.rows(nodes)?.filter_map_ok(|row| renumbered(row, first)))?;
            numbered.push((stretch, first));
            first += stretch.saves.count(nodes)?;
        }
        let (stretch, first) = numbered.remove(largest);
        for batch in batches(self.saves.listed(nodes, KeyRange::ALL), weight_of_key) {
            let mut updates = Vec::new();
            for (key, _) in batch? {
                let read =
                    || stretch.change.updates_of(nodes, std::slice::from_ref(&key))?.next().transpose();
                updates.extend(self.unless_damaged(read())?.flatten().flatten());
            }
            self.add_ends(stretch, first, updates.into_iter().map(Ok))?;
        }
        numbered.into_iter().try_for_each(|(it, first)| self.add_ends(it, first, it.change.updates(nodes)))
    }

    /// Adds the states that a stretch left in listed keys. Each is its key's last, or else a draft.
    fn add_ends(
        &mut self,
        stretch: Stretch,
        first: u32,
        updates: impl Iterator<Item = Result<Update>>,
    ) -> Result<()> {
        let (nodes, so_far, unlisted) = (self.nodes, self.saves, stretch.saves.unlisted(self.nodes)?);
        let last_in =
            |saves: Saves, key: &Bytes| saves.keys.get(nodes, key)?.map(|it| decode(&it)).transpose();
        let rows = updates.map(|update| -> Result<Vec<Row>> {
            let Update { key, new, .. } = update?;
            let own = first + last_in(stretch.saves, &key)?.unwrap_or(unlisted);
            Ok(if last_in(so_far, &key)? > Some(own) {
                parts_of(own, new).into_iter().map(|(part, it)| Row::Part(key.clone(), part, it)).collect()
            } else {
                vec![Row::Key(key, own)]
            })
        });
        self.add(rows.flatten_ok())
    }
}

/// The row, among saves that count from `first`.
fn renumbered(row: Row, first: u32) -> Option<Row> {
    match row {
        Row::Unlisted(_) => None,
        Row::Save(save, heading) => Some(Row::Save(first + save, heading)),
        Row::Key(key, last) => Some(Row::Key(key, first + last)),
        Row::Part(key, part, value) => Some(Row::Part(key, Part { save: first + part.save, ..part }, value)),
    }
}
