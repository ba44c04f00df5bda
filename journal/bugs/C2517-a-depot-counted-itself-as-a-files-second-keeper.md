# C2517. A depot counted itself as a file's second keeper

**Found by** the simulator with `--attachments`, in about one seed of 200.

**How it showed.** A file stayed on one depot for good, with every link up, while that depot's `status` counted it as kept by two.

**Cause.** The depot had applied a bundle of its own. Taking in a file notes the bundle's maker as a keeper, and only a later part of the bundle removed the depot's own key again. A damaged bundle or a power cut stopped it in between.

**Fix.** A replica never notes itself as another keeper.

**Test.** `a_depots_own_bundle_is_no_second_copy`.
