# An export to /dev/stdout replaced the file behind it

**Found by** the model-run test of the operator's tools.

**Symptom.** `export /dev/stdout >> file` deleted the file's earlier contents.

**Cause.** The command followed the links in /proc/self/fd to the file's path, and replaced that.

**Fix.** If such a link names a regular file, the command writes to the descriptor, as for `-`.

**Test.** `test_export_appends_to_a_named_descriptor`.

**Cost.** As with `-`, that file keeps its mode, and a failed export leaves a part in it.
