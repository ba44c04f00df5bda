# L2532: Reverts beneath a later split lose a lot

**Found by** random stories of survey crews, seed 301989.

**How it showed.** Two crews made the same renumbering. The office reverted one of them, and the other crew's first split, beneath its second. After two choices the lot was under no key.

**Cause.** Not traced. The two renumberings have one id, so the lineage probably takes both for reverted.

**Fix.** Open.

**Test.** `checks/open_bugs/reverts-beneath-a-later-split-lose-a-lot.sh`, which is expected to fail.
