# T14: a restored lone depot admits a revoked van

**Fixed, but for a whole disk that goes back, where [no fix is possible](../what-survives-a-restore.md#what-is-left).** Found by an earlier review.

**How it showed.** The only depot was backed up, revoked a stolen van, and was restored. If the thief called before any van that had heard of the revocation, he read
later data and wrote mainline. `status` warned of the restore, but `/health` was healthy.

**Cause.** The revocation existed only in the replaced directory and on the vans that had heard it. The thief's certificate was as good as theirs.

**Fix.** The depot keeps its revocations beside its directory. If it is restored without that record, it serves nobody until
an operator confirms its members. [What survives a restore](../what-survives-a-restore.md) has the design, the cost and what was rejected.

**Our wrong guess** was that a record beside the replica is useless because it dies with the disk. Its absence is the sign that tells when vans must wait. A second was that peers could end the wait: see [T34](T34-unaware-depot-ends-the-hold.md).

**Test.** `a_restored_depot_forgets_no_revocation.rs`, and the model of thefts, where the thieves are the first to call after a restore.
`checks/open_bugs/disk-image-lets-a-revoked-van-in.sh` is expected to fail.
