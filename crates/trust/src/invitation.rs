//! Invitations, and their one-line text form.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{FleetId, PublicKey, Refusal, Role, check_name, text};

pub(crate) const PREFIX: &str = "larch-invite-1:";
const CHECKSUM: &str = "larch 1 invitation";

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

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        text::write(f, PREFIX, CHECKSUM, self)
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Invitation({} {} from {})", self.role, self.name, self.issuer_name)
    }
}

impl FromStr for Invitation {
    type Err = Refusal;

    fn from_str(line: &str) -> Result<Invitation, Refusal> {
        let invitation: Invitation = text::read(line, PREFIX, CHECKSUM).ok_or(Refusal::InvitationDamaged)?;
        check_name(&invitation.name)?;
        check_name(&invitation.issuer_name)?;
        Ok(invitation)
    }
}
