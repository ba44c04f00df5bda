/// Why a change could not be encoded or decoded.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The base could not be read, or the change broke a rule of trees.
    #[error(transparent)]
    Tree(#[from] larch_tree::Error),
    /// The block is damaged or was made for another base. Fetch it again.
    #[error("the delta is damaged or was made for another base: {0}")]
    Malformed(&'static str),
    /// The block was written by a later version.
    #[error("the delta uses method {0}, which this version of Larch does not know; upgrade it")]
    UnknownMethod(u8),
    /// The `old` values given to [`encode`](crate::encode) are not those of the base.
    #[error("the change was not made on this base: its old values differ")]
    WrongBase,
    /// The source of the blocks failed, or the compressor did.
    #[error(transparent)]
    Other(#[from] Box<dyn std::error::Error + Send + Sync>),
}

/// The result of this crate's operations.
pub type Result<T> = std::result::Result<T, Error>;

pub(crate) fn require(holds: bool, otherwise: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Malformed(otherwise)) }
}
