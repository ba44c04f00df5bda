/// The result of a transfer.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a transfer stopped. What had arrived is kept, so trying again continues from there.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The shelf's disk failed.
    #[error("cannot use the parcels on disk: {0}")]
    Shelf(std::io::Error),
    /// The parcel is not whole on this shelf.
    #[error("parcel {0} is not here; fetch it first")]
    NoSuchParcel(larch_tree::Hash),
    /// A piece on this shelf no longer matches its hash.
    #[error("parcel {0} is damaged on this disk; fetching it again brings only the damaged part")]
    DamagedParcel(larch_tree::Hash),
    /// The parcel is as its author made it, and is not a list of blocks.
    #[error("parcel {0} is not a list of blocks")]
    MalformedParcel(larch_tree::Hash),
    /// No connected peer has offered a missing piece for a while.
    #[error("no connected peer has the rest of parcel {0}")]
    Unavailable(larch_tree::Hash),
    /// A parcel or a block is over its limit.
    #[error("a {what} may hold at most {limit} bytes")]
    TooLarge {
        /// What is too large.
        what: &'static str,
        /// Its limit in bytes.
        limit: u64,
    },
    /// The link closed, or the peer refused.
    #[error(transparent)]
    Net(#[from] larch_net::Error),
    /// A node could not be read or written.
    #[error(transparent)]
    Tree(#[from] larch_tree::Error),
    /// The store failed.
    #[error(transparent)]
    Store(#[from] larch_store::Error),
    /// Entries could not be compressed.
    #[error(transparent)]
    Delta(#[from] larch_delta::Error),
    /// The peer sent something that no sound replica of this version sends.
    #[error("the other end broke the protocol: {0}; check that both run the same version of Larch")]
    Protocol(&'static str),
    /// The server does not offer this tree.
    #[error("tree {0} is no longer kept there; sync again to get a newer one")]
    NoSuchTree(larch_tree::Hash),
    /// What the peer sent is not the tree that was asked for.
    #[error("what the peer sent does not add up to tree {0}; run `larch verify` there, or use another peer")]
    WrongRoot(larch_tree::Hash),
    /// A failure in the caller's own input or storage.
    #[error(transparent)]
    Other(Box<dyn std::error::Error + Send + Sync>),
}
