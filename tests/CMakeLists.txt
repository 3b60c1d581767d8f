# The target tests/all builds the tests and what they need.

rackpool_add_subdirectories(.)
