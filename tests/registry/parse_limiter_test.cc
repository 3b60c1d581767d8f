#include "services/registry/parse_limiter.h"

#include <gtest/gtest.h>

#include <functional>

namespace rackpool::registry {
namespace {

TEST(ParseLimiterTest, OneTenantLeavesAPermitForAnother) {
  ParseLimiter limiter;
  // With this token, a call fails instead of waiting.
  const std::stop_source stop_source;
  stop_source.request_stop();
  const auto try_parse = [&](const std::string& tenant, const std::function<void()>& parse) {
    return limiter
        .run_parser(tenant, ParseLimiter::kMaxSmallDocumentBytes + 1, stop_source.get_token(),
                    [&] {
                      parse();
                      return Status();
                    })
        .has_value();
  };
  const auto check_while_two_parse = [&] { EXPECT_FALSE(try_parse("third", [] {})); };
  const auto check_while_one_parses = [&] {
    EXPECT_FALSE(try_parse("first", [] {}));
    EXPECT_TRUE(try_parse("second", check_while_two_parse));
    EXPECT_TRUE(try_parse("third", [] {}));
  };
  EXPECT_TRUE(try_parse("first", check_while_one_parses));
  EXPECT_TRUE(try_parse("first", [] {}));
}

}  // namespace
}  // namespace rackpool::registry
