//! What can go wrong with a file.

use std::fmt;
use std::io;

use itertools::Itertools;

/// The result of reading, sorting or writing.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// How many examples an error lists.
pub(crate) const EXAMPLES: usize = 10;

/// Why a file could not be read or written.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// One row is malformed or over a limit.
    #[error("line {line}: {problem}")]
    Row {
        /// Counted from 1.
        line: u64,
        /// What is wrong, and what to do.
        problem: String,
    },
    /// The file as a whole cannot be read with the options given.
    #[error("{0}")]
    File(String),
    /// Records lack the key field, or share a value of it.
    #[error("{0}")]
    Ids(Box<BadIds>),
    /// An entry has no form in the format asked for.
    #[error("the entry {key:?} {problem}; export it as JSON Lines, or limit the range of keys")]
    Unfit {
        /// The entry's key.
        key: String,
        /// Why it does not fit.
        problem: &'static str,
    },
    /// The system refused what a large job spreads onto: the temporary file of a sort, or a thread.
    #[error("{}", spill_problem(.0))]
    Spill(io::Error),
    /// The input or the output failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// An edit is over a limit, or the tree being exported could not be read.
    #[error(transparent)]
    Tree(#[from] larch_tree::Error),
}

impl Error {
    pub(crate) fn row(line: u64, problem: impl ToString) -> Error {
        Error::Row { line, problem: problem.to_string() }
    }
}

fn spill_problem(error: &io::Error) -> String {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            "the disk is full: free some space, or collect garbage. Sorting a save needs a temporary file \
             of up to its size"
                .into()
        }
        io::ErrorKind::WouldBlock => {
            "the system allows no more threads; raise `ulimit -u`, or the container's or the service's limit on tasks"
                .into()
        }
        _ => format!("cannot use the temporary file for sorting: {error}"),
    }
}

impl From<Error> for larch_tree::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Tree(error) => error,
            other => larch_tree::Error::Other(Box::new(other)),
        }
    }
}

/// The start of `text`, short enough for a message.
pub fn excerpt(text: &[u8]) -> String {
    const LENGTH: usize = 60;
    // `text` may have been cut inside a letter too.
    let rest_of_letter = |text: &[u8]| text.iter().take(3).take_while(|&&byte| byte >> 6 == 0b10).count();
    let (cut, first) = (text.len().min(LENGTH), rest_of_letter(text));
    let end = cut + rest_of_letter(&text[cut..]);
    let start = String::from_utf8_lossy(&text[first..end]);
    if text.len() > end { format!("{start}...") } else { start.into_owned() }
}

/// Some rows of a file: how many, and where the first few are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lines {
    /// How many rows.
    pub count: u64,
    /// The numbers of the first few.
    pub first: Vec<u64>,
}

impl Lines {
    pub(crate) fn add(&mut self, line: u64) {
        self.count += 1;
        if self.first.len() < EXAMPLES {
            self.first.push(line);
        }
    }
}

impl fmt::Display for Lines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.first.iter().join(", "))?;
        match self.count - self.first.len() as u64 {
            0 => Ok(()),
            more => write!(f, " and {more} more"),
        }
    }
}

/// The records of a file whose key field does not identify them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BadIds {
    /// The key field.
    pub field: String,
    /// What the numbers count: "line", or "feature" in GeoJSON, which may all be on one line.
    pub unit: &'static str,
    /// The records with no id.
    pub missing: Lines,
    /// How many ids repeat.
    pub repeated_count: u64,
    /// The first few ids that repeat, with their records.
    pub repeated: Vec<(String, Lines)>,
    /// They are rows of an export, which may repeat as long as their edits agree.
    pub are_edits: bool,
}

impl fmt::Display for BadIds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BadIds { field, unit, missing, repeated_count, repeated, are_edits } = self;
        match are_edits {
            true => {
                write!(f, "the file has different edits of one key, as when copies of an export are joined")?
            }
            false => write!(f, "the field {field:?} does not identify every record")?,
        }
        if missing.count > 0 {
            let plural = if missing.count == 1 { "" } else { "s" };
            write!(f, "\n  it is missing or empty in {unit}{plural} {missing}")?;
        }
        for (id, lines) in repeated {
            write!(f, "\n  {id:?} is repeated in {unit}s {lines}")?;
        }
        if *repeated_count > repeated.len() as u64 {
            write!(f, "\n  ({repeated_count} ids are repeated in all)")?;
        }
        write!(f, "\nCorrect the file{}", if *are_edits { "" } else { ", or choose another --key" })?;
        if *repeated_count > 0 {
            write!(f, ", or say which repeat to keep with --keep first or --keep last")?;
        }
        if missing.count > 0 {
            write!(f, ", or leave out the records that have no id with --skip-missing")?;
        }
        Ok(())
    }
}
