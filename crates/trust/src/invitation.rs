//! Invitations, and their one-line text form.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::keys::{digest, shorten};
use crate::{FleetId, PublicKey, Refusal, Role, check_name};

const PREFIX: &str = "larch-invite-1:";

/// Lets one replica join, once. `Display` prints the secret; `Debug` does not.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// The fleet to join.
    pub fleet: FleetId,
    /// The depot that made it. The joiner shows the secret only to a peer that proves this key.
    pub issuer: PublicKey,
    /// That depot's name, for messages.
    pub issuer_name: String,
    /// The name that the joiner gets.
    pub name: String,
    /// The role that the joiner gets.
    pub role: Role,
    /// Proves that the joiner was invited.
    pub secret: [u8; 32],
}

fn checksum(body: &[u8]) -> [u8; 4] {
    shorten(digest("larch 1 invitation", &[body]))
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        bytes.extend(checksum(&bytes));
        write!(f, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Invitation({} {} from {})", self.role, self.name, self.issuer_name)
    }
}

impl FromStr for Invitation {
    type Err = Refusal;

    /// Ignores what editors and mail add: a byte order mark, spaces and line breaks.
    fn from_str(text: &str) -> Result<Invitation, Refusal> {
        let line: String = text.chars().filter(|&c| !c.is_whitespace() && c != '\u{feff}').collect();
        let invitation = decode(&line).ok_or(Refusal::InvitationDamaged)?;
        check_name(&invitation.name)?;
        check_name(&invitation.issuer_name)?;
        Ok(invitation)
    }
}

fn decode(line: &str) -> Option<Invitation> {
    let bytes = URL_SAFE_NO_PAD.decode(line.strip_prefix(PREFIX)?).ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    postcard::from_bytes(body).ok().filter(|_| checksum(body) == *sum)
}
