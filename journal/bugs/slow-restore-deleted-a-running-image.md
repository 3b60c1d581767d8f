# A slow restore deleted the image of a running container

**Found by** the model-run test of containerd and Kubernetes.

**Symptom.** After a newer pull of its tag, a container died of `SIGBUS` if a start of its node waited for the keeper for
longer than `images.retry_timeout`.

**Cause.** Superseded records were kept only for that time after the store opened, whether or not the mount server had
reopened their chains. A tree whose tables were being downloaded in the background had no open chain either.

**Fix.** Those records also stay until the mount server has opened. A kept tree that is not restored yet holds its record,
until an attempt fails while it has no container or volume.

**Test.** `test_slow_restore_keeps_the_superseded_image_of_a_container`.

**Cost.** The record of such a tree outlasts `remove` until the next attempt has ended.
