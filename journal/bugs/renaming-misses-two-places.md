# A renaming of logs missed two kinds of place

**Found by** a model tester, by reading. It takes a lying relay, and has not been seen in a run.

**Cause.** When a device takes on another relay's names for a liar's stories, it renames every place that it keeps. It missed those of large edits' last fragments, and that of its own objection. So it could misjudge whether an abandonment came after its edit, or whether the objection was witnessed.

**Fix.** Both are renamed.

**Test.** `a_large_edit_precedes_the_rest_of_its_log_under_the_logs_new_name`. The objection's place has no test.

**Cost.** None.
