# `remove` refused the name that `images` listed for `Build/app`

**Found by** a model-run test of the earlier registry fixes. The list had `build/app:latest`.

**Cause.** The registry was printed in lower case, which makes the name a short name of docker.io.

**Fix.** Commands print such a registry with a capital. Letting `remove` try both meanings could have removed the
wrong image.

**Test.** `test_remove_accepts_the_listed_name_of_a_single_label_registry`.

**Cost.** The printed name of such an image changes.
