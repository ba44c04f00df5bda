//! The depots' [search](LedgerSearch) for devices' mainlines, by file. A bundle asks, and the other's next one answers.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_core::replica::commit_if_any;
use larch_core::replica::coverage::{Finding, LedgerSearch, has_strays};
use larch_history::Ledger;
use larch_store::Batch;
use larch_tree::{Edit, Hash, KeyRange};
use larch_trust::{Certificate, Role};
use serde::{Deserialize, Serialize};

use super::header::Bundle;
use crate::tables::{ASKED_LEDGERS, plain_record};
use crate::{Error, Result};

crate::tables::own_tables!();

/// A bundle gives no further ledger once it has so many entries. The next round brings the rest.
const ENOUGH_ENTRIES: usize = 1 << 15;

plain_record!(Asked);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Asked {
    roots: Vec<Hash>,
    /// Ledgers that the asker has, from which the answers can start.
    landmarks: Vec<Hash>,
}

/// What one depot's bundle says to the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerNews {
    asked: Asked,
    answers: Vec<Answer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Answer {
    root: Hash,
    finding: Finding,
    /// If the maker has the ledger: another, and the entries in which it differs from that. It is the ledger itself if
    /// nobody has asked, and the maker only names it as one that a device was given.
    base: Hash,
    entries: Vec<(Bytes, Option<Bytes>)>,
}

impl LedgerNews {
    pub fn of(
        search: &LedgerSearch,
        request: Option<&Bundle>,
        landmarks: &[Hash],
        is_for_depot: bool,
    ) -> Result<Option<LedgerNews>> {
        if !search.depot.duties().merges || request.is_some_and(|it| it.role != Role::Depot) {
            return Ok(None);
        }
        let questions: Vec<Asked> = match request {
            Some(request) => request.outlook.ledger_news.iter().map(|it| it.asked.clone()).collect(),
            None => ASKED_LEDGERS.all(search.session).map_ok(|(_, asked)| asked).try_collect()?,
        };
        let mut answers: Vec<_> =
            questions.iter().map(|asked| asked.answer(search)).flatten_ok().try_collect()?;
        for root in if is_for_depot { search.given_to_devices()? } else { Vec::new() } {
            let finding = Finding { is_here: true, is_covered: true };
            answers.push(Answer { root, finding, base: root, entries: Vec::new() });
        }
        let is_seeking = !search.questions_for(None, true)?.is_empty();
        let roots = search.questions_for(None, is_seeking && has_strays(search.session)?)?;
        let asked = Asked { roots, landmarks: landmarks.into() };
        Ok((!asked.roots.is_empty() || !answers.is_empty()).then_some(LedgerNews { asked, answers }))
    }

    /// How many of the ledgers that devices were given the maker of this news has yet to get from here.
    pub fn count_awaited(&self, search: &LedgerSearch) -> Result<u64> {
        let asked = BTreeSet::from_iter(&self.asked.roots);
        let given = if asked.is_empty() { Vec::new() } else { search.given_to_devices()? };
        Ok(given.iter().filter(|root| asked.contains(root)).count() as u64)
    }

    /// On a depot, given the bundle of another.
    pub fn hear(news: Option<&LedgerNews>, search: &LedgerSearch, maker: &Certificate) -> Result<()> {
        let (session, name, mut batch) = (search.session, maker.name().to_owned(), Batch::default());
        match news.map(|it| &it.asked).filter(|it| !it.roots.is_empty()) {
            Some(asked) => ASKED_LEDGERS.set(&mut batch, &name, asked),
            None if ASKED_LEDGERS.has(session, &name)? => ASKED_LEDGERS.remove(&mut batch, &name),
            None => {}
        }
        let answers = news.iter().flat_map(|it| &it.answers);
        let (named, answers): (Vec<_>, Vec<_>) =
            answers.partition(|it| it.finding.is_here && it.base == it.root);
        let named = named.into_iter().map(|it| it.root).collect_vec();
        if !named.is_empty() {
            search.note_given(maker.key(), &named)?;
        }
        for root in named {
            if search.here(root)?.is_none() {
                search.seek_afresh(&mut batch, root);
            }
            batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
        }
        let mut last = Ledger::default();
        for Answer { root, finding, base, entries } in answers {
            if finding.is_here {
                // An answer to a third depot may start from a ledger that this one lacks.
                let Some(base) = search.here(*base)?.or(Some(last).filter(|it| it.hash() == *base)) else {
                    continue;
                };
                let edits = entries.iter().cloned().map(|(key, value)| Ok(Edit { key, value }));
                last = Ledger(base.0.apply(session, edits)?);
                if last.hash() != *root {
                    return Err(Error::Malformed("bundle: a ledger does not have its root".into()));
                }
                search.keep(&mut batch, base, last)?;
            }
            search.hear(&mut batch, maker.key(), *root, *finding)?;
        }
        commit_if_any(session, batch)
    }
}

impl Asked {
    fn answer(&self, search: &LedgerSearch) -> Result<Vec<Answer>> {
        let mut bases: Vec<_> =
            self.landmarks.iter().map(|&root| search.here(root)).flatten_ok().try_collect()?;
        let (mut answers, mut given) = (Vec::new(), 0);
        for &root in &self.roots {
            let (mut base, mut entries) = (Ledger::default(), Vec::new());
            if let Some(ledger) = search.here(root)? {
                if given >= ENOUGH_ENTRIES {
                    continue;
                }
                base = bases
                    .iter()
                    .copied()
                    .min_by_key(|it| it.len().abs_diff(ledger.len()))
                    .unwrap_or_default();
                entries = base
                    .0
                    .diff(search.session, ledger.0, KeyRange::ALL)
                    .map_ok(|it| (it.key, it.new))
                    .try_collect()?;
                (given, bases) = (given + entries.len(), vec![ledger]);
            }
            answers.push(Answer { root, finding: search.finding(root)?, base: base.hash(), entries });
        }
        Ok(answers)
    }
}
