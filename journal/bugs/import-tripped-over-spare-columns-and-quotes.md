# An import refused spare columns, and lost a row between stray quotes

**Found by** a tester, a model, on real processes.

**How it showed.** A fleet with two columns called Radio was refused whole. Two ditto marks could swallow a row of shifts without a word, if that row's date was wrong.

**Cause.** Both columns would have been one attribute. A line inside a cell counted as a row only if its times could be read.

**Fix.** The second column is kept as `radio_2`, with a warning. A line with all its cells, a resource and something like a date counts as a row.

**Test.** `TestSpareColumnsOfOneNameAreAllKept`, `TestStrayQuotesSwallowNoRowWhoseTimesAreWrong`.
