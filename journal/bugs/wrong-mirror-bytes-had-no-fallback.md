# A mirror's wrong bytes failed pulls and reads although the registry was right

**Found by** the test of the connectors. One flipped bit gave exit code 6 or `EIO`, and an error page with status
200 failed every pull.

**Cause.** Only an error of the transfer led to the next endpoint. Callers verify blobs, and a tag's manifest was
parsed after the choice of the endpoint.

**Fix.** The client records which endpoints supplied a blob. `run_with_endpoint_fallback` repeats a rejected load or
span without the first of them. A tag's manifest is parsed within its attempt. That alone would have let an error
page without a length pass as the one byte that proves access to a blob, so that response must now state a range or
the blob's size.

**Test.** `test_wrong_blob_of_a_mirror_is_fetched_from_the_registry`,
`test_error_page_of_a_mirror_falls_back_to_the_registry`,
`MirrorTest.WrongSpanOfTheMirrorIsRefetchedFromTheRegistry` and the two tests after it.

**Cost.** A malformed layer is downloaded from every endpoint before its pull fails. A tag's manifest is parsed
twice. If a server states neither ranges nor sizes, a tenant proves its access by downloading the layer.
