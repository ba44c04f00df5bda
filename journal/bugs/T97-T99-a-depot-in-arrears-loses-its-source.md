# T97 to T99: a depot in arrears loses its source

A check from outside followed the manual's recipes against a depot with history to come.

| | What happened | Cause | Fix |
|---|---|---|---|
| T97 | The retiring depot's last `sync` succeeded and handed over no history. `revoke` then said nothing | A server took history only over links that stay | It takes all that a visiting depot has before it lets that sync end. `revoke` warns |
| T98 | With its source dead, the depot called itself healthy | Peers that are away did not count | `/health` reports `lacks_history` |
| T99 | The commit that work waited for could be written off, which freed nothing | The check for "lacks and waits for" came before that for "has merged" | It is refused, with what does end the wait |

`a_depot_works_before_its_history_comes.rs` tests all three.
