//! Times a van that learns one step. With `HOLD` set, the decoder hands its leaves to the writer.
//! It needs larch-delta as a development dependency.

use bytes::Bytes;
use larch_store::*;
use larch_tree::{Result, *};
use larch_workload::Workload;
use std::{path::Path, sync::Arc, time::Instant};
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
fn ru() -> [f64; 6] {
    unsafe {
        let mut r: libc::rusage = std::mem::zeroed();
        libc::getrusage(0, &mut r);
        let t = |t: libc::timeval| t.tv_sec as f64 * 1e6 + t.tv_usec as f64;
        [
            t(r.ru_utime),
            t(r.ru_stime),
            r.ru_inblock as f64 * 0.512,
            r.ru_oublock as f64 * 0.512,
            r.ru_nvcsw as f64,
            r.ru_maxrss as f64 / 1024.,
        ]
    }
}
fn set(s: &Session, t: Tree) {
    let mut b = Batch::default();
    b.set("t", Record { trees: vec![t], data: Bytes::new() });
    s.commit(b).unwrap()
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let dir = Path::new(&a[2]);
    let w = Workload::new(a[3].parse().unwrap(), a[4].parse().unwrap(), 1);
    if a[1] == "build" {
        let st = Store::create(Arc::new(OsDisk), dir).unwrap();
        let s = st.session().unwrap();
        let t = Tree::EMPTY.apply(&s, w.records(0..w.keys).map(|(k, v)| Ok(Edit::put(k, v)))).unwrap();
        set(&s, t);
        return;
    }
    let st = Store::open(Arc::new(OsDisk), dir).unwrap();
    let day = |s: &Session, t: Tree, n: u64, e: usize| {
        let keys: Vec<Bytes> = w.day_keys(0, n, e).into_iter().map(Bytes::from).collect();
        let old = t.get_many(s, &keys).unwrap();
        keys.into_iter()
            .zip(old)
            .map(|(key, old)| Difference {
                new: w.edit(0, n, &key, old.as_deref()).map(Bytes::from),
                key,
                old,
            })
            .collect::<Vec<_>>()
    };
    let s = st.session().unwrap();
    let t = s.get(b"t").unwrap().unwrap().trees[0];
    let e: usize = a[5].parse().unwrap();
    let file = format!("{}.delta", a[2]);
    match &*a[1] {
        "step" => {
            let d = day(&s, t, 9999, e);
            let mut out = vec![];
            for b in larch_delta::encode(&s, t, d.into_iter().map(Ok), larch_delta::Effort::Strong) {
                let b = b.unwrap();
                out.extend((b.len() as u32).to_le_bytes());
                out.extend(&b[..]);
            }
            std::fs::write(file, out).unwrap()
        }
        "age" => {
            drop(s);
            let mut t = t;
            for n in 0..a[6].parse::<u64>().unwrap() * 4 {
                let s = st.session().unwrap();
                let d = day(&s, t, n, e);
                t = t.apply(&s, d.into_iter().map(|d| Ok(d.into()))).unwrap();
                set(&s, t);
                drop(s);
                if n % 4 == 3 {
                    st.collect().unwrap();
                }
            }
        }
        "gc" => {
            drop(s);
            st.collect().unwrap();
        }
        "learn" => {
            let mut all = Bytes::from(std::fs::read(file).unwrap());
            let mut bl = vec![];
            while !all.is_empty() {
                let n = u32::from_le_bytes(all.split_to(4)[..].try_into().unwrap());
                bl.push(all.split_to(n as usize));
            }
            let (r0, t0) = (ru(), Instant::now());
            let n = learn(&s, t, bl).unwrap();
            s.prepare([n].into_iter()).unwrap();
            let r = ru();
            let d = |i: usize| (r[i] - r0[i]) / e as f64;
            println!(
                "cpu {:.1} (user {:.1} sys {:.1}) wall {:.1} KBr {:.2} KBw {:.2} sw {:.2} rss {:.0} {:?}",
                d(0) + d(1),
                d(0),
                d(1),
                t0.elapsed().as_secs_f64() * 1e6 / e as f64,
                d(2),
                d(3),
                d(4),
                r[5],
                n.root().unwrap().hash
            );
        }
        _ => panic!(),
    }
}

struct Side<'a>(&'a dyn Nodes, &'a parking_lot::Mutex<std::collections::HashMap<u64, Arc<Node>>>, bool);
impl Nodes for Side<'_> {
    fn read(&self, l: &Link) -> Result<Arc<Node>> {
        self.0.read(l)
    }
    fn write(&self, n: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.0.write(n)
    }
    fn read_many(&self, ls: &[Link]) -> Result<Vec<Arc<Node>>> {
        if ls[0].level > 0 {
            return self.0.read_many(ls);
        }
        if self.2 {
            let r = self.0.read_many(ls)?;
            self.1.lock().extend(ls.iter().zip(&r).map(|(l, n)| (l.place.0, n.clone())));
            return Ok(r);
        }
        let hits: Vec<_> = {
            let mut m = self.1.lock();
            ls.iter().map(|l| m.remove(&l.place.0)).collect()
        };
        let miss: Vec<Link> = ls.iter().zip(&hits).filter(|x| x.1.is_none()).map(|x| *x.0).collect();
        let mut r = self.0.read_many(&miss)?.into_iter();
        Ok(hits.into_iter().map(|h| h.or_else(|| r.next()).unwrap()).collect())
    }
}
fn learn(s: &Session, t: Tree, bl: Vec<Bytes>) -> Result<Tree> {
    let m = Default::default();
    let (a, b) = (Side(s, &m, true), Side(s, &m, false));
    let (a, b): (&dyn Nodes, &dyn Nodes) = if std::env::var("HOLD").is_ok() { (&a, &b) } else { (s, s) };
    t.apply(b, larch_delta::decode(a, t, bl.into_iter().map(Ok)).map(|d| Ok(d.unwrap().into())))
}
