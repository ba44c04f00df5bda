//! A land title as XML, with lists of owners and charges.

use super::{outline, rewrite, words};
use crate::Random;

fn owners(random: &mut Random) -> String {
    let count = 1 + words::zipf(random, 3);
    let since = words::date(random);
    (0..count)
        .map(|_| format!("<owner share=\"1/{count}\" since=\"{since}\">{}</owner>", words::person(random)))
        .collect()
}

fn charge(random: &mut Random) -> String {
    let kind = random.pick(&["mortgage", "mortgage", "easement", "covenant"]);
    format!(
        "<charge kind=\"{kind}\" deed=\"D{:07}\">{}</charge>",
        random.below(10_000_000),
        words::name(random, 40)
    )
}

fn positions(corners: &[outline::Corner]) -> String {
    outline::to_text(corners, 2, " ", " ")
}

pub(crate) fn write_new(random: &mut Random, out: &mut Vec<u8>) {
    let (version, tenure) =
        (1 + words::zipf(random, 12), random.pick(&["freehold", "freehold", "leasehold"]));
    let charges: String = (0..words::zipf(random, 3)).map(|_| charge(random)).collect();
    let (owners, parish) = (owners(random), words::name(random, 300));
    let positions = positions(&outline::new(random, [38_000_000, 24_000_000], 4_000_000, 2_500.0));
    let text = format!(
        "<title version=\"{version}\" tenure=\"{tenure}\"><parish>{parish}</parish><owners>{owners}</owners>\
         <charges>{charges}</charges><posList>{positions}</posList></title>"
    );
    out.extend(text.bytes());
}

/// Counts the version up, for a sale, a new or discharged charge, or a new survey.
pub(crate) fn write_edited(random: &mut Random, old: &str, out: &mut Vec<u8>) {
    let text = rewrite(old, "version=\"", "\"", |old| (old.parse().unwrap_or(0u64) + 1).to_string());
    let text = match random.below(8) {
        0..3 => rewrite(&text, "<owners>", "</owners>", |_| owners(random)),
        3..6 => rewrite(&text, "<charges>", "</charges>", |old| match old.split_once("</charge>") {
            Some((_, rest)) if random.below(3) != 0 => rest.to_owned(),
            _ => old.to_owned() + &charge(random),
        }),
        _ => rewrite(&text, "<posList>", "</posList>", |old| {
            let mut corners = outline::from_text(old);
            outline::resurvey(random, &mut corners, 8.0);
            positions(&corners)
        }),
    };
    out.extend(text.bytes());
}
