//! What a JSON text means, apart from how it is spelt. Merging depends on this, so it never changes.

use serde_json::value::RawValue;

use super::{Object, Text, write_string};

const DEEPEST: usize = 64;

/// Bytes that two valid JSON texts share only if they have one value. Spacing, escapes and the order of members do
/// not count, and numbers are exact decimals.
///
/// `None` if the text has no single value, as with a name twice in one object or half a surrogate pair, or if it has
/// an exponent beyond 32 bits or a string more than 64 levels deep.
///
/// ```
/// use larch_formats::json::meaning;
/// assert_eq!(meaning(r#"[41.10, "\u00e9"]"#), meaning(r#"[4.11e1,"é"]"#));
/// assert_ne!(meaning("9007199254740993"), meaning("9007199254740992"));
/// ```
pub fn meaning(text: &str) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(text.len());
    write_meaning(&mut out, text.trim_ascii(), 0).map(|()| out)
}

fn write_meaning(out: &mut Vec<u8>, text: &str, depth: usize) -> Option<()> {
    if !text.contains('"') {
        return write_words(out, text);
    }
    match text.as_bytes()[0] {
        _ if depth > DEEPEST => return None,
        b'"' => write_string(out, &serde_json::from_str::<Text>(text).ok()?.0),
        b'{' => {
            out.push(b'{');
            for (name, value) in Object::parse(text.as_bytes()).ok()?.0 {
                write_string(out, &name);
                write_meaning(out, value.get(), depth + 1)?;
                out.push(b',');
            }
            out.push(b'}');
        }
        _ => {
            out.push(b'[');
            for item in serde_json::from_str::<Vec<&RawValue>>(text).ok()? {
                write_meaning(out, item.get(), depth + 1)?;
                out.push(b',');
            }
            out.push(b']');
        }
    }
    Some(())
}

/// Text with no strings, as coordinates are, takes one pass however deeply it nests.
fn write_words(out: &mut Vec<u8>, text: &str) -> Option<()> {
    const PUNCTUATION: [char; 5] = ['[', ']', '{', '}', ','];
    for piece in text.split_inclusive(PUNCTUATION) {
        let (word, mark) = piece.split_at(piece.trim_end_matches(PUNCTUATION).len());
        match word.trim_ascii() {
            word @ ("" | "null" | "true" | "false") => out.extend(word.bytes()),
            number => write_decimal(out, number)?,
        }
        out.extend(mark.bytes());
    }
    Some(())
}

/// Writes the sign, the digits without zeros at either end, and the place of the first.
fn write_decimal(out: &mut Vec<u8>, number: &str) -> Option<()> {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let size = mantissa.trim_start_matches('-');
    let (Some(first), Some(last)) = (size.find(is_significant), size.rfind(is_significant)) else {
        out.push(b'0');
        return Some(());
    };
    let point = size.find('.').unwrap_or(size.len());
    let place =
        point as i64 - first as i64 + i64::from(first > point) + i64::from(exponent.parse::<i32>().ok()?);
    out.extend(mantissa.starts_with('-').then_some(b'-'));
    out.extend(size[first..=last].bytes().filter(u8::is_ascii_digit));
    out.push(b'e');
    out.extend(place.to_le_bytes());
    Some(())
}

fn is_significant(digit: char) -> bool {
    ('1'..='9').contains(&digit)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::meaning;

    #[test]
    fn texts_have_one_meaning_exactly_if_they_have_one_value() {
        let values: &[&[&str]] = &[
            &["41.1", "41.10", "4.11e1", "411E-1", "0.0411e+3", "41100e-003"],
            &["-41.1", "-41.100"],
            &["411", "411.0"],
            &["100", "1e2", "100.00", "0.1e3"],
            &["0.01", "1e-2"],
            &["0.1"],
            &["0.10000000000000001"],
            &["101"],
            &["0", "-0", "0.0", "0e7", "-0.00E-2"],
            &["9007199254740993"],
            &["9007199254740992"],
            &["1e400", "10e399"],
            &["1e401"],
            &[r#""41.1""#],
            &[r#""41.10""#],
            &[r#""é/😀""#, r#""\u00e9\/\ud83d\ude00""#, r#""\u00E9/😀""#],
            &[r#""e\u0301/😀""#],
            &[r#""a b""#],
            &[r#""ab""#],
            &["null"],
            &[r#""null""#],
            &["[]", "[ ]"],
            &["{}", "{\n}"],
            &["[[1,2],[3,true,{}]]", "[ [1.0, 2],\r\n\t[3e0 , true, { }] ]"],
            &["[[1],[2,3,true,{}]]"],
            &["[1,2]"],
            &["[2,1]"],
            &["[12]"],
            &[r#"[{"a":1,"b":["c",2]}]"#, r#"[ {"\u0062": ["c", 2.0], "a": 1} ]"#],
            &[r#"[{"a":1,"b":[2,"c"]}]"#],
        ];
        let of_value = |texts: &&[&str]| {
            let meanings = texts.iter().map(|text| meaning(text).expect(text)).collect_vec();
            assert!(meanings.iter().all_equal(), "{texts:?}");
            meanings[0].clone()
        };
        assert!(values.iter().map(of_value).all_unique());
    }

    #[test]
    fn a_text_with_no_single_value_has_no_meaning() {
        let deep = format!("{}\"\"{}", "[".repeat(10_000), "]".repeat(10_000));
        for text in [r#"[{"a":1,"a":2}]"#, r#""\ud83d""#, "1e99999999999", &deep] {
            assert_eq!(meaning(text), None, "{text}");
        }
    }
}
