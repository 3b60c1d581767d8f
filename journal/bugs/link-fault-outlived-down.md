# An injected link fault outlived `down`

**Found by** a model-run test of the operator's tools.

**Symptom.** After `fault cut` and `down`, every `up` of that pool failed after 20 s.

**Cause.** The pool stores each link's fault, and only `fault heal` cleared it.

**Fix.** `up` of an existing pool heals every link before it starts the nodes. `pool` and `node` do not, because they also restart single
processes of a rack whose faults must stay.

**Test.** `test_fault_command.py::test_up_succeeds_after_down_with_a_cut_link`.

**Cost.** One request for each node id and application id.
