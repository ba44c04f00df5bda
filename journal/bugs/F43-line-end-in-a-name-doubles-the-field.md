# F43. A CRLF in a field's name doubled the field

**Found by** an audit, by reading.

**Cause.** A header's names were trimmed and given line feeds, but were matched with stored names that had only been trimmed. A record that
lacked the field was not matched at all, so it got the trimmed name.

**Fix.** One function, `column_name`, does both. A record that lacks the field takes the name from its table.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_name_that_a_header_cannot_show_keeps_its_field`.

**Cost.** None known.
