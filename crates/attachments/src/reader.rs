//! Reading an attachment as a file.

use std::io::{self, BufRead, Read, Seek, SeekFrom};

use bytes::Bytes;
use larch_transfer::parcels::PIECE;

use crate::{Error, Pieces, Reference};

/// An attachment's bytes. Each piece is checked before any of it is given.
pub struct Reader {
    pieces: Pieces,
    position: u64,
    /// From `position` to the end of its piece.
    ahead: Bytes,
    on_damage: Box<dyn Fn(Error) -> io::Error + Send + Sync>,
}

impl Reader {
    /// Reads `pieces`. If one is damaged, the read fails with what `on_damage` makes of that.
    pub fn new(pieces: Pieces, on_damage: impl Fn(Error) -> io::Error + Send + Sync + 'static) -> Reader {
        Reader { pieces, position: 0, ahead: Bytes::new(), on_damage: Box::new(on_damage) }
    }

    /// Its id, hash and size.
    pub fn reference(&self) -> Reference {
        self.pieces.reference()
    }
}

impl std::fmt::Debug for Reader {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "Reader({} at {})", self.reference().id, self.position)
    }
}

impl BufRead for Reader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.ahead.is_empty() && self.position < self.reference().bytes {
            let (rank, within) = (self.position / PIECE as u64, self.position % PIECE as u64);
            self.ahead = match self.pieces.read(self.pieces.layout.data().start + rank as u32) {
                Ok(piece) => piece.slice(within as usize..),
                Err(Error::Io(error)) => return Err(error),
                Err(damage) => return Err((self.on_damage)(damage)),
            };
        }
        Ok(&self.ahead)
    }

    fn consume(&mut self, count: usize) {
        self.position += self.ahead.split_to(count.min(self.ahead.len())).len() as u64;
    }
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(buffer)?;
        self.consume(count);
        Ok(count)
    }
}

impl Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::End(by) => self.reference().bytes.checked_add_signed(by),
            SeekFrom::Current(by) => self.position.checked_add_signed(by),
        };
        let position = position.ok_or(io::ErrorKind::InvalidInput)?;
        if position != self.position {
            (self.position, self.ahead) = (position, Bytes::new());
        }
        Ok(position)
    }
}
