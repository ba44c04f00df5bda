//! What a depot's key signed, if another depot first hears of it when that key is out.
//!
//! It may be a thief's word, or an operator's last. So it is neither carried out nor dropped: `status` names it until an
//! operator repeats or dismisses it. A depot that has been restored has surely lost some honest words, so meanwhile it
//! withholds what they purge.

use itertools::Itertools;
use larch_attachments::Id;
use larch_records::tagged;
use larch_store::{Batch, Session};
use larch_trust::{Audience, Certificate, Kind, Roster};
use serde::{Deserialize, Serialize};

use crate::replica::decisions::Decider;
use crate::replica::review::Clause;
use crate::replica::{Lock, Policy, commit_if_any};
use crate::tables::{DOUBTED_WORDS, PURGES, SOURCE_WENT_BACK, WENT_BACK, plain_record};
use crate::{Replica, Result, ReviewPolicy};

plain_record!(Doubted);
const MOST_NAMED: usize = 100;
const PER_PAGE: usize = 64;

/// Only earlier releases stored policies here. A doubted [decision](larch_trust::Decision) is in the roster.
#[derive(Clone, Serialize, Deserialize)]
enum Word {
    Purge(Id),
    ReviewPolicy(ReviewPolicy),
    MergeFields(bool),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Doubted {
    word: Word,
    by: String,
    edition: u64,
    /// It is kept even so, since vans go on bringing it.
    is_settled: bool,
}

fn has_lost_words(session: &Session) -> Result<bool> {
    Ok(WENT_BACK.has(session, &())? || SOURCE_WENT_BACK.has(session, &())?)
}

tagged! {
    /// Some of a depot's doubted words, for its clone. That must not merge or give out what its source would not.
    pub struct DoubtsPage {
        1 => words: Vec<(String, Doubted)>,
        2 => has_lost_words: bool,
    }
}

impl DoubtsPage {
    pub fn after(session: &Session, last: &String) -> Result<DoubtsPage> {
        let later = DOUBTED_WORDS.from(session, last).filter_ok(|(key, _)| key != last);
        Ok(DoubtsPage {
            words: later.take(PER_PAGE).try_collect()?,
            has_lost_words: has_lost_words(session)?,
        })
    }

    /// Returns the key after which to go on.
    pub fn store(mut self, session: &Session) -> Result<Option<String>> {
        let mut batch = Batch::default();
        self.words.iter().for_each(|(key, word)| DOUBTED_WORDS.set(&mut batch, key, word));
        if self.has_lost_words {
            SOURCE_WENT_BACK.set(&mut batch, &(), &());
        }
        commit_if_any(session, batch).map(|()| self.words.pop().map(|(key, _)| key))
    }
}

fn purge_key(id: Id) -> String {
    format!("purge/{id}")
}

impl Doubted {
    /// Keeps the purge of `id`, whose signer is out.
    pub fn note_purge(session: &Session, batch: &mut Batch, by: &Certificate, id: Id) -> Result<()> {
        if !Doubted::has_purge(session, id)? {
            let doubted =
                Doubted { word: Word::Purge(id), by: by.name().into(), edition: 0, is_settled: false };
            DOUBTED_WORDS.set(batch, &purge_key(id), &doubted);
        }
        Ok(())
    }

    fn open(session: &Session, topic: &str) -> impl Iterator<Item = Result<(String, Doubted)>> {
        DOUBTED_WORDS
            .from(session, &topic.to_owned())
            .take_while(move |item| item.as_ref().map_or(true, |(key, _)| key.starts_with(topic)))
            .filter_ok(|(_, doubted)| !doubted.is_settled)
    }

    pub fn has_purge(session: &Session, id: Id) -> Result<bool> {
        DOUBTED_WORDS.has(session, &purge_key(id))
    }

    pub fn is_dismissed(session: &Session, purged: Id) -> Result<bool> {
        Ok(DOUBTED_WORDS.get(session, &purge_key(purged))?.is_some_and(|it| it.is_settled))
    }

    pub fn withholds(session: &Session, id: Id) -> Result<bool> {
        Ok(DOUBTED_WORDS.get(session, &purge_key(id))?.is_some_and(|it| !it.is_settled)
            && has_lost_words(session)?)
    }

    /// The doubted policies by which an earlier release was holding work here.
    pub fn binding_editions(session: &Session) -> Result<Vec<ReviewPolicy>> {
        let binds = has_lost_words(session)?;
        let policy = |(_, doubted): (_, Doubted)| match doubted.word {
            Word::ReviewPolicy(policy) if binds => Some(policy),
            _ => None,
        };
        Doubted::open(session, "policy/").filter_map_ok(policy).collect()
    }

    pub fn warnings(session: &Session, roster: &Roster) -> Result<Vec<String>> {
        let mut deeds = Vec::from_iter(ReviewPolicy::doubted(roster).map(|deed| (deed, "policy")));
        deeds.extend(Policy::doubted(roster).map(|deed| (deed, "settings")));
        let stored = |(_, Doubted { word, by, .. })| {
            Ok(match word {
                Word::Purge(id) => (!PURGES.has(session, &id)?)
                    .then(|| (format!("{by} purged the attachment {id}"), "attachment KEY --purge")),
                Word::ReviewPolicy(policy) => {
                    let clauses = Clause::all_of(&policy).map(|it| it.describe(&policy)).join(", and ");
                    Some((format!("{by} chose a policy before the upgrade, which {clauses}"), "policy"))
                }
                Word::MergeFields(is_on) => (Policy::read(session)?.merges_fields != is_on)
                    .then(|| (format!("{by} set --merge-fields to {is_on}"), "settings")),
            })
        };
        let stored = Doubted::open(session, "").map(|item| item.and_then(stored)).flatten_ok();
        stored.take(MOST_NAMED).process_results(|stored| deeds.extend(stored))?;
        let warning = |(deed, command)| {
            format!(
                "With a key that is now out, {deed}. If an operator did that, repeat it here with `larch {command}`. If a \
                 thief did, run `larch members --dismiss`"
            )
        };
        Ok(deeds.into_iter().map(warning).collect())
    }
}

impl Replica {
    /// On a depot: says that the purges and policies which [`membership`](Replica::membership) names, and which a key
    /// that is out has signed, are a thief's. Repeat any that were an operator's first.
    pub fn dismiss_doubted_words(&self) -> Result<()> {
        self.require_depot()?;
        Decider::at(self, |_, decider| {
            decider.dismiss_doubted(Kind::ReviewPolicy, Audience::Everyone)?;
            decider.dismiss_doubted(Kind::MergingPolicy, Audience::Everyone)?;
            decider.dismiss_doubted(Kind::Hold, Audience::Depots)
        })?;
        let _turn = self.lock(Lock::Policy)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        for item in Doubted::open(&session, "") {
            let (key, doubted) = item?;
            DOUBTED_WORDS.set(&mut batch, &key, &Doubted { is_settled: true, ..doubted });
            batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
        }
        commit_if_any(&session, batch)
    }
}
