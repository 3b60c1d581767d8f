# Every start counted against a registry's pull quota

**Found by** the test of other projects' bug reports. 3 of 12 pulls of one pooled image failed at a quota of 10
manifest GETs. containerd sends one.

**Cause.** Each pull was authorised by a GET of the manifest.

**Fix.** A repeated pull sends HEAD with a new token, and takes the document of the announced digest from the pool.
A moved tag announces another digest. GET follows a cache miss or a refused HEAD, but not status 401, which would
repeat a wrong password. Retries alternate the methods. Some servers may guard only GET, so each tenant has its own
copy of the document. The first version always began with HEAD, which added a request to first pulls and to
registries that announce no digest. A marker in the cache now limits HEAD to references whose digest was announced.

**Test.** `test_repeated_pull_downloads_no_manifest` and `ManifestHeadTest`.

**Cost.** Two small pool objects for each tenant and reference. A tenant's first pull still counts, as does one
after their eviction, and every pull of a manifest that exceeds one page.
