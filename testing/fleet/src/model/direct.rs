//! What one direct delta of a net change would take, as a yardstick for the bytes on the links.

use anyhow::Result;
use larch_delta::Effort;
use larch_tree::{Edit, KeyRange, MemoryNodes, Tree};

use super::{History, Model, Span};

/// The codec needs the base in memory, so a larger one is judged by its first keys.
const SAMPLE_BYTES: u64 = 200 << 20;

/// The bytes of a delta for each of its raw bytes.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct DirectRates {
    /// Of tonight's change.
    pub tonight: f64,
    /// Of all nights' so far, which a van that is back from an absence has to learn.
    pub ever: f64,
}

impl Model<'_> {
    /// Encodes the changes with the codec that the runner was built with.
    pub fn direct_rates(&self) -> Result<DirectRates> {
        let len = self.source.base_len();
        let first = self.source.base(0..len.min(100));
        let each =
            first.map(|(key, value)| (key.len() + value.len()) as u64).sum::<u64>() / len.clamp(1, 100);
        let span = self.source.spans((len * each).div_ceil(SAMPLE_BYTES).max(1)).swap_remove(0);

        let nodes = MemoryNodes::new();
        let [base, evening, morning] = self.trees(&nodes, &[span])?;
        let tonight = rate(&nodes, evening, morning)?;
        let is_anyone_back = self.night > 0 && self.scenario.away_every.is_some();
        Ok(DirectRates { tonight, ever: if is_anyone_back { rate(&nodes, base, morning)? } else { tonight } })
    }

    /// The size of tonight's change to `area`.
    pub fn direct_bytes(&self, area: &[Span]) -> Result<u64> {
        let nodes = MemoryNodes::new();
        let [_, evening, morning] = self.trees(&nodes, area)?;
        Ok(encoded_and_raw(&nodes, evening, morning)?.0 as u64)
    }

    /// Those keys in the base, this evening and tomorrow morning.
    fn trees(&self, nodes: &MemoryNodes, spans: &[Span]) -> Result<[Tree; 3]> {
        let base = spans.iter().flat_map(|span| self.source.base(span.base.clone()));
        let base = Tree::EMPTY.apply(nodes, base.map(|(key, value)| Ok(Edit::put(key, value))))?;
        let after = |nights| base.apply(nodes, spans.iter().flat_map(|span| self.edits(span, nights)));
        Ok([base, after(self.night)?, after(self.night + 1)?])
    }

    /// What that many nights make of the base, with one side of each conflict.
    fn edits(&self, span: &Span, nights: usize) -> impl Iterator<Item = larch_tree::Result<Edit>> {
        self.histories(span).map(move |history: History| {
            let value = history.sides(|shift| self.arrival(shift) < nights).pop_last().flatten();
            Ok(Edit { key: history.key.to_vec().into(), value: value.map(Into::into) })
        })
    }
}

fn rate(nodes: &MemoryNodes, old: Tree, new: Tree) -> Result<f64> {
    let (bytes, raw) = encoded_and_raw(nodes, old, new)?;
    Ok(bytes as f64 / raw.max(1) as f64)
}

fn encoded_and_raw(nodes: &MemoryNodes, old: Tree, new: Tree) -> Result<(usize, usize)> {
    let mut raw = 0;
    let changes = old.diff(nodes, new, KeyRange::ALL).inspect(|change| {
        raw += change.as_ref().map_or(0, |it| it.key.len() + it.new.as_ref().map_or(0, |value| value.len()));
    });
    let blocks = larch_delta::encode(nodes, old, changes, Effort::Strong);
    let bytes: usize = blocks.map(|block| block.map(|block| block.len())).sum::<Result<_, _>>()?;
    Ok((bytes, raw))
}
