# The cut of an application could not be healed

**Found by** the second history check, a model-run test.

**How it showed.** After `fault cut` of an application's id, `fault heal --all` did nothing, and the application never rejoined.

**Cause.** The command took its ids from the status, which omits a fenced application.

**Fix.** `heal --all` covers every id of the pool. The first attempt also accepted any application id for `--node`, but a test rightly requires an error for an id
that nobody has used, and the status cannot tell the two apart.

**Test.** `test_the_cut_of_an_application_can_be_healed`.

**Cost.** None.
