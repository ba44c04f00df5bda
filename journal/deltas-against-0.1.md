# What the second model gained over 0.1

[Deltas, measured](delta-model.md#deltas-measured) has the workloads and the method. These are the bytes of one change:

| Bytes | zpaq | Larch 0.1 | Now | Now, over 0.1 |
|---|--:|--:|--:|--:|
| scattered | 210,906 | 161,670 | 161,858 | 1.00 |
| text | 183,974 | 162,308 | 146,035 | 0.90 |
| JSON | 102,232 | 62,054 | 61,063 | 0.98 |
| assessments as JSON | 243,584 | 112,606 | 93,711 | 0.83 |
| deeds as CSV | 169,466 | 105,315 | 90,557 | 0.86 |
| Cambridge, 2013 to 2014 | 288,044 | 91,125 | 27,105 | 0.30 |
| features, not tuned to | 189,097 | 121,520 | 114,526 | 0.94 |
| titles, not tuned to | 201,903 | 117,596 | 107,926 | 0.92 |

And these are all that a van receives when a range moves or comes back. A plain move was already free, so its row is little but the handshake.

| Change | Larch 0.1 | Now |
|---|--:|--:|
| moved to new keys | 1,406 | 1,875 |
| moved, with its keys in its values | 751,059 | 1,974 |
| deleted, and reverted | 763,567 | 5,561 |
| deleted, and imported again | 763,583 | 3,799 |
