#include "load_node.h"

#include <sys/prctl.h>

#include <csignal>
#include <iostream>
#include <thread>

#include "qualification/load/zipf.h"
#include "rackpool/node.h"
#include "rackpool/page_cache.h"
#include "support/get_or_throw.h"

namespace rackpool::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBatchSize = 32;

Key make_key(const std::uint64_t& rank) {
  return {"tenant", {reinterpret_cast<const char*>(&rank), sizeof rank}};
}

// Every word depends on the key and on the write, so a torn or foreign value is detected.
std::uint64_t get_value_word(std::uint64_t rank, std::uint64_t write_id, std::size_t index) {
  return (write_id + index) ^ (index % 2 * (rank + 1) * rackpool::kGoldenRatio);
}

class LoadNode {
 public:
  LoadNode(Node& node, const KeySet& keys, NodeChannel& channel)
      : node_(node),
        keys_(keys),
        channel_(channel),
        session_(get_or_throw(node.open_session())),
        sampler_(std::max<std::uint64_t>(keys.key_count, 1), keys.zipf),
        random_(static_cast<std::uint64_t>(session_.get_incarnation())),
        words_(kBatchSize * keys.value_bytes / sizeof(std::uint64_t)) {}

  void run_task(NodeTask task) {
    if (task == NodeTask::run_load) return run_load();
    for (std::uint64_t index = channel_.begin; index < channel_.end;) {
      if (task == NodeTask::insert_keys) {
        index += put_value(index) ? 1 : 0;
        if (channel_.refused_count != 0) throw std::runtime_error("the keys exceed the pool");
      } else if (task == NodeTask::insert_pages) {
        static const std::vector<std::byte> kPage(kPageBytes);
        check_result(page_cache::insert_page(session_, make_key(index), kPage));
        ++index;
      } else {
        std::uint64_t rank = index;
        if (look_up_batch([&] { return std::min(rank++, channel_.end - 1); })) index = rank;
      }
    }
    channel_.task = NodeTask::none;
  }

 private:
  void run_load() {
    const Clock::time_point start_time = Clock::now();
    double put_count = 0;
    double lookup_count = 0;
    while (channel_.task == NodeTask::run_load) {
      const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
      const bool is_put_due = put_count < seconds * channel_.puts_per_s;
      const bool is_lookup_due = lookup_count < seconds * channel_.lookups_per_s;
      for (std::size_t count = 0; is_put_due && count < kBatchSize; ++count, ++put_count) {
        if (!put_value(sample_rank())) break;
      }
      if (is_lookup_due && look_up_batch([this] { return sample_rank(); })) {
        lookup_count += kBatchSize;
        channel_.lookup_count += kBatchSize;
      }
      if (!is_put_due && !is_lookup_due) std::this_thread::sleep_for(1ms);
      channel_.moved_bytes.store(node_.get_counters().evacuated_bytes, std::memory_order_relaxed);
    }
  }

  std::uint64_t sample_rank() {
    return keys_.zipf == 0 ? (random_.draw_bits() >> 32) * keys_.key_count >> 32
                           : sampler_.sample_rank(random_);
  }

  std::span<std::uint64_t> get_buffer(std::size_t index) {
    const std::size_t word_count = words_.size() / kBatchSize;
    return std::span(words_).subspan(index * word_count, word_count);
  }

  bool put_value(std::uint64_t rank) {
    const std::span value = get_buffer(0);
    const std::uint64_t write_id = random_.draw_bits();
    for (std::size_t index = 0; index < value.size(); ++index) {
      value[index] = get_value_word(rank, write_id, index);
    }
    if (!check_result(session_.put(make_key(rank), std::as_bytes(value)))) return false;
    channel_.put_count.store(channel_.put_count + 1, std::memory_order_relaxed);
    return true;
  }

  template <typename GetRank>
  bool look_up_batch(GetRank get_rank) {
    std::array<std::uint64_t, kBatchSize> ranks{};
    for (std::size_t index = 0; index < kBatchSize; ++index) {
      ranks[index] = get_rank();
      lookups_[index].key = make_key(ranks[index]);
      lookups_[index].output = std::as_writable_bytes(get_buffer(index));
    }
    if (!check_result(session_.get_batch(lookups_))) return false;
    for (std::size_t index = 0; index < kBatchSize; ++index) {
      check_result(lookups_[index].result);
      const std::span value = get_buffer(index);
      std::uint64_t difference = 0;
      for (std::size_t word = 0; word < value.size(); ++word) {
        difference |= value[word] ^ get_value_word(ranks[index], value[0], word);
      }
      if (difference != 0) throw std::runtime_error("a lookup returned wrong bytes");
    }
    return true;
  }

  // Returns false after a refusal or a fence, and throws after any other error.
  template <typename T>
  bool check_result(const Result<T>& result) {
    if (result) [[likely]] {
      return true;
    }
    if (has_error(result, ErrorCode::full)) {
      ++channel_.refused_count;
    } else if (has_error(result, ErrorCode::fenced) ||
               has_error(result, ErrorCode::outcome_unknown)) {
      session_ = get_or_throw(node_.open_session(60s));
    } else {
      get_or_throw(result);
    }
    return false;
  }

  Node& node_;
  const KeySet keys_;
  NodeChannel& channel_;
  Session session_;
  const rackpool::ZipfSampler sampler_;
  rackpool::Random random_;
  std::vector<std::uint64_t> words_;
  std::array<Lookup, kBatchSize> lookups_;
};

[[noreturn]] void exit_with_error(NodeId node_id, std::string_view message) {
  std::cerr << concatenate("node ", static_cast<std::uint32_t>(node_id), ": ", message, "\n");
  ::_exit(1);
}

void handle_event(NodeChannel& channel, const NodeEvent& event) {
  if (event.kind == NodeEvent::Kind::fenced) ++channel.fence_count;
  if (event.kind == NodeEvent::Kind::fenced_peer && channel.fails_in_recovery) ::raise(SIGKILL);
  // Version 0.1.0 has no name for the kind that follows it, `damage_detected`.
  if (event.kind >= NodeEvent::Kind::pool_replaced) exit_with_error(event.node_id, event.reason);
}

}  // namespace

void run_load_node(const PoolLocation& location, NodeId node_id, const KeySet& keys,
                   NodeChannel& channel) try {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  Node node =
      get_or_throw(Node::join({.location = location,
                               .node_id = node_id,
                               .on_event = std::bind_front(handle_event, std::ref(channel))}));
  LoadNode load(node, keys, channel);
  channel.has_joined = true;
  for (;; std::this_thread::sleep_for(20ms)) {
    if (const NodeTask task = channel.task; task != NodeTask::none) load.run_task(task);
  }
} catch (const std::exception& error) {
  exit_with_error(node_id, error.what());
}

}  // namespace rackpool::bench
