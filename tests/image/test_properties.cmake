# CTest reads this file after it has discovered the tests.

# On busy cores a waiter may take over a slow load and download its layer again.
set_tests_properties(
  SingleDownloadTest.WithMoreColdImagesThanLockWordsAndPermits
  SingleDownloadTest.WithMoreTenantsAndMountedImagesThanLockWords PROPERTIES PROCESSORS 8)
