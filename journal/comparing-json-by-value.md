# Comparing JSON by value: rule 5

## The problem

Merging by field compared each field's text. Nearly every program that reads and writes JSON changes that text: spaces in arrays, escapes, trailing zeros.
So a script that changed one field wrote all of them, and conflicted with every other edit ([S63](bugs/S63-a-respelt-record-conflicts.md)).

## The rule

Two texts are the same field if they are the same JSON value. Spacing, escapes and the order of members do not count. Numbers are compared as exact decimals,
never as floats, so `9007199254740993` and `9007199254740992` differ. A text that does not parse is compared as text. Stored bytes stay as written.

- A commit that names the rule writes only the fields whose values it changes.
- An earlier commit still writes every field that it respelt. Where it meets a newer one, equal values are no dispute.
- Choosing among sides that differ only in spelling is a write. Otherwise that conflict could never be resolved. At first any choice of spelling was a write,
  and the crew model found that resolving one field then conflicted with a real edit of another.
- A joined record is no side beside another spelling of itself.
- A whole value that is no object need not be JSON at all, so it is still compared byte for byte.

## What was weighed

| Option | Why not |
|---|---|
| Rewrite values in one spelling as they are saved | `get` would not return what `put` was given, and roots would change |
| By value for all commits | An old respelling replaced the writes that it had seen. If it no longer did, existing histories would merge to other roots |
| By value only in deciding what a commit writes | Two crews that make the same edit in different programs would still conflict |
| Numbers as floats | Two ids above 2^53 would count as one, and an edit would be lost with no conflict |

These were reasoned through, and only the chosen rule was built. A seeded test plays random histories twice, once with every record respelt, and requires the same values and conflicts.
