//! Which of the decisions about one topic count. That depends on neither their order nor any clock.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Act, Decision};

/// Whether a decision is known to be an operator's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weight {
    /// Its signer is in good standing, or all who shut the signer out had heard of it.
    Sound,
    /// It may be a thief's, or an operator's last. It can restrict, but it ends and eases nothing.
    Doubted,
}

/// A value that nothing has ended.
#[derive(Clone, Copy, Debug)]
pub struct Choice<'a> {
    /// The encoded value.
    pub value: &'a [u8],
    /// The decision that gave it.
    pub decision: &'a Decision,
    /// Whether that is known to be an operator's.
    pub weight: Weight,
}

/// The choices that no sound decision has replaced or dismissed. Values inherited from before `latest_edition` are over.
pub(crate) fn open_choices<'a>(decisions: &[(&'a Decision, Weight)], latest_edition: u64) -> Vec<Choice<'a>> {
    let sound = || decisions.iter().filter(|(_, weight)| *weight == Weight::Sound).map(|(it, _)| *it);
    let mut dismissed = BTreeSet::new();
    for decision in sound() {
        if let Act::Dismiss(marks) = &decision.act {
            dismissed.extend(marks.iter().copied());
        }
    }
    let replaced_by = |decision: &'a Decision| match &decision.act {
        Act::Choose { replaces, .. } => Some(replaces),
        Act::Inherit { .. } | Act::Dismiss(_) => None,
    };
    let earlier =
        BTreeMap::from_iter(decisions.iter().filter_map(|(it, _)| Some((it.name(), replaced_by(it)?))));
    let heeded = sound().filter(|it| !dismissed.contains(&it.mark()));
    let (mut next, mut replaced) =
        (Vec::from_iter(heeded.filter_map(replaced_by).flatten()), BTreeSet::new());
    while let Some(name) = next.pop() {
        if replaced.insert(*name) {
            next.extend(earlier.get(name).copied().into_iter().flatten());
        }
    }
    let is_open = |it: &Decision| {
        !dismissed.contains(&it.mark())
            && !replaced.contains(&it.name())
            && it.edition().is_none_or(|edition| edition >= latest_edition)
    };
    let open = decisions.iter().filter(|(it, _)| is_open(it));
    open.filter_map(|&(decision, weight)| Some(Choice { value: decision.value()?, decision, weight }))
        .collect()
}

/// The value in force, which is the strictest of the `open` ones. `unchosen` counts too, unless one of those is sound.
pub fn strictest<T>(
    open: impl IntoIterator<Item = (T, Weight)>,
    unchosen: T,
    stricter: impl Fn(T, T) -> T,
) -> T {
    let (sound, doubted): (Vec<_>, Vec<_>) =
        open.into_iter().partition(|(_, weight)| *weight == Weight::Sound);
    let chosen = sound.into_iter().map(|(value, _)| value).reduce(&stricter).unwrap_or(unchosen);
    doubted.into_iter().map(|(value, _)| value).fold(chosen, stricter)
}
