# An export replaced a symbolic link whose target did not exist

**Found by** the second test of the operator's tools, a model-run test.

**How it showed.** The first backup through a link to another disk became a local file, as did all later ones.

**Cause.** `weakly_canonical` does not follow a dangling link.

**Fix.** The command follows it itself. The first version normalised each target, and so recursed for ever on `missing/../backup`.

**Test.** `test_an_export_creates_the_target_of_a_link`.

**Cost.** None.
