# U3345. The changelog said that no reading command upgrades a replica

**Found by** an independent test of the upgrade.

**How it showed.** `watch` upgraded a replica of 0.4.0, which that release could then not open. It leaves a backup alone.

**Cause.** A watch may store notes about its cursors, so it opens a replica to write.

**Outcome.** The program is as it was, and the changelog now names the exception.
