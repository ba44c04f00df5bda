//! Finds where JSON values end in a stream, so that they can be parsed and checked in parallel.

use std::io::{BufRead, BufReader, Read};

use larch_tree::MAX_VALUE;

use crate::error::excerpt;
use crate::pipeline::PIECE_BYTES;
use crate::{Error, Result};

/// Indentation can make a value several times larger in a file than it is once stored.
const MAX_TEXT: usize = 4 * MAX_VALUE;
/// RFC 8142 puts this before each feature of a sequence.
const RECORD_SEPARATOR: u8 = 0x1e;

pub(super) struct Scanner<R> {
    input: BufReader<R>,
    pub line: u64,
}

impl<R: Read> Scanner<R> {
    pub fn new(input: R) -> Self {
        Scanner { input: BufReader::with_capacity(PIECE_BYTES, input), line: 1 }
    }

    /// Skips white space, and returns the byte after it.
    pub fn peek(&mut self) -> Result<Option<u8>> {
        loop {
            match self.input.fill_buf()?.first() {
                Some(b'\n') => self.line += 1,
                Some(&(b' ' | b'\t' | b'\r' | RECORD_SEPARATOR)) => {}
                other => return Ok(other.copied()),
            }
            self.input.consume(1);
        }
    }

    /// Takes `byte` if it comes next.
    pub fn eat(&mut self, byte: u8) -> Result<bool> {
        let found = self.peek()? == Some(byte);
        self.input.consume(found.into());
        Ok(found)
    }

    pub fn expect(&mut self, byte: u8) -> Result<()> {
        if self.eat(byte)? { Ok(()) } else { Err(self.unexpected(&format!("`{}`", byte as char))) }
    }

    pub fn unexpected(&self, wanted: &str) -> Error {
        match self.input.buffer().first() {
            Some(_) => Error::row(
                self.line,
                format!("expected {wanted}, but found {:?}", excerpt(self.input.buffer())),
            ),
            None => Error::row(self.line, "the file ends too soon; was it cut short?"),
        }
    }

    /// Appends the next value to `out`. Only its brackets and quotes are looked at.
    pub fn value(&mut self, out: &mut Vec<u8>) -> Result<()> {
        if matches!(self.peek()?, None | Some(b',' | b']' | b'}')) {
            return Err(self.unexpected("a value"));
        }
        let mut nesting = Nesting::default();
        let start = out.len();
        loop {
            let buffer = self.input.fill_buf()?;
            if buffer.is_empty() {
                return Err(Error::row(
                    self.line,
                    "what starts here is never closed; was the file cut short?",
                ));
            }
            let end = nesting.find_end(buffer);
            let length = end.unwrap_or(buffer.len());
            out.extend_from_slice(&buffer[..length]);
            self.input.consume(length);
            if out.len() - start > MAX_TEXT {
                return Err(Error::row(
                    self.line,
                    "what starts here is too long: a value can have 64 MiB at most",
                ));
            }
            if end.is_some() {
                self.line += memchr::memchr_iter(b'\n', &out[start..]).count() as u64;
                return Ok(());
            }
        }
    }
}

#[derive(Default)]
struct Nesting {
    depth: usize,
    in_string: bool,
    escaped: bool,
}

impl Nesting {
    fn find_end(&mut self, bytes: &[u8]) -> Option<usize> {
        for (at, &byte) in bytes.iter().enumerate() {
            match (self.in_string, byte) {
                (true, _) if self.escaped => self.escaped = false,
                (true, b'\\') => self.escaped = true,
                (true, b'"') if self.depth == 0 => return Some(at + 1),
                (_, b'"') => self.in_string = !self.in_string,
                (false, b'{' | b'[') => self.depth += 1,
                (false, b',' | b'}' | b']') if self.depth == 0 => return Some(at),
                (false, b'}' | b']') if self.depth == 1 => return Some(at + 1),
                (false, b'}' | b']') => self.depth -= 1,
                _ => {}
            }
        }
        None
    }
}
