# What a join costs a depot

**The problem.** In [the run of 2,500 devices](the-whole-fleet.md), the night on which 250 joined cost the depot about 8 s of processor for each. We took a first copy to need 1.5 s,
and suspected that every link woke and read the roster again. That guess was wrong.

These are single runs on a machine whose load was 50 to 70, with 30 million parcels. The depot's time is from `/proc`. The 600 devices ran in one process, on disks in memory.

| | The depot's processor |
|---|--:|
| A copy of 8,800 keys over loopback, with nobody else linked | 0.05 s |
| The same three times, with 600 devices linked | 0.06, 0.07, 0.07 s |
| All 600 joining one after another, with about 90 keys each | 10 s |
| 600 idle links, for 20 s | 1.6 s |
| A copy of 88,000 keys over loopback | 0.3 s |
| The same at 2 Mbit/s, with no delay | 0.8 s |
| The same with a round trip of 200 ms | 6.0 s |

A device's admission is never sent to vans or devices, and their links look at the roster twice a second whether it changes or not. So a join costs the others nothing.

A link that is both slow and distant gets the strong codec. A record with no old value costs it 68 µs, of which three quarters is the model and a tenth is zstd.
An area of 78,000 keys would so take 5.3 s. We have not counted that run's mean, but a power law from 20,000 to a million with its median of 33,000 has about that.
Idle links add 0.8 s for each newcomer, since the night lasted ten minutes. Its length may also be why each device used five times its usual processor.
That leaves about 1.5 s of the 7.7, which a slower machine could explain.

**Nothing was changed.** The fast codec would save the depot five seconds once, but the device waits on its link, where each byte more is time. 250 joins in ten minutes take about three cores.
