//! Compares packings of leaves on workloads, or on the lines of a file. It needs fsst-rs as a development dependency.

#![allow(dead_code)]
use larch_tree::*;
use larch_workload::Workload;
use std::sync::Arc;
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
#[path = "../src/segment"]
mod segment {
    pub mod numbers;
    pub mod template;
    pub fn tp(n: &larch_tree::Node) -> Vec<u8> {
        template::pack(n).unwrap_or_default()
    }
    pub fn tu(b: &[u8]) -> Vec<u8> {
        template::unpack(b).unwrap_or_default()
    }
    pub fn ns(b: &[u8]) -> [Vec<u8>; 3] {
        let p = numbers::split(b);
        [p.skeleton, p.shapes, p.digits]
    }
    pub fn nj(a: &[u8], b: &[u8], c: &[u8], l: usize) -> Vec<u8> {
        numbers::join(numbers::Parts { skeleton: a, shapes: b, digits: c }, l).unwrap()
    }
}
use segment::*;
fn cpu() -> f64 {
    unsafe {
        let mut t = std::mem::zeroed();
        libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut t);
        t.tv_sec as f64 * 1e6 + t.tv_nsec as f64 / 1e3
    }
}
fn run<P>(
    name: &str,
    l: &[Arc<Node>],
    mut p: impl FnMut(&Node) -> (P, usize),
    mut u: impl FnMut(&P) -> Vec<u8>,
) {
    let (mut a, mut b, mut size) = (1e9f64, 1e9f64, 0);
    for _ in 0..3 {
        let t = cpu();
        let v: Vec<_> = l.iter().map(|n| p(n)).collect();
        let t1 = cpu();
        for x in &v {
            std::hint::black_box(u(&x.0));
        }
        let t2 = cpu();
        a = a.min(t1 - t);
        b = b.min(t2 - t1);
        size = v.iter().map(|x| x.1).sum::<usize>();
    }
    let n = l.len() as f64;
    println!("  {name:14} {:5.0} B  pack {:5.1} unpack {:5.1}", size as f64 / n, a / n, b / n);
}
fn z(level: i32, mm: u32) -> zstd::bulk::Compressor<'static> {
    let mut c = zstd::bulk::Compressor::new(level).unwrap();
    c.set_parameter(zstd::zstd_safe::CParameter::MinMatch(mm)).unwrap();
    c
}
fn main() {
    for k in std::env::args().skip(1) {
        let m = MemoryNodes::new();
        if let Ok(kind) = k.parse() {
            let w = Workload::new(kind, 50_000_000, 1);
            Tree::EMPTY
                .apply(
                    &m,
                    w.records(0..if k == "large" { 2000 } else { 50000 }).map(|(k, v)| Ok(Edit::put(k, v))),
                )
                .unwrap();
        } else {
            let t = std::fs::read_to_string(&k).unwrap();
            Tree::EMPTY
                .apply(
                    &m,
                    t.lines()
                        .take(30000)
                        .enumerate()
                        .map(|(i, l)| Ok(Edit::put(format!("{i:08}"), l.to_string()))),
                )
                .unwrap();
        }
        let l: Vec<_> =
            m.written_since(0).into_iter().filter(|n| n.level() == 0 && n.places().is_empty()).collect();
        println!(
            "{k}: {} leaves of {} B",
            l.len(),
            l.iter().map(|n| n.canonical().len()).sum::<usize>() / l.len()
        );
        let s = |v: Vec<u8>| {
            let n = v.len();
            (v, n)
        };
        let mut d = zstd::bulk::Decompressor::new().unwrap();
        run("template", &l, |n| s(tp(n)), |p| tu(p));
        for (lv, mm) in [(1, 7), (1, 5), (-1, 5)] {
            let mut c = z(lv, mm);
            run(
                &format!("zstd{lv}/{mm}"),
                &l,
                |n| s(c.compress(n.canonical()).unwrap()),
                |p| d.decompress(p, 8192).unwrap(),
            );
        }
        let mut c = z(1, 7);
        run(
            "numbers",
            &l,
            |n| {
                let [a, b, e] = ns(n.canonical());
                let (a, b) = (c.compress(&a).unwrap(), c.compress(&b).unwrap());
                let z = a.len() + b.len() + e.len();
                ((a, b, e, n.canonical().len()), z)
            },
            |p| nj(&d.decompress(&p.0, 8192).unwrap(), &d.decompress(&p.1, 8192).unwrap(), &p.2, p.3),
        );
        run(
            "lz4",
            &l,
            |n| s(lz4_flex::compress_prepend_size(n.canonical())),
            |p| lz4_flex::decompress_size_prepended(p).unwrap(),
        );
        run(
            "template+lz4",
            &l,
            |n| s(lz4_flex::compress_prepend_size(&tp(n))),
            |p| tu(&lz4_flex::decompress_size_prepended(p).unwrap()),
        );
        let sample: Vec<&[u8]> = l.iter().step_by(l.len() / 64 + 1).map(|n| &n.canonical()[..]).collect();
        let t = cpu();
        let f = fsst::Compressor::train(&sample);
        let t = cpu() - t;
        run(
            &format!("fsst {:.0}ms", t / 1e3),
            &l,
            |n| s(f.compress(n.canonical())),
            |p| f.decompressor().decompress(p),
        );
        if let Ok(dict) = zstd::dict::from_samples(
            &l.iter().step_by(4).map(|n| n.canonical().to_vec()).collect::<Vec<_>>(),
            16384,
        ) {
            let (mut c, mut d) = (
                zstd::bulk::Compressor::with_dictionary(1, &dict).unwrap(),
                zstd::bulk::Decompressor::with_dictionary(&dict).unwrap(),
            );
            run(
                "zstd dict",
                &l,
                |n| s(c.compress(n.canonical()).unwrap()),
                |p| d.decompress(p, 8192).unwrap(),
            );
        }
    }
}
