//! The runner's own small files.

use std::{fs, io::Write, path::Path};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};

/// Reads a JSON file, and names it in any error.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces a file whole and durably. Only its owner can read it.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || {
        let path = std::path::absolute(path)?;
        let dir = path.parent().context("it is not a file")?;
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(&serde_json::to_vec_pretty(value)?)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        anyhow::Ok(fs::File::open(dir)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Removes a folder, if it is there.
pub async fn remove_dir(dir: &Path) -> Result<()> {
    if dir.exists() {
        tokio::fs::remove_dir_all(dir).await.with_context(|| format!("cannot remove {}", dir.display()))?;
    }
    Ok(())
}
