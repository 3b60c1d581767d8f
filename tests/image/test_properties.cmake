# CTest reads this file after it has discovered the tests.

# On busy cores a waiter may take over a slow load and download its layer again, and a fetch may
# outlast a retry timeout of 1 s.
set_tests_properties(
  SingleDownloadTest.WithMoreColdImagesThanLockWordsAndPermits
  SingleDownloadTest.WithMoreTenantsAndMountedImagesThanLockWords
  RefetcherTest.LargeZstdWindowWaitsForTheMemoryBudgetAndOtherLayersDoNot PROPERTIES PROCESSORS 8)
