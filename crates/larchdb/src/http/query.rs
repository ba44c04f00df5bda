//! A request's query string. Keys travel there, because clients rewrite paths that hold `..` or `//`.

use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use itertools::Itertools;

use super::problem::{Outcome, Problem};
use crate::{Edit, Error, KeyRange};

/// One parameter that an operation takes.
#[derive(Clone, Copy)]
pub struct Parameter {
    pub name: &'static str,
    pub kind: Kind,
    pub about: &'static str,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// Any bytes, percent-encoded, or in base64 as `NAME_base64`.
    Bytes,
    Text,
    RequiredText,
    OneOf(&'static [&'static str]),
    Number,
    Flag,
}

pub struct Query(Vec<(&'static str, Bytes)>);

impl Query {
    /// Refuses unknown and repeated names: a misspelt `prefix` must not widen a write to every key.
    pub fn parse(text: &str, known: impl Iterator<Item = &'static Parameter> + Clone) -> Outcome<Query> {
        let mut query = Query(Vec::new());
        for pair in text.split('&').filter(|pair| !pair.is_empty()) {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            let plain = name.strip_suffix("_base64");
            let is_named =
                |it: &&Parameter| it.name == name || (it.kind == Kind::Bytes && Some(it.name) == plain);
            let Some(parameter) = known.clone().find(is_named) else {
                let names = known.map(|it| it.name).join(", ");
                return Err(Problem::invalid(format!(
                    "{name:.40?} is not among this operation's parameters: [{names}]"
                )));
            };
            if query.bytes(parameter.name).is_some() {
                return Err(Problem::invalid(format!("{} is given twice", parameter.name)));
            }
            let value = match plain {
                None => percent_encoding::percent_decode_str(&value.replace('+', " ")).collect(),
                Some(_) => BASE64_STANDARD
                    .decode(percent_encoding::percent_decode_str(value).collect_vec())
                    .map_err(|error| {
                        Problem::invalid(format!("{name} is not padded, standard base64: {error}"))
                    })?,
            };
            parameter.check(&value)?;
            query.0.push((parameter.name, value.into()));
        }
        match ["at", "new"].into_iter().find(|name| query.bytes(name).is_some()) {
            Some(name) if query.bytes("branch").is_some() => {
                Err(Problem::invalid(format!("branch and {name} both name the version; give one of them")))
            }
            _ => Ok(query),
        }
    }

    pub fn bytes(&self, name: &str) -> Option<&Bytes> {
        self.0.iter().find(|(given, _)| *given == name).map(|(_, value)| value)
    }

    pub fn text(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.bytes(name)?).ok()
    }

    pub fn required(&self, name: &str) -> Outcome<&str> {
        self.text(name).ok_or_else(|| missing(name))
    }

    pub fn parsed<T: FromStr>(&self, name: &str) -> Option<T> {
        self.text(name)?.parse().ok()
    }

    pub fn flag(&self, name: &str) -> bool {
        self.parsed(name).unwrap_or(false)
    }

    pub fn limit(&self) -> usize {
        self.parsed("limit").unwrap_or(usize::MAX)
    }

    pub fn key(&self) -> Outcome<Bytes> {
        let edit = Edit { key: self.bytes("key").ok_or_else(|| missing("key"))?.clone(), value: None };
        edit.check().map_err(Error::from)?;
        Ok(edit.key)
    }

    /// `after` goes by the order of the answer, so that it gives the next page in either direction.
    pub fn range(&self) -> KeyRange {
        let [prefix, from, after, to] =
            ["prefix", "from", "after", "to"].map(|name| self.bytes(name).cloned());
        if self.flag("reverse") {
            return KeyRange::within(prefix, from, to.into_iter().chain(after).min());
        }
        KeyRange::within(prefix, after.map(|key| Bytes::from([&key, &[0][..]].concat())).max(from), to)
    }
}

impl Parameter {
    fn check(&self, value: &[u8]) -> Outcome<()> {
        let wanted = match (self.kind, str::from_utf8(value)) {
            (Kind::Bytes, _)
            | (Kind::Text | Kind::RequiredText, Ok(_))
            | (Kind::Flag, Ok("true" | "false")) => {
                return Ok(());
            }
            (Kind::Number, Ok(text)) if text.parse::<usize>().is_ok() => return Ok(()),
            (Kind::OneOf(words), Ok(text)) if words.contains(&text) => return Ok(()),
            (Kind::Text | Kind::RequiredText, _) => "UTF-8 text".into(),
            (Kind::Flag, _) => "true or false".into(),
            (Kind::Number, _) => "a whole number".into(),
            (Kind::OneOf(words), _) => words.join(" or "),
        };
        Err(Problem::invalid(format!("{} must be {wanted}", self.name)))
    }
}

fn missing(name: &str) -> Problem {
    Problem::invalid(format!("the parameter {name} is required"))
}
