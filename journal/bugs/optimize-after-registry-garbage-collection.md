# `optimize` failed once the registry had deleted another referrer

**Found by** the model-run test of plain use. `docker-registry garbage-collect --delete-untagged` deleted another key's start index, and kept the tag
`sha256-DIGEST` that lists it. Every later `optimize` of the image failed with `MANIFEST_BLOB_UNKNOWN`.

**Cause.** The uploader copied all other entries into the new list, and the registry refuses a list that names a missing manifest.

**Fix.** It drops each entry whose manifest the registry reports as not found. Any other failure keeps the entry. That costs one request for each other referrer.

**Test:** `test_referrer_that_the_registry_has_deleted_is_dropped`.
