//! Sides that a pending resolution dropped, and that somebody else has chosen since.
//!
//! Such a choice is a new write of an old value, so by values alone the resolution would seem to replace it. A van
//! cannot read another crew's commit, but the ledger often shows that nothing else can have left mainline as it is.

use std::collections::{BTreeMap, BTreeSet};

use super::purpose::ShortId;
use super::reader::KeyReader;
use super::settle::{Act, Kind, may_be_object};
use super::{CommitId, Ledger, Purpose, Side, Sight, Slice, State};
use crate::Result;

/// What one ledger has gained since another.
#[derive(Default)]
pub(super) struct News {
    by_author: BTreeMap<String, Vec<CommitId>>,
    /// Short ids.
    names: BTreeSet<String>,
    purposes: Vec<Purpose>,
}

impl News {
    pub fn read(sight: &Sight, [old, new]: [Ledger; 2]) -> Result<News> {
        let mut news = News::default();
        for entry in new.purposes_since(sight.session, old) {
            let (id, summary, purpose) = entry?;
            news.by_author.entry(summary.author).or_default().push(id);
            news.names.insert(id.short());
            news.purposes.extend((purpose != Purpose::Ordinary).then_some(purpose));
        }
        Ok(news)
    }

    /// Whether some of it may have taken that side back. Only a side's authors can do so without saying it in the ledger.
    fn may_withdraw(&self, reader: &KeyReader, side: &Side) -> Result<bool> {
        let may_name_it = |purpose: &Purpose| match purpose {
            Purpose::Ordinary => false,
            Purpose::Reverts(id) | Purpose::WithdrawsDuplicate(id) => side.commits.contains(&id.to_string()),
            Purpose::Rejects(_) | Purpose::RevertsSome(_) | Purpose::StandsInFor(_) => true,
        };
        for &id in side.authors.iter().filter_map(|author| self.by_author.get(author)).flatten() {
            if reader.sight.find(id)?.is_none() || !reader.act(id)?.targets.is_empty() {
                return Ok(true);
            }
        }
        Ok(self.purposes.iter().any(may_name_it))
    }
}

/// Keeps the pending `act` from replacing those values of `start` that `mainline` surely has from a later write.
/// Records that merge by field are left as they are, since each side has fields from several writes.
pub(super) fn spare(reader: &KeyReader, mainline: Ledger, start: &State, act: &mut Act) -> Result<()> {
    let sight = reader.sight;
    let State::Conflict(shown) = &act.old else { return Ok(()) };
    let has_fields = act.cuts_fields && act.old.values().flatten().any(|it| may_be_object(it));
    if act.kind != Kind::Put || act.id == Act::DRAFT || act.is_format_1 || act.new.is_conflict() || has_fields
    {
        return Ok(());
    }
    let seen = sight.commit(act.id)?.ledger;
    if seen == mainline || *start == act.old || Slice::under(sight.session, mainline)?.is_some() {
        return Ok(());
    }
    let (news, mut kept) = (sight.news([seen, mainline])?, Vec::new());
    match start {
        State::Conflict(sides) => {
            let is_new = |side: &&Side| {
                side.commits.iter().any(|name| {
                    news.names.contains(name) && shown.iter().all(|it| !it.commits.contains(name))
                })
            };
            kept.extend(sides.iter().filter(is_new).map(|side| &side.value));
            kept.retain(|value| shown.iter().any(|it| it.value == **value && !it.commits.is_empty()));
        }
        State::Settled(value) => {
            for other in shown.iter().filter(|side| side.value != *value) {
                if was_merged(sight, seen, other)? && !news.may_withdraw(reader, other)? {
                    kept.push(value);
                    break;
                }
            }
        }
    }
    act.spared = kept.into_iter().cloned().collect();
    Ok(())
}

fn was_merged(sight: &Sight, ledger: Ledger, side: &Side) -> Result<bool> {
    let Some(named) = side.commits.first().and_then(|name| ShortId::parse(name)) else { return Ok(false) };
    Ok(ledger.commits(sight.session, &named.prefix()).next().transpose()?.is_some())
}
