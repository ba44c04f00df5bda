# Proof in working copies

**The rule.** A check-in changes or deletes a record only with proof that the writer saw it. Without proof it keeps both sides, or refuses.

## Who made an edit

Everybody who reads a row gets the same label. So a row that lacks a checked-in edit may be taking it back, or may never have had it.

| The edit was made | A later row without it |
|---|---|
| In place, as the triggers show | Could be either, since a frame may be read between an edit and its check-in. It makes a conflict. Taking it for older [lost corrections](bugs/F475-rows-that-lack-an-edit.md) |
| By writing the whole layer | Could be either. It makes a conflict, as an import refuses the same doubt |
| By writing the whole layer, and its check-in was killed | Takes it back. Nothing had confirmed the edit, and the same write would have removed it from the file |

A third value in such a cell makes a conflict too. Two frames of one generation give the very same bytes as one that goes on editing, and letting the value through [lost the first frame's edit](bugs/F363-a-second-frame-overwrote-the-first.md).
A frame may go on filling in the empty cells of a feature that it drew. Its outline [proves nothing](bugs/F642-a-second-frames-new-feature-deleted-the-firsts.md). A lot that it renumbered or copied [counts as an edit of the old one](bugs/F591-a-second-frame-overwrote-a-renumbered-lot.md).

Check-ins share receipts, notices and the merge with imports, but not the judging of rows. An import must search for a row's base, and a working copy holds it.

## Edits that QGIS has not saved

QGIS 3.22 has a `-wal` file from **Toggle Editing** until its first save. After that it holds the file open for reading, with no lock, whether or not it has unsaved edits.

| Option | Result |
|---|---|
| Skip the refresh while there is a `-wal` | Misses every edit after the first save |
| Skip it while the file is open | A crew that keeps QGIS open never sees other work |
| Give a changed row a new number | The unsaved edit has no row to go to |
| **Refresh, and doubt edits of those cells while that program has the file** | Chosen. It costs a needless conflict when the crew had reloaded |

Programs are found through `/proc`. One on another machine, or of another user, shows only by its `-wal`.

A row that other work deletes is kept for as long as the file is open. That leaves other crews' split parents on the map, but keeping it only while there is a `-wal` lost unsaved edits.
