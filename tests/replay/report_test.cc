#include "qualification/replay/report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <sstream>

namespace rackpool::replay {
namespace {

TEST(ReportTest, LeakThatWasNotMeasuredIsNull) {
  std::istringstream input(R"({"type":"rack","nodes":1,"pool_bytes":268435456,"duration_ms":1})");
  const Workload workload = parse_workload(input).value();
  const ReplayOptions options;
  const Context context(workload, options, {});
  const FaultTracker tracker(workload.node_count);
  EXPECT_TRUE(build_report(context, tracker, {})["leaked_bytes"].is_null());
  EXPECT_EQ(build_report(context, tracker, {.leaked_bytes = 0})["leaked_bytes"], 0);
}

}  // namespace
}  // namespace rackpool::replay
