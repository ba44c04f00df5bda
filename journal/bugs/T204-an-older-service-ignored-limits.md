# T204: a running 0.2 service ignored an invitation's limits

**Found by** a review of the guards on members.

**How it showed.** A depot was upgraded but not restarted. A limited invitation admitted a member with no limits.

**Cause.** The limits were in a table that 0.2 does not read, beside an ordinary invitation.

**Fix.** A limited invitation is stored under another hash of its secret, so no earlier release finds it.

**Test.** `an_earlier_release_finds_no_limited_invitation` in `invitations.rs`.
