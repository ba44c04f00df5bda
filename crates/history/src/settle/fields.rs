//! Cutting values into the fields that are merged one by one, and putting them together again.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::json::{Object, count_members, is_geometry_type, meaning};
use larch_tree::Hash;

use crate::{State, Update};

/// Deeper objects merge whole, which bounds the work on any value.
const MOST_DEPTH: usize = 8;
/// Each field takes some hundreds of bytes while it is merged.
const MOST_FIELDS: usize = 100_000;

/// What one value has at one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    /// The value has no object in which the field could be. So making or removing an object changes all of its
    /// fields.
    Outside,
    Missing,
    /// An object, whose members are fields of their own.
    Object,
    /// Anything else, by the number of its text.
    Text(usize),
}

impl Part {
    pub fn is_object(self) -> bool {
        self == Part::Object
    }
}

/// When two texts in a field count as the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Sameness {
    ByText,
    /// Under [rule 5](crate::rules::EqualValues).
    ByValue,
}

impl Sameness {
    /// Bytes that only the values which count as this one share. Only records are ever compared by value.
    pub fn name_of(self, value: &Option<Bytes>) -> Option<Bytes> {
        let is_by_value =
            |text: &Bytes| self == Sameness::ByValue && may_be_object(text) && Object::parse(text).is_ok();
        value.clone().map(|text| if is_by_value(&text) { name_of_value(text) } else { text })
    }

    /// Whether the two have the same values.
    pub fn equates(self, one: &State, other: &State) -> bool {
        let names = |state: &State| HashSet::<_>::from_iter(state.values().map(|it| self.name_of(it)));
        one.reads_like(other) || self == Sameness::ByValue && names(one) == names(other)
    }

    /// `value` as `state` spells it, if it has that value.
    pub fn as_spelt_in(self, state: &State, value: &Option<Bytes>) -> Option<Bytes> {
        if self == Sameness::ByText || state.holds(value) {
            return value.clone();
        }
        let name = self.name_of(value);
        state.values().find(|side| self.name_of(side) == name).unwrap_or(value).clone()
    }
}

/// A value's part at each field.
pub type Parts = Vec<Part>;

struct Field {
    name: String,
    /// The field that it lies directly inside.
    outer: Option<usize>,
    /// The fields inside it come straight after it, up to here.
    end: usize,
    /// Whether some value has an object here.
    is_split: bool,
}

/// Every field that some values have. Field 0 is the whole value.
pub struct Fields {
    list: Vec<Field>,
    texts: HashMap<Bytes, usize>,
    /// The parts that name a type of GeoJSON geometry.
    geometry_types: HashSet<Part>,
    /// Every crew that resolves a conflict was shown the same sides, so each is cut only once.
    cut: HashMap<(Option<Bytes>, Sameness), Parts>,
    sameness: Sameness,
}

/// What some values have at each field.
pub struct Shown {
    texts: Vec<Vec<Part>>,
    pub parts: Vec<Vec<Part>>,
}

/// Fields by name, each with its place in the order of first appearance.
#[derive(Default)]
struct Shape(Option<HashMap<String, (usize, Shape)>>);

/// Whether `text` is a JSON object, or else no JSON at all.
pub fn may_be_object(text: &[u8]) -> bool {
    text.trim_ascii_start().starts_with(b"{")
}

/// Whether one of the values has too many fields to merge one by one.
pub fn is_too_wide<const N: usize>(states: [&State; N]) -> bool {
    let mut values = states.into_iter().flat_map(State::values).flatten();
    values.any(|text| text.len() > MOST_FIELDS && count_members(text, MOST_DEPTH) > MOST_FIELDS)
}

/// The paths of the outermost fields that `save` leaves as its branch showed them, which is not as `mainline` has them.
pub fn guessed_fields(mainline: &State, save: &Update, sameness: Sameness) -> Vec<Vec<String>> {
    let values = [mainline, &save.old, &save.new].map(|state| state.values().cloned().collect_vec());
    let mut fields = Fields::of(values.iter().flatten(), sameness);
    let [merged, old, new] = values.map(|values| fields.distinct_parts(&values));
    let is_guessed = |field: usize| merged[field] != old[field] && old[field] == new[field];
    let outermost = (0..fields.len()).filter(|&it| fields.around(it).find(|&it| is_guessed(it)) == Some(it));
    outermost.map(|field| fields.path(field)).collect()
}

/// Whether some field that `net` leaves alone had another value `meanwhile`. One that has no object to be in does not count.
/// A record that is too wide to cut may have.
pub fn returns_a_field(meanwhile: &State, net: &Update) -> bool {
    if is_too_wide([meanwhile, &net.old, &net.new]) {
        return true;
    }
    let values = [meanwhile, &net.old, &net.new].map(|state| state.values().cloned().collect_vec());
    let mut fields = Fields::of(values.iter().flatten(), Sameness::ByValue);
    let [meanwhile, old, new] = values.map(|values| fields.distinct_parts(&values));
    itertools::izip!(meanwhile, old, new)
        .any(|(other, old, new)| other != old && old == new && old != [Part::Outside])
}

/// `record` with the edit that made `to` of `from`, in each field that it has as `from` had it.
pub fn with_edit(record: &Option<Bytes>, from: &Option<Bytes>, to: &Option<Bytes>) -> Option<Bytes> {
    let mut fields = Fields::of([record, from, to].into_iter(), Sameness::ByValue);
    let [own, old, new] = [record, from, to].map(|value| fields.split(value));
    let mut parts = own.clone();
    let outermost =
        (0..fields.len()).filter(|&it| fields.around(it).find(|&it| old[it] != new[it]) == Some(it));
    for span in outermost.map(|field| fields.within(field)) {
        if own[span.clone()] == old[span.clone()] {
            parts[span.clone()].copy_from_slice(&new[span]);
        }
    }
    fields.join(&parts, &[(record, &own), (to, &new)])
}

/// The members of `text`, if it is an object.
pub fn members(text: &Bytes) -> Option<Vec<(String, Bytes)>> {
    let Object(members) = may_be_object(text).then(|| Object::parse(text).ok())??;
    let in_order = members.into_iter().sorted_by_key(|(_, value)| value.get().as_ptr());
    Some(in_order.map(|(name, value)| (name.into_owned(), text.slice_ref(value.get().as_bytes()))).collect())
}

/// Bytes that only the spellings of this value share. It must have been parsed as JSON, which never starts with a NUL.
pub fn name_of_value(text: Bytes) -> Bytes {
    let value = str::from_utf8(&text).ok().and_then(meaning);
    value.map_or(text, |value| [&[0][..], &Hash::of(&value).0].concat().into())
}

impl Shape {
    fn add(&mut self, text: &Bytes, depth: usize) {
        let Some(members) = (depth < MOST_DEPTH).then(|| members(text)).flatten() else { return };
        let known = self.0.get_or_insert_default();
        for (name, text) in members {
            let place = known.len();
            known.entry(name).or_insert((place, Shape::default())).1.add(&text, depth + 1);
        }
    }

    fn list(self, name: String, outer: Option<usize>, list: &mut Vec<Field>) {
        let own = list.len();
        list.push(Field { name, outer, end: 0, is_split: self.0.is_some() });
        for (name, (_, inner)) in self.0.into_iter().flatten().sorted_by_key(|(_, (place, _))| *place) {
            inner.list(name, Some(own), list);
        }
        list[own].end = list.len();
    }
}

impl Fields {
    /// Values are not cut at all.
    pub fn whole() -> Fields {
        Fields::of([].iter(), Sameness::ByText)
    }

    pub fn of<'a>(values: impl Iterator<Item = &'a Option<Bytes>>, sameness: Sameness) -> Fields {
        let (mut shape, mut list) = (Shape::default(), Vec::new());
        values.flatten().unique().for_each(|text| shape.add(text, 0));
        shape.list(String::new(), None, &mut list);
        Fields { list, texts: HashMap::new(), geometry_types: HashSet::new(), cut: HashMap::new(), sameness }
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    /// `field` and all those inside it.
    pub fn within(&self, field: usize) -> Range<usize> {
        field..self.list[field].end
    }

    /// The fields that hold `field`, from the outermost to itself.
    pub fn around(&self, field: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(field), |&inner| self.list[inner].outer).collect_vec().into_iter().rev()
    }

    /// The names that lead to `field`.
    fn path(&self, field: usize) -> Vec<String> {
        self.around(field).skip(1).map(|it| self.list[it].name.clone()).collect()
    }

    /// The fields that have one of these paths.
    pub fn at_paths(&self, paths: &[Vec<String>]) -> impl Iterator<Item = usize> {
        let paths = HashSet::<_>::from_iter(paths);
        (0..self.len()).filter(move |&field| !paths.is_empty() && paths.contains(&self.path(field)))
    }

    /// The fields directly inside `field`.
    pub fn inside(&self, field: usize) -> impl Iterator<Item = usize> {
        let is_inside = move |next: &usize| *next < self.list[field].end;
        let first = Some(field + 1).filter(is_inside);
        std::iter::successors(first, move |&inner| Some(self.list[inner].end).filter(is_inside))
    }

    /// `value` must be one of those that the fields were taken from.
    pub fn split(&mut self, value: &Option<Bytes>) -> Parts {
        self.split_by(value, self.sameness)
    }

    fn split_by(&mut self, value: &Option<Bytes>, sameness: Sameness) -> Parts {
        if let Some(known) = self.cut.get(&(value.clone(), sameness)) {
            return known.clone();
        }
        let mut parts = vec![Part::Outside; self.len()];
        for (field, text, is_object) in self.texts_of(value) {
            let next = self.texts.len();
            let names_a_geometry =
                self.list[field].name == "type" && text.as_deref().is_some_and(is_geometry_type);
            parts[field] = match text {
                None => Part::Missing,
                Some(_) if is_object => Part::Object,
                // A whole value that is no object need not be JSON.
                Some(text) if field > 0 && sameness == Sameness::ByValue => {
                    Part::Text(*self.texts.entry(name_of_value(text)).or_insert(next))
                }
                Some(text) => Part::Text(*self.texts.entry(text).or_insert(next)),
            };
            self.geometry_types.extend(names_a_geometry.then_some(parts[field]));
        }
        self.cut.insert((value.clone(), sameness), parts.clone());
        parts
    }

    /// For each field, the parts that `values` have there.
    pub fn distinct_parts(&mut self, values: &[Option<Bytes>]) -> Vec<Vec<Part>> {
        self.distinct_parts_by(values, self.sameness)
    }

    /// The values that a write replaces, ready to be compared with it.
    pub fn shown(&mut self, values: &[Option<Bytes>]) -> Shown {
        Shown { texts: self.distinct_parts_by(values, Sameness::ByText), parts: self.distinct_parts(values) }
    }

    /// Whether `new` changes each field. Choosing among sides that differ only in spelling is a change, or their
    /// conflict would stay.
    pub fn changed(&mut self, old: &Shown, new: &Option<Bytes>, sameness: Sameness) -> Vec<bool> {
        let compared = if sameness == Sameness::ByText { &old.texts } else { &old.parts };
        let is_one_value = old.parts.iter().all(|parts| parts.len() == 1);
        itertools::izip!(&old.texts, compared, self.split_by(new, sameness))
            .map(|(texts, old, new)| (is_one_value && texts.len() > 1) || old.iter().any(|old| *old != new))
            .collect()
    }

    fn distinct_parts_by(&mut self, values: &[Option<Bytes>], sameness: Sameness) -> Vec<Vec<Part>> {
        let all = values.iter().map(|value| self.split_by(value, sameness)).collect_vec();
        let at = |field: usize| all.iter().map(|parts| parts[field]).sorted_unstable().dedup().collect();
        (0..self.len()).map(at).collect()
    }

    /// Whether `parts` have a GeoJSON geometry at `field`. Its coordinates mean nothing without its type.
    pub fn is_geometry(&self, parts: &Parts, field: usize, checks_type: bool) -> bool {
        let member = |name| {
            let found = self.inside(field).find(|&it| self.list[it].name == name);
            found.map(|it| parts[it]).filter(|part| *part != Part::Missing)
        };
        parts[field].is_object()
            && member("type").is_some_and(|it| !checks_type || self.geometry_types.contains(&it))
            && member("coordinates").or_else(|| member("geometries")).is_some()
    }

    /// Each field that is not outside `value`, with its text, and whether that is an object.
    fn texts_of(&self, value: &Option<Bytes>) -> Vec<(usize, Option<Bytes>, bool)> {
        let (mut found, mut next) = (Vec::new(), vec![(0, value.clone())]);
        while let Some((field, text)) = next.pop() {
            let members = text.as_ref().filter(|_| self.list[field].is_split).and_then(members);
            found.push((field, text, members.is_some()));
            if let Some(mut members) = members.map(HashMap::<_, _>::from_iter) {
                next.extend(self.inside(field).map(|inner| (inner, members.remove(&self.list[inner].name))));
            }
        }
        found
    }

    /// The value with these `parts`, which all come from `sources`. Wherever an object is just as some source
    /// has it, it keeps the text of the first such source.
    pub fn join(&self, parts: &Parts, sources: &[(&Option<Bytes>, &Parts)]) -> Option<Bytes> {
        self.join_at(0, parts, sources, &mut HashMap::new())
    }

    fn join_at(
        &self,
        field: usize,
        parts: &Parts,
        sources: &[(&Option<Bytes>, &Parts)],
        texts: &mut HashMap<usize, HashMap<usize, Option<Bytes>>>,
    ) -> Option<Bytes> {
        let span = if parts[field].is_object() { self.within(field) } else { field..field + 1 };
        if let Some(source) = sources.iter().position(|(_, own)| own[span.clone()] == parts[span.clone()]) {
            if field == 0 {
                return sources[source].0.clone();
            }
            let cut =
                || self.texts_of(sources[source].0).into_iter().map(|(at, text, _)| (at, text)).collect();
            return texts.entry(source).or_insert_with(cut).get(&field)?.clone();
        }
        let members = self.inside(field).filter_map(|inner| {
            let value = self.join_at(inner, parts, sources, texts)?;
            let name = serde_json::Value::from(self.list[inner].name.as_str()).to_string();
            Some([name.as_bytes(), b":", &value].concat())
        });
        let members = members.collect_vec().join(&b',');
        parts[field].is_object().then(|| [b"{", &members[..], b"}"].concat().into())
    }
}
