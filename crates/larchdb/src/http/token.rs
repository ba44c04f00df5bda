//! The credential: a random token in a private file in the replica.

use std::fs;
use std::io::{ErrorKind, Write};

use larch_core::replica::members::restoring::TOKEN_FILE as FILE;

use crate::{Error, Replica, Result};

const FULL: &str = "larch_";
const READ_ONLY: &str = "larch_read_";

/// The secret that HTTP requests to one replica must carry.
pub struct Token([u8; 32]);

/// What a request may do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    Read,
    Write,
}

impl Token {
    /// The replica's token, which is made on first use, and again after a restore.
    pub fn load(replica: &Replica) -> Result<Token> {
        replica.notice_copy_once()?;
        let _turn = replica.store().lock(FILE)?;
        match Token::read(replica) {
            Err(Error::Io(error)) if error.kind() == ErrorKind::NotFound => Token::write(replica),
            token => token,
        }
    }

    /// Replaces the token. A running server refuses the old one from the next request on.
    pub fn rotate(replica: &Replica) -> Result<Token> {
        replica.notice_copy_once()?;
        let _turn = replica.store().lock(FILE)?;
        Token::write(replica)
    }

    /// The form that allows everything.
    pub fn full(&self) -> String {
        format!("{FULL}{}", hex::encode(self.0))
    }

    /// The form that allows only reading, for monitors. The full one cannot be worked out from it.
    pub fn read_only(&self) -> String {
        format!("{READ_ONLY}{}", hex::encode(self.read_secret()))
    }

    pub(super) fn read(replica: &Replica) -> Result<Token> {
        let path = replica.dir().join(FILE);
        let malformed =
            || Error::Invalid(format!("{} is no token; run `larch token --rotate`", path.display()));
        secret(fs::read(&path)?.trim_ascii(), FULL).map(Token).ok_or_else(malformed)
    }

    pub(super) fn allows(&self, offered: &[u8]) -> Option<Access> {
        // BLAKE3's hash type compares in constant time.
        let is =
            |prefix, own: [u8; 32]| secret(offered, prefix).is_some_and(|it| blake3::Hash::from(own) == it);
        if is(FULL, self.0) {
            Some(Access::Write)
        } else {
            is(READ_ONLY, self.read_secret()).then_some(Access::Read)
        }
    }

    /// What a form of the status page carries, to show that it was served to the full token. Any `salt` gives a good one.
    pub(super) fn seal(&self, salt: [u8; 32]) -> String {
        format!("{}{}", hex::encode(salt), self.mark_of(&salt).to_hex())
    }

    pub(super) fn has_sealed(&self, seal: &str) -> bool {
        let bytes = hex::decode(seal).unwrap_or_default();
        bytes.split_first_chunk().is_some_and(|(salt, mark)| self.mark_of(salt) == *mark)
    }

    fn mark_of(&self, salt: &[u8; 32]) -> blake3::Hash {
        blake3::keyed_hash(&blake3::derive_key("larch page forms", &self.0), salt)
    }

    fn read_secret(&self) -> [u8; 32] {
        blake3::derive_key("larch read-only token", &self.0)
    }

    fn write(replica: &Replica) -> Result<Token> {
        let token = Token((replica.environment().random)());
        // A temporary file is born with mode 600.
        let mut file = tempfile::NamedTempFile::with_prefix_in(FILE, replica.dir())?;
        writeln!(file, "{}", token.full())?;
        file.as_file().sync_all()?;
        let path = replica.dir().join(FILE);
        larch_store::sync_in_place(&file.persist(&path).map_err(|failed| failed.error)?, &path)?;
        Ok(token)
    }
}

fn secret(text: &[u8], prefix: &str) -> Option<[u8; 32]> {
    hex::FromHex::from_hex(text.strip_prefix(prefix.as_bytes())?).ok()
}
