//! A packed R-tree, whose pages are the values of an ordinary tree. So the store checks, caches and collects it.

use std::mem::take;
use std::path::Path;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::{Result, Sorter};
use larch_tree::{Edit, KeyRange, Nodes, Tree};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Rect;
use crate::page::{Entry, Page};
use crate::spans::{PER_PAGE, Span, SpanPage, after};

/// A page of these is small enough to lie in a leaf.
const ENTRIES_PER_PAGE: usize = 128;
/// The bits of a coordinate where a page's entries lie side by side, and where they may be scattered.
pub(crate) const DENSE: u32 = 10;
const SPARSE: u32 = 22;
const SORT_MEMORY: usize = 64 << 20;
const BYTES_PER_WRITE: usize = 4 << 20;

/// Entries that were written at one time. It never changes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Run {
    /// How many it has.
    pub entries: u64,
    /// The size of its pages, before the store compresses them.
    pub bytes: u64,
    /// By number. A page comes after those that it names, so the last is the root.
    #[serde(skip)]
    pages: Tree,
    #[serde(skip)]
    spans: Tree,
}

fn name(number: u64) -> Bytes {
    number.to_be_bytes()[3..].to_vec().into()
}

fn damaged(tree: Tree) -> larch_tree::Error {
    larch_tree::Error::Damaged { hash: tree.hash(), reason: "it is no page of an index" }
}

fn decode<T: DeserializeOwned>(tree: Tree, page: Option<Bytes>) -> larch_tree::Result<T> {
    page.and_then(|page| postcard::from_bytes(&page).ok()).ok_or_else(|| damaged(tree))
}

/// The pages of some ascending numbers.
fn read<T: DeserializeOwned>(nodes: &dyn Nodes, tree: Tree, numbers: &[u64]) -> larch_tree::Result<Vec<T>> {
    let names = numbers.iter().copied().map(name).collect_vec();
    tree.get_many(nodes, &names)?.into_iter().map(|page| decode(tree, page)).collect()
}

impl Run {
    /// Where it is stored.
    pub fn trees(&mut self) -> [&mut Tree; 2] {
        [&mut self.pages, &mut self.spans]
    }

    /// The spans that may have a record in `area`, unless they are more than `most`.
    pub fn search(
        &self,
        nodes: &dyn Nodes,
        area: Rect,
        most: usize,
    ) -> larch_tree::Result<Option<Vec<Span>>> {
        let (mut waiting, mut numbers) = (Vec::from_iter(self.pages.len().checked_sub(1)), Vec::new());
        while !waiting.is_empty() {
            waiting.sort_unstable();
            for some in take(&mut waiting).chunks(1024) {
                for page in read::<Page>(nodes, self.pages, some)? {
                    let found = page.entries().filter(|(rect, _)| rect.meets(area)).map(|(_, number)| number);
                    if page.is_lowest { &mut numbers } else { &mut waiting }.extend(found);
                }
                if numbers.len().max(waiting.len()) > most {
                    return Ok(None);
                }
            }
        }
        numbers.sort_unstable();
        numbers.dedup();
        let mut spans = Vec::new();
        for some in &numbers.chunk_by(|a, b| a / PER_PAGE == b / PER_PAGE).chunks(1024) {
            let (groups, names): (Vec<_>, Vec<_>) = some.map(|group| (group, group[0] / PER_PAGE)).unzip();
            for (page, group) in read::<SpanPage>(nodes, self.spans, &names)?.iter().zip(groups) {
                for span in page.pick(group.iter().map(|number| (number % PER_PAGE) as usize)) {
                    spans.push(span.ok_or_else(|| damaged(self.spans))?);
                }
            }
        }
        Ok(Some(spans))
    }
}

/// Adds values to the end of a tree, under their numbers.
struct Numbered<'a> {
    nodes: &'a dyn Nodes,
    tree: Tree,
    waiting: Vec<Edit>,
    waiting_bytes: usize,
    bytes: u64,
}

impl<'a> Numbered<'a> {
    fn new(nodes: &'a dyn Nodes) -> Numbered<'a> {
        Numbered { nodes, tree: Tree::EMPTY, waiting: Vec::new(), waiting_bytes: 0, bytes: 0 }
    }

    fn len(&self) -> u64 {
        self.tree.len() + self.waiting.len() as u64
    }

    fn push(&mut self, page: &impl Serialize) -> Result<u64> {
        let (number, page) = (self.len(), postcard::to_stdvec(page).expect("a page has only numbers"));
        self.waiting_bytes += page.len();
        self.waiting.push(Edit::put(name(number), page));
        if self.waiting_bytes > BYTES_PER_WRITE {
            self.flush()?;
        }
        Ok(number)
    }

    fn flush(&mut self) -> Result<Tree> {
        self.bytes += take(&mut self.waiting_bytes) as u64;
        self.tree = self.tree.apply(self.nodes, take(&mut self.waiting).into_iter().map(Ok))?;
        Ok(self.tree)
    }
}

/// Makes a [`Run`] of any size in bounded memory. Like a [`Sorter`], it must not be used from inside rayon's pool.
pub struct RunWriter<'a> {
    /// Each key is an entry: its order, and then the entry itself.
    sorter: Sorter,
    entries: u64,
    open_spans: Vec<Span>,
    spans: Numbered<'a>,
    pub(crate) precision: u32,
}

impl<'a> RunWriter<'a> {
    /// A large one sorts its entries in a temporary file in `spill_dir`.
    pub fn new(nodes: &'a dyn Nodes, spill_dir: &Path) -> RunWriter<'a> {
        let (sorter, spans) = (Sorter::with_memory(spill_dir, SORT_MEMORY), Numbered::new(nodes));
        RunWriter { sorter, entries: 0, open_spans: Vec::new(), spans, precision: SPARSE }
    }

    /// How many entries it has been given.
    pub fn entries(&self) -> u64 {
        self.entries
    }

    /// Adds an entry for one key.
    pub fn add_key(&mut self, key: Bytes, rect: Rect) -> Result<()> {
        let end = after(&key);
        self.add_span((key, end), [(rect.order(), rect)])
    }

    /// Each box comes with its [order](Rect::order).
    pub(crate) fn add_span(
        &mut self,
        span: Span,
        rects: impl IntoIterator<Item = (u128, Rect)>,
    ) -> Result<()> {
        let number = self.spans.len() * PER_PAGE + self.open_spans.len() as u64;
        rects.into_iter().try_for_each(|(order, rect)| self.add_entry(order, (rect, number)))?;
        self.open_spans.push(span);
        if self.open_spans.len() as u64 == PER_PAGE { self.close_spans() } else { Ok(()) }
    }

    fn add_entry(&mut self, order: u128, (rect, number): Entry) -> Result<()> {
        self.entries += 1;
        let key = postcard::to_extend(&(number, rect.low, rect.sides()), order.to_be_bytes().to_vec());
        self.sorter.push(Edit::delete(key.expect("an entry has only numbers")))
    }

    fn close_spans(&mut self) -> Result<()> {
        if !self.open_spans.is_empty() {
            self.spans.push(&SpanPage::of(&take(&mut self.open_spans)))?;
        }
        Ok(())
    }

    /// Adds all the entries of `run`.
    pub fn add_run(&mut self, run: &Run) -> Result<()> {
        self.close_spans()?;
        let (nodes, first) = (self.spans.nodes, self.spans.len() * PER_PAGE);
        for page in run.spans.range(nodes, KeyRange::ALL) {
            self.spans.push(&decode::<SpanPage>(run.spans, Some(page?.1))?)?;
        }
        for page in run.pages.range(nodes, KeyRange::ALL) {
            let page: Page = decode(run.pages, Some(page?.1))?;
            for (rect, number) in page.entries().filter(|_| page.is_lowest) {
                self.add_entry(rect.order(), (rect, first + number))?;
            }
        }
        Ok(())
    }

    /// Packs the entries into pages. `each_page` can call that off.
    pub fn finish(mut self, each_page: impl Fn() -> std::io::Result<()>) -> Result<Run> {
        self.close_spans()?;
        let (spans, precision) = (self.spans.flush()?, self.precision);
        let mut packer = Packer { levels: Vec::new(), pages: Numbered::new(self.spans.nodes), precision };
        for (count, edit) in self.sorter.finish()?.enumerate() {
            let (number, low, sides): (u64, [u64; 2], [u64; 2]) = decode(spans, Some(edit?.key.slice(16..)))?;
            packer.add(0, (Rect { low, high: [0, 1].map(|axis| low[axis] + sides[axis]) }, number))?;
            if count % ENTRIES_PER_PAGE == 0 {
                each_page()?;
            }
        }
        let pages = packer.finish()?;
        Ok(Run { entries: self.entries, bytes: packer.pages.bytes + self.spans.bytes, pages, spans })
    }
}

/// The open page of each level, from the lowest.
struct Packer<'a> {
    levels: Vec<Vec<Entry>>,
    pages: Numbered<'a>,
    precision: u32,
}

impl Packer<'_> {
    fn add(&mut self, level: usize, entry: Entry) -> Result<()> {
        if level == self.levels.len() {
            self.levels.push(Vec::new());
        }
        self.levels[level].push(entry);
        if self.levels[level].len() == ENTRIES_PER_PAGE { self.close(level) } else { Ok(()) }
    }

    fn close(&mut self, level: usize) -> Result<()> {
        let precision = if level == 0 { self.precision } else { SPARSE };
        let Some((page, around)) = Page::of(&take(&mut self.levels[level]), level == 0, precision) else {
            return Ok(());
        };
        let number = self.pages.push(&page)?;
        self.add(level + 1, (around, number))
    }

    fn finish(&mut self) -> Result<Tree> {
        let mut level = 0;
        // It ends at a level that only names the root.
        while level + 1 < self.levels.len()
            || self.levels.get(level).is_some_and(|top| level == 0 || top.len() > 1)
        {
            self.close(level)?;
            level += 1;
        }
        self.pages.flush()
    }
}
