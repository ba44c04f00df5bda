//! How a record is named within its table.

use bytes::Bytes;
use larch_attachments::Id;
use larch_tree::Hash;

use crate::{CommitId, MainlineId};

/// What follows a table's prefix in a record's name.
pub trait Key: Sized {
    fn to_name(&self) -> Vec<u8>;
    fn from_name(name: &[u8]) -> Option<Self>;
}

macro_rules! key {
    ($type:ty, |$own:ident| $to:expr, |$name:ident| $from:expr) => {
        impl Key for $type {
            fn to_name(&self) -> Vec<u8> {
                let $own = self;
                $to.into()
            }
            fn from_name($name: &[u8]) -> Option<Self> {
                $from
            }
        }
    };
}

key!((), |_unit| [], |name| name.is_empty().then_some(()));
key!(String, |text| text.as_bytes(), |name| String::from_utf8(name.to_vec()).ok());
key!(Bytes, |name| name.clone(), |name| Some(Bytes::copy_from_slice(name)));
key!(u64, |number| number.to_be_bytes(), |name| name.try_into().ok().map(u64::from_be_bytes));
key!(Hash, |hash| hash.0, |name| name.try_into().ok().map(Hash));
key!(Id, |id| id.0, |name| name.try_into().ok().map(Id));
key!(MainlineId, |id| id.0.0, |name| Hash::from_name(name).map(MainlineId));
key!(
    (MainlineId, Option<MainlineId>),
    |pair| [Some(pair.0), pair.1].iter().flatten().flat_map(Key::to_name).collect::<Vec<_>>(),
    |name| {
        let (first, second) = name.split_first_chunk()?;
        Some((
            MainlineId(Hash(*first)),
            if second.is_empty() { None } else { Some(MainlineId::from_name(second)?) },
        ))
    }
);
key!(CommitId, |id| id.to_bytes(), |name| CommitId::from_bytes(name).ok());
key!((CommitId, CommitId), |pair| [pair.0.to_bytes(), pair.1.to_bytes()].concat(), |name| {
    let (first, second) = name.split_at(name.len() / 2);
    CommitId::from_name(first).zip(CommitId::from_name(second))
});
key!((Hash, CommitId), |pair| [&pair.0.0[..], &pair.1.to_bytes()].concat(), |name| {
    let (hash, id) = name.split_first_chunk()?;
    Some((Hash(*hash), CommitId::from_name(id)?))
});
key!((Hash, String), |pair| [&pair.0.0[..], pair.1.as_bytes()].concat(), |name| {
    let (hash, text) = name.split_first_chunk()?;
    Some((Hash(*hash), String::from_name(text)?))
});
key!((String, u64), |pair| [pair.0.as_bytes(), &[0], &pair.1.to_be_bytes()].concat(), |name| {
    let (text, number) = name.split_last_chunk()?;
    Some((String::from_name(text.strip_suffix(&[0])?)?, u64::from_be_bytes(*number)))
});
