// Delivers a link's requests to the current members of their shards, and repeats them until they
// succeed. The layers above thus see a failover as a delay.
#pragma once

#include "core/fabric/shard/map_cache.h"
#include "core/fabric/shard/request_batch.h"

namespace rackpool::shard {

struct ClientTimeouts {
  // For a stalled link, and for a time in which no device answers at all.
  Duration silence = Duration::max();
  // For one batch, even while some devices answer.
  Duration total = Duration::max();
};

// Thread-safe.
class ShardClient {
 public:
  ShardClient(Runtime& runtime, std::shared_ptr<MapCache> maps, std::unique_ptr<Channel> channel);

  [[nodiscard]] Channel& get_channel() const { return *channel_; }
  [[nodiscard]] MapCache& get_maps() const { return *maps_; }
  [[nodiscard]] const std::atomic<bool>& get_closed_flag() const { return is_closed_; }

  // As in AttachOptions. It precedes the first `send_batch`.
  void set_node_count(std::uint64_t node_count);
  // Follows an attach. From then on, a map with a later restore fences every batch with an issuer,
  // because the root detaches its ports only if it has a head at the time of that restore.
  void record_restore_count() { max_restore_count_.store(maps_->get_map()->restore_count); }
  // See Port.
  [[nodiscard]] Duration get_failover_wait() const { return Duration(failover_wait_.load()); }
  // Returns when every request of `batch` has succeeded. After an error, any of them may have taken
  // effect, or may still do so. It is `fenced` if `issuer` is detached or the client is closed.
  [[nodiscard]] Status send_batch(RequestBatch& batch, Incarnation issuer, Lane lane,
                                  const ClientTimeouts& timeouts);
  // Ends all current and later calls of `send_batch`.
  void close();

 private:
  class Exchange;

  void acquire_slots(RequestBatch& batch);
  void release_slots(RequestBatch& batch);
  // Returns the device that the caller should ask for its map now, if any.
  [[nodiscard]] std::optional<DeviceId> claim_poll(const ShardMap& map);
  // Called for each answered poll.
  void count_failover_wait();
  // Periodically sends a request to each device that may have been excluded, and waits for none.
  // Only a request of an attached node readmits a device that no node has reached.
  void probe_devices(Incarnation issuer);

  Runtime& runtime_;
  const std::shared_ptr<MapCache> maps_;
  const std::unique_ptr<Channel> channel_;
  std::atomic<bool> is_closed_{false};
  // Notified by `close`.
  EventCount close_event_{runtime_};

  int delay_factor_ = 1;
  std::atomic<TimePoint> next_poll_time_;
  std::atomic<TimePoint> next_probe_time_;
  std::atomic<std::uint32_t> poll_count_;
  std::atomic<std::uint64_t> answered_poll_count_{0};
  std::atomic<TimePoint> answered_poll_time_;
  std::atomic<Duration::rep> failover_wait_{0};
  std::atomic<std::uint64_t> max_restore_count_{kAllOnes};

  Mutex slot_mutex_;
  std::vector<std::uint16_t> free_slots_;
  std::uint32_t slot_count_ = 0;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace rackpool::shard
