//! Proofs of single keys: `prove` and `check-proof`.

use std::path::PathBuf;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use larchdb::{Hash, MAX_VALUE, Proof, Proven};

use crate::context::Context;
use crate::exit::invalid;
use crate::options::{Key, Revision, read_text};
use crate::output::{OneLine, Row, show};

#[derive(Args)]
pub struct Prove {
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    revision: Revision,
}

pub fn prove(context: &mut Context, Prove { key, revision }: Prove) -> Result<()> {
    let (key, snapshot) = (key.bytes()?, context.snapshot(&revision)?);
    let proof = BASE64_STANDARD.encode(snapshot.prove(&key)?.to_bytes());
    let in_conflict = snapshot.stored_conflict(&key)?.is_some();
    let row = show::source_row(Row::new().bytes("key", &key), &snapshot);
    context.out.emit(|| show::marked(row, in_conflict).with("proof", &proof), || &proof)?;
    if !context.out.json {
        context.out.note(format_args!(
            "this proof is for stamp {} and root {}",
            snapshot.stamp(),
            snapshot.root()
        ));
    }
    if in_conflict {
        context.out.note("this key is in conflict, and the proof shows that its value is provisional");
    }
    Ok(())
}

#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    key: Key,
    /// The file that `larch prove` printed, or - for standard input
    proof: PathBuf,
    /// The stamp that you trust. A root proves the value, but cannot rule out a conflict
    #[arg(long = "stamp", visible_alias = "root", value_name = "HASH")]
    root: Hash,
}

pub fn check(context: &mut Context, Check { key, proof, root }: Check) -> Result<()> {
    let (key, text) = (key.bytes()?, read_text(&proof, "proof", 3 * MAX_VALUE)?);
    let bytes = BASE64_STANDARD.decode(text.trim());
    let bytes =
        bytes.map_err(|_| invalid("this is not a proof as `larch prove` prints it without --json"))?;
    let Proven { value, in_conflict, covers_conflicts } = Proof::from_bytes(&bytes)
        .and_then(|proof| proof.verdict(root, &key))
        .map_err(|error| invalid(error.to_string()))?;
    let row = show::marked(show::value_row(Row::new().bytes("key", &key), value.as_ref()), in_conflict);
    let (row, key) = (row.text(if covers_conflicts { "stamp" } else { "root" }, root), OneLine(&key));
    context.out.emit(
        || row,
        || match &value {
            Some(value) if in_conflict => {
                format!("In conflict: {key} has the provisional value {}", OneLine(value))
            }
            Some(value) => format!("Proven: {key} has the value {}", OneLine(value)),
            None => format!("Proven: {key} is absent"),
        },
    )?;
    if !covers_conflicts && !in_conflict && value.is_some() {
        context.out.note("a root does not cover conflicts; to rule one out, check against the stamp");
    }
    Ok(())
}
