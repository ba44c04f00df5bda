# N22: `larch-fleet` failed sound runs

Found by an earlier review.

**How it showed.** A run failed when an away crew added a key and deleted it the next day. `--kernel-links` with `--away-every` exited
with "cannot resolve". Once, replacing a depot failed with "Directory not empty".

**Causes and fixes.** The store was not at fault.

- The model expected a conflict where Larch withdraws the crew's writes, as docs/design/history.md says. It now withdraws them too. So does the
  explicit replay that the model is tested against, in its own way: the crew forgets the writes.
- A link was laid to each peer, though an absent one has no address. It is left out.
- By reading, the runner removed a depot's folder while its own `larch gc` wrote there. The two now take turns. This was not reproduced,
  and has no test.

**Tests.** `nights_pass_when_away_vans_put_keys_back` and `kernel_links_do_without_a_van_that_is_away` (needs root), in
`testing/fleet/tests/small_nights.rs`, and `the_model_matches_explicit_knowledge_when_away_vans_put_keys_back`.
