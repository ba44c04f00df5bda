//! Proofs of one key, which also show whether it is in conflict.

use bytes::Bytes;
use larch_records::encoding::{decode, digest, encode};
use larch_tree::Error::BadProof;
use larch_tree::Hash;

use crate::{Error, Result, Snapshot};

/// A proof of the contents alone starts with the length of a node, which is never zero.
const COVERS_CONFLICTS: [u8; 2] = [0, 0];

/// Evidence of what one key holds in one version.
#[derive(Clone, Debug)]
pub struct Proof {
    value: larch_tree::Proof,
    /// The roots under the stamp, and the lookup among the conflicts. Proofs that 0.1 made lack them.
    conflicts: Option<([Hash; 3], larch_tree::Proof)>,
}

/// What a [`Proof`] shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proven {
    /// The key's value, which is provisional if it is in conflict, or `None` if it is absent.
    pub value: Option<Bytes>,
    /// Whether the key is in conflict.
    pub in_conflict: bool,
    /// Whether the proof was checked against a stamp. Under a root, `in_conflict` is only the prover's word.
    pub covers_conflicts: bool,
}

pub fn stamp_of(roots: &[Hash; 3]) -> Hash {
    digest("larch stamp", roots)
}

impl Snapshot {
    /// Evidence of the key's value or absence, and of whether it is in conflict. Anyone who knows the
    /// [`stamp`](Snapshot::stamp) can check it.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// let version = main.put("parcel/1", "orchard")?;
    /// let (stamp, bytes) = (version.stamp(), version.prove("parcel/1")?.to_bytes());
    ///
    /// // Elsewhere, with no replica:
    /// let value = larchdb::Proof::from_bytes(&bytes)?.check(stamp, b"parcel/1")?;
    /// assert_eq!(value.unwrap(), "orchard");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn prove(&self, key: impl AsRef<[u8]>) -> Result<Proof> {
        let (version, key) = (self.version(), key.as_ref());
        self.check_not_lost(key)?;
        // Under a slice's stamp, the same nodes would pass for proof that the keys beyond it are absent.
        if self.coverage().is_some() {
            return Err(Error::Invalid(
                "a partial version gives no proofs; ask a depot or a full van for one".into(),
            ));
        }
        let conflicts = Some((version.roots(), version.conflicts.prove(self.nodes(), key)?));
        Ok(Proof { value: version.contents.prove(self.nodes(), key)?, conflicts })
    }
}

impl Proof {
    /// What the proof shows of `key` in the version with this stamp or root. It fails if it shows nothing.
    pub fn verdict(&self, trusted: Hash, key: &[u8]) -> Result<Proven> {
        let Some((roots @ [contents, conflicts, _], entry)) = &self.conflicts else {
            let value = self.value.check(trusted, key)?;
            return Ok(Proven { value, in_conflict: false, covers_conflicts: false });
        };
        let covers_conflicts = trusted == stamp_of(roots);
        let value = self.value.check(if covers_conflicts { *contents } else { trusted }, key)?;
        Ok(Proven { value, in_conflict: entry.check(*conflicts, key)?.is_some(), covers_conflicts })
    }

    /// The settled value that the proof shows, or `None` for absence. A key in conflict has neither, and
    /// gives [`Error::Provisional`]; [`verdict`](Proof::verdict) tells its provisional value.
    pub fn check(&self, trusted: Hash, key: &[u8]) -> Result<Option<Bytes>> {
        match self.verdict(trusted, key)? {
            Proven { in_conflict: true, .. } => Err(Error::Provisional { key: Bytes::copy_from_slice(key) }),
            Proven { value, .. } => Ok(value),
        }
    }

    /// The proof, for sending.
    pub fn to_bytes(&self) -> Vec<u8> {
        let value = self.value.to_bytes();
        let Some((roots, entry)) = &self.conflicts else { return value };
        [&COVERS_CONFLICTS[..], &encode(&(roots, Bytes::from(entry.to_bytes()), Bytes::from(value)))].concat()
    }

    /// Reads what [`to_bytes`](Proof::to_bytes) wrote. The bytes may come from anyone.
    pub fn from_bytes(bytes: &[u8]) -> Result<Proof> {
        let lookup = larch_tree::Proof::from_bytes;
        let Some(parts) = bytes.strip_prefix(&COVERS_CONFLICTS) else {
            return Ok(Proof { value: lookup(bytes)?, conflicts: None });
        };
        let (roots, entry, value): (_, Bytes, Bytes) =
            decode(parts).map_err(|_| BadProof("it is cut short"))?;
        Ok(Proof { value: lookup(&value)?, conflicts: Some((roots, lookup(&entry)?)) })
    }
}
