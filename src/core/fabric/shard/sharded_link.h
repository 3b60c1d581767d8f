// One incarnation's link to a pool of several devices. It divides each call among the shards.
//
// A link that needs a shard which was lost during its life detaches. A link that is created after
// the loss reads that shard as zeros, like any lost memory, and may change only the root. So
// nothing that it concludes from those zeros can harm the other shards.
#pragma once

#include "core/fabric/link.h"
#include "core/fabric/shard/shard_client.h"

namespace rackpool::shard {

class ShardedLink : public Link {
 public:
  // Creates an inspection link, whose calls fail after `timeout`.
  ShardedLink(Runtime& runtime, std::shared_ptr<MapCache> maps, std::unique_ptr<Channel> channel,
              Duration timeout);
  ~ShardedLink() override { client_.close(); }

  // See Fabric for these two. `attach` precedes every other call.
  [[nodiscard]] Status attach(const AttachOptions& options, std::uint64_t first_record_word);
  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount);

  [[nodiscard]] Incarnation get_incarnation() const override { return incarnation_; }
  void execute(std::span<WordOperation> operations) override {
    execute_operations(operations, /*is_ordered=*/true);
  }
  void execute_by_shard(std::span<WordOperation> operations) override {
    execute_operations(operations, /*is_ordered=*/false);
  }
  void wait_for_shards() override;
  [[nodiscard]] Duration get_failover_wait() const override { return client_.get_failover_wait(); }
  void read_lines(std::span<const LineRead> reads) override;
  void read_lines_and_words(std::span<const LineRead> reads,
                            std::span<WordOperation> loads) override;
  void write_lines(std::span<const LineWrite> writes) override;
  void revoke(std::span<const Incarnation> incarnations) override;
  void detach() override { client_.close(); }

  [[nodiscard]] bool has_shards() const override { return true; }
  [[nodiscard]] std::shared_ptr<const ShardMap> get_shard_map() const override {
    return client_.get_maps().get_map();
  }
  [[nodiscard]] const Error* get_shard_loss() const override { return loss_.load(); }
  [[nodiscard]] bool has_network_latency() const override { return true; }
  [[nodiscard]] const std::atomic<bool>* get_loss_flag() const override {
    return &client_.get_closed_flag();
  }
  void wait_for_admission(Duration timeout) override {
    client_.get_channel().wait_for_admission(timeout);
  }
  void reserve_lease_channel() override { client_.get_channel().reserve_lease_channel(); }
  [[nodiscard]] Duration get_renewal_cost() const override {
    return client_.get_channel().get_renewal_cost();
  }
  void register_thread() override { client_.get_channel().register_thread(); }

 private:
  // Sends as the incarnation. Returns false, with the link detached, unless all succeeded.
  bool send_batch(RequestBatch& batch, Lane lane = Lane::words);
  // Takes the set of lost shards from the latest map.
  void load_lost_shards();
  void record_loss(const ShardMap& map);
  // Completes the reads of `lost_shards_`. Returns false if the link must detach instead.
  [[nodiscard]] bool prepare_read_only_batch(RequestBatch& batch);
  // With `is_ordered`, each run of operations on one shard completes before the next is sent.
  // Without, only the root's runs do.
  void execute_operations(std::span<WordOperation> operations, bool is_ordered);
  // The first batch also has `loads`, at most kMaxEntryCount, in one request for each shard.
  template <typename Transfer>
  void transfer_lines(std::span<const Transfer> transfers, std::span<WordOperation> loads = {});
  // `victims` are `revoking` in the root.
  [[nodiscard]] Status finish_revocations(std::span<const Incarnation> victims);

  Runtime& runtime_;
  ShardClient client_;
  // For the geometry and the ranges.
  const ShardMap& map_;
  Incarnation incarnation_ = Incarnation::none;
  ClientTimeouts timeouts_;

  // Those that were lost when the link was created or attached.
  std::vector<ShardId> lost_shards_;
  // Null, or points to `loss_error_`.
  std::atomic<const Error*> loss_{nullptr};
  std::mutex loss_mutex_;
  Error loss_error_{};
};

}  // namespace rackpool::shard
