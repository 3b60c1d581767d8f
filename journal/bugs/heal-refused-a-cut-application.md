# `fault heal --node` refused a cut application

**Found by** the test of the core and the library.

**How it showed.** It exited with 2, and the application never rejoined.

**Cause.** The status omits a fenced application, and only `heal --all` was exempt from the check against it.

**Fix.** For an id that the status omits, `heal` reads the port word, which tells a fenced application from an id that nobody has used. Accepting every id was rejected, since `test_bad_fault_arguments_change_nothing` requires an error for a mistyped one.

**Test.** `test_heal_accepts_an_application_that_a_cut_has_fenced`.

**Cost.** One round trip.
