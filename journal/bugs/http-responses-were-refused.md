# Three kinds of response that containerd accepts failed a pull

**Found by** the test of other projects' bug reports. They were a manifest with `Content-Encoding: gzip`, a space in
`Location`, and a redirect with a body above 64 KiB.

**Cause.** Nothing was decoded, and libcurl's redirect URL is unescaped and exists only after the whole body.

**Fix.** Requests ask for `identity`, and libcurl decodes documents that are encoded anyway. It refuses unknown
codings, which earlier releases ignored, so such a request is repeated without decoding. Layers are never decoded,
because storage may label a gzip layer with that coding. `Location` is resolved from the header.

**Test.** `test_unusual_http_response_is_accepted`.

**Cost.** A second request for a document with an unknown coding.
