// The requests that one thread of a node sends to the shards in parallel.
#pragma once

#include <deque>

#include "core/base/thread_arena.h"
#include "core/fabric/shard/channel.h"
#include "core/fabric/shard/wire.h"

namespace rackpool::shard {

// A request to one shard, over all its attempts. For local variables only.
struct ShardRequest {
  ShardRequest(RequestType type, ShardId shard) : header{.type = type, .shard = shard} {
    words.reserve(32);
  }

  template <WireValue Entry>
  void add_entry(const Entry& entry) {
    for (const std::uint64_t word :
         std::bit_cast<std::array<std::uint64_t, sizeof entry / kWordBytes>>(entry)) {
      words.push_back(word);
    }
    ++header.entry_count;
  }
  [[nodiscard]] bool is_read() const {
    return header.type == RequestType::load_words || header.type == RequestType::read_lines;
  }
  // Whether a second execution could have an effect.
  [[nodiscard]] bool needs_slot() const {
    return header.type == RequestType::execute || header.type == RequestType::write_lines;
  }

  RequestHeader header;
  // Space for the header, and the entries.
  ArenaVector<std::uint64_t> words{sizeof(RequestHeader) / kWordBytes};
  ArenaVector<Bytes> payload;
  ArenaVector<MutableBytes> outputs;
  std::size_t line_bytes = 0;

  // The latest attempt, whose term is in `header`. Only a read at a tail has a term check.
  Call call;
  Call term_check;
  RequestHeader term_check_header;
  bool is_complete = false;
};

// For local variables only.
class RequestBatch {
 public:
  // The size of a window. It keeps 8 MiB of lines in flight.
  static constexpr std::size_t kMaxLineBytes = 32 * kMaxDataBytes;

  explicit RequestBatch(std::size_t shard_count) : latest_requests_(shard_count) {}

  ShardRequest& add_request(RequestType type, ShardId shard) {
    return *(latest_requests_[to_integer(shard)] = &requests_.emplace_back(type, shard));
  }
  // Returns null if the batch has no request to `shard`.
  [[nodiscard]] ShardRequest* find_latest_request(ShardId shard) {
    return latest_requests_[to_integer(shard)];
  }
  [[nodiscard]] std::pmr::deque<ShardRequest>& get_requests() { return requests_; }

 private:
  ArenaVector<ShardRequest*> latest_requests_;
  std::pmr::deque<ShardRequest> requests_{get_thread_arena()};
};

}  // namespace rackpool::shard
