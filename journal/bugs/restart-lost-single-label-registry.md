# A restart deleted the record of `Build/app`

**Found by** the test of images. After a restart of the node, the running container lost its files.

**Cause.** The capital makes `Build` a registry. The record stores `build/app:latest`, which was parsed as a
short name of docker.io. It then did not match its file name, and was deleted.

**Fix.** A record's reference is always expanded, so its first component is read as the registry. Unlike a new
field or spelling, this also opens the records of earlier releases.

**Test.** `ImageRecordTest.KeepsARegistryWhoseNameHasOneLabel`.

**Cost.** None.
