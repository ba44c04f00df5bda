# A218. The packaged unit made a linked volume for attachments read-only

**Found by** the review of bug reports.

**Cause.** `ProtectSystem=strict` allows writes only under the state directory, and no page said so.

**Fix.** The reference says where to mount the volume, or how to name another place. A unit cannot know a site's paths, and lifting the protection would be worse.

**Test.** None: only the reference changed.
