//! An index's first run, from a scan.
//!
//! Neighbouring keys share a span, and those of them that lie close together share a box, their *zone*. Where keys follow
//! streets, that takes one or two entries for a span. Where they are random, each key gets its own.

use std::mem::take;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::{Result, Source, fold_parts};

use crate::run::DENSE;
use crate::spans::{after, between};
use crate::{Rect, RunWriter, Subject};

/// A hit costs the reading of so many records.
const KEYS_PER_SPAN: usize = 24;
/// A zone may have the area in which about so many records lie.
const WIDEST_ZONE: f64 = 96.0;

#[derive(Default)]
struct Group {
    first: Bytes,
    last: Vec<u8>,
    keys: usize,
    rects: Vec<Rect>,
    zones: Vec<(u128, Rect)>,
}

/// How boxes are grouped: by the usual distance between records, or not at all.
#[derive(Clone, Copy)]
struct Spacing(Option<f64>);

impl Spacing {
    /// From the gaps in an even sample of so many `keys`.
    fn of(sample: &[Rect], share: f64) -> Spacing {
        let distance = |a: &Rect, b: &Rect| {
            let [across, up] = [0, 1].map(|axis| a.centre()[axis].abs_diff(b.centre()[axis]) as f64);
            (across * across + up * up).sqrt()
        };
        let nearest =
            |rect| sample.iter().map(|it| distance(rect, it)).filter(|it| *it > 0.0).reduce(f64::min);
        let gaps = sample.iter().filter_map(nearest).sorted_by(f64::total_cmp).collect_vec();
        // Among random points, the median gap is about half the side of the area that each has.
        Spacing(gaps.get(gaps.len() / 2).map(|gap| 2.0 * gap * share.sqrt()))
    }

    /// Cuts where that saves the most area, for as long as a box is too wide.
    fn cut(self, rects: &[Rect], zones: &mut Vec<Rect>) {
        let Some(spacing) = self.0.filter(|_| rects.len() > 1) else { return zones.extend(rects) };
        let area = |rect: Rect| rect.sides().into_iter().map(|side| side as f64 + spacing).product::<f64>();
        let grow = |all: &mut Rect, rect: &Rect| {
            *all = all.union(*rect);
            Some(*all)
        };
        let starts = rects.iter().scan(rects[0], grow).collect_vec();
        let (all, own) = (starts[rects.len() - 1], rects.iter().copied().map(area).sum::<f64>());
        if area(all) <= WIDEST_ZONE * spacing * spacing + own {
            return zones.push(all);
        }
        let ends = rects.iter().rev().scan(rects[rects.len() - 1], grow);
        let cuts = (1..rects.len()).rev().zip(ends).map(|(at, end)| (area(starts[at - 1]) + area(end), at));
        let (start, end) = rects.split_at(cuts.min_by(|a, b| a.0.total_cmp(&b.0)).map_or(1, |(_, at)| at));
        self.cut(start, zones);
        self.cut(end, zones);
    }

    fn close(self, group: &mut Group) {
        let mut zones = Vec::new();
        self.cut(&take(&mut group.rects), &mut zones);
        group.zones.extend(zones.into_iter().sorted().dedup().map(|zone| (zone.order(), zone)));
    }
}

/// Gives `writer` entries for all of `source`. `sample` has values from all over it, and that `share` of its keys.
/// `progress` is told how many more keys have been read, and can call it off.
pub fn survey(
    subject: &Subject,
    source: &impl Source,
    (sample, share): (impl Iterator<Item = larch_tree::Result<Bytes>>, f64),
    writer: &mut RunWriter,
    progress: impl Fn(u64) -> std::io::Result<()> + Sync,
) -> Result<()> {
    let sample =
        sample.take_while(|_| *subject == Subject::Place).filter_map_ok(|value| subject.rect(&value));
    let spacing = Spacing::of(&sample.collect::<larch_tree::Result<Vec<_>>>()?, share);
    writer.precision = DENSE;
    let fold = |groups: &mut Vec<Group>, key: &[u8], value: &[u8]| {
        if groups.last().is_none_or(|open| open.keys == KEYS_PER_SPAN) {
            groups.push(Group { first: Bytes::copy_from_slice(key), ..Group::default() });
        }
        let open = groups.last_mut().expect("one has just been added");
        key.clone_into(&mut open.last);
        open.keys += 1;
        open.rects.extend(subject.rect(value));
        if open.keys == KEYS_PER_SPAN {
            spacing.close(open);
        }
        Ok(())
    };
    let mut add = |group: Group, end| match group.zones.is_empty() {
        true => Ok(()),
        false => writer.add_span((group.first, end), group.zones),
    };
    // A span's end is known only once the next begins.
    let mut waiting: Option<Group> = None;
    fold_parts(source, fold, |groups| {
        progress(groups.iter().map(|group| group.keys as u64).sum())?;
        for mut group in groups {
            spacing.close(&mut group);
            if let Some(before) = waiting.take() {
                group.first = between(&before.last, &group.first);
                add(before, group.first.clone())?;
            }
            waiting = Some(group);
        }
        Ok(())
    })?;
    waiting.map_or(Ok(()), |last| {
        let end = after(&last.last);
        add(last, end)
    })
}
