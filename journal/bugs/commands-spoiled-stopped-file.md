# `fault cut` and `fence --pool-process` spoiled a stopped pool file

**Found by** the model-run test of the operator's tools.

**Symptom.** After `down --keep-pool` and one of these commands, `up` exited with 6 on the next boot until `restore` had run.

**Cause.** On `file`, the cut detached the port of a node that had been killed before the stop. The checksum of the stop covers that word. On
`native`, the fence mapped the file like a pool process, which marks it as in use, and nothing marked it as stopped again.

**Fix.** A cut of a file without a writer only stores the fault, which no checksum covers. The fence marks the file as stopped again if it was so
marked before and matched its checksum. The file of a killed pool process stays in use. Skipping the fence for a stopped file would be wrong:
`down` also marks the file of a killed pool process, whose claim remains.

**Remains.** A cut that overlaps the exit of the last writer can still change the port word after the checksum. A fence that is killed leaves the
file marked as in use.

**Test.** The first two tests in `tests/fabric/stopped_file_commands_test.cc` fail without the fix. The case that showed the bug passes with it.

**Cost.** The fence of a stopped file synchronises it and computes its checksum; not timed. The format is unchanged.
