# `fault heal --node` refused a cut application

**Found by** the test of the core and the library.

**How it showed.** It exited with 2, and the application never rejoined.

**Cause.** The status omits a fenced application, and only `heal --all` was exempt from the check against it.

**Open.** Letting `heal` accept every id of the pool also accepted mistyped ids, which `test_bad_fault_arguments_change_nothing` forbids. The inspector cannot tell a fenced application from an unused id. `heal --all` works.

**Test.** `test_heal_accepts_an_application_that_a_cut_has_fenced`.

**Cost.** None.
