# F101. A message quoted half a letter

**How it showed.** A fault near `Inès` was quoted with a replacement character, as if the file's encoding were wrong.

**Fix.** Every excerpt starts and ends on a whole letter.

**Test.** `a_fault_is_quoted_in_whole_letters`.
