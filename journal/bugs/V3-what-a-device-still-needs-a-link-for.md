# V3. What a device still needs a link or an operator for

**Open.** None of these loses data. The first three have tests that are expected to fail.

- **Bundles after a restore.** A device's bundle has only its unmerged commits, and a depot cannot ask its peers for a ledger while it reads a file.
  `bundle apply` exits with 11 until the device syncs over a link.
- **Widening with a local branch or a tag.** Those rest on slices, and a full van reads no slice.
- **Widening from a seed.** A seed is read only by a clone that has no mainline yet.
- **An original that is sought after its van has become full.** The van dropped it, since no depot had its ledger. Its edits were saved again,
  so the operator writes it off. The simulator met this in one seed of 1,200, and its operator now does that.
