// Encodes replies in version 2 or 3 of the Redis protocol.
#pragma once

#include <algorithm>
#include <charconv>
#include <string_view>

#include "core/fabric/transport/tcp/byte_queue.h"
#include "rackpool/result.h"

namespace rackpool::gateway {

using tcp::ByteQueue;

[[nodiscard]] inline std::string_view to_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Appends to a queue.
class ReplyWriter {
 public:
  // The most that a bulk string adds to its contents.
  static constexpr std::size_t kMaxBulkOverheadBytes = 32;

  ReplyWriter(ByteQueue& output, int protocol_version)
      : output_(output), is_version_3_(protocol_version == 3) {}

  void add_ok() { add_raw("+OK\r\n"); }
  void add_status(std::string_view text) { add_line('+', text); }
  // `text` starts with the error's code, such as ERR.
  void add_error(std::string_view text) { add_line('-', text); }
  // The code tells a client whether the command may have had an effect.
  void add_error(const Error& error);
  void add_integer(std::int64_t number) { add_header(':', number); }
  void add_null() { is_version_3_ ? add_raw("_\r\n") : add_raw("$-1\r\n"); }
  void add_null_array() { is_version_3_ ? add_raw("_\r\n") : add_raw("*-1\r\n"); }
  void add_bulk(std::string_view text) {
    std::ranges::copy(to_bytes(text), extend_bulk(text.size()).begin());
  }
  // Adds a bulk string of `size` bytes, and returns them for the caller to fill.
  [[nodiscard]] MutableBytes extend_bulk(std::size_t size) {
    const MutableBytes space = output_.reserve(size + kMaxBulkOverheadBytes);
    const std::size_t header_bytes = write_header(space, '$', static_cast<std::int64_t>(size));
    std::memcpy(space.data() + header_bytes + size, "\r\n", 2);
    output_.commit(header_bytes + size + 2);
    return {space.data() + header_bytes, size};
  }
  // Each is followed by its elements.
  void begin_array(std::size_t count) { add_header('*', static_cast<std::int64_t>(count)); }
  void begin_map(std::size_t pair_count) {
    is_version_3_ ? add_header('%', static_cast<std::int64_t>(pair_count))
                  : begin_array(2 * pair_count);
  }

 private:
  static std::size_t write_header(MutableBytes space, char type, std::int64_t number) {
    char* const line = reinterpret_cast<char*>(space.data());
    line[0] = type;
    char* end = line + 2;
    if (number >= 0 && number < 10) {
      line[1] = static_cast<char>('0' + number);
    } else {
      end = std::to_chars(line + 1, line + kMaxBulkOverheadBytes - 4, number).ptr;
    }
    end[0] = '\r';
    end[1] = '\n';
    return static_cast<std::size_t>(end + 2 - line);
  }
  void add_header(char type, std::int64_t number) {
    output_.commit(write_header(output_.reserve(kMaxBulkOverheadBytes), type, number));
  }
  void add_raw(std::string_view text) {
    std::memcpy(output_.extend(text.size()).data(), text.data(), text.size());
  }
  // Replaces line breaks, so that a client's bytes in `text` cannot forge a reply.
  void add_line(char type, std::string_view text);

  ByteQueue& output_;
  bool is_version_3_;
};

}  // namespace rackpool::gateway
