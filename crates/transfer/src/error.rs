/// The result of a transfer.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a transfer stopped. What had arrived is kept, so trying again continues from there.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A failure in the caller's own input or storage.
    #[error(transparent)]
    Other(Box<dyn std::error::Error + Send + Sync>),
}
