# A model of what crews did and saw

## The problem

0.1 lost acknowledged writes while 100,000 simulator seeds passed. The simulator's model read each commit's change from
the product, and applied the product's own rule to it: a write replaces all that it had seen. It took the results of undo,
revert and resolve as the crew's intent. So it agreed with every loss that the rule itself caused.

## Options

| Option | For | Against |
|---|---|---|
| Write the new rules a second time, and compare | Exact | It shares the rules' mistakes. That is how 0.1 passed. |
| Write every value only once, and track what each write was shown | Exact, and 30 lines long | It cannot have recurring values, put-backs or equal writes, where most losses were. `checks/` uses it for real processes. |
| **Bounds: what each write may have replaced, and what it must** | Knows only what crews asked and were shown | Accepts more than one result in a few cases, which `testing/model/README.md` lists |

The third was built. The simulator now uses the same oracle, and has no rule of its own.

The model has its own driver and no faults, since a simulator seed spends most of its time on links and timers. A history copies a
fleet that was founded once, and opens only the machines that it names.

## What it finds in 0.1

Run against `cd4d6d8`, with a plain put in place of a resolving one, before motifs were added (so seeds now mean other histories).
Each search had the basic steps and one or two themes. Most were told to shrink only one kind of fault, since the first row is
so common that it hides the rest. With the basic steps alone, 92 of 1,000 histories went wrong.

| Fault of 0.1 | Themes | Found by history | Shrunk to |
|---|---|--:|---|
| Putting a value back makes a false conflict | none | 2 | `d1 set k C; d1 commit; v2 set k B; d1 set k A` |
| A backup holds unsealed saves, which come back | `backups` | 3 | `v1 set k B; v1 backup` |
| A revert makes a false conflict | `revert` | 13 | `v2 set j C; v2 load d1; v2 revert 0; v1 set j B` |
| A plain put settles a conflict | `puts` | 14 | `v2 set k -; v2 sync d1; v4 put k D; v4 load d1; v4 put k A` |
| A van shows a conflict between different fields | `fields` | 14 | `fields; v4 set k .y.; v4 sync d1; v1 set k B..; v1 load d1` |
| An imported row settles a conflict | `joins` | 27 | `v1 set j D; d1 set j A; v2 load d1; v1 get v2; v1 import j A` |
| Undoing a merge keeps its commits | `undo`, `branches` | 39 | `v1/t set j B; v1 merge t; v1 undo` |
| A side lacks an undisputed field | `fields` | 55 | `fields; v3 set k Byp; v2 set k C..` |
| A put drops a side that it never showed | `puts` | 196 | nine steps; with opposite resolutions, in history 798 |
| A save is dropped because a copy made an equal one | `twins` | 431 | `v1 twin; v1+ set k C; v1 set k C` |
| A raw copy brings back what its crew had changed | `images` | 583 | `v2 set j B; v2 image; v2 set j C; v2 restore` |

A revert after another crew's edit of another field was flagged when played by hand. The searches that were printed did not reach it.
The check that vans keep a depot's only copy of a write was added later, and was not run on 0.1.
Guards, watches, HTTP and damaged disks are outside the model.

## What it found in the new rules

The first version of the new rules passed its own tests. Within 25,000 histories the model found these:

- Reverting a record's creation brought it back as a side, if whole writes had replaced it and a write by field followed.
- A commit that turned up after its write-off came back, though another write had seen and replaced it.
- A join folded into an unsealed save, or was sealed as a put-back, and its side was lost.
- A cherry-pick of a join brought the provisional value, and not the side that the join had added.

With those mended, seeds 0 to 99,999 at `7be3ae9` took 582 s on 24 threads of a busy 32-core machine, in the test profile.
**19 went wrong.** `larch-model --replay SEED` shows each.

| Seeds | What happened |
|---|---|
| 32122 and nine more | A branch that is deleted and made again inherits the old one's undo, so undoing a save seals it. |
| 21123 | A loss. An edit of one field, made while the record's creation was written off, is dropped once the late creation and the edit in between are both reverted. |
| 95873 | A put-back that turns up after its write-off is not a side, though a write replaced its target without seeing it. |
| 54180, 82751 | False conflicts by field: after a write-off, and after a join. |
| 49073, 86329 | A revert of a commit that is written off leaves that commit's field inside a later record. |
| 61535, 79667, 93692 | The oracle's own mistakes. It required a field that may never have been written, and forgot that a written-off creation stays too. |

With those mended, seeds 0 to 99,999 passed, but they had guided the fixes. The next 100,000 gave two more:

| Seed | What it was |
|---|---|
| 106101 | A put-back that deleted a record counted only at the inner field that had been built on. A later write over a plain text replaced it there, and the conflict lacked the deletion. |
| 167988 | A van that reverted a join, long since resolved away, showed the key as absent until a depot had merged. Mainline was right. |

Both were by field, and needed a copy and a withdrawal together. Seeds 300,000 to 399,999, on dde8253, then gave four, so the search has not
run dry:

| Seed | What it was |
|---|---|
| 314437 | A needless conflict that followed from the rule itself. A save was taken for a put-back because a write merged later seemed to replace mainline's value. [The rule changed](what-a-write-replaces.md#a-put-back-must-not-rest-on-a-later-merge), and the oracle is stricter for it. |
| 369271, 384414 | The oracle's own mistake, one for both. A cherry-pick cancelled an unsealed save on one key and joined a conflict on the other. Saves fold, so the commit had no change to the first key, but the oracle noted two writes. It then missed the second on mainline, or expected a pick of that commit to repeat the first. |
| 389552 | A wrong value, now mended. A restored van took back its own later commits, and then undid a save that those had already undone. Undo [now stops there](undoing-a-merge.md#undo-after-a-copys-commits-come-back). |

## What the simulator found and the model missed

Seed 5557 of the simulator, at `6e6a1b9`, had a van whose branch hid its own edit. The van had reverted a merged write of a plain
value, and mainline then took another plain value. The van takes a reverted write out of mainline's value field by field, and any two values that are
no objects lack the same fields. So it put the fields of an old record under the new value, and found nothing in dispute. Mainline was right.
Reading for the same kind found a second way, in a nested object that was created, edited and then reverted.

The model's oracle refuses the first history at once, when it is played by hand. Chance never made it. It takes both of the model's plain values, which one cast
in nine has, and a revert that is still pending when mainline moves, and an edit that returns a field to its old letter. That sequence is now
woven in. The model cannot reach the second, since its nested object is always there, so a test of `larchdb` covers it.

Seed 2253 looked the more like a loss, and was the simulator's mistake. A raw copy sealed a resolution as a join, which rightly stood as a side
beside a later deletion. That join added no value to its conflict, so the simulator read the commit as empty.

## What files and keys added

Exports that come back, new keys and rulings were the last actions to be added. The oracle needed no new rule for keys, since they
must change no value. For a file it keeps two rows for each key: the one that was last saved, and the one that the crew has now.
The first 4,000 histories found these, and `tests/files_and_keys_cost_no_write.rs` has a history for each.

| Fault | Cause |
|---|---|
| A file that had lost all its exported rows, or an export of an empty range, deleted later work with no conflict | An export was recognised only by the rows that it shared with the file. Its name is now enough. |
| An edit that the branch had already came back later as a conflict | An import that changed nothing noted nothing. Nor was a key that both had deleted ever looked at. |
| An edit replaced another crew's value with no conflict | An older export of the same name outranked the record of the file's last import. |
| A table's nested cell became text | Types came only from records that were still stored. |
| A sync never ended | A depot put a barred commit back in its inbox when it was offered again, and then waited to merge it. |
| A van's work waited for an operator after two new keys and a depot's restore | An adoption lapses with its key, and the next key listed only unsent commits. |

Two things stay, and the docs give both as limits. A file that is edited until it equals an earlier one of its name cannot be told from
it, so the model's crew drops such a file if the import changed nothing. A bundle whose mainline bears a replaced key's signature is refused.

## The next 100,000

Seeds 1,000,000 to 1,099,999, at cbee594, gave nine failures. `tests/rare_meetings_end_right.rs` has their kinds.

- **An undo did nothing.** Two saves that cancelled were counted to the next commit. Undoing one of them became a put-back of a write that was already withdrawn. It is now an ordinary write.
- **An edited file was taken for an older export,** three times, and so a row was merged or restored where it should have made a conflict. The fix for an earlier
  mistake had charged every export alike for an added row. Now an export that lacks the row pays what the newer one that has it pays.
- The other five were the oracle's, and are the last three rows of the table below.

## Directed searches

Seeds from 2,000,000, at b7cbe0a, gave two failures before the machine ran out of memory, some 70,000 seeds in. `--only` merely allows a theme, and most
histories still lack it, so `--with` was added to put a theme in every history. Searches of 8,000 to 15,000 seeds, with two to four themes each, gave seven more.
That is about one in 20,000, so they were not much richer than the plain search. The failures that are left need eight steps or more in one order.

| Seed | Whose | What it was |
|---|---|---|
| 2066065 | Larch: **a loss** | A van's provisional view hid a plain text, and its crew made a record there. A text and an absence lack the same fields, so the record replaced the text's fields, and through them an older record. Reverting the text then failed to bring that back. A write now inherits only through a value that it was shown. |
| 5202090 | Larch: a false conflict | A put-back names every field. When a second one withdrew it, a copy's edit of any field seemed to build on it, and made the second a side. Put-backs no longer count as something to build on. |
| 5106751 | Larch: a value came back | A file was edited until it equalled an export of another name. It had no edits against that one, so its import was not noted, and its edit counted again later. |
| 5703872, 5705087 | The oracle | It shared the mistake of 5202090, and so required the needless side once Larch had stopped making it. |
| 2015810, 5213888, 5401506 | The oracle | The last three rows of the table below. |
| 5301519 | The model | It forgot only one edit of an import that was undone. Larch forgets them all, as it should. |

The first fix has a second half that the model cannot reach. Where one text replaces another inside a record, the second must speak for the fields that
both lack, or a later object would no longer replace an earlier one through them. A test of `larchdb` covers it.

**Does the oracle still bite?** After its bounds were widened, five fixes were taken out again: 656fdd0, 05ce27a and the three above. It caught four.
It passed an undo that withdrew what a copy of the van had written, because it took all of one author's commits for the crew's own. Each notebook now
knows which commits its disk made, and all five are caught.

Seeds 3,000,000 to 3,099,999 were then played once, at 145dc35, and none went wrong. It is the first search of fresh seeds to pass.

The simulator found two more kinds meanwhile, in seeds 20,000 to 22,999. Neither lost anything. A wait for a barred commit kept asking for ever, which 30dfc87
ends. And `recover` was refused at a depot whose new key an earlier ruling had not heard of. A ruling now keeps its own depot's grant, as it does a reinstated member's.

## Wrong guesses

- **Judging mainline is enough.** It missed a van that shows a conflict between two fields: the crew resolves it, and then
  the loss is the crew's own word. Branches are judged too.
- **Random steps meet often enough.** Only 84 of 8,660 write-offs had anything to write off. Weaving a few fixed sequences
  among the random steps raised that to 857 of 2,953, and the late commit's fault from 1 history in 8,000 to about 1 in 100.
- **A backup's saves can be told from their values.** The oracle needs to know whether the original changed its mind, so a
  copied save shares a flag with the original's.

## Where the oracle gave way

Each of these was reported as a fault, and was then judged to be right by the design.

| Result | Why it is right |
|---|---|
| A van shows `Ayp\|Bxp` where mainline will have `Ayp\|Byp` | A van does not know which fields of mainline's value anybody changed. Mainline is still held to the exact sides. |
| An edit of one field on a written-off commit keeps that commit's other fields | The lost write was acknowledged, had replaced what it showed, and was never withdrawn. |
| After merging by field is switched off, two whole values clash and stay whole | Sides carry undisputed fields only where the fleet merges by field. |
| Reverting a commit leaves its put-backs alone, and undoing a put-back writes afresh | A withdrawal is final. |
| A cherry-pick of an undo that reopened a conflict brings only the sides that the undo added | Its other side is what the commit started from, and so is no part of its change. |
| A write conflicts with its own crew's earlier one, while a commit between them on another key is written off | Only the lost commit named the earlier one as its parent. The side is reported, and goes when that commit turns up. |
| A record keeps fields from a commit that was written off, two write-offs deep | The oracle followed only one step of what a write rests on. |
| A save puts back a merged branch's write, while an earlier put-back hides another crew's equal write | The branch never showed that crew's write, so it stands. |
| A write that was shown a written-off commit's field may or may not replace what that field had replaced | The crew saw only the later value. If the write does not replace the earlier one, that is reported as a side. |
| A put-back that was written off is no side, though a later write replaced its target | That write knew the target only through one that had seen the put-back, so nobody built on the edit unawares. |
| A whole write keeps a field of a written-off commit, which is then reverted | It writes every field that it was shown. The result is the same with no write-off. |
| A put-back also withdraws the crew's join from another branch | Both were the crew's last pending writes, and without them the branch shows the saved value. The oracle had ordered them by when they were sealed. |
| A side keeps a replaced field, on a key that was written while merging by field was off (34200379) | Only commits that merge by field name rule 2. Judging every field of every side had been made too strict. |
| A row that is added to a table again has its object as text (34000824) | No stored record showed the column's type. The model had counted a record that lacks that object. |
| A save seems to be in no commit, after a van has reported a mainline beside its branch (33300127) | The model took the empty report for the commit of the saves. |
| A new key is shut out by a second revocation that its depot had not heard of (34000199) | The model took the two revocations for one. |
| A row of JSON Lines joins the guess that it repeats, though the crew had not edited it | The export was empty, so the file had no stamp. Such rows are plain saves, and the oracle now requires each as one. |
| A field is back that only written-off commits had replaced | One of them was a creation that had been reverted. The oracle required that it stay for the edit on top of it, though the depot did not have it. |
| An original joins its saves, after its twin has merged and sent a commit of a local branch | Take an image with those saves, whose original put them back, merged that branch, and was cut off after sending the one commit. It gets the same bytes, and must join. The model now predicts the joins for the saves that the original has when the commit arrives, and for no others. |
| A deletion stands alone when the record's written-off creation turns up (44001311) | An edit had replaced the creation's only field. The oracle counted the fields that it lacked as values to keep. |

Seed 34100212, in which a van refused a new key's bundle, passed again without a change to the model. `266af0b` is the only change to trust since it was found.

## The searches after that

Fresh seeds from 41,000,000 gave these.

| Seed | Whose | What it was |
|---|---|---|
| 41000246 | Larch | The removal of a row that the file had added was dropped, once the key held a text. |
| 44005979 | Larch | [S44](bugs/S44-undo-loses-the-deletion-that-it-reopened.md) |
| 49000014 | Larch | [S48](bugs/S48-row-edited-back-onto-a-guess-is-lost.md) |
| 52000331, 60001153, 70000580 | The model | [S56](bugs/S56-a-hidden-deletion-is-a-side.md) has them. |
| 60008450, 71000175 | Larch | [S56](bugs/S56-a-hidden-deletion-is-a-side.md) and [S57](bugs/S57-a-row-that-repeats-a-worked-out-side.md) |
| 72003169, 72101728 | Not settled | [S61](bugs/S61-two-needless-sides-by-field.md) |
| 46001426 | The oracle | As 44001311, with a nested object. |
| 44006775 | The model | It expected a table with no stamps to add a row again, though Larch had asked, and the crew had answered no. |
| 48001028 | The model | A restored van lacked the write that it had reverted, and so refused a save of its guess, as the manual says. The model allows that only where such a write is lacking. |

## The search from 91,000,000

**32 of 76,000 histories went wrong,** on seeds that had guided no fix. The aim is 100,000 with no lost or revived value.

```sh
cargo run --release -p larch-model -- --from 91000000 --seeds 48000
cargo run --release -p larch-model -- --from 92000000 --seeds 28000
```

| Histories | What went wrong |
|--:|---|
| 16 | Each needed two spellings of one record. Mended since ([S87](bugs/S87-a-branch-compares-records-as-text.md)) |
| 3 | A conflict lacked a side that the oracle wanted. Mended since ([S92](bugs/S92-a-conflict-lacks-a-side.md)) |
| 6 | Mended since: two false lines of history ([S100](bugs/S100-history-misses-a-revert-or-rewrites-a-line.md)), and four faults of the model ([S93](bugs/S93-a-date-is-misread-around-a-write-off.md)) |
| 4 | A side seemed needless. Mended since: one was, and three were faults of the model ([S110](bugs/S110-needless-sides-around-doubts.md)) |
| 1 | A branch showed a side otherwise after a row that repeated another. Mended since ([S111](bugs/S111-a-repeated-row-changes-a-shown-side.md)) |
| 2 | Counted, but not shrunk or read |

## Searches of files

```sh
cargo run -p larch-model -- --files --from 5000000 --seeds 100000
```

At `965463c`, **none of those 100,000 histories went wrong.** They had guided no fix. They saved 314,907 imports at once and refused 56,451 at first.
At `86d7d1a` one of 100,000 more failed, seed 6098752, through a fault of the model's own that is mended.
Two more faults of the model showed in later searches, at seeds 8015342 and 9014464, and are mended. The 10,000 from 9100000 then passed.
On `e7d3cb9`, which guessed a file's export, 880 of the first 3,000 seeds go wrong, with refusals left unjudged. `src/office/known.rs` has a short history for each of 13 ways in
which that build lost work.

## Searches of fresh seeds

Each row is of seeds that had guided no fix. The last row of the first table is of 0.3.0.

### The crew model

The aim is 100,000 [histories](../testing/model/README.md) on one build with no lost or revived value. **It is missed:** three of the 100,000 on 0.3.0 report a lost value, and none a revived one.
Each row ran with Larch's fixes for the rows above it.

```sh
cargo run --release -p larch-model -- --from 147000000 --seeds 10000
```

| From seed | Histories | Faults of Larch | [False alarms](bugs/S114-faults-of-the-model.md) |
|--:|--:|---|--:|
| 141000000 | 16,000 | [A value was lost](bugs/S113-a-write-buries-what-a-copy-brought-back.md) after a revert on a copied disk | 2 |
| 143000000 | 13,000 | [A van showed a wrong side](bugs/S111-a-repeated-row-changes-a-shown-side.md) until it synced | 1 |
| 145000000 | 36,000 | [A needless conflict](bugs/S115-a-buried-guess-restates-every-field.md) | 3 |
| 146000000 | 17,000 | [An imported row was lost](bugs/S116-an-unproven-row-repeats-a-guess.md) on a provisional key | 3 |
| 147000000 | 10,000 | None | 2 |
| 150000000, 150100000 and so on, 5,000 from each | 100,000 | [Three lost values and a needless conflict](bugs/S160-what-the-releases-searches-found.md), not traced | not known |

Smaller searches of the next release found no lost or revived value. The search of 100,000 has not been repeated.

| Options | From seed | Histories | Failures |
|---|--:|--:|---|
| None | 701000000 | 3,000 | None |
| `--with fields,write-offs` | 730000000 | 1,500 | In seed 730001092, a depot [refuses a date](../docs/known-issues.md#long-histories) after running beside its copy |
| `--with images,snapshots,twins,backups` | 9200000 | 1,500 | None |
| `--devices` | 700000000 | 3,000 | None |
| `--review` | 710000000 | 5,000 | None |

A history takes about a quarter of a second of one core.
