//! Compares ways to compress single leaves of the reference workload.
#![allow(clippy::unwrap_used)]

#[path = "../src/segment/digits.rs"]
mod digits;
#[path = "../src/segment/numbers.rs"]
mod numbers;

use std::time::Instant;

use larch_tree::{Edit, MemoryNodes, Tree};
use larch_workload::{Kind, Workload};

fn measure(
    name: &str,
    leaves: &[Vec<u8>],
    mut pack: impl FnMut(&[u8]) -> Vec<u8>,
    mut unpack: impl FnMut(&[u8], usize) -> Vec<u8>,
) {
    let (mut packing, mut unpacking, mut size) = (f64::MAX, f64::MAX, 0);
    for _ in 0..3 {
        let start = Instant::now();
        let packed: Vec<Vec<u8>> = leaves.iter().map(|leaf| pack(leaf)).collect();
        packing = packing.min(start.elapsed().as_secs_f64());
        let start = Instant::now();
        assert!(packed.iter().zip(leaves).all(|(packed, leaf)| unpack(packed, leaf.len()) == *leaf));
        unpacking = unpacking.min(start.elapsed().as_secs_f64());
        size = packed.iter().map(Vec::len).sum();
    }
    let each = 1e6 / leaves.len() as f64;
    let ratio = size as f64 / leaves.iter().map(Vec::len).sum::<usize>() as f64;
    println!("{name:36} {ratio:.3}, pack {:5.1} us, unpack {:4.1} us", packing * each, unpacking * each);
}

fn main() {
    let (nodes, workload) = (MemoryNodes::new(), Workload::new(Kind::Scattered, 5_000_000, 1));
    let records = (0..50).flat_map(|part| workload.records(part * 100_000..part * 100_000 + 2000));
    let mut records: Vec<_> = records.collect();
    // Or any text file, with a record on each line.
    if let Some(path) = std::env::args().nth(1) {
        let text = std::fs::read_to_string(path).unwrap();
        records = (0..).zip(text.lines()).map(|(n, line)| (format!("{n:08}").into(), line.into())).collect();
    }
    Tree::EMPTY.apply(&nodes, records.into_iter().map(|(key, value)| Ok(Edit::put(key, value)))).unwrap();
    let mut nodes = nodes.written_since(0);
    nodes.retain(|node| node.level() == 0);
    nodes.sort_by(|a, b| {
        (a.entry_count() > 0).then(|| a.key(0)).cmp(&(b.entry_count() > 0).then(|| b.key(0)))
    });
    let leaves: Vec<Vec<u8>> = nodes.iter().map(|node| node.canonical().to_vec()).collect();
    let (samples, leaves) = leaves.split_at(256);

    measure("lz4", leaves, lz4_flex::compress, |packed, len| lz4_flex::decompress(packed, len).unwrap());
    for min_match in [5, 7] {
        let mut packer = zstd::bulk::Compressor::new(1).unwrap();
        packer.set_parameter(zstd::zstd_safe::CParameter::MinMatch(min_match)).unwrap();
        let mut unpacker = zstd::bulk::Decompressor::new().unwrap();
        let name = format!("zstd 1, matches of {min_match}");
        measure(
            &name,
            leaves,
            |leaf| packer.compress(leaf).unwrap(),
            |packed, len| unpacker.decompress(packed, len).unwrap(),
        );
        let pack = |leaf: &[u8]| {
            let (skeleton, digits) = digits::split(leaf);
            [&(digits.len() as u16).to_le_bytes()[..], &digits, &packer.compress(&skeleton).unwrap()].concat()
        };
        measure(&format!("{name}, digits apart"), leaves, pack, |packed, len| {
            let (digits, skeleton) = packed[2..].split_at(u16::from_le_bytes([packed[0], packed[1]]).into());
            let mut leaf = unpacker.decompress(skeleton, len).unwrap();
            digits::join(&mut leaf, digits);
            leaf
        });
        let pack = |leaf: &[u8]| {
            let parts = numbers::split(leaf);
            let (skeleton, shapes) =
                (packer.compress(&parts.skeleton).unwrap(), packer.compress(&parts.shapes).unwrap());
            postcard::to_stdvec(&(
                bytes::Bytes::from(skeleton),
                bytes::Bytes::from(shapes),
                bytes::Bytes::from(parts.digits),
            ))
            .unwrap()
        };
        measure(&format!("{name}, numbers apart"), leaves, pack, |packed, len| {
            let (skeleton, shapes, digits) = postcard::from_bytes(packed).unwrap();
            let (skeleton, shapes) =
                (unpacker.decompress(skeleton, len).unwrap(), unpacker.decompress(shapes, len).unwrap());
            numbers::join(numbers::Parts { skeleton: &skeleton, shapes: &shapes, digits }, len).unwrap()
        });
    }
    let mut dictionaries = vec![
        ("none".to_string(), Vec::new()),
        ("16 KiB of leaves".into(), samples.concat()[..16 << 10].to_vec()),
    ];
    for size in [1, 4, 16, 64] {
        let start = Instant::now();
        dictionaries
            .push((format!("{size} KiB trained"), zstd::dict::from_samples(samples, size << 10).unwrap()));
        println!("training {size} KiB: {:?}", start.elapsed());
    }
    for (name, dictionary) in dictionaries {
        for level in [-1, 1, 3, 6] {
            let mut packer = zstd::bulk::Compressor::with_dictionary(level, &dictionary).unwrap();
            let mut unpacker = zstd::bulk::Decompressor::with_dictionary(&dictionary).unwrap();
            let name = format!("zstd {level}, {name}");
            measure(
                &name,
                leaves,
                |leaf| packer.compress(leaf).unwrap(),
                |packed, len| unpacker.decompress(packed, len).unwrap(),
            );
        }
    }
}
