# D2199. The recovery key stayed beside the founding depot

**Found by** a reading of the project's own docs.

**How it showed.** Unless the operator heeded a warning, whoever stole that machine could take over the fleet.

**Cause.** `init` has nowhere else to put it by default.

**Fix.** While the key lies there, members can join only by a loopback address. So a fleet cannot spread beyond the machine until its key has left, and a trial on one machine needs no extra step. The manual already moved the key at that point.

| Also considered | Why not |
|---|---|
| Make no key by default | After a theft both depots are out, and only a visit to every replica mends that |
| Print the secret, and write no file | It ends in a terminal's history or a log, and breaks programs that read `recovery_key_file` |
| Refuse to `serve` | An upgrade would take a working fleet down |
| Delete the file after some days | It cannot be replaced |

A fleet that has grown already is only warned, until its next member joins.

**Test.** `nobody_joins_while_the_recovery_key_is_beside_the_depot`, in `checks/tests/test_bad_networks.py`.
