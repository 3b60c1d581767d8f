// test_gateway_differential.py compares the grammar and its errors with Redis.
#include "services/gateway/request_parser.h"

#include <gmock/gmock.h>

#include "services/gateway/glob.h"

namespace rackpool::gateway {
namespace {

using State = RequestParser::State;
using testing::ElementsAre;

TEST(RequestParserTest, EveryPrefixOfARequestIsIncomplete) {
  const std::string value(1234, '\n');
  RequestParser parser;
  for (const std::string& request :
       {"*3\r\n$3\r\nSET\r\n$0\r\n\r\n$1234\r\n" + value + "\r\n", std::string("SET '' x\r\n")}) {
    for (std::size_t size = 0; size < request.size(); ++size) {
      EXPECT_EQ(parser.parse_request(request.substr(0, size), kTenantLimits), State::incomplete);
      EXPECT_EQ(parser.get_consumed_bytes(), 0U);
    }
    const std::string input = request + "*1\r\n";
    ASSERT_EQ(parser.parse_request(input, kTenantLimits), State::complete);
    EXPECT_EQ(parser.get_consumed_bytes(), request.size());
    EXPECT_THAT(parser.get_arguments(), ElementsAre("SET", "", parser.is_inline() ? "x" : value));
  }
}

TEST(RequestParserTest, UnterminatedHeadersAndLinesAreMalformedWithinABound) {
  RequestParser parser;
  for (const std::string& input :
       {"*" + std::string(30, '1'), "*1\r\n$" + std::string(30, '1'), std::string("*1x"),
        std::string("*1\r\n$1\r\nab\r\n"), std::string(64 << 10, 'a')})
    EXPECT_EQ(parser.parse_request(input, kTenantLimits), State::malformed) << input.substr(0, 40);
}

TEST(RequestParserTest, RemainderOfAnOversizedRequestIsDiscardedByteByByte) {
  const std::string request = "*3\r\n$1\r\na\r\n$10\r\n*1\r\n$1\r\nab\r\n$2\r\ncd\r\n";
  for (const RequestLimits& limits :
       {RequestLimits{2, 99, 99}, RequestLimits{3, 9, 99}, RequestLimits{3, 99, 30}}) {
    RequestParser parser;
    ASSERT_EQ(parser.parse_request(request, limits), State::oversized);
    RequestRemainder remainder = parser.get_remainder();
    std::size_t position = parser.get_consumed_bytes();
    for (std::size_t end = position; end <= request.size(); ++end) {
      EXPECT_EQ(parser.discard_remainder(request.substr(position, end - position), remainder),
                end == request.size() ? State::complete : State::incomplete);
      position += parser.get_consumed_bytes();
    }
    EXPECT_EQ(position, request.size());
  }
}

// A recursive matcher would not finish.
TEST(GlobTest, ManyStarsTakePolynomialTime) {
  std::string pattern;
  while (pattern.size() < 1000) pattern += "a*";
  EXPECT_FALSE(matches_glob(pattern + "b", std::string(1024, 'a')));
  EXPECT_TRUE(matches_glob(pattern + "b", std::string(1024, 'a') + "b"));
}

}  // namespace
}  // namespace rackpool::gateway
