//! A list or a dictionary as Python or NumPy prints it, which is how geopandas writes one to a file.

use super::number;
use crate::json::quoted;

/// The JSON for text such as `['a' 'b']` or `{'a': None}`. It is not checked for being well formed.
pub(crate) fn to_json(text: &str) -> Option<String> {
    let (mut json, mut rest) =
        (String::new(), Some(text.trim()).filter(|text| text.starts_with(['[', '{']))?);
    while let Some(first) = rest.chars().next() {
        // NumPy puts only spaces between items.
        if !",:]}".contains(first) && !json.is_empty() && !json.ends_with(['[', '{', ',', ':']) {
            json.push(',');
        }
        let (token, length) = match first {
            '[' | ']' | '{' | '}' | ',' | ':' => (first.to_string(), 1),
            '\'' | '"' => string(rest, first)?,
            _ => word(rest)?,
        };
        json += &token;
        rest = rest[length..].trim_start();
    }
    Some(json)
}

/// Whether `text` is the list of numbers `old` as NumPy prints it: with no commas, and eight decimals at most.
pub(crate) fn is_rounded_array(text: &str, old: &str) -> bool {
    fn words(list: &str) -> Vec<&str> {
        list.split(|next: char| next.is_whitespace() || "[],".contains(next))
            .filter(|it| !it.is_empty())
            .collect()
    }
    let is_rounded = |(new, old): (&str, &str)| {
        let rounded = |old: f64| if new.contains('e') { format!("{old:.8e}") } else { format!("{old:.8}") };
        new == old
            || (new.contains('.')
                && number::parse(old).is_some_and(|old| number::parse(new) == number::parse(&rounded(old))))
    };
    let (new, stored) = (words(text), words(old));
    text.starts_with('[')
        && !text.contains(',')
        && text.matches('[').count() == old.matches('[').count()
        && new.len() == stored.len()
        && new.into_iter().zip(stored).all(is_rounded)
}

/// NumPy prints only the ends of a long list.
pub(crate) fn is_abridged(text: &str) -> bool {
    text.starts_with('[') && text.split_whitespace().any(|word| word == "...")
}

fn word(text: &str) -> Option<(String, usize)> {
    let length = text.find(|next: char| next.is_whitespace() || ",:]}".contains(next))?;
    let json = match &text[..length] {
        "None" | "nan" => "null",
        "True" => "true",
        "False" => "false",
        digits => number::parse(digits).map(|_| digits.trim_end_matches('.'))?,
    };
    Some((json.into(), length))
}

fn string(text: &str, quote: char) -> Option<(String, usize)> {
    let (mut contents, mut letters) = (String::new(), text.char_indices().skip(1));
    loop {
        contents.push(match letters.next()? {
            (at, letter) if letter == quote => return Some((quoted(&contents), at + 1)),
            (_, '\\') => match letters.next()?.1 {
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                letter @ ('\\' | '\'' | '"') => letter,
                _ => return None,
            },
            (_, letter) => letter,
        });
    }
}
