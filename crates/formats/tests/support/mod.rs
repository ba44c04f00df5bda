//! Reads files that are given as literals.
#![allow(dead_code, clippy::unwrap_used)]

use larch_formats::{Entry, ExportId, Format, ReadOptions, Source, WriteOptions, read, write};
use larch_tree::KeyRange;

pub type Edits = Vec<(Vec<u8>, Option<Vec<u8>>)>;

pub fn keyed(field: &str) -> ReadOptions {
    ReadOptions { key: Some(field.into()), ..ReadOptions::default() }
}

pub fn try_read(input: impl std::io::Read, options: &ReadOptions) -> Result<Edits, String> {
    let import = read(input, options, &std::env::temp_dir()).map_err(|error| error.to_string())?;
    let owned = |edit: larch_tree::Edit| (edit.key.to_vec(), edit.value.map(|value| value.to_vec()));
    import.edits.map(|edit| edit.map(owned).map_err(|error| error.to_string())).collect()
}

pub fn edits(file: impl AsRef<[u8]>, options: &ReadOptions) -> Edits {
    try_read(file.as_ref(), options).unwrap()
}

#[track_caller]
pub fn assert_refused(file: impl AsRef<[u8]>, options: &ReadOptions, words: &[&str]) {
    let message = try_read(file.as_ref(), options).unwrap_err();
    assert!(words.iter().all(|word| message.contains(word)), "{words:?} are not all in: {message}");
}

pub fn puts(entries: &[(&str, &str)]) -> Edits {
    entries.iter().map(|(key, value)| (key.as_bytes().to_vec(), Some(value.as_bytes().to_vec()))).collect()
}

struct Puts<'a>(&'a Edits);

impl Source for Puts<'_> {
    fn parts(&self, keys: u64) -> impl Iterator<Item = larch_tree::Result<KeyRange>> {
        self.0.chunks(keys as usize).map(|part| Ok((&part[0].0..=&part[part.len() - 1].0).into()))
    }

    fn entries(&self, range: KeyRange) -> impl Iterator<Item = Entry> {
        let within = self.0.iter().filter(move |(key, _)| range.contains(key));
        within.map(|(key, value)| Ok((key.clone().into(), value.clone().unwrap().into())))
    }
}

/// A file's text without its stamps, each of which must be where an export puts it.
pub fn unstamped(file: &str) -> String {
    let line = |line: &str| match (line.split_once(r#","larch_base":""#), line.rsplit_once(',')) {
        (Some((before, after)), _) => format!("{before}{}\n", after.split_once('"').unwrap().1),
        (None, cells) => format!("{}\r\n", cells.unwrap().0),
    };
    file.lines().map(line).collect()
}

pub fn export(format: Format, edits: &Edits) -> Result<String, String> {
    let mut out = Vec::new();
    let export = ExportId { format, fleet: [1; 2], view: [2; 4], turn: [3; 2] };
    let options = WriteOptions { export, layout: Default::default() };
    let refuse = |entry: larch_formats::LeftOut| Err(std::io::Error::other(format!("{entry:?}")).into());
    write(&options, &Puts(edits), &mut out, refuse).map_err(|error| error.to_string())?;
    Ok(String::from_utf8(out).unwrap())
}
