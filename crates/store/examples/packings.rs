//! Compares packings of nodes on workloads, or on the lines of a file: bytes, then processor µs to pack, unpack and read one value.

#![allow(dead_code)]
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
#[path = "../src/segment"]
mod segment {
    pub mod huffman;
    pub mod numbers;
    pub mod repeats;
    pub mod template;
    use larch_tree::*;
    use larch_workload::Workload;
    use std::hint::black_box;
    use std::sync::Arc;
    use zstd::bulk::{Compressor, Decompressor};

    type Parts = Vec<Vec<u8>>;
    type Find<'a> = Option<&'a dyn Fn(&Parts, &[u8]) -> Vec<u8>>;
    fn cpu() -> f64 {
        // SAFETY: the call only fills in the structure.
        let t = unsafe {
            let mut t = std::mem::zeroed();
            libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut t);
            t
        };
        t.tv_sec as f64 * 1e6 + t.tv_nsec as f64 / 1e3
    }
    fn run(
        name: &str,
        l: &[Arc<Node>],
        mut p: impl FnMut(&Node) -> Parts,
        mut u: impl FnMut(&Parts) -> Vec<u8>,
        f: Find,
    ) {
        let (mut best, mut size) = ([1e9f64; 3], 0);
        for _ in 0..5 {
            let t0 = cpu();
            let v: Vec<_> = l.iter().map(|n| p(n)).collect();
            let t1 = cpu();
            v.iter().for_each(|x| drop(black_box(u(x))));
            let t2 = cpu();
            if let Some(f) = f {
                v.iter().zip(l).for_each(|(x, n)| assert_eq!(f(x, n.key(0)), n.payload(0)));
            }
            let t3 = cpu();
            v.iter().zip(l).for_each(|(x, n)| assert_eq!(u(x), n.canonical()[..]));
            let times = [t1 - t0, t2 - t1, if f.is_some() { t3 - t2 } else { t2 - t1 }];
            best = std::array::from_fn(|i| best[i].min(times[i]));
            size = v.iter().flatten().map(Vec::len).sum::<usize>();
        }
        let [a, b, c] = best.map(|t| t / l.len() as f64);
        println!("  {name:18} {:5} {a:6.1} {b:5.1} {c:5.1}", size / l.len());
    }
    fn z(level: i32, shortest: u32) -> Compressor<'static> {
        let mut c = Compressor::new(level).unwrap();
        c.set_parameter(zstd::zstd_safe::CParameter::MinMatch(shortest)).unwrap();
        c
    }
    fn decode(head: &[u8], coded: &[u8]) -> Vec<u8> {
        huffman::unpack_after(head, coded).unwrap_or_else(|| head.to_vec())
    }
    /// For pieces of a file: bytes under zstd, then for each threshold the share that is coded and the size over zstd's.
    pub fn thresholds(path: &str) {
        let (bytes, mut c) = (std::fs::read(path).unwrap(), z(1, 7));
        let pieces: Vec<_> = bytes
            .chunks(4096)
            .take(3000)
            .map(|p| {
                (
                    repeats::seen_before(p),
                    c.compress(p).unwrap().len().min(p.len()),
                    huffman::pack(p).map_or(p.len(), |it| it.len().min(p.len())),
                )
            })
            .collect();
        let zstd: usize = pieces.iter().map(|it| it.1).sum();
        print!("{path:24} {:5}", zstd / pieces.len());
        for one_in in [1, 32, 64, 128, 256] {
            let is_coded = |it: &&(usize, usize, usize)| it.0 * one_in <= 4096 / 3;
            let size: usize = pieces.iter().map(|it| if is_coded(&it) { it.2 } else { it.1 }).sum();
            print!(
                " | {one_in}: {:3}% {:.3}",
                pieces.iter().filter(is_coded).count() * 100 / pieces.len(),
                size as f64 / zstd as f64
            );
        }
        println!();
    }
    pub fn compare(k: &str) {
        let m = MemoryNodes::new();
        let records: Vec<_> = match k.parse() {
            Ok(kind) => Workload::new(kind, 50_000_000, 1)
                .records(0..if k == "large" { 1000 } else { 20000 })
                .collect(),
            Err(_) => (std::fs::read_to_string(k).unwrap().lines().enumerate())
                .map(|(i, l)| (format!("{i:08}").into(), l.into()))
                .collect(),
        };
        Tree::EMPTY.apply(&m, records.into_iter().map(|(k, v)| Ok(Edit::put(k, v)))).unwrap();
        let l: Vec<_> =
            m.written_since(0).into_iter().filter(|n| n.level() == 0 && n.places().is_empty()).collect();
        let l: Vec<_> = l
            .into_iter()
            .filter(|n| {
                if k == "large" {
                    n.kind() == Kind::Value
                } else {
                    n.kind() == Kind::Keys && template::pack(n).is_some()
                }
            })
            .collect();
        println!(
            "{k}: {} nodes of {} B",
            l.len(),
            l.iter().map(|n| n.canonical().len()).sum::<usize>() / l.len()
        );
        let gaps = |n: &Arc<Node>| {
            template::pack(n).map_or(n.canonical().to_vec(), |t| template::split(&t).unwrap().1.to_vec())
        };
        let (gaps, t): (Vec<_>, _) = (l.iter().map(gaps).collect(), cpu());
        let mut seen: Vec<_> = gaps.iter().map(|g| repeats::seen_before(g) * 3000 / g.len().max(1)).collect();
        let t = (cpu() - t) / l.len() as f64;
        seen.sort();
        println!(
            "  repeats in a thousand: {:?}, {t:.1} us",
            [10, 50, 90].map(|p| seen[seen.len() * p / 100])
        );
        let mut d = Decompressor::new().unwrap();
        for (level, shortest) in [(1, 7), (-1, 5)] {
            let mut c = z(level, shortest);
            run(
                &format!("zstd {level}"),
                &l,
                |n| vec![c.compress(n.canonical()).unwrap()],
                |p| d.decompress(&p[0], MAX_NODE).unwrap(),
                None,
            );
        }
        let mut c = z(1, 7);
        run(
            "numbers",
            &l,
            |n| {
                let p = numbers::split(n.canonical());
                vec![
                    c.compress(&p.skeleton).unwrap(),
                    c.compress(&p.shapes).unwrap(),
                    p.digits,
                    (n.canonical().len() as u16).to_le_bytes().into(),
                ]
            },
            |p| {
                let (skeleton, shapes) =
                    (&d.decompress(&p[0], MAX_NODE).unwrap(), &d.decompress(&p[1], MAX_NODE).unwrap());
                numbers::join(
                    numbers::Parts { skeleton, shapes, digits: &p[2] },
                    u16::from_le_bytes([p[3][0], p[3][1]]).into(),
                )
                .unwrap()
            },
            None,
        );
        let (lz, unlz) = (lz4_flex::block::compress_prepend_size, |p: &[u8]| {
            lz4_flex::block::decompress_size_prepended(p).unwrap()
        });
        let code = |bytes: &[u8]| huffman::pack(bytes).unwrap_or_default();
        run("lz4", &l, |n| vec![lz(n.canonical())], |p| unlz(&p[0]), None);
        let is_coded = l.iter().all(|n| {
            huffman::pack(n.canonical()).is_some()
                && huffman::pack(&lz(n.canonical())).is_some()
                && template::pack(n).is_none_or(|t| huffman::pack(template::split(&t).unwrap().1).is_some())
        });
        if !is_coded {
            return println!("  some nodes get no code");
        }
        run("huffman", &l, |n| vec![code(n.canonical())], |p| decode(&[], &p[0]), None);
        run("lz4+huffman", &l, |n| vec![code(&lz(n.canonical()))], |p| unlz(&decode(&[], &p[0])), None);
        if k != "large" {
            let (tp, tu) = (|n: &Node| template::pack(n).unwrap(), |p: &[u8]| template::unpack(p).unwrap());
            let tf = |p: &[u8], key: &[u8]| template::find(p, key).unwrap().unwrap();
            run("template", &l, |n| vec![tp(n)], |p| tu(&p[0]), Some(&|p, key| tf(&p[0], key)));
            run(
                "template+lz4",
                &l,
                |n| vec![lz(&tp(n))],
                |p| tu(&unlz(&p[0])),
                Some(&|p, key| tf(&unlz(&p[0]), key)),
            );
            run(
                "template+huffman",
                &l,
                |n| {
                    let t = tp(n);
                    let (head, gaps) = template::split(&t).unwrap();
                    vec![head.to_vec(), code(gaps)]
                },
                |p| tu(&decode(&p[0], &p[1])),
                Some(&|p, key| match huffman::Reader::new(&p[1]) {
                    Some(gaps) => template::find_apart(&p[0], gaps.parts(), key).unwrap().unwrap(),
                    None => tf(&p[0], key),
                }),
            );
        }
        let sample: Vec<&[u8]> = l.iter().step_by(l.len() / 64 + 1).map(|n| &n.canonical()[..]).collect();
        let f = fsst::Compressor::train(&sample);
        run(
            "fsst, shared",
            &l,
            |n| vec![f.compress(n.canonical())],
            |p| f.decompressor().decompress(&p[0]),
            None,
        );
        let (few, t) = (&l[..l.len().min(20)], cpu());
        let size: usize = few
            .iter()
            .map(|n| {
                let f = fsst::Compressor::train(&vec![&n.canonical()[..]]);
                f.compress(n.canonical()).len()
                    + f.symbol_lengths().iter().map(|&len| usize::from(len)).sum::<usize>()
                    + 8
            })
            .sum();
        println!("  {:18} {:5} {:6.1}", "fsst, own table", size / few.len(), (cpu() - t) / few.len() as f64);
        if let Ok(dict) = zstd::dict::from_samples(&sample, 16384) {
            let (mut c, mut d) = (
                Compressor::with_dictionary(1, &dict).unwrap(),
                Decompressor::with_dictionary(&dict).unwrap(),
            );
            run(
                "zstd dictionary",
                &l,
                |n| vec![c.compress(n.canonical()).unwrap()],
                |p| d.decompress(&p[0], MAX_NODE).unwrap(),
                None,
            );
        }
    }
}
fn main() {
    std::env::args().skip(1).for_each(|k| match k.strip_prefix("pieces:") {
        Some(path) => segment::thresholds(path),
        None => segment::compare(&k),
    });
}
