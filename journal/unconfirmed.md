# What is unconfirmed

`Unconfirmed` is the one answer to what would be lost with this disk. `wait`, `sync` and `bundle apply` each end with it.
It is built from what a depot says that it has after the transfers, and not from a count of failures. So a refusal, a cap, an old peer and a missing file all count with no rule of their own.

**Every one-off exchange that a depot begins with another is a handover.** The manual's recipe for retiring is a plain `sync`, and no depot can know that the third depot which
shares an attachment is leaving too. An option would leave the default unsafe. `revoke` cannot refuse instead, since a stolen depot must go at once.

Costs:

- With three or more depots, one that is the target of `sync`, or answers a round, gets every attachment of the depot that began. Depots that are linked by `serve` still keep two copies.
- A round between depots asks about every attachment, at 16 bytes each and up to about 100 in the reply. A header fits 500,000. A depot with more never ends a round with 0, and must retire by `sync`.
- Such an exchange exits with 11 while the depot has local branches, unless it is given `--except-local`.
- New in the protocol: `Request::Lacking`, `Call::Give`, their two abilities, and `is_reply` in a bundle. A depot of 0.3 cannot say which barred commits it holds, so they count as unconfirmed.

A depot vouches for a file that is in place, and does not read it again to answer. The recipe therefore verifies the depot that stays.

On a depot, `verify` scans mainline once more for references whose bytes are absent, and so does the `revoke` of a depot. They report those and do not fail, since a reference can arrive hours before its bytes.

The check `custody` destroys vans and depots as soon as Larch says that they may go. On 0.3.0 it lost photos in three of six seeds.
