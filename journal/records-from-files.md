# Records from CSV and GeoJSON

## The problem

Larch ships differences, so a new edition of a file must change only the records that really changed. But the same
table comes out of two programs with other column orders, delimiters, escapes and indentation. Stored as they came,
every value would differ, and a re-import would cost the whole data set on every van's link.

## Decisions

| Question | Options | Choice, and why |
|---|---|---|
| Order of members | the file's; by name | By name. Otherwise moving a column rewrites every value. The file's order is kept beside the data, so only the replica that imported it gives it back. |
| Numbers | through `f64`; as written | As written. A 19-digit id does not survive `f64`, and the stored bytes would depend on a library's float printer. The price is that `1.50` and `1.5` differ. |
| CSV cells | guess types; all strings | Strings. A guess makes `007` a string and `7` a number in one column, and `1.234` means two things in two countries. |
| Delimiter | count candidates; ask; use the key | The user has already named the key field, so the delimiter is the one under which a row shows that name. The same search finds the header below a title, and nothing is guessed from statistics. |
| Legacy encodings | detect; fall back to Windows-1252; ask | Ask, naming the line. A wrong guess stores wrong names silently and syncs them to the whole fleet. |
| A projected `crs` | drop; refuse; keep | Keep it in each feature. Dropped, an export would put state-plane feet on the globe as degrees. |
| Repeated ids | last wins; refuse | Refuse. In the 2013 Cambridge parcels 13 ids repeat, one of them 59 times, and 6 features have none: "last wins" would lose 82 features unseen. One message lists both faults, so one retry is enough. |

## Parsers

Feature collections are cut by a scanner that looks only at brackets and quotes, and `serde_json` then checks each
feature on all cores. Its own streaming reader would do all the work on one thread, with no bound on one string.

CSV uses `csv-core` rather than `csv`, which has no bound on a record and takes an unclosed quote to run to the end of
the file. In the last column that would swallow every later row with no error. Feeding the parser one more line break at
the end tells the two cases apart.
