# A902: `find --where 'year>=2000'` found nothing, and succeeded

**Cause.** It was read as the field `year>` with the text `2000`.

**Fix.** The parser that the command line and HTTP share refuses what looks like another operator. A JSON object still names any field and text.

**Test.** `a_comparison_is_refused_and_any_field_can_still_be_named`
