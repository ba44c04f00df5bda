# F100. `supersede` advised options that it did not take

**Found by** saving a file of children again in the ways that people do. With a row of totals, the refusal said to give `--totals`, which only `import` had.

**Fix.** Both take one set of options for reading a file, on the command line and over HTTP.

**Test.** `a_file_of_children_takes_the_options_that_its_refusal_advises`.
