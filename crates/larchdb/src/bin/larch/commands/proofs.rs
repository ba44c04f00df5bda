//! Proofs of single keys: `prove` and `check-proof`.

use std::path::PathBuf;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use larchdb::{Hash, MAX_VALUE, Proof};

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
    let row = || Row::new().bytes("key", &key).text("root", snapshot.root()).with("proof", &proof);
    context.out.emit(row, || &proof)?;
    if !context.out.json {
        context.out.note(format_args!("this proof is for root {}", snapshot.root()));
    }
    if snapshot.state(&key)?.is_conflict() {
        context.out.note("this key is in conflict, and the proof is of its provisional value");
    }
    Ok(())
}

#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    key: Key,
    /// The file that `larch prove` printed, or - for standard input
    proof: PathBuf,
    /// The root that you trust
    #[arg(long)]
    root: Hash,
}

pub fn check(context: &mut Context, Check { key, proof, root }: Check) -> Result<()> {
    let (key, text) = (key.bytes()?, read_text(&proof, "proof", 2 * MAX_VALUE)?);
    let bytes = BASE64_STANDARD.decode(text.trim());
    let bytes =
        bytes.map_err(|_| invalid("this is not a proof as `larch prove` prints it without --json"))?;
    let value = Proof::from_bytes(&bytes)
        .and_then(|proof| proof.check(root, &key))
        .map_err(|error| invalid(error.to_string()))?;
    let row = || show::value_row(Row::new().bytes("key", &key), value.as_ref()).text("root", root);
    context.out.emit(row, || match &value {
        Some(value) => format!("Proven: {} has the value {}", OneLine(&key), OneLine(value)),
        None => format!("Proven: {} is absent", OneLine(&key)),
    })
}
