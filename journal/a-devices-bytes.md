# A device's bytes

## Problem

Beside 20,000 others, a device's night cost 3.3 to 3.5 times the direct delta of its ranges, beyond 3 KB. The log of one device with many ranges showed why: it sent 16.9 KB, and received 3.6.

- Every call spelt out the device's ranges. That was 3.7 KB, four times.
- Its own edits came back in its delta. In a small area they are a large share of the day.
- Each round has hashes and a cold codec.

## What changed

- **A call names the slice by 16 bytes of a hash.** The server knows the name from the link, or from the pin, which now keeps the ranges. If not, it answers with no bytes and the device spells them out once.
  Remembering them only for the link would have left one copy in each one-off sync. With 300 ranges, that copy was 9.7 KB.
- **Both ends lay the device's merged commits over its slice, and the delta starts there.** This takes each commit's new values and merges nothing, so it cannot differ between releases. The delta corrects the rest.
  A sync that sends a value of 20,000 random bytes now receives 1,334 bytes.

With 40 devices of full size, the median went from 1.93 to 1.07 times direct, and the worst from 9.9 to 1.32. The median's upload, which only the first change touches, went from 3.2 to 2.0 KB.
Its download, which only the second does, went from 4.3 to 3.7 KB.

## What is left

Rounds. Fewer would mean staler saves by day, so they were left alone.

A slice from a van has 30 to 45 KB of proof, even for one range: the plain nodes along both edges, at every level. Most are nearly those of the last proof, or of the device's own edges. Sending them as patches was not tried.

## Widening

On 2 Mbit/s it costs what a clone does. On 20 Mbit/s, with two million keys and a busy machine, it cost 1.25 times the bytes and 1.04 times the writes. We think that more parts chose the fast codec, but did not trace it.

A seed is copied into the van key by key, and is only the tree that the next sync compares with. Hard links would be quicker, but a store can adopt another's files only as it is made.

Two ways to become full with local branches or tags were weighed, and neither was built.

- *Fetch each one's whole mainline.* At two billion keys, one night's difference touches millions of leaves, so a tag of a few days would cost much of a second clone.
- *Let a full van keep slices under them.* That costs no bytes, and is the one to build. But sealing, comparing ledgers and repair on a full van would all have to know of slices.
