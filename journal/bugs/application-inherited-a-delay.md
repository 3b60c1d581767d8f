# A new application inherited the delay of a dead one

**Found by** a model-run test.

**Symptom.** After `fault delay` of an application that then died, later joins failed.

**Cause.** A fault belongs to a node id, and a new application takes the lowest free id. It skips a cut or stalled one, but not a delayed one.

**Fix.** All back ends remove the delay when an application attaches without a predecessor. A rejoining application and a daemon keep theirs.

**Test.** `test_new_application_inherits_no_delay`.

**Cost.** A fenced application loses its delay if a new one takes its id.
