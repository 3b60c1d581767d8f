# A registry's wrong blob at a restart deleted a mount's record

**Found by** a model-run review of the code, which suspected status 404. That is reported as a denial, and was retried.

**Symptom.** A node that had to rebuild a mount's tables got wrong bytes for a layer. The path never came back, although
the registry recovered.

**Cause.** The restore took the error codes `corrupt`, `not_found` and `invalid_argument` for a verdict on its own record,
but a download gives them too.

**Fix.** A readable record is deleted only if the node has no image with its chain. Any other failure is retried.

**Test.** `test_mount_returns_after_a_start_during_a_blob_fault`.

**Cost.** While the blob stays wrong and the image stays mounted, the node downloads it again at intervals that grow to 30 s.
