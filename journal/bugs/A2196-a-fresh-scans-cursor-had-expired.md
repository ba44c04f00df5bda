# A2196. A fresh scan's cursor had expired

**Found by** an independent test.

**How it showed.** A local branch had a provisional key, and its van had dropped the branch's mainline. A watch from each new scan's cursor exited with 12, so the documented recovery looped.

**Cause.** The cursor's mainline was sought only among those that are retained.

**Fix.** It is first sought under the branches and tags.

**Test.** `a_fresh_cursor_resumes_though_only_its_branch_still_has_its_mainline`.
