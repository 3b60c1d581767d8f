// The commands that `rackpool` lists, but whose code is in another program.
#pragma once

namespace rackpool::cli {

inline constexpr const char* kTestingProgram = "rackpool-testing";
inline constexpr const char* kOptimizeProgram = "rackpool-optimize";
inline constexpr const char* kOptimizeDescription =
    "Record an image's start, and push a signed start index";
inline constexpr const char* kReplayDescription =
    "Run a workload file on a rack of its own and write a report";
inline constexpr const char* kTortureDescription =
    "Check every promise on real processes under load and faults";

}  // namespace rackpool::cli
