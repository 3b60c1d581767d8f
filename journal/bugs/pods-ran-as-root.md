# Pods ran as root in spite of the image's `USER`

**Found by** the test of the connectors and the test of users' reports.

**Symptom.** `PullImage` succeeded, and `ImageStatus` of the same name found no image. The kubelet's
`getImageUser` takes that for uid 0.

| Trigger | Cause | Fix |
|---|---|---|
| An upper-case host, or `registry-1.docker.io` | The proxy gave containerd RackPool's normalised name | It keeps the caller's spelling, also for the credentials' address |
| containerd started before the node | CRI had skipped the tag. Its record was right, so the proxy wrote nothing and no event came | It writes the record whenever CRI's cache lacks it |
| A hung shim blocked CRI's event thread | The wait for the event returned success after 5 s | The wait lasts 30 s, and then fails the pull |
| The tag's old image was removed during the move | CRI deletes the cached names of an image, whatever their targets are by then | Removals and the naming of images exclude each other |
| An image was removed directly in containerd during its pull (the second test of the connectors) | The new name had no content, so CRI delayed all its later events for up to 5 minutes | After each write the proxy checks the source record, and otherwise undoes the write and fails the pull |

Every pull now ends by asking CRI for the caller's own text, so any further mismatch fails the pull.

`ImageStatus` identifies no pod. If a tag moves between one pod's pull and that call, the pod gets the new
image's user, with containerd alone too. So a tag moves to an image with another user no sooner than
5 s after its last pull. A kubelet that stalls for longer between its two calls can still meet that race.

Answering `ImageStatus` from a table in the proxy was rejected: the table would have to be stored, and
could disagree with the cache from which containerd creates containers.

**Tests.** `tests/system/test_containerd_names.py`, with each version of containerd.

**Cost.** Each pull makes two or three more reads of CRI's cache. Beside a hung shim, a pull of a new tag
waits for CRI. Pulls wait while containerd removes an image.
