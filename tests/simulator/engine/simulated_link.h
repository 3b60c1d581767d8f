// One incarnation's link to a SimulatedPool. Other tasks run before and after each round trip,
// between the operations of a batch, and between the words of an uncached line.
#pragma once

#include "core/fabric/transport/tcp/pacer.h"
#include "simulator/engine/simulated_pool.h"
#include "simulator/engine/simulated_runtime.h"

namespace rackpool::simulation {

class SimulatedLink final : public Link {
 public:
  SimulatedLink(SimulatedPool& pool, Incarnation incarnation, Duration timeout);
  ~SimulatedLink() override;

  [[nodiscard]] Incarnation get_incarnation() const override { return incarnation_; }
  void execute(std::span<WordOperation> operations) override;
  void read_lines(std::span<const LineRead> reads) override;
  void write_lines(std::span<const LineWrite> writes) override;
  [[nodiscard]] std::size_t get_max_commit_bytes() const override { return 1024; }
  void revoke(std::span<const Incarnation> incarnations) override;
  void detach() override;
  [[nodiscard]] const std::atomic<bool>* get_loss_flag() const override {
    return pool_.options_.is_remote ? &has_lost_round_trip_ : nullptr;
  }
  [[nodiscard]] bool has_network_latency() const override { return pool_.options_.is_remote; }
  void wait_for_admission(Duration timeout) override {
    pacer_.record_delay(pool_.options_.queueing_delay);
    pacer_.wait_for_admission(timeout);
  }
  [[nodiscard]] Duration get_renewal_cost() const override {
    return pool_.options_.is_remote ? pacer_.get_renewal_cost() : Link::get_renewal_cost();
  }
  void set_dirty_line_source(const std::function<std::vector<LineWrite>()>& source) override {
    list_dirty_lines_ = source;
  }

  [[nodiscard]] bool is_attached() const {
    return !is_latched_ && pool_.device_.is_attached(incarnation_);
  }
  [[nodiscard]] bool can_load() const {
    return pool_.options_.is_native ? !is_latched_ : is_attached();
  }
  [[nodiscard]] std::vector<LineWrite> list_dirty_lines() const {
    return list_dirty_lines_ ? list_dirty_lines_() : std::vector<LineWrite>{};
  }
  [[nodiscard]] const Process& get_process() const { return process_; }
  void write_back_random_lines();

 private:
  // Waits for the link. Returns whether it was attached when the round trip was issued.
  bool begin_round_trip(std::uint32_t site);
  void finish_round_trip(std::uint32_t site);
  void take_step(std::uint32_t site) { pool_.scheduler_.take_step(site); }
  [[nodiscard]] std::uint32_t get_site(std::uint32_t operation_kind, PoolOffset offset) const;
  void read_uncached_lines(const LineRead& read, std::uint32_t site);
  void read_words(PoolOffset offset, std::byte* line, std::uint64_t word_mask);

  SimulatedPool& pool_;
  const Process& process_;
  Incarnation incarnation_;
  Duration timeout_;
  SimulatedRuntime pacer_runtime_{pool_.scheduler_, *pool_.scheduler_.get_current_task().process,
                                  to_integer(incarnation_)};
  Pacer pacer_{pacer_runtime_, pool_.get_geometry().port_count};
  bool is_latched_ = false;
  std::atomic<bool> has_lost_round_trip_{false};
  std::function<std::vector<LineWrite>()> list_dirty_lines_;
};

}  // namespace rackpool::simulation
