// SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]

#include <fmt/format.h>

#include "core/base/units.h"
#include "services/gateway/command.h"
#include "services/gateway/glob.h"

namespace rackpool::gateway {
namespace {

// A larger COUNT has the same effect. The last step of a scan may add 1,024 keys.
constexpr std::int64_t kMaxCount = 1024;
constexpr std::size_t kMaxPatternBytes = 2 * kMaxKeyBytes;

}  // namespace

void execute_scan(Call& call) {
  const Result<std::uint64_t> cursor = parse_integer<std::uint64_t>(call.arguments[1]);
  if (!cursor) return call.reply.add_error("ERR invalid cursor");
  std::string_view pattern = "*";
  std::int64_t count = 10;
  bool selects_strings = true;
  for (Arguments rest = call.arguments.subspan(2); !rest.empty(); rest = rest.subspan(2)) {
    if (rest.size() < 2) return call.reply.add_error(kSyntaxError);
    if (is_keyword(rest[0], "match")) {
      pattern = rest[1];
    } else if (is_keyword(rest[0], "type")) {
      selects_strings = is_keyword(rest[1], "string");
    } else if (is_keyword(rest[0], "count")) {
      const std::optional<std::int64_t> number = parse_decimal(rest[1]);
      if (!number || *number < 1)
        return call.reply.add_error(number ? kSyntaxError : kIntegerError);
      count = std::min(*number, kMaxCount);
    } else {
      return call.reply.add_error(kSyntaxError);
    }
  }
  if (pattern.size() > kMaxPatternBytes)
    return call.reply.add_error(fmt::format("ERR the pattern exceeds {} bytes", kMaxPatternBytes));

  ByteQueue keys;
  std::size_t key_count = 0;
  const auto add_key = [&](const ScanEntry& entry) {
    if (selects_strings && matches_glob(pattern, entry.key.name)) {
      ReplyWriter(keys, 2).add_bulk(entry.key.name);
      ++key_count;
    }
    return --count > 0;
  };
  const ScanOptions options{
      .tenant = call.store.get_tenant().name,
      .prefix = pattern.substr(0, std::min(pattern.find_first_of("*?[\\"), kMaxKeyBytes))};
  const Result<std::uint64_t> next_cursor = call.store.get_session().and_then(
      [&](Session* session) { return session->resume_scan(options, *cursor, add_key); });
  if (!next_cursor) return call.fail_with_error(next_cursor.error());
  call.reply.begin_array(2);
  call.reply.add_bulk(fmt::to_string(*next_cursor));
  call.reply.begin_array(key_count);
  call.client.output.append(keys.get_bytes());
}

}  // namespace rackpool::gateway
