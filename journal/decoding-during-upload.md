# Decoding a commit while it uploads

**The problem.** A depot waited for a commit's last byte before it decoded any. In the nights of 100,000 edits a van, nothing came down for
14 s, while each van's 1.7 MB went up and was then decoded and merged.

| Option | Verdict |
|---|---|
| A thread that decodes from a channel, and blocks on the link | Not built. It would serve every form of commit. But the decoder takes 16 blocks before it starts on one, a stalled link would hold a thread and a van's one turn at coding, and the simulator cannot run it |
| **Decode each run of blocks that has arrived, and keep the partial trees in memory** | The way that vans apply steps. It covers the two sections that are nearly all of a usual commit |
| Cut a day into smaller blocks | Not built. Each block teaches the model afresh, and a lone commit's blocks could no longer become the step's |
| Read a block's leaves once its ranks have come | Not built. Those reads are spread over all cores already, and the model's 0.2 s would remain |

So the usual day of 10,000 edits, which is one block, gains nothing. It is decoded about 0.3 s after its last byte. Bulk commits, and those sent against a version that has
merged them, still wait for their whole parcel. The gain on large commits is not measured.

A depot forwards the parcel that it was sent. So runs are held to the order of a whole parcel: otherwise one depot could accept blocks that the next refuses for ever.

**A mistake.** At first the last block could be decoded early too, while the parcel was being made durable. The commit then needed a second turn at the processor
for its checks, behind every other commit's first. With 50 commits at once, the night's first step waited for all of them.
