//! Shapes that were kept out of the model's tuning.

use larch_workload::Random;

use super::assorted::path_key;
use super::formats::{timestamp, uuid, uuid_key};
use super::records::{Fields, Records, binary_key, ordered_key, random_bytes, word, words};

pub const SHAPES: [(&str, Records); 4] = [
    ("YAML", Records { key: path_key, value: yaml }),
    ("BSON", Records { key: uuid_key, value: bson }),
    ("WKB polygons", Records { key: binary_key, value: polygon }),
    ("fixed-width text", Records { key: ordered_key, value: fixed_width }),
];

fn yaml(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let (name, uid) = (word(&mut fields.next(0), 3000), uuid(&mut fields.next(0)));
    let mut text = format!("kind: Service\nmetadata:\n  name: {name}\n  uid: {uid}\n");
    text += &format!(
        "  generation: {}\nspec:\n  replicas: {}\n",
        fields.counter(60, 1),
        fields.next(30).below(9)
    );
    text += &format!(
        "  image: images.example/{name}:v1.{}.{}\n",
        fields.next(20).below(30),
        fields.next(60).below(9)
    );
    text += "  env:\n";
    for _ in 0..5 {
        let mut random = fields.next(10);
        if random.below(3) > 0 {
            let (name, value) = (word(&mut random, 40).to_uppercase(), word(&mut random, 700));
            text += &format!("    - name: {name}\n      value: {value}\n");
        }
    }
    text.into()
}

fn bson(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let element = |kind: u8, name: &str, bytes: &[u8]| [&[kind], name.as_bytes(), &[0], bytes].concat();
    let string = |text: String| [&(text.len() as u32 + 1).to_le_bytes(), text.as_bytes(), &[0]].concat();
    let body = [
        element(7, "_id", &random_bytes(&mut fields.next(0), 12)),
        element(2, "title", &string(words(&mut fields.next(15), 6, 3000))),
        element(1, "rating", &(fields.next(40).below(50) as f64 / 10.0).to_le_bytes()),
        element(2, "category", &string(word(&mut fields.next(15), 25))),
        element(16, "views", &(fields.counter(90_000, 40) as u32).to_le_bytes()),
        element(9, "modified", &(1_790_000_000_000 + fields.counter(1 << 32, 1 << 24)).to_le_bytes()),
    ]
    .concat();
    [&(body.len() as u32 + 5).to_le_bytes(), &body[..], &[0]].concat()
}

fn polygon(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let mut centre = fields.next(0);
    let (centre, corners) =
        ([-71.1, 42.3].map(|degrees| degrees + centre.fraction() / 10.0), 4 + centre.below(9));
    let mut corner = || {
        let mut random = fields.next(25);
        centre.map(|degrees| (degrees + random.fraction() / 2000.0).to_le_bytes()).concat()
    };
    let ring: Vec<Vec<u8>> = (0..corners).map(|_| corner()).collect();
    [&[1, 3, 0, 0, 0, 1, 0, 0, 0, corners as u8 + 1, 0, 0, 0], &ring.concat()[..], &ring[0]].concat()
}

fn fixed_width(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let name = words(&mut fields.next(5), 3, 4000).to_uppercase();
    let (branch, cents) =
        (Random::new(fields.next(5).below(90)).below(10_000), fields.counter(9_000_000, 40_000));
    let (state, at) =
        (fields.next(30).pick(&["A", "A", "C", "S"]), timestamp(fields.counter(1 << 24, 1 << 18)));
    format!("{row:010}{branch:04}{name:<40}{cents:>12}{state}{}", at.replace(['-', ':', 'T', 'Z'], "")).into()
}
