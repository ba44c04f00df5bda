# V3. What a device still needs a link or an operator for

**Open.** None of these loses data. The first has a test that is expected to fail.

- **Widening with a local branch or a tag.** Those rest on slices, and a full van reads no slice.
