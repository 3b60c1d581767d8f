// Encoding and decoding of structures that are sent as they are.
#pragma once

#include <algorithm>
#include <cstring>
#include <type_traits>

#include "rackpool/types.h"

namespace rackpool::shard {

// A structure without padding, so that sending it discloses no other memory.
template <typename T>
concept WireValue = std::has_unique_object_representations_v<T>;

template <WireValue T>
[[nodiscard]] Bytes get_value_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <typename Buffer>
void append_bytes(Buffer& buffer, Bytes bytes) {
  // GCC 12 reports a false overflow for `insert`.
  buffer.resize(buffer.size() + bytes.size());
  std::ranges::copy(bytes, buffer.end() - bytes.size());
}

template <typename Buffer, WireValue T>
void append_value(Buffer& buffer, const T& value) {
  append_bytes(buffer, get_value_bytes(value));
}

// Reads untrusted bytes. Past their end, it returns default values and empty spans.
class WireReader {
 public:
  explicit WireReader(Bytes bytes) : rest_(bytes) {}

  [[nodiscard]] Bytes read_bytes(std::size_t size) {
    if (size > rest_.size()) {
      is_truncated_ = true;
      return rest_ = {};
    }
    const Bytes bytes = rest_.first(size);
    rest_ = rest_.subspan(size);
    return bytes;
  }
  template <WireValue T>
  [[nodiscard]] T read_value() {
    T value{};
    if (const Bytes bytes = read_bytes(sizeof value); !bytes.empty())
      std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
    return value;
  }
  [[nodiscard]] Bytes get_rest() const { return rest_; }
  [[nodiscard]] bool is_truncated() const { return is_truncated_; }
  // Whether exactly all bytes were read.
  [[nodiscard]] bool is_complete() const { return rest_.empty() && !is_truncated_; }

 private:
  Bytes rest_;
  bool is_truncated_ = false;
};

}  // namespace rackpool::shard
