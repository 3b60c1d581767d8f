#include "qualification/replay/workload.h"

#include <gmock/gmock.h>

#include <sstream>

namespace rackpool::replay {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kHeader =
    R"({"type":"rack","nodes":32,"pool_bytes":8000000000,"duration_ms":20000}
{"type":"layer","id":"L1","bytes":6000000000,"seed":7}
{"type":"layer","id":"L2","bytes":1500000,"seed":8}
{"type":"image","id":"I1","tenant":"t1","layers":["L1"]}
)";

Result<Workload> parse_text(const std::string& text) {
  std::istringstream input(text);
  return parse_workload(input);
}

Result<Workload> parse_events(const std::string& events) {
  return parse_text(std::string(kHeader) + events);
}

TEST(WorkloadTest, ParsesEveryRecordType) {
  const auto workload = parse_events(
      R"({"type":"index_load","at_ms":0,"duration_ms":30000,"nodes":[1,31],"tenant":"t1",)"
      R"("key_count":4e6,"zipf":0.99,"value_bytes":[32,400],"lookups_per_s":20000000,)"
      R"("updates_per_s":2000000,"erases_per_s":1000,"seed":3}
{"type":"start","at_ms":500.5,"node":3,"image":"I1","reads":[["L1",4294967000,70000],["L1",12,0]]}
{"type":"fault","at_ms":9000,"node":3,"kind":"delay","delay_us":40})");
  ASSERT_TRUE(workload) << workload.error().describe();
  EXPECT_EQ(workload->node_count, 32);
  EXPECT_EQ(workload->index_loads.at(0).get_node_count(), 31);
  EXPECT_EQ(workload->index_loads.at(0).end_time, 20s);
  EXPECT_EQ(workload->tenants.at(0).initial_key_count, 4000000);
  EXPECT_EQ(workload->starts.at(0).time, 500500us);
  EXPECT_EQ(workload->starts.at(0).reads.at(0).offset, 4294967000);
  EXPECT_EQ(workload->faults.at(0).kind, FaultKind::delay);
  EXPECT_EQ(workload->faults.at(0).delay, 40us);
  EXPECT_EQ(workload->faults.at(0).preceding_start_count, 1);
  EXPECT_TRUE(workload->warnings.empty());
}

TEST(WorkloadTest, AcceptsByteOrderMarkCrlfBlankLinesAndOtherLetterCase) {
  const auto workload = parse_text(
      "\xEF\xBB\xBF\r\n{\"type\":\"Rack\",\"nodes\":2,\"pool_bytes\":9,\"duration_ms\":5}\r\n \r\n"
      "{\"type\":\"FAULT\",\"at_ms\":7,\"node\":1,\"kind\":\"Pause\",\"note\":1}\r\n\r\n");
  ASSERT_TRUE(workload) << workload.error().describe();
  EXPECT_EQ(workload->faults.at(0).kind, FaultKind::pause);
  EXPECT_EQ(workload->duration, 7ms);
  EXPECT_THAT(workload->warnings, testing::ElementsAre(HasSubstr("line 4")));
}

TEST(WorkloadTest, NamesTheLineAndTheCauseOfEachError) {
  const std::string start = R"({"type":"start","at_ms":1,"node":0,"image":"I1","reads":)";
  const std::string load =
      R"({"type":"index_load","at_ms":0,"duration_ms":1,"tenant":"t","key_count":1,)";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"{", "invalid JSON"},
      {"[1]", "expected an object"},
      {std::string(100000, '['), "nested"},
      {R"({"type":"volume"})", "type must be"},
      {R"({"type":"rack"})", "the first record, and no other"},
      {R"({"type":"layer","id":"L1","bytes":1})", "already defined"},
      {R"({"type":"layer","id":"L3","bytes":-1})", "bytes must be an integer"},
      {R"({"type":"layer","id":"L3","bytes":1.5})", "bytes must be an integer"},
      {R"({"type":"layer","id":"L3"})", "bytes is missing"},
      {R"({"type":"image","id":"I2","tenant":"t","layers":["L9"]})", "\"L9\" is not defined"},
      {R"({"type":"start","at_ms":1,"node":32,"image":"I1","reads":[]})", "from 0 to 31, not 32"},
      {R"({"type":"start","at_ms":1,"node":0,"image":"I9","reads":[]})", "\"I9\" is not defined"},
      {start + R"([["L2",0,1]]})", "does not list layer"},
      {start + R"([["L1",0,1],["L1",5999999999,2]]})", "reads[1]: length"},
      {start + R"([["L1",0]]})", "expected [layer, offset, length]"},
      {load + R"("nodes":[3,2],"value_bytes":[1,1]})", "nodes[1]"},
      {load + R"("nodes":[0,0],"value_bytes":[1,1048577]})", "value_bytes[1]"},
      {load + R"("nodes":[0,0],"value_bytes":[1,1],"zipf":"1"})", "zipf must be a number"},
      {R"({"type":"fault","at_ms":1,"node":0,"kind":"melt"})", "kind must be"},
      {R"({"type":"fault","at_ms":1,"node":0,"kind":"delay"})", "delay_us is missing"},
  };
  for (const auto& [line, expected_message] : cases) {
    const auto workload = parse_events(line);
    ASSERT_TRUE(has_error(workload, ErrorCode::invalid_argument)) << line;
    EXPECT_THAT(workload.error().message, testing::StartsWith("line 5: "));
    EXPECT_THAT(workload.error().message, HasSubstr(expected_message));
  }
}

TEST(WorkloadTest, RejectsEmptyInputAndEventsOutOfOrder) {
  EXPECT_THAT(parse_text("\n").error().message, HasSubstr("no record of type rack"));
  EXPECT_THAT(parse_events(R"({"type":"fault","at_ms":2,"node":0,"kind":"cut"}
{"type":"fault","at_ms":1,"node":0,"kind":"heal"})")
                  .error()
                  .message,
              HasSubstr("line 6: events must be in time order"));
}

TEST(WorkloadTest, ReadExtentsAreRoundedOutAndMerged) {
  const Workload workload = *parse_events("");
  const Start start{.reads = {{0, 5 << 20, 1}, {1, 1400000, 1}, {0, 1048575, 2}, {0, 7, 9}}};
  const std::vector<Extent> extents = get_read_extents(workload, std::vector{&start, &start});
  EXPECT_THAT(extents, testing::ElementsAre(testing::FieldsAre(0, 0, 2 << 20),
                                            testing::FieldsAre(0, 5 << 20, 6 << 20),
                                            testing::FieldsAre(1, 1 << 20, 1500000)));
}

}  // namespace
}  // namespace rackpool::replay
