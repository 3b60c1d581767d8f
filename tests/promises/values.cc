#include "promises/values.h"

#include <deque>

#include "core/base/errors.h"

namespace rackpool::promises {
namespace {

std::uint64_t verify_bytes(std::uint32_t key, Bytes bytes) {
  torture::ValueHeader header;
  if (torture::verify_value(key, bytes.size(), bytes, header) != torture::Outcome::ok) {
    throw std::runtime_error(concatenate("key ", key, " returned wrong bytes"));
  }
  return header.id;
}

}  // namespace

Result<Version> put_value(Session& session, std::uint32_t key, std::uint64_t id, std::size_t size) {
  std::vector<std::byte> value(size);
  const auto value_bytes = static_cast<std::uint32_t>(size);
  torture::fill_value({id, Incarnation::none, key, value_bytes, value_bytes}, value);
  return session.put(torture::KeyName(key).get_key(), value);
}

Result<std::uint64_t> get_value_id(Session& session, std::uint32_t key) {
  RACKPOOL_ASSIGN(value, session.get_string(torture::KeyName(key).get_key()));
  return verify_bytes(key, to_bytes(value));
}

std::vector<Result<std::uint64_t>> get_value_ids(Session& session,
                                                 std::span<const std::uint32_t> keys) {
  std::deque<torture::KeyName> names;
  // One byte more, so that a longer value fails the verification.
  std::deque<std::array<std::byte, kDefaultValueBytes + 1>> buffers;
  std::vector<Lookup> lookups;
  lookups.reserve(keys.size());
  for (const std::uint32_t key : keys) {
    lookups.push_back({names.emplace_back(key).get_key(), buffers.emplace_back()});
  }
  if (const Status status = session.get_batch(lookups); !status) {
    throw std::runtime_error(status.error().describe());
  }
  std::vector<Result<std::uint64_t>> ids;
  ids.reserve(keys.size());
  for (const Lookup& lookup : lookups) {
    ids.push_back(lookup.result.map([&](const ValueInfo& info) {
      return verify_bytes(keys[ids.size()],
                          lookup.output.first(std::min(info.size, lookup.output.size())));
    }));
  }
  return ids;
}

Status erase_value(Session& session, std::uint32_t key) {
  return session.erase(torture::KeyName(key).get_key());
}

Result<std::uint64_t> load_value_id(const ObjectView& view, std::uint32_t key) {
  std::vector<std::byte> value(view.get_size(), std::byte{1});
  const Status status = view.load(0, value);
  if (status) return verify_bytes(key, value);
  EXPECT_TRUE(torture::is_filled_with(value, std::byte{0}));
  return tl::unexpected(status.error());
}

std::uint32_t fill_pool(Session& session, std::uint32_t first_key, std::size_t size,
                        std::uint32_t stride) {
  for (std::uint32_t count = 0;; ++count) {
    const std::uint32_t key = first_key + (count * stride);
    Result<Version> version = put_value(session, key, key + 1, size);
    if (has_error(version, ErrorCode::full)) return count;
    get_or_throw(std::move(version));
  }
}

void churn_value(Session& session, std::uint32_t key, std::size_t size, std::uint64_t total_bytes) {
  for (std::uint64_t count = 0; count * size < total_bytes; ++count) {
    Result<Version> version = put_value(session, key, 1'000'000 + count, size);
    if (has_error(version, ErrorCode::full)) return;
    get_or_throw(std::move(version));
  }
}

}  // namespace rackpool::promises
