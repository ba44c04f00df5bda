//! Keeps stored text, which may come from any crew, from reaching a terminal as control codes.

use std::fmt::{self, Display};
use std::io::{self, IsTerminal, Write};

/// Control codes, and the marks that reorder the text around them.
fn is_unsafe(letter: char) -> bool {
    letter.is_control() || matches!(letter, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// The escapes are JSON's, so JSON that passes through here keeps its meaning.
fn escape(bytes: &[u8], spared: &[char], out: &mut fmt::Formatter) -> fmt::Result {
    // No branch in the loop, so that plain text is checked many bytes at a time.
    if bytes.iter().fold(true, |plain, byte| plain & (b' '..=b'~').contains(byte)) {
        return out.write_str(str::from_utf8(bytes).map_err(|_| fmt::Error)?);
    }
    for chunk in bytes.utf8_chunks() {
        let mut rest = chunk.valid();
        while let Some((at, letter)) =
            rest.char_indices().find(|(_, it)| is_unsafe(*it) && !spared.contains(it))
        {
            out.write_str(&rest[..at])?;
            rest = &rest[at + letter.len_utf8()..];
            match letter {
                '\r' if spared.contains(&'\n') && rest.starts_with('\n') => {}
                '\n' | '\r' | '\t' => write!(out, "{}", letter.escape_default())?,
                _ => write!(out, "\\u{:04x}", u32::from(letter))?,
            }
        }
        write!(out, "{rest}{}", chunk.invalid().escape_ascii())?;
    }
    Ok(())
}

/// Shows any bytes on one line.
pub struct OneLine<T>(pub T);

impl<T: AsRef<[u8]>> Display for OneLine<T> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        escape(self.0.as_ref(), &[], out)
    }
}

/// A stream that lets no control code through but line breaks and tabs.
pub struct Guarded<W> {
    inner: W,
    is_on: bool,
}

impl<W: IsTerminal> Guarded<W> {
    /// Guards a terminal, and leaves a file or a pipe as it is.
    pub fn new(inner: W) -> Guarded<W> {
        Guarded { is_on: inner.is_terminal(), inner }
    }

    /// For messages, which are read on a terminal sooner or later.
    pub fn always(inner: W) -> Guarded<W> {
        Guarded { inner, is_on: true }
    }
}

impl<W: Write> Write for Guarded<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.is_on {
            return self.inner.write(bytes);
        }
        self.inner.write_all(fmt::from_fn(|out| escape(bytes, &['\n', '\t'], out)).to_string().as_bytes())?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}
