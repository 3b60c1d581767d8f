# A layer in another format was reported as corrupt, or read as empty

**Cause.** The loader ignores a layer's media type, because some tools misstate it. A Nydus or encrypted blob then failed in the
decoder, with exit code 6. An EROFS blob begins with 1,024 zeros, which is a valid empty tar archive.

**Fix.** If the media type claims no tar archive, and the bytes are undecodable or an empty archive with a tail, the error names the type.

**Test.** `test_layer_in_another_format_is_refused_by_its_media_type`.
