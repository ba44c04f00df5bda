# V3. What a device still needs a link or an operator for

**Open.** None of these loses data. The first has a test that is expected to fail.

- **Widening with a local branch or a tag.** Those rest on slices, and a full van reads no slice.
- **An original that is sought after its van has become full.** The van dropped it, since no depot had its ledger. Its edits were saved again,
  so the operator writes it off. The simulator met this in one seed of 1,200, and its operator now does that.
