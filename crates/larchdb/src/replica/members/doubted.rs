//! What a depot's key signed, if another depot first hears of it when that key is out.
//!
//! It may be a thief's word, or an operator's last. So it is neither carried out nor dropped: `status` names it until an
//! operator repeats or dismisses it. A depot that has been restored has surely lost some honest words, so meanwhile it
//! withholds what they purge, and holds the work that they would hold.

use itertools::Itertools;
use larch_attachments::Id;
use larch_store::{Batch, Session};
use larch_trust::{Certificate, PublicKey, Roster, Signature};
use serde::{Deserialize, Serialize};

use crate::history::plain_record;
use crate::replica::review::Edition;
use crate::replica::{Lock, commit_if_any};
use crate::tables::{DOUBTED_WORDS, PURGES, SOURCE_WENT_BACK, WENT_BACK};
use crate::tagged::tagged;
use crate::{Replica, Result, ReviewPolicy};

plain_record!(Doubted);
const MOST_NAMED: usize = 100;
const PER_PAGE: usize = 64;
pub const REVIEW_POLICY: &str = "policy/";
pub const MERGE_FIELDS: &str = "merge-fields/";

#[derive(Clone, Serialize, Deserialize)]
pub enum Word {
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

/// The depot that signed `message`, whether or not it is in good standing.
pub fn signing_depot<'a>(
    roster: &'a Roster,
    (signer, signature): (PublicKey, Signature),
    purpose: &str,
    message: &[u8],
) -> Option<&'a Certificate> {
    let signer = roster.member(&signer)?.certificate;
    signer.require_depot().and_then(|()| signer.verify(purpose, message, &signature)).ok().map(|()| signer)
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
    /// Keeps a `word` whose signer is out, unless it has that edition of it or a later one.
    pub fn note(
        session: &Session,
        batch: &mut Batch,
        by: &Certificate,
        edition: u64,
        word: Word,
    ) -> Result<()> {
        let key = match &word {
            Word::Purge(id) => purge_key(*id),
            // The operator and the thief sign with one key, so a later edition replaces none.
            Word::ReviewPolicy(_) => format!("{REVIEW_POLICY}{}/{edition:020}", by.key()),
            Word::MergeFields(_) => format!("{MERGE_FIELDS}{}", by.key()),
        };
        if DOUBTED_WORDS.get(session, &key)?.is_none_or(|known| known.edition < edition) {
            DOUBTED_WORDS.set(
                batch,
                &key,
                &Doubted { word, by: by.name().into(), edition, is_settled: false },
            );
        }
        Ok(())
    }

    /// An operator has decided about this `topic`, up to that `edition`. The empty topic covers them all.
    pub fn settle(session: &Session, batch: &mut Batch, topic: &str, edition: u64) -> Result<()> {
        Doubted::settle_if(session, batch, topic, |it| it.edition <= edition)
    }

    /// An operator has `chosen` a policy. That repeats each doubted one that would hold no more.
    pub fn settle_repeated(session: &Session, batch: &mut Batch, chosen: &ReviewPolicy) -> Result<()> {
        let is_repeated =
            |it: &Doubted| matches!(&it.word, Word::ReviewPolicy(other) if holds_as_much(chosen, other));
        Doubted::settle_if(session, batch, REVIEW_POLICY, is_repeated)
    }

    fn settle_if(
        session: &Session,
        batch: &mut Batch,
        topic: &str,
        is_decided: impl Fn(&Doubted) -> bool,
    ) -> Result<()> {
        for item in Doubted::open(session, topic).filter_ok(|(_, it)| is_decided(it)) {
            let (key, doubted) = item?;
            DOUBTED_WORDS.set(batch, &key, &Doubted { is_settled: true, ..doubted });
            batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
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

    /// `policy`, made to hold all that a doubted one would.
    pub fn tighten(session: &Session, mut policy: ReviewPolicy) -> Result<ReviewPolicy> {
        if has_lost_words(session)? {
            for item in Doubted::open(session, REVIEW_POLICY) {
                if let Word::ReviewPolicy(other) = item?.1.word {
                    policy = stricter(policy, other);
                }
            }
        }
        Ok(policy)
    }

    pub fn warnings(session: &Session) -> Result<Vec<String>> {
        let warning = |(_, Doubted { word, by, .. })| {
            let (deed, command) = match word {
                Word::Purge(id) if PURGES.has(session, &id)? => return Ok(None),
                Word::Purge(id) => (format!("purged the attachment {id}"), "attachment KEY --purge"),
                Word::ReviewPolicy(policy) => {
                    (format!("chose a later policy, which holds {}", held_by(&policy)), "policy")
                }
                Word::MergeFields(is_on) => (format!("set --merge-fields to {is_on}"), "settings"),
            };
            Ok(Some(format!(
                "In a time that a restore lost, or with a key that is now out, {by} {deed}. If an operator did that, \
                 repeat it here with `larch {command}`. If a thief did, run `larch members --dismiss`"
            )))
        };
        Doubted::open(session, "").map(|item| item.and_then(warning)).flatten_ok().take(MOST_NAMED).collect()
    }
}

fn held_by(policy: &ReviewPolicy) -> String {
    let ReviewPolicy { deletes, deletes_percent, edits, members } = policy;
    let parts = [
        deletes.map(|most| format!("deletions of over {most} keys and {deletes_percent}% of all")),
        edits.map(|most| format!("over {most} edits")),
        (!members.is_empty()).then(|| format!("all work of {members:?}")),
    ];
    if policy.is_off() { "nothing".into() } else { parts.into_iter().flatten().join(", and ") }
}

pub fn holds_as_much(policy: &ReviewPolicy, other: &ReviewPolicy) -> bool {
    stricter(policy.clone(), other.clone()) == stricter(policy.clone(), policy.clone())
}

fn stricter(left: ReviewPolicy, right: ReviewPolicy) -> ReviewPolicy {
    let both = || [&left, &right].into_iter();
    ReviewPolicy {
        deletes: both().filter_map(|it| it.deletes).min(),
        deletes_percent: both().filter_map(|it| it.deletes.map(|_| it.deletes_percent)).min().unwrap_or(0),
        edits: both().filter_map(|it| it.edits).min(),
        members: &left.members | &right.members,
    }
}

impl Replica {
    /// On a depot: says that the purges and policies which [`membership`](Replica::membership) names, and which a key
    /// that is out has signed, are a thief's. Repeat any that were an operator's first.
    pub fn dismiss_doubted_words(&self) -> Result<()> {
        self.require_depot()?;
        let _turn = self.lock(Lock::Policy)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        // Vans keep to the word of a key that was only replaced, until they hear a later one.
        let latest_of = |topic| {
            Doubted::open(&session, topic).map_ok(|(_, it)| it.edition).process_results(|all| all.max())
        };
        if let Some(latest) = latest_of(REVIEW_POLICY)? {
            Edition::outrank(self, &session, &mut batch, latest)?;
        }
        if let Some(latest) = latest_of(MERGE_FIELDS)? {
            let policy = crate::replica::Policy::read(&session)?.outranking(latest);
            crate::tables::POLICY.set(&mut batch, &(), &policy);
        }
        Doubted::settle(&session, &mut batch, "", u64::MAX)?;
        commit_if_any(&session, batch)
    }
}
