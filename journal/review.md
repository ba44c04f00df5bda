# What a member can do to a fleet, and other findings of a review

A model that had written none of Larch read its history, replica, sync, trust and storage code, looking for lost data,
wrong answers, ways in, and ways for one peer to stop the rest. This records what it found and why each fix was chosen.

## The problem

The simulator cuts links, kills processes and alters bytes in transit, but every replica in it runs honest code. A
signature proves who made a commit, and the code took it as proof that the commit was well made. With 800 vans, one
stolen or miscompiled van is to be expected, and revoking it does not take its commit out of a depot's inbox.

The first tests forged commits with a real van's key, and made a van fall silent on a live link. Ten of the thirteen failed.

| A van sent | Before | Now |
|---|---|---|
| A ledger with one key that is no commit id | Stored; by the code, every later merge and `status` then fails | Refused |
| A bulk commit with an unreadable conflict | Taken as mainline's own trees, unread | Refused |
| A bulk commit whose conflicts disagree with its contents, or with a stray long side | The same. A depot that merged it along with others would get another root | Refused |
| A count of 2⁶⁴ − 1 edits | Accepted. Retention reckons by it, and would drop every older mainline | Refused |
| Two conflicts of 33 MB on one key | The merge failed for the size of its own entry, every time | Merged |
| An offer of another van's commit, and no answer | That commit had not merged after 90 s | 20 s |
| Word of a twin, or of a mainline, and no answer | The other van did not seal, or did not follow its depot | 20 s |
| The fleet's policy, in its last edition | Vans took it and passed it on, and no depot could outbid it | Ignored |

## Refuse at the door, or set aside afterwards

| Option | For | Against |
|---|---|---|
| Set aside a commit whose merge fails | Covers faults that nobody has thought of | Two commits can be sound alone and fail together. Depots would set aside different ones, and never agree |
| Refuse on arrival all that could fail, and make the merge total | Every depot gives the same verdict, before anything depends on the commit | Each way to fail has to be found |

The second was chosen, and the first was not built. A bulk version is checked by writing its conflicts again and comparing
roots, so there is no second definition of "well made" to drift from the writer. No limit on sides at the door could bound
their union, so an entry over 64 MiB is now cut into parts. That changed the format, which is why it was done before the freeze.

For silence, a deadline on every call was ruled out: it is the fixed timeout that restarts large transfers on thin links.
Instead the slow call goes on, and only stops excluding other peers. Signing the policy would have let vans relay it; taking
it from depots alone was one line, and costs only that a van which never meets a depot reports a conflict where fields would have merged.

## Wrong guesses

- **A ledger that is not closed under ancestry would break the independence of order.** `Sight::latest` says that it relies
  on sight being transitive. But it is a greedy choice from the highest commit down, and the writers that a merge leaves out
  are seen by every new commit, so they could not have changed that choice. A liar gets a strange result, the same everywhere.
  300 histories with random ledgers, parents and old values, each merged in four ways, bear that out.
- **A van could ship a tree that is not canonical.** It cannot: even a clone goes through the one writer.
- **Mutation would find panics.** It found none, in 3,000 parcels, 1,600 links and every record of the stored fleet. All
  that was wrong was well formed, and was found by reading. The first version of the test was also nearly idle: the depot got
  the true commit early and asked for only 8 answers in 400 links. It now starts afresh every 20 links, and counts.

## Found elsewhere

| Fault | Fix |
|---|---|
| A writer killed between its append and its sync left a commit that the lock's next holder could not see. Its save failed as if the head had moved, and records guarded by a lock alone could be overwritten | Taking a lock first makes earlier commits durable |
| A step of one commit had no run, so a merge that looked for it read every run there was | It gets an empty run |
| A depot's collection held every commit that it had ever merged in memory | It holds only the unmerged ones |
| Malformed bytes from a peer started a verify of the whole disk | Only the store's own errors do |
| A relative path was resolved again for each new file, so changing directory moved the replica | It is made absolute on opening |
| A received commit's branch name was checked against the build's Unicode tables | Only against fixed ranges |
| Anybody could pad a certificate's chain with loops of genuine grants, and each result was kept as a new fact | A signer appears once |
| A written-off id of height 2³² − 2 would leave no height above it | Such an id cannot be written off |
| An expected root let a save overwrite a conflict that it does not cover | Such a save spares conflicts |
| Invitations lasted for ever, and worked again on a restored depot | 30 days, and only until the name is taken |
| Inviting a name again left the lost van's key good | It is refused, unless the old key is kept on purpose |
| With the least retention, a mainline was collected between its announcement and its copy | The peer gets the newest head, which is then kept ten minutes |
| Undo and fresh deltas did not give way to a full disk | They do |

The first fix made 5 of 300 simulated seeds fail. A save whose sync had failed now took effect under the next save, where
before the next had been refused. Teaching the model that history left 23 of 4,000 failing in other ways, and was thrown away.
The real fault was that a failed commit could stay undecided for hours. The store now tries once to settle it before
returning the error, all 4,000 seeds pass on the old model, and the model no longer excuses a moved head after a disk fault.

## Read and found sound

The order of syncs and renames in rotation, compaction and the shelf; hard links, which never share a log; rustls's
raw keys, where the signature is checked against the key that is then returned; and zstd's decoders, which are given
their output's bound. File locks and the shared pages are inherited across `fork`. The Python package refuses to run in a
forked child; Rust cannot fork without `unsafe`, and has no such guard.

## Checked against the sources

The system calls and library settings were then checked against man-pages 6.03, Rust 1.95's standard library, rustix 1.1.7,
socket2 0.6.7, rustls 0.23.49, zstd 1.6.0's header and crossbeam-epoch 0.9.21.

| Mismatch | Fix |
|---|---|
| `fsync(2)`: a new name is durable only once its folder is synced. Exports and bundles were renamed into place without that | The folder is synced |
| `fallocate(2)` can fail with `EINTR`, which rustix does not retry, and refuses a length of 0. It never shrinks a file, but our fallback could | All three are handled |
| `tcp(7)`: an unprivileged process gets only an allowed congestion control, and the kernel loads a module only for `CAP_NET_ADMIN`. So where BBR is a module, the packaged service ran without it, in silence | Installing loads the module, and a refusal is logged |

| Use | Found as assumed |
|---|---|
| `sync_data` | It is `fdatasync`, retried on `EINTR`, and covers a change of size |
| `sync_file_range` | Only its waiting flags consume an error, and we use none |
| `rename` | It replaces atomically. A compacted segment, a parcel and the token are synced before it, and their folders after |
| Hard links | `EXDEV`, `EMLINK`, `EPERM` and `EOPNOTSUPP` map to the four kinds on which we copy instead |
| File locks | They are `flock`, which belongs to the open file and not the thread, so a mutex guards each shared one. The standard library does not retry `EINTR`; we do. No lock is converted, which would not be atomic |
| Punching holes | It needs `KEEP_SIZE`, and zeroes nothing outside the range |
| `posix_fadvise` | A length of 0 means the rest of the file, and the one caller skips empty ranges |
| `RWF_NOWAIT` | It may read short, or return 0 on Linux 5.9 and 5.10. Either counts as not cached |
| Sockets | `TCP_NODELAY` and `SO_REUSEADDR` are set, and a backlog is capped by `somaxconn` without an error. `TCP_NOTSENT_LOWAT` is not in this edition of `tcp(7)`; only its call was checked |
| rustls | Client authentication is mandatory by default, and early data is off. A client with no ALPN is let through, so our own check of the protocol is needed |
| zstd | A least match of 7 is in range, and holds at level 1. A set window overrides the 128 MB of long-distance matching. A prefix is raw content and serves one frame, as each of our contexts does |
| The node cache's six `unsafe` blocks | A node leaves every slot before it is deferred, a hit cannot outlive its pin, and `Drop` does not touch the slots after freeing them |

`fsync(2)` promises a write's error only to descriptors that were open then, and the shelf syncs arriving pieces through a new one.
That was left, since every piece is hashed when it is read, and fetched again if it is wrong.

## Collecting before a step

The collection that makes room for a large step could itself stop the step. Each case has a test that failed first.

| Fault | Fix |
|---|---|
| A collection fails at any damaged node, even in a branch that no step reads. The step failed with it, so a lone depot never merged again | The failure is reported, and the step is tried |
| After a failover, a van's next step starts at an earlier mainline. The collection dropped that one, and the sync failed | A van collects only before a step from its current mainline, or from the one that it has just reached |

We also suspected the blocks that a depot takes from a lone commit and signs as a step. They are safe: the depot has decoded them against the same base,
their keys ascend across blocks, and no block depends on another. A test sends idle edits, one in each block. A van that wrongly trusts its own base gets an error from the encoder.

## Not fixed

- Every edit of a step is priced at 6,000 bytes, so a bulk load collects first on almost any disk, even if there is nothing to free.
- A depot passes on a lone commit's blocks however wastefully a faulty van encoded them.
- No quotas: a member can fill a disk with valid commits, or an inbox with commits that wait for ever.
- A van that names a mainline and falls silent still holds up another van that has no depot in reach.
- A depot's collection still reads every commit's record, while it holds the lock that merges of branches need. A key's
  history reads every summary. Both grow by the year.
- Strangers can take all the places for handshakes and greetings, and so delay members.
