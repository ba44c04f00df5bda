//! The names of branches and tags, and who owns them.

use larch_trust::{Certificate, Refusal, Role};

use crate::{Error, Result};

pub const MAIN: &str = "main";
pub const CREW: &str = "crew/";
const LONGEST: usize = 200;

pub fn check(name: &str) -> Result<()> {
    check_letters(name, char::is_alphanumeric)
}

/// For a name in a signed commit. Unicode gains letters every year, and every build must accept the same commits.
pub fn check_received(name: &str) -> Result<()> {
    check_letters(name, |c| c.is_ascii_alphanumeric() || c > '\u{a0}')
}

fn check_letters(name: &str, is_letter: fn(char) -> bool) -> Result<()> {
    let allowed = |c: char| is_letter(c) || "-_./".contains(c);
    if name.len() <= LONGEST && name.starts_with(is_letter) && name.chars().all(allowed) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{name:.LONGEST$?} is not a valid name: use up to {LONGEST} letters, digits and -_./, starting with a letter or digit"
    )))
}

/// Whether it has the form in which roots and commit ids are printed, whole or cut short.
pub fn is_like_an_id(name: &str) -> bool {
    hash_digits(name).is_some_and(|digits| digits.len() >= 12 && digits.contains(char::is_alphabetic))
}

/// Whether a match with an id would be no accident, as that of a short date or word, like `2027` or `cafe`, might be.
pub fn could_be_an_id(name: &str) -> bool {
    let is_mixed = name.contains(char::is_alphabetic) && name.contains(char::is_numeric);
    hash_digits(name).is_some_and(|digits| digits.len() >= 7 || is_mixed)
}

fn hash_digits(name: &str) -> Option<&str> {
    let after_height = name.split_once('-').filter(|(height, _)| height.parse::<u32>().is_ok());
    let digits = after_height.map_or(name, |(_, digits)| digits);
    digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f')).then_some(digits)
}

/// The branch whose commits go to mainline.
pub fn home_branch(member: &Certificate) -> String {
    match member.role() {
        Role::Depot => MAIN.into(),
        Role::Van => format!("{CREW}{}", member.name()),
    }
}

/// Whether the name is some replica's home branch, as opposed to a local one.
pub fn is_shared(branch: &str) -> bool {
    branch == MAIN || branch.starts_with(CREW)
}

pub fn check_owner(member: &Certificate, branch: &str) -> Result<(), Refusal> {
    if is_shared(branch) && branch != home_branch(member) {
        return Err(Refusal::NotOwner { name: member.name().into(), branch: branch.into() });
    }
    Ok(())
}
