# S160. What the release's searches found

These came from the last searches of 0.3.0, at 15f51d1e.

The crew model, in 100,000 histories. All four were [the model's mistakes](S161-the-releases-four-histories.md).

```text
seed 150803303: v1 set k -; v1 commit; v1 set k B; v1 mirror; v1 sync d1; d1 revert 0; v1+ set k A; v1 revert 1; v1 sync d1; d1 set k B  => Lost: k=B, which lacks A (at `v1+ sync d1`)
seed 151102636: records; v2 save ..q B..; v2 send d2; v2 set k Axp; v2 mirror; v2+ set k B..; v2 revert 0  => FalseConflict: k=Axp|Bxp, where only Axp can stand (at `v2+ sync d1`)
seed 151201779: v1 set k C; v2 set k C; v2 sync d1; v2 set k A; v1 get v2; d3 revoke d1; v1 set k B; v1 mirror; v1 sync d1; d1 revert 0; v1+ set k C; v1 set k -; v1 sync d1; v1 revert 0; v1 load d3; v1 keep k 1; v1 send d1; v1 send d3; d3 write-off  => Lost: k=B, which lacks C (at `v1+ sync d9`)
seed 151404869: fields; d1 revert 0; v2 set k .~~; v2 set k .y.; v2 sync d2; v2 set k .~~; v2 send d1; d1 write-off  => Lost: k=Axp|A~~, which lacks - (at `d1 write-off`)
```

The simulator: `larch-sim --replay 31007488` fails `Converges`. One depot ends with no link to any peer, and on another mainline than the rest. That was [N131](N131-a-new-key-hides-that-a-depot-is-shut-out.md).
