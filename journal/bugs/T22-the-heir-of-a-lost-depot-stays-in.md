# T22: a stolen van stays in if the depot that gave it its new key is lost

**Open.** Found by a tester.

**How it shows.** A van takes a new key at a depot that is then lost, or restored, before any other has heard. The van is stolen, and its name is revoked. When the thief
calls, he is taken for the van's replacement.

**Cause.** Only a depot that had the key before the revocation can tell [an heir](../doubt-keeps-a-key-out.md), and none is left.

**Left to try.** A depot that admits a replacement could sign that it knew of the revocation, and any other key under a revoked name would be refused. Earlier builds sign no such thing.

**Test.** `checks/open_bugs/heir-of-a-lost-depot-stays-in.sh`, which is expected to fail.
