//! The decisions that a roster holds, and the acts that would end them.

use super::Roster;
use crate::choices::open_choices;
use crate::{Act, Choice, Decision, Fact, Kind, Topic, Weight};

impl Roster {
    /// The topics of that kind about which anything was ever decided.
    pub fn topics(&self, kind: Kind) -> impl Iterator<Item = &Topic> {
        let from_first = self.decided.range(Topic { kind, subject: Vec::new() }..);
        from_first.map(|(topic, _)| topic).take_while(move |topic| topic.kind == kind)
    }

    /// All decisions about `topic`, whether or not they still count.
    pub fn decisions(&self, topic: &Topic) -> impl Iterator<Item = &Decision> + use<'_> {
        self.decisions_at(self.decided.get(topic).into_iter().flatten())
    }

    /// The choices about `topic` that count. [`strictest`](crate::strictest) gives their effect.
    pub fn choices(&self, topic: &Topic) -> Vec<Choice<'_>> {
        let is_inherited = self.decisions(topic).any(|it| it.edition().is_some());
        self.choices_since(
            topic,
            is_inherited.then(|| self.latest_edition(topic.kind)).flatten().unwrap_or(0),
        )
    }

    /// Those that would count if no edition after this one had ended inherited values.
    pub fn choices_since(&self, topic: &Topic, edition: u64) -> Vec<Choice<'_>> {
        open_choices(&Vec::from_iter(self.decisions(topic).map(|it| (it, self.weight(it)))), edition)
    }

    /// The highest edition of that kind that a sound decision has inherited.
    pub fn latest_edition(&self, kind: Kind) -> Option<u64> {
        let newest_first = self.inherited.range((kind, 0, 0)..=(kind, u64::MAX, usize::MAX)).rev();
        let mut decisions = self.decisions_at(newest_first.map(|(_, _, place)| place));
        decisions.find(|it| self.weight(it) == Weight::Sound)?.edition()
    }

    /// The act that gives `topic` a value in place of all that count here. `nonce` must be random.
    pub fn replacing(&self, topic: &Topic, value: Vec<u8>, nonce: [u8; 32]) -> Act {
        Act::Choose {
            value,
            replaces: self.choices(topic).iter().map(|it| it.decision.name()).collect(),
            nonce,
        }
    }

    /// The act that dismisses the doubted choices about `topic`, if there are any.
    pub fn dismissing(&self, topic: &Topic) -> Option<Act> {
        let mut doubted = self.choices(topic);
        doubted.retain(|it| it.weight == Weight::Doubted);
        (!doubted.is_empty()).then(|| Act::Dismiss(doubted.iter().map(|it| it.decision.mark()).collect()))
    }

    pub(super) fn weight(&self, decision: &Decision) -> Weight {
        let is_sound = match self.standing(decision.by()) {
            Ok(()) => self.vet(decision.by()).is_ok(),
            Err(_) => self.verdicts.upholds(decision),
        };
        if is_sound { Weight::Sound } else { Weight::Doubted }
    }

    pub(super) fn every_decision(&self) -> impl Iterator<Item = &Decision> {
        self.decisions_at(self.decided.values().flatten())
    }

    fn decisions_at<'a>(
        &'a self,
        places: impl Iterator<Item = &'a usize>,
    ) -> impl Iterator<Item = &'a Decision> {
        places.filter_map(|place| match &*self.log[*place] {
            Fact::Decided(decision) => Some(&**decision),
            _ => None,
        })
    }
}
