# CTest reads this file after it has discovered the tests.

# Its 100 threads must meet a deadline of 3 s. Under the address sanitizer they cause about 190,000
# page faults, so other tests must not compete for the cores.
set_tests_properties(RefetcherTest.BlockedReadsAndTheirRepeatsFailWithinOneTimeout
                     PROPERTIES RUN_SERIAL TRUE)
