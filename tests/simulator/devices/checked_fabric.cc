// The production fabric of a ShardedPool, with a check of every word that its links return.
#include "core/fabric/shard/sharded_fabric.h"
#include "simulator/devices/sharded_pool.h"
#include "simulator/engine/simulated_runtime.h"

namespace rackpool::simulation {

class ShardedPool::CheckedLink final : public Link {
 public:
  CheckedLink(ShardedPool& pool, std::shared_ptr<void> runtime, std::unique_ptr<Link> link)
      : pool_(pool), runtime_(std::move(runtime)), link_(std::move(link)) {}
  ~CheckedLink() override {
    std::erase_if(pool_.links_, [this](const auto& entry) { return entry.second == this; });
  }

  void execute(std::span<WordOperation> operations) override {
    const std::size_t position = pool_.checker_.get_position();
    link_->execute(operations);
    check_results(operations, position, /*is_ordered=*/true);
  }
  void execute_by_shard(std::span<WordOperation> operations) override {
    const std::size_t position = pool_.checker_.get_position();
    link_->execute_by_shard(operations);
    check_results(operations, position, /*is_ordered=*/false);
  }
  void read_lines(std::span<const LineRead> reads) override {
    const std::size_t position = pool_.checker_.get_position();
    std::vector<LineRead> word_reads;
    std::ranges::copy_if(reads, std::back_inserter(word_reads), [this](const LineRead& read) {
      return pool_.pool_.holds_words(read.offset);
    });
    link_->read_lines(reads);
    for (const LineRead& read : word_reads) {
      if (get_loss_flag()->load()) continue;
      shard::WireReader words(read.bytes);
      for (std::size_t done = 0; done < read.bytes.size(); done += kWordBytes)
        check_word(read.offset + done, words.read_value<std::uint64_t>(), position);
    }
  }
  void read_lines_and_words(std::span<const LineRead> reads,
                            std::span<WordOperation> loads) override {
    const std::size_t position = pool_.checker_.get_position();
    link_->read_lines_and_words(reads, loads);
    check_results(loads, position, /*is_ordered=*/false);
  }

  [[nodiscard]] Incarnation get_incarnation() const override { return link_->get_incarnation(); }
  void wait_for_shards() override { link_->wait_for_shards(); }
  [[nodiscard]] Duration get_failover_wait() const override { return link_->get_failover_wait(); }
  void write_lines(std::span<const LineWrite> writes) override { link_->write_lines(writes); }
  void revoke(std::span<const Incarnation> incarnations) override { link_->revoke(incarnations); }
  void detach() override { link_->detach(); }
  [[nodiscard]] const Error* get_shard_loss() const override { return link_->get_shard_loss(); }
  [[nodiscard]] std::uint64_t get_round_trip_bytes() const override {
    return link_->get_round_trip_bytes();
  }
  [[nodiscard]] bool has_shards() const override { return true; }
  [[nodiscard]] std::shared_ptr<const ShardMap> get_shard_map() const override {
    return link_->get_shard_map();
  }
  [[nodiscard]] bool has_network_latency() const override { return true; }
  [[nodiscard]] const std::atomic<bool>* get_loss_flag() const override {
    return link_->get_loss_flag();
  }

 private:
  std::size_t check_word(PoolOffset offset, std::uint64_t word, std::size_t position) {
    if (pool_.map_.get_chain(pool_.map_.find_extent(offset).shard).is_lost) return position;
    return pool_.checker_.check_load(get_incarnation(), offset, word, position);
  }

  void check_results(std::span<const WordOperation> operations, std::size_t position,
                     bool is_ordered) {
    for (const WordOperation& operation : operations) {
      // The result of a skipped operation is not its word.
      if (operation.result == kAllOnes ||
          operation.kind == WordOperation::Kind::chained_compare_exchange) {
        continue;
      }
      const std::size_t next = check_word(operation.offset, operation.result, position);
      if (is_ordered) position = next;
    }
  }

  ShardedPool& pool_;
  // It must outlive `link_`.
  std::shared_ptr<void> runtime_;
  std::unique_ptr<Link> link_;
};

class ShardedPool::CheckedFabric final : public EmulatedFabric {
 public:
  // A stalled attach or inspection waits for the end of its fault.
  explicit CheckedFabric(ShardedPool& pool)
      : pool_(pool),
        runtime_(std::make_shared<SimulatedRuntime>(pool.scheduler_,
                                                    *pool.scheduler_.get_current_task().process,
                                                    pool.random_.draw_bits())) {
    while (true) {
      fabric_ = shard::open_sharded_fabric(
          *runtime_, [this](std::uint64_t) { return create_channel(); }, pool.map_.device_count,
          std::chrono::hours(1), [&](const ShardMap&) { return pool.create_mapper(); });
      if (!has_error(fabric_, ErrorCode::unavailable)) return;
      pool.scheduler_.sleep_for(std::chrono::milliseconds(10));
    }
  }

  [[nodiscard]] const Geometry& get_geometry() const override { return pool_.map_.geometry; }

  Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    RACKPOOL_ASSIGN(first_record_word, options.make_first_record_word());
    if (pool_.cut_nodes_.contains(options.node_id))
      return make_error(ErrorCode::unavailable, "the link is cut");
    AttachOptions prepared = options;
    prepared.make_first_record_word = [word = first_record_word] { return word; };
    const auto incarnation = std::make_shared<Incarnation>();
    next_attach_ = {options.node_id, incarnation};
    RACKPOOL_ASSIGN(link, (*fabric_)->attach(prepared));
    *incarnation = link->get_incarnation();
    pool_.checker_.report_attachment(*incarnation);
    if (link->get_loss_flag()->load()) pool_.checker_.report_detachment(*incarnation);
    auto checked_link = std::make_unique<CheckedLink>(pool_, runtime_, std::move(link));
    pool_.links_[options.node_id] = checked_link.get();
    return checked_link;
  }

  Result<std::unique_ptr<Link>> open_inspection_link() override {
    if (!fabric_) return tl::unexpected(fabric_.error());
    RACKPOOL_ASSIGN(link, (*fabric_)->open_inspection_link());
    return std::make_unique<CheckedLink>(pool_, runtime_, std::move(link));
  }

  Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override {
    return (*fabric_)->inject_fault(node_id, fault, amount);
  }

 private:
  struct Attach {
    NodeId node_id;
    // Set when the attach has succeeded.
    std::shared_ptr<Incarnation> incarnation;
  };

  std::unique_ptr<shard::Channel> create_channel() {
    const std::optional<Attach> attach = std::exchange(next_attach_, std::nullopt);
    if (!attach) return pool_.network_.create_channel(std::nullopt, {});
    return pool_.network_.create_channel(attach->node_id, [&pool = pool_, attach] {
      if (*attach->incarnation != Incarnation::none)
        pool.checker_.report_detachment(*attach->incarnation);
    });
  }

  ShardedPool& pool_;
  std::shared_ptr<SimulatedRuntime> runtime_;
  // For the next channel, which the fabric creates before it takes a step.
  std::optional<Attach> next_attach_;
  // `open_inspection_link` reports an error, because every join begins with it.
  Result<std::shared_ptr<Fabric>> fabric_;
};

std::shared_ptr<Fabric> ShardedPool::open_fabric() {
  return std::make_shared<CheckedFabric>(*this);
}

// These faults are the network's. Those of Fabric::inject_fault are the devices'.
void ShardedPool::inject_fault(NodeId node_id, LinkFault fault, Duration amount) {
  DeviceNetwork::NodeConditions& conditions = network_.get_conditions(node_id);
  conditions = {.is_stalled = fault == LinkFault::stall || fault == LinkFault::cut,
                .delay = fault == LinkFault::delay ? amount : Duration{}};
  cut_nodes_.erase(node_id);
  if (fault == LinkFault::cut) {
    cut_nodes_.insert(node_id);
    if (links_.contains(node_id)) links_[node_id]->detach();
  }
  network_.release_messages();
}

}  // namespace rackpool::simulation
