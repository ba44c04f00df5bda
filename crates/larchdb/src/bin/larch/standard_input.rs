//! Standard input, whose start is kept so that a job which fills the disk can read it again.

use std::io::{self, Read, Stdin};
use std::sync::LazyLock;

use anyhow::Result;
use larchdb::Replica;
use parking_lot::Mutex;

const MOST_KEPT: usize = 8 << 20;

pub static STANDARD_INPUT: LazyLock<Rereadable<Stdin>> = LazyLock::new(|| Rereadable::new(io::stdin()));

/// A stream that can be read again from its start, until more than [`MOST_KEPT`] bytes have been read.
pub struct Rereadable<R>(Mutex<Source<R>>);

struct Source<R> {
    rest: R,
    kept: Vec<u8>,
    /// How much has been taken of the stream, which is more than is kept if it is long.
    taken: usize,
    /// A terminal would wait for more input after its end.
    has_ended: bool,
}

impl<R: Read> Rereadable<R> {
    fn new(rest: R) -> Rereadable<R> {
        Rereadable(Mutex::new(Source { rest, kept: Vec::new(), taken: 0, has_ended: false }))
    }

    pub fn reader(&self) -> impl Read {
        Reader { source: &self.0, position: 0 }
    }

    /// Runs a `job` that takes a [`reader`](Self::reader), and again if it fills the disk and can be repeated.
    pub fn with_room<T>(&self, replica: &Replica, mut job: impl FnMut() -> Result<T>) -> Result<T> {
        let while_repeatable = || match job() {
            Err(error) if self.0.lock().taken > MOST_KEPT => Ok(Err(error)),
            outcome => outcome.map(Ok),
        };
        replica.with_room_next_time(|| replica.with_room(while_repeatable)?)
    }
}

struct Reader<'a, R> {
    source: &'a Mutex<Source<R>>,
    position: usize,
}

impl<R: Read> Read for Reader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let source = &mut *self.source.lock();
        let count = if self.position < source.kept.len() {
            (&source.kept[self.position..]).read(buffer)?
        } else if self.position < source.taken {
            return Err(io::Error::other("it is too long to be read again"));
        } else if source.has_ended || buffer.is_empty() {
            0
        } else {
            let count = source.rest.read(buffer)?;
            (source.taken, source.has_ended) = (source.taken + count, count == 0);
            if source.taken <= MOST_KEPT {
                source.kept.extend(&buffer[..count]);
            }
            count
        };
        self.position += count;
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larch_store::MemoryDisk;
    use larchdb::Environment;

    use super::*;

    fn noise(seed: u8, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
        bytes
    }

    /// Runs a job that reads `input`, and fills the disk at first. Gives what each try read, and whether one succeeded.
    fn tries_with(input: &[u8]) -> (Vec<Vec<u8>>, bool) {
        let disk = MemoryDisk::new();
        let environment = Environment { disk: Arc::new(disk.clone()), ..Environment::default() };
        let replica = Replica::init_in(environment, "/depot".as_ref(), "depot-1").unwrap();
        for version in 0..4 {
            replica.branch("main").unwrap().put("photo", noise(version, 1 << 20)).unwrap();
        }
        disk.set_capacity(Some(disk.used_bytes()));
        let (input, mut tries) = (Rereadable::new(input), Vec::new());
        let outcome = input.with_room(&replica, || {
            let mut bytes = Vec::new();
            input.reader().read_to_end(&mut bytes)?;
            tries.push(bytes);
            if tries.len() == 1 { Err(larchdb::Error::from(larch_store::Error::Full).into()) } else { Ok(()) }
        });
        (tries, outcome.is_ok())
    }

    #[test]
    fn a_short_input_is_read_again_once_there_is_room() {
        let input = noise(9, MOST_KEPT);
        assert!(tries_with(&input) == (vec![input.clone(), input], true));
    }

    #[test]
    fn a_long_input_is_read_only_once() {
        let input = noise(9, MOST_KEPT + 1);
        assert!(tries_with(&input) == (vec![input], false));
    }

    #[test]
    fn a_second_reader_of_a_long_input_fails_and_skips_nothing() {
        let bytes = noise(9, MOST_KEPT + 1);
        let input = Rereadable::new(&bytes[..]);
        input.reader().read_to_end(&mut Vec::new()).unwrap();
        assert!(input.reader().read_to_end(&mut Vec::new()).is_err());
    }
}
