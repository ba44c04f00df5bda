//! One stream under zstd, which may refer to earlier bytes that both ends hold.

use std::cmp::min_by_key;
use std::io;

use zstd::zstd_safe::{self, CCtx, CParameter, DCtx};

/// Every zstd frame starts with this, so it is left out.
const MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const SHORTEST_TO_COMPRESS: usize = 24;
const SHORTEST_FOR_BEST_SEARCH: usize = 200;
/// In less than this, the near search misses little.
const SHORTEST_FOR_FAR_SEARCH: usize = 16 << 10;
/// The best search takes a second or so for each MiB. Beyond this length, it first shows on a sample that it is needed.
const SHORTEST_TO_SAMPLE: usize = 512 << 10;
const SAMPLE: (usize, usize) = (4, 16 << 10);

/// How hard to look for repeats. Each includes those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Search {
    /// Level 3, which forgets quickly and hurries over noise.
    Near,
    /// Level 3 with an index of the whole window.
    Far,
    /// Level 19, unless the others found only noise.
    Best,
}

/// The frame for `bytes`, if it is shorter than they are.
pub fn compress(bytes: &[u8], earlier: &[u8], search: Search) -> io::Result<Option<Vec<u8>>> {
    if bytes.len() < SHORTEST_TO_COMPRESS {
        return Ok(None);
    }
    let mut frame = frame_by(Search::Near, bytes, earlier)?;
    if search >= Search::Far && earlier.len() + bytes.len() >= SHORTEST_FOR_FAR_SEARCH {
        frame = min_by_key(frame, frame_by(Search::Far, bytes, earlier)?, Vec::len);
    }
    let is_noise = frame.len() > bytes.len() - bytes.len() / 128;
    if search == Search::Best && bytes.len() >= SHORTEST_FOR_BEST_SEARCH && !is_noise {
        frame = match as_random_letters(bytes, frame.len())? {
            Some(letters) => letters,
            None => min_by_key(frame, frame_by(Search::Best, bytes, earlier)?, Vec::len),
        };
    }
    Ok((frame.len() + 2 < bytes.len()).then_some(frame))
}

/// A frame with hardly any matches, if `bytes` are noise in a small alphabet, as hashes and random ids in text are.
/// The quick searches take their chance repeats at a loss. The best one wins that back, and is slowest on just such bytes.
fn as_random_letters(bytes: &[u8], quick_size: usize) -> io::Result<Option<Vec<u8>>> {
    if bytes.len() < SHORTEST_TO_SAMPLE {
        return Ok(None);
    }
    let letters = |bytes| frame_with(&[CParameter::CompressionLevel(1), CParameter::MinMatch(7)], bytes, &[]);
    let frame = letters(bytes)?;
    if frame.len() > quick_size + quick_size / 256 {
        return Ok(None);
    }
    let parts = bytes.chunks_exact(bytes.len() / SAMPLE.0).map(|part| &part[..SAMPLE.1]);
    let sample = Vec::from_iter(parts).concat();
    let (plain, searched) = (letters(&sample)?.len(), frame_by(Search::Best, &sample, &[])?.len());
    Ok((plain <= searched + searched / 32).then_some(frame))
}

fn frame_by(search: Search, bytes: &[u8], earlier: &[u8]) -> io::Result<Vec<u8>> {
    use CParameter::*;
    let settings: &[CParameter] = match search {
        Search::Near => &[CompressionLevel(3)],
        Search::Far => {
            &[CompressionLevel(3), EnableLongDistanceMatching(true), LdmMinMatch(16), LdmHashRateLog(5)]
        }
        Search::Best => &[CompressionLevel(19)],
    };
    #[cfg(test)]
    if search == Search::Best {
        crate::tests::BYTES_SEARCHED.set(crate::tests::BYTES_SEARCHED.get() + earlier.len() + bytes.len());
    }
    frame_with(settings, bytes, earlier)
}

fn frame_with(settings: &[CParameter], bytes: &[u8], earlier: &[u8]) -> io::Result<Vec<u8>> {
    use CParameter::*;
    let failure = |code| io::Error::other(zstd_safe::get_error_name(code));
    let mut context = CCtx::create();
    let window = (earlier.len() + bytes.len()).next_power_of_two().ilog2().clamp(23, 27);
    for &setting in [ContentSizeFlag(false), WindowLog(if earlier.is_empty() { 23 } else { window })]
        .iter()
        .chain(settings)
    {
        context.set_parameter(setting).map_err(failure)?;
    }
    context.ref_prefix(earlier).map_err(failure)?;
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(bytes.len()));
    context.compress2(&mut frame, bytes).map_err(failure)?;
    frame.drain(..MAGIC.len());
    Ok(frame)
}

/// What `frame` holds, if that is `length` bytes. `earlier` must end as it did for `compress`.
pub fn decompress(frame: &[u8], earlier: &[u8], length: usize) -> Option<Vec<u8>> {
    let (mut context, mut bytes) = (DCtx::create(), Vec::with_capacity(length));
    context.ref_prefix(earlier).ok()?;
    (context.decompress(&mut bytes, &[&MAGIC, frame].concat()) == Ok(length)).then_some(bytes)
}
