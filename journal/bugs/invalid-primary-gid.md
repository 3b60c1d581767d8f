# An invalid primary gid ran a container in group 0

**Found by** a model-run review of the code.

**Symptom.** `rackpool run` gave a user gid 0 if its line in `/etc/passwd` had a gid of 2^31 or more, a negative one or a
word. A number in `USER` itself was refused.

**Cause.** The default for a user without a gid also applied to a gid that did not parse.

**Fix.** The start fails with an error that names the gid and the user. An empty field still gives 0.

**Test.** `test_invalid_primary_gid_is_refused`.

**Cost.** Such an image needs `--user USER:GROUP`.
