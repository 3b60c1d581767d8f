# tests/system/test_exhausted_resources.py preloads this library into a node.
add_library(resource_faults MODULE resource_faults.cc)
