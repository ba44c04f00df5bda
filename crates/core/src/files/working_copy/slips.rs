//! What a check-in refuses unless it is forced.

use std::collections::HashSet;
use std::fmt;

use larch_geopackage::{Doubt, Edit, Edits, Intended, Origin, Stashed};

use super::families::rests_on_an_unknown_change;
use super::missing_work::MissingWork;
use super::{Arrival, standing};
use crate::files::rows::Keys;
use crate::{Branch, Result, Snapshot};

pub struct Slip {
    pub problem: String,
    advice: &'static str,
}

impl fmt::Display for Slip {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}. {}, add --force", self.problem, self.advice)
    }
}

/// All of them, since one option lets them all through.
pub fn find(
    (found, origin, elsewhere): (&Edits, &Origin, Option<&Intended>),
    arrival: Arrival,
    missing: &MissingWork,
    branch: &Branch,
    version: &Snapshot,
) -> Result<Vec<Slip>> {
    let (mut of_unknown_age, mut premature) = (Keys::default(), Keys::default());
    missing.values.keys().for_each(|key| premature.add(key.as_bytes()));
    let (parents, mut baseless): (HashSet<_>, _) =
        (found.edits.iter().flat_map(|edit| &edit.parents).collect(), Keys::default());
    for edit in &found.edits {
        if parents.contains(&edit.key) && rests_on_an_unknown_change(edit, version)? {
            baseless.add(edit.key.as_bytes());
        }
        if edit.doubt == Some(Doubt::UnknownAge) {
            of_unknown_age.add(edit.key.as_bytes());
        }
    }
    let slips = [
        other_branch(origin, branch, version)?.or_else(|| foreign_upload(origin, arrival, branch)),
        elsewhere.map_or(Ok(None), |intended| changed_since(intended, &found.edits))?,
        premature.named().map(|keys| Slip {
            problem: format!("the file shows work on {keys} that {} may not have yet, and may be its only copy", branch.name()),
            advice: "Sync first, or check the file in where it came from. If that replica is lost, then to save each of those rows as one side of a conflict",
        }),
        baseless.named().map(|keys| Slip {
            problem: format!("the file splits or joins {keys} after an earlier split or join that {} does not have", branch.name()),
            advice: "If that was undone, make the change in a new checkout, and otherwise sync first. To save it even so",
        }),
        of_unknown_age.named().map(|keys| Slip {
            problem: format!("nothing shows how old the rows for {keys} are, since larch_row is empty, gone or from another working copy"),
            advice: "Make the edits in rows that were read from this file. To save each difference as one side of a conflict",
        }),
        found.misfiled.clone().map(|problem| Slip {
            problem,
            advice: "Put its new key in larch_key, and next time give `checkout` a --key. To keep the old key",
        }),
        found.ambiguous_key.clone().map(|problem| Slip {
            problem,
            advice: "Empty larch_key to give it the second. To give it the first",
        }),
        found.suspect_cells.clone().map(|problem| Slip { problem, advice: "If those edits are meant" }),
        found.suspect_deletions.clone().map(|problem| Slip { problem, advice: "To delete what it lacks" }),
    ];
    Ok(slips.into_iter().flatten().collect())
}

/// If that check-in saved its edits, then taking one back here would save nothing. `edits` are in order of key.
fn changed_since(intended: &Intended, edits: &[Edit]) -> Result<Option<Slip>> {
    let mut changed = Keys::default();
    for (key, value) in &intended.values {
        let edit = edits.binary_search_by(|edit| edit.key.cmp(key));
        let edited = edit.ok().map(|at| Stashed::read(&edits[at].edited)).transpose()?;
        if edited.is_none_or(|edited| edited.as_deref() != value.as_deref()) {
            changed.add(key.as_bytes());
        }
    }
    Ok(changed.named().map(|keys| Slip {
        problem: format!(
            "a check-in on {} was cut short, and may have saved edits of {keys} that the file no longer has",
            intended.place
        ),
        advice: "Check the file in there. To let those edits stand",
    }))
}

/// A file does not show that it has been uploaded before. Only the branch that issued it has the receipts of that.
fn foreign_upload(origin: &Origin, arrival: Arrival, branch: &Branch) -> Option<Slip> {
    let issuer = standing::other_issuer(origin, branch).filter(|_| arrival == Arrival::Uploaded)?;
    Some(Slip {
        problem: format!(
            "the file came from {issuer}, and if it was sent there before, edits that it has since taken back may stay saved"
        ),
        advice: "Send it there. If no answer was lost, or no edit was taken back",
    })
}

fn other_branch(origin: &Origin, branch: &Branch, version: &Snapshot) -> Result<Option<Slip>> {
    Ok(standing::other_local_branch(origin, branch, version)?.map(|name| Slip {
        problem: format!("the working copy is of the branch {name}, and not of {}", branch.name()),
        advice: "Name its own branch with -b. To move the file and its edits to this one",
    }))
}
