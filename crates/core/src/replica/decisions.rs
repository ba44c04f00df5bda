//! Signing and reading the fleet's decisions. They are [facts](Fact), so they travel with those about members.

use larch_records::encoding::{decode, encode};
use larch_store::Session;
use larch_trust::{Act, Audience, Fact, Identity, Kind, Roster, Topic, Weight};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Replica, Result};

/// Decisions that a depot is signing. They are stored together or not at all.
pub struct Decider<'a> {
    /// What the depot knew before any of them.
    pub roster: &'a Roster,
    depot: Identity,
    nonce: [u8; 32],
    signed: Vec<Fact>,
}

impl<'a> Decider<'a> {
    pub fn new(depot: Identity, roster: &'a Roster, nonce: [u8; 32]) -> Decider<'a> {
        Decider { roster, depot, nonce, signed: Vec::new() }
    }

    /// Stores what `decide` signs at `depot`.
    pub fn at(depot: &Replica, decide: impl FnOnce(&Session, &mut Decider) -> Result<()>) -> Result<()> {
        let sign = |session: &Session, roster: &Roster, _: &mut _| {
            let mut decider = Decider::new(depot.identity(session)?, roster, (depot.environment().random)());
            decide(session, &mut decider).map(|()| decider.into_facts())
        };
        depot.add_facts(sign).map(drop)
    }

    /// Gives `topic` a value, and ends every choice about it that this depot knows.
    pub fn replace(&mut self, topic: Topic, audience: Audience, value: &impl Serialize) -> Result<()> {
        let act = self.roster.replacing(&topic, encode(value).into(), self.nonce);
        self.sign(topic, audience, act)
    }

    /// Gives `topic` a value beside those that it has.
    pub fn add(&mut self, topic: Topic, audience: Audience, value: &impl Serialize) -> Result<()> {
        self.add_encoded(topic, audience, encode(value).into())
    }

    pub fn add_encoded(&mut self, topic: Topic, audience: Audience, value: Vec<u8>) -> Result<()> {
        self.sign(topic, audience, Act::Choose { value, replaces: [].into(), nonce: self.nonce })
    }

    /// Carries over a value that an earlier release had stored under that `edition`.
    pub fn inherit(&mut self, topic: Topic, value: &impl Serialize, edition: u64) -> Result<()> {
        self.sign(topic, Audience::Everyone, Act::Inherit { value: encode(value).into(), edition })
    }

    /// Calls every doubted choice of that kind a thief's.
    pub fn dismiss_doubted(&mut self, kind: Kind, audience: Audience) -> Result<()> {
        let roster = self.roster;
        let mut acts = roster.topics(kind).filter_map(|topic| Some((topic, roster.dismissing(topic)?)));
        acts.try_for_each(|(topic, act)| self.sign(topic.clone(), audience, act))
    }

    pub fn into_facts(self) -> Vec<Fact> {
        self.signed
    }

    fn sign(&mut self, topic: Topic, audience: Audience, act: Act) -> Result<()> {
        self.signed.push(self.depot.decide(topic, audience, act)?);
        Ok(())
    }
}

/// The values of `topic` that nothing has ended. Only a thief signs one that cannot be read, so that is left out.
pub fn open_values<T: DeserializeOwned>(roster: &Roster, topic: &Topic) -> Vec<(T, Weight)> {
    roster.choices(topic).into_iter().filter_map(|it| Some((decode(it.value).ok()?, it.weight))).collect()
}

/// The doubted values of `topic` that no sound choice repeats, each after its signer's name.
pub fn doubted_values<'a, T: DeserializeOwned>(roster: &'a Roster, topic: &Topic) -> Vec<(&'a str, T)> {
    let open = roster.choices(topic);
    let is_sound = |value| open.iter().any(|it| it.weight == Weight::Sound && it.value == value);
    let doubted = open.iter().filter(|it| !is_sound(it.value));
    doubted.filter_map(|it| Some((it.decision.by().name(), decode(it.value).ok()?))).collect()
}
