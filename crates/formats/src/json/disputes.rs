//! Where rival versions of a record differ in value, and deciding one field between them.

use itertools::Itertools;

use super::{Object, meaning, quoted};

/// Deeper objects are compared whole, which bounds the work on any value.
const DEEPEST: usize = 16;

/// A field's JSON text, if the record has it.
type Text<'a> = Option<&'a str>;

fn object(text: Text<'_>) -> Option<Object<'_>> {
    Object::parse(text.filter(|it| it.trim_ascii_start().starts_with('{'))?.as_bytes()).ok()
}

fn member<'a>(object: &Object<'a>, name: &str) -> Text<'a> {
    object.0.binary_search_by(|it| it.0[..].cmp(name)).ok().map(|at| object.0[at].1.get())
}

fn is_same(one: Text, other: Text) -> bool {
    one == other || one.and_then(meaning).is_some_and(|it| Some(it) == other.and_then(meaning))
}

fn inner_path(path: &str, name: &str, depth: usize) -> String {
    if depth == 0 { name.into() } else { format!("{path}.{name}") }
}

/// The paths of the fields whose values differ, or `None` unless both texts are JSON objects. An object that only one of
/// them has differs in all its fields.
///
/// ```
/// let fields = larch_formats::json::disputed_fields(br#"{"a":{"b":1},"c":1.0}"#, br#"{"a":null,"c":1}"#);
/// assert_eq!(fields.unwrap(), ["a", "a.b"]);
/// ```
pub fn disputed_fields(one: &[u8], other: &[u8]) -> Option<Vec<String>> {
    let [one, other] = [one, other].map(|text| object(str::from_utf8(text).ok()));
    let mut found = Vec::new();
    compare_members([Some(one?), Some(other?)], "", 0, &mut found);
    Some(found)
}

fn compare(texts: [Text; 2], path: &str, depth: usize, found: &mut Vec<String>) {
    let objects = texts.map(|text| object(text.filter(|_| depth < DEEPEST)));
    if objects.iter().any(Option::is_none) && !is_same(texts[0], texts[1]) {
        found.push(path.into());
    }
    compare_members(objects, path, depth, found);
}

fn compare_members(objects: [Option<Object>; 2], path: &str, depth: usize, found: &mut Vec<String>) {
    for name in objects.iter().flatten().map(|it| it.0.iter().map(|(name, _)| name)).kmerge().dedup() {
        let texts = objects.each_ref().map(|it| member(it.as_ref()?, name));
        if texts[0] != texts[1] {
            compare(texts, &inner_path(path, name, depth), depth + 1, found);
        }
    }
}

/// A choice of one side for some of a record's fields.
pub struct FieldChoice<'a> {
    /// The position of that side.
    pub side: usize,
    /// Whether a path is that of one of those fields, or of a field inside one.
    pub covers: &'a dyn Fn(&str) -> bool,
}

impl FieldChoice<'_> {
    /// The chosen side, with the edits that the other `sides` made to other fields of their `base`, if that is known.
    /// `None` if that would take another choice, as when two of them changed another field, or one is no record.
    pub fn decide(&self, base: Option<Option<&[u8]>>, sides: &[Option<&[u8]>]) -> Option<String> {
        fn record(value: &[u8]) -> Text<'_> {
            str::from_utf8(value).ok().filter(|it| object(Some(it)).is_some())
        }
        let sides: Vec<_> = sides.iter().map(|side| record((*side)?).map(Some)).collect::<Option<_>>()?;
        self.decide_at(base.map(|base| record(base?)), &sides, "", 0)?
    }

    fn decide_at(
        &self,
        base: Option<Text>,
        sides: &[Text],
        path: &str,
        depth: usize,
    ) -> Option<Option<String>> {
        let chosen = sides[self.side];
        if depth > 0 && (self.covers)(path) || sides.iter().all(|side| is_same(*side, chosen)) {
            return Some(chosen.map(Into::into));
        }
        let objects: Option<Vec<_>> = sides.iter().map(|side| object(*side)).collect();
        let Some(objects) = objects.filter(|all| depth < DEEPEST && can_be_mixed(all)) else {
            return Some(self.decide_whole(base, sides, path, depth)?.map(Into::into));
        };
        let (own, base) = (&objects[self.side], base.map(object));
        let in_own_order = own.0.iter().sorted_by_key(|(_, value)| value.get().as_ptr());
        let (mut members, mut is_as_chosen) = (Vec::new(), true);
        for name in in_own_order.chain(objects.iter().flat_map(|it| &it.0)).map(|it| &it.0).unique() {
            let texts = objects.iter().map(|it| member(it, name)).collect_vec();
            let base = base.as_ref().map(|base| member(base.as_ref()?, name));
            let kept = self.decide_at(base, &texts, &inner_path(path, name, depth), depth + 1)?;
            is_as_chosen &= kept.as_deref() == texts[self.side];
            members.extend(kept.map(|text| format!("{}:{text}", quoted(name))));
        }
        Some(if is_as_chosen { chosen.map(Into::into) } else { Some(format!("{{{}}}", members.join(","))) })
    }

    fn decide_whole<'a>(
        &self,
        base: Option<Text>,
        sides: &[Text<'a>],
        path: &str,
        depth: usize,
    ) -> Option<Text<'a>> {
        let (chosen, mut disputed) = (sides[self.side], Vec::new());
        sides.iter().for_each(|side| compare([chosen, *side], path, depth, &mut disputed));
        let has_chosen_field = disputed.iter().any(|it| (self.covers)(it));
        if has_chosen_field && disputed.iter().all(|it| it == path || (self.covers)(it)) {
            return Some(chosen);
        }
        let base = base?;
        let edits = sides.iter().copied().filter(|side| !is_same(*side, base));
        let edit = edits.dedup_by(|one, next| is_same(*one, *next)).exactly_one().ok()?;
        if is_same(edit, chosen) { Some(chosen) } else { (!has_chosen_field).then_some(edit) }
    }
}

/// Whether this JSON text is the `type` of a GeoJSON geometry. Merging depends on this, so it never changes.
pub fn is_geometry_type(text: &[u8]) -> bool {
    const TYPES: [&str; 7] = [
        "Point",
        "MultiPoint",
        "LineString",
        "MultiLineString",
        "Polygon",
        "MultiPolygon",
        "GeometryCollection",
    ];
    serde_json::from_slice::<String>(text)
        .is_ok_and(|name| TYPES.iter().any(|it| it.eq_ignore_ascii_case(&name)))
}

/// Coordinates mean nothing with another geometry's type, or in another system.
fn can_be_mixed(objects: &[Object]) -> bool {
    let is_geometry = |it: &Object| {
        it.get("type").is_some_and(|text| is_geometry_type(text.as_bytes()))
            && it.get("coordinates").or(it.get("geometries")).is_some()
    };
    objects.iter().all(|it| !is_geometry(it) && is_same(it.get("crs"), objects[0].get("crs")))
}
