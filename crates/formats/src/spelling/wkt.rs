//! Well-known text as a GeoJSON geometry. Every number keeps its digits.

use itertools::Itertools;

use super::number;
use crate::geometry::{MAX_DEPTH, TYPES};

/// `None` if the text is malformed, or has curves or measures, which GeoJSON lacks.
pub(crate) fn to_geojson(text: &str) -> Option<String> {
    let mut parser = Parser(text);
    parser.geometry(0).filter(|_| parser.0.trim().is_empty())
}

struct Parser<'a>(&'a str);

impl Parser<'_> {
    fn eat(&mut self, word: &str) -> bool {
        let rest = self.0.trim_start();
        let is_next = rest.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
        self.0 = &rest[if is_next { word.len() } else { 0 }..];
        is_next
    }

    fn geometry(&mut self, depth: usize) -> Option<String> {
        if depth < MAX_DEPTH && self.eat("GeometryCollection") {
            self.eat("Z");
            let members = self.list(|parser| parser.geometry(depth + 1))?;
            return Some(format!(r#"{{"geometries":{members},"type":"GeometryCollection"}}"#));
        }
        let (name, nesting) = TYPES.into_iter().find(|(name, _)| self.eat(name))?;
        self.eat("Z");
        let coordinates =
            if nesting == 0 && self.eat("EMPTY") { "[]".into() } else { self.coordinates(nesting)? };
        Some(format!(r#"{{"coordinates":{coordinates},"type":"{name}"}}"#))
    }

    fn list(&mut self, item: impl Fn(&mut Self) -> Option<String>) -> Option<String> {
        if self.eat("EMPTY") {
            return Some("[]".into());
        }
        self.eat("(").then_some(())?;
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        self.eat(")").then(|| format!("[{}]", items.join(",")))
    }

    fn coordinates(&mut self, nesting: usize) -> Option<String> {
        if nesting > 0 {
            return self.list(|parser| parser.coordinates(nesting - 1));
        }
        let is_bracketed = self.eat("(");
        let (position, rest) = self.0.split_at(self.0.find([',', ')'])?);
        self.0 = rest;
        let as_json = |text: &str| {
            let value = number::parse(text)?;
            Some(if serde_json::from_str::<f64>(text).is_ok() { text.into() } else { value.to_string() })
        };
        let numbers: Vec<String> = position.split_whitespace().map(as_json).collect::<Option<_>>()?;
        (matches!(numbers.len(), 2 | 3) && (!is_bracketed || self.eat(")")))
            .then(|| format!("[{}]", numbers.iter().join(",")))
    }
}
