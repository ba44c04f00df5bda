//! BLAKE3 of many short inputs at once.
//!
//! The library fills vector lanes with the 1 KiB chunks of one input, and a node has only about four. Here the lanes
//! take chunks from all the inputs. The results are the library's, which the tests check at every length.

use std::{cmp::Reverse, sync::LazyLock};

use fearless_simd::{Level, dispatch, prelude::*};

use crate::{Hash, MAX_NODE};

/// A single save has fewer nodes on a level, and would fill few lanes.
const FEWEST_INPUTS: usize = 4;
const MOST_LANES: usize = 16;

// The constants of the BLAKE3 specification.
const BLOCK: usize = 64;
const CHUNK: usize = 1024;
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;
const IV: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

type ChainingValue = [u8; 32];

/// What one lane compresses: a chunk, or the two chaining values under a parent.
struct Job<'a> {
    bytes: &'a [u8],
    counter: u32,
    first_flags: u32,
    last_flags: u32,
    /// The index of its result.
    result: usize,
}

impl Hash {
    /// The hashes of `inputs`, none of which is empty.
    pub(crate) fn of_many(inputs: &[&[u8]]) -> Vec<Hash> {
        if inputs.len() < FEWEST_INPUTS || !*AGREES_WITH_THE_LIBRARY {
            return inputs.iter().map(|input| Hash::of(input)).collect();
        }
        hash_in_lanes(Level::new(), inputs)
    }
}

/// Every root rests on these hashes, and the tests cannot run on every processor. So each process checks its own.
static AGREES_WITH_THE_LIBRARY: LazyLock<bool> = LazyLock::new(|| {
    let bytes = Vec::from_iter((0..MAX_NODE).map(|at| (at % 251) as u8));
    let inputs = Vec::from_iter((0..MAX_NODE).step_by(481).map(|start| &bytes[start..]));
    hash_in_lanes(Level::new(), &inputs).into_iter().eq(inputs.iter().map(|input| Hash::of(input)))
});

fn hash_in_lanes(level: Level, inputs: &[&[u8]]) -> Vec<Hash> {
    let mut jobs = Vec::with_capacity(inputs.iter().map(|input| input.len().div_ceil(CHUNK)).sum());
    // Each input has a run of `values`, which shrinks as its tree is folded from the bottom.
    let mut runs = Vec::with_capacity(inputs.len());
    for input in inputs {
        let last_flags = CHUNK_END | if input.len() <= CHUNK { ROOT } else { 0 };
        runs.push((jobs.len(), input.len().div_ceil(CHUNK)));
        for (counter, bytes) in (0..).zip(input.chunks(CHUNK)) {
            jobs.push(Job { bytes, counter, first_flags: CHUNK_START, last_flags, result: jobs.len() });
        }
    }
    // Lanes move in step, so each set of them should have jobs of one length.
    jobs.sort_by_key(|job| Reverse(job.bytes.len().div_ceil(BLOCK)));
    let mut values = vec![ChainingValue::default(); jobs.len()];
    run(level, &jobs, &mut values);

    while runs.iter().any(|(_, length)| *length > 1) {
        let (below, mut jobs) = (values.clone(), Vec::with_capacity(values.len() / 2));
        for (start, length) in &mut runs {
            let last_flags = if *length == 2 { ROOT } else { 0 };
            for (result, pair) in (*start..).zip(below[*start..][..*length].chunks(2)) {
                if let [odd] = pair {
                    values[result] = *odd;
                } else {
                    jobs.push(Job {
                        bytes: pair.as_flattened(),
                        counter: 0,
                        first_flags: PARENT,
                        last_flags,
                        result,
                    });
                }
            }
            *length = length.div_ceil(2);
        }
        run(level, &jobs, &mut values);
    }
    runs.iter().map(|(start, _)| Hash(values[*start])).collect()
}

fn run(level: Level, jobs: &[Job], results: &mut [ChainingValue]) {
    dispatch!(level, simd => run_with(simd, jobs, results));
}

#[inline(always)]
fn run_with<S: Simd>(simd: S, jobs: &[Job], results: &mut [ChainingValue]) {
    let splat = |word| S::u32s::splat(simd, word);
    for jobs in jobs.chunks(S::u32s::LEN) {
        let field = |of: fn(&Job) -> u32| S::u32s::from_fn(simd, |lane| jobs.get(lane).map_or(0, of));
        let (counter, last_flags) = (field(|job| job.counter), field(|job| job.last_flags));
        let (mut left, mut flags) = (field(|job| job.bytes.len() as u32), field(|job| job.first_flags));
        let mut last_blocks = [[0; BLOCK]; MOST_LANES];
        for (job, block) in jobs.iter().zip(&mut last_blocks) {
            let rest = job.bytes.as_chunks::<BLOCK>().1;
            block[..rest.len()].copy_from_slice(rest);
        }

        let mut value = IV.map(splat);
        for index in 0..jobs[0].bytes.len().div_ceil(BLOCK) {
            let mut blocks = last_blocks.each_ref();
            for (job, block) in jobs.iter().zip(&mut blocks) {
                *block = job.bytes.as_chunks().0.get(index).unwrap_or(block);
            }
            let length = left.min(BLOCK as u32);
            flags |= left.simd_eq(length).select(last_flags, splat(0));
            let next = compress(simd, &value, transpose(simd, &blocks), [counter, splat(0), length, flags]);
            for word in 0..8 {
                value[word] = left.simd_eq(0).select(value[word], next[word]);
            }
            (left, flags) = (left - length, splat(0));
        }
        for (lane, job) in jobs.iter().enumerate() {
            for (bytes, word) in results[job.result].as_chunks_mut().0.iter_mut().zip(&value) {
                *bytes = word.as_slice()[lane].to_le_bytes();
            }
        }
    }
}

/// Turns a block for each lane into a vector for each word.
#[inline(always)]
fn transpose<S: Simd>(simd: S, blocks: &[&[u8; BLOCK]; MOST_LANES]) -> [S::u32s; 16] {
    let lanes = S::u32s::LEN;
    let mut vectors = [S::u32s::splat(simd, 0); 16];
    for (index, vector) in vectors.iter_mut().enumerate() {
        let words = &blocks[index * lanes / 16].as_chunks().0[index * lanes % 16..];
        *vector = S::u32s::from_fn(simd, |word| u32::from_le_bytes(words[word]));
    }
    // Each perfect shuffle moves one bit of a word's position from the top to the bottom.
    for _ in 0..lanes.ilog2() {
        let before = vectors;
        for index in 0..8 {
            (vectors[2 * index], vectors[2 * index + 1]) = before[index].interleave(before[index + 8]);
        }
    }
    vectors
}

#[inline(always)]
fn compress<S: Simd>(
    simd: S,
    value: &[S::u32s; 8],
    mut message: [S::u32s; 16],
    parameters: [S::u32s; 4],
) -> [S::u32s; 8] {
    let mut state = [parameters[0]; 16];
    state[..8].copy_from_slice(value);
    for word in 0..4 {
        (state[8 + word], state[12 + word]) = (S::u32s::splat(simd, IV[word]), parameters[word]);
    }
    for _ in 0..7 {
        mix::<S>(&mut state, [0, 4, 8, 12], message[0], message[1]);
        mix::<S>(&mut state, [1, 5, 9, 13], message[2], message[3]);
        mix::<S>(&mut state, [2, 6, 10, 14], message[4], message[5]);
        mix::<S>(&mut state, [3, 7, 11, 15], message[6], message[7]);
        mix::<S>(&mut state, [0, 5, 10, 15], message[8], message[9]);
        mix::<S>(&mut state, [1, 6, 11, 12], message[10], message[11]);
        mix::<S>(&mut state, [2, 7, 8, 13], message[12], message[13]);
        mix::<S>(&mut state, [3, 4, 9, 14], message[14], message[15]);
        let before = message;
        for word in 0..16 {
            message[word] = before[PERMUTATION[word]];
        }
    }
    let mut next = *value;
    for word in 0..8 {
        next[word] = state[word] ^ state[word + 8];
    }
    next
}

#[inline(always)]
fn mix<S: Simd>(state: &mut [S::u32s; 16], [a, b, c, d]: [usize; 4], first: S::u32s, second: S::u32s) {
    for (word, [far, near]) in [(first, [16, 12]), (second, [8, 7])] {
        state[a] = state[a] + word + state[b];
        state[d] = rotate_right::<S>(state[d] ^ state[a], far);
        state[c] += state[d];
        state[b] = rotate_right::<S>(state[b] ^ state[c], near);
    }
}

#[inline(always)]
fn rotate_right<S: Simd>(words: S::u32s, bits: u32) -> S::u32s {
    words >> bits | words << (32 - bits)
}

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng, seq::SliceRandom};

    use super::*;

    #[test]
    fn every_length_hashes_as_the_library_does() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut bytes = vec![0; 2 * MAX_NODE];
        random.fill_bytes(&mut bytes);
        let mut inputs: Vec<&[u8]> = (1..=MAX_NODE).map(|length| &bytes[length..][..length]).collect();
        inputs.shuffle(random);
        assert!(*AGREES_WITH_THE_LIBRARY);
        for level in levels() {
            for batch in [1, 5, 17, 64].into_iter().flat_map(|size| inputs.chunks(size)) {
                assert_eq!(hash_in_lanes(level, batch), Vec::from_iter(batch.iter().map(|it| Hash::of(it))));
            }
        }
    }

    /// Every width of vector that this processor has.
    fn levels() -> Vec<Level> {
        let levels = [Level::baseline(), Level::new()].into_iter();
        #[cfg(target_arch = "x86_64")]
        let levels = levels.chain(Level::new().as_avx2().map(Level::Avx2));
        levels.collect()
    }
}
