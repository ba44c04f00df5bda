# X2159. Depots that parted once stayed apart

**Who found it.** An independent test of 0.4.0 at its limits, with three busy depots. The night of 800 vans had shown the same pattern.

**How it showed.** After a cut of 7 s, one depot never had one of the leader's mainlines again, and merged under half as many commits. It often drew the sound follower off the chain too.

**Cause.** A follower that could have leapt to the leader's mainline made a step of its own instead, if 3,000 edits that any other depot had merged were waiting. The leader had merged as many again by the time that it ended.

**Fix.** Only the leader chooses. It takes the others' commits first, and they leap to it. A follower replays the steps of one depot only, and a tie for the lead goes to the depot that has it. See [one chain of steps](../one-chain-of-steps.md).

**Test.** `busy_depots_keep_to_one_chain`, and the tests in `depot/leader.rs`. On the old code the simulated depots do find one chain, since a merge there takes as long at any size.
The test then fails because they end their steps apart.

**Still open under heavier overload.** With each depot's core shared by a second fleet, the depot that was cut off was still apart 55 s later, in each of three runs. One of those was on e8a3fdff. Alone on its cores, the same script passed. It is not traced, and has no test.
