# Every pull of a moved tag failed if its old image had no record named by its id

**Found by** the test of the containers' fixes.

**Symptom.** After `ctr images remove sha256:ID`, each pull of the image's tag failed with `NOT_FOUND` once the tag
had moved.

**Cause.** Before it moves a tag, the proxy gives the old image an immutable name, and it copied that only from the
id's record.

**Fix.** It tries the id, the digest names and then the tag.

**Test.** `test_tag_moves_after_other_names_of_its_old_image_were_removed` in
`tests/system/test_containerd_names.py`.

**Cost.** None while the id's record exists.
