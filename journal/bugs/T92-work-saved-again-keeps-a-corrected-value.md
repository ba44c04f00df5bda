# T92. Work that is saved again keeps a value that the device had corrected

**How it showed.** Random rounds between three devices, a van and two depots that were apart left conflicts with two sides by one device, of which the second had replaced the first.

**Cause.** Each stranded commit is picked by itself. If the first joins a conflict, the second finds a key that has changed, and joins too. A resolution is picked as a join in the same way. No value is lost.

**Fix.** A stand-in also takes out the sides that its original had replaced. A write that the crew put back is left out, with its put-back.
What is left is a value that the new mainline lacks, which no write there can replace. It becomes a side when it arrives.
