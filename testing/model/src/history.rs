//! A history as text: `fields; v1 put k B..; v1 sync d1`.

use std::fmt;
use std::str::FromStr;

use itertools::Itertools;

use crate::actions::Action;

/// How the fleet stands before the first step. Every replica has `k`, and none has `j`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// `k=A`.
    Letters,
    /// `k=Axp`, a record.
    Records,
    /// The same, in a fleet that merges by field.
    Fields,
    /// The same again, and machines with even numbers spell their JSON in another way.
    Spellings,
}

const START_WORDS: [(Start, &str); 3] =
    [(Start::Records, "records"), (Start::Fields, "fields"), (Start::Spellings, "spellings")];

/// One command.
#[derive(Clone)]
pub struct Step {
    /// A machine such as `v1`, or its local branch `v1/t`.
    pub place: String,
    pub action: &'static Action,
    pub words: Vec<String>,
}

/// A start, and some steps.
#[derive(Clone)]
pub struct History {
    pub(crate) start: Start,
    pub(crate) steps: Vec<Step>,
}

impl History {
    /// How many steps it has.
    pub fn length(&self) -> usize {
        self.steps.len()
    }
}

impl FromStr for Step {
    type Err = String;

    fn from_str(text: &str) -> Result<Step, String> {
        let [place, verb, words @ ..] = &text.split_whitespace().collect_vec()[..] else {
            return Err(format!("{text:?} is not a step, such as \"v1 put k B\""));
        };
        let action = Action::called(verb).ok_or_else(|| format!("no step is called {verb:?}"))?;
        let step =
            Step { place: place.to_string(), action, words: words.iter().map(|it| it.to_string()).collect() };
        let given = std::iter::once(place).chain(words);
        let fits = action.words.len() == words.len()
            && [action.place].iter().chain(action.words).zip(given).all(|(slot, word)| slot.accepts(word));
        if fits {
            Ok(step)
        } else {
            Err(format!("{text:?} should be {:?} {verb} {:?}", action.place, action.words))
        }
    }
}

impl FromStr for History {
    type Err = String;

    fn from_str(text: &str) -> Result<History, String> {
        let mut parts = text.split(';').map(str::trim).filter(|part| !part.is_empty()).peekable();
        let named = START_WORDS.iter().find(|(_, word)| parts.next_if_eq(word).is_some());
        let start = named.map_or(Start::Letters, |(start, _)| *start);
        Ok(History { start, steps: parts.map(str::parse).try_collect()? })
    }
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} {}", self.place, self.action.verb)?;
        self.words.iter().try_for_each(|word| write!(out, " {word}"))
    }
}

impl fmt::Display for History {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let start =
            START_WORDS.iter().filter(|(start, _)| *start == self.start).map(|(_, word)| word.to_string());
        write!(out, "{}", start.chain(self.steps.iter().map(Step::to_string)).format("; "))
    }
}
