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
