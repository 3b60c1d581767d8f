// The port of the simulated fabric: a private, incoherent software cache in front of a link.
#pragma once

#include <optional>

#include "core/fabric/cache/direct_cache.h"
#include "core/fabric/cache/link_cache.h"
#include "core/fabric/cache/metered_link.h"
#include "core/fabric/mapping_access.h"
#include "core/fabric/port.h"

namespace rackpool {

class EmulatedPort final : public Port {
 public:
  EmulatedPort(std::unique_ptr<Link> link, const Geometry& geometry, Runtime& runtime,
               CacheMode cache_mode, std::size_t cache_bytes)
      : EmulatedPort(std::move(link), geometry, runtime, cache_mode,
                     CacheStorage(cache_bytes, geometry.get_capacity_end_offset())) {}
  EmulatedPort(std::unique_ptr<Link> link, const Geometry& geometry, Runtime& runtime,
               CacheMode cache_mode, CacheStorage storage);

  // Whether the pool is mapped, the port is attached, and no fault or latency profile is active.
  [[nodiscard]] bool is_direct() const override {
    const MappingAccessScope scope(get_link());
    return can_access_mapping();
  }
  [[nodiscard]] FabricCounters get_counters() const override {
    return metered_link_.get_counters();
  }

  void load_batch(std::span<const CachedLoad> loads) override;
  void load_and_hash(std::span<const CachedLoad> loads, std::span<std::uint64_t> hashes) override;
  void store(PoolOffset offset, Bytes bytes) override;
  void flush(PoolOffset offset, std::uint64_t size) override;
  void invalidate(PoolOffset offset, std::uint64_t size) override {
    flush_range({offset, size}, true);
  }
  void store_and_flush(std::span<const LineWrite> writes) override;
  void barrier() override;

  void execute(std::span<WordOperation> operations) override;
  void execute_by_shard(std::span<WordOperation> operations) override;
  void commit(std::span<const LineWrite> writes, std::span<WordOperation> operations) override;
  [[nodiscard]] std::uint64_t load_word(PoolOffset offset) override;
  void load_word_ranges(std::span<const LineRead> reads) override;
  void load_ranges_and_words(std::span<const LineRead> reads,
                             std::span<WordOperation> loads) override {
    const MappingAccessScope scope(get_link());
    metered_link_.read_lines_and_words(reads, loads);
  }
  void load_word_lines(std::span<const PoolOffset> lines, std::span<std::uint64_t> words) override;
  std::array<std::uint64_t, kWordsPerLine> load_line_after_lines(std::span<const PoolOffset> lines,
                                                                 std::span<std::uint64_t> words,
                                                                 PoolOffset last_line) override;
  std::array<std::uint64_t, kWordsPerLine> load_batch_and_line(std::span<const CachedLoad> loads,
                                                               PoolOffset line) override;
  void prefetch_lines(std::span<const PoolOffset> lines) const override;

  [[nodiscard]] bool is_attached() override { return is_direct() || Port::is_attached(); }
  // A link that acknowledges its round trips needs no further one: the port was attached during the
  // call, and nothing that the cache holds was read from the pool after a detachment.
  [[nodiscard]] bool confirm_round_trips() override {
    return loss_flag_ != nullptr ? !loss_flag_->load() : is_attached();
  }
  [[nodiscard]] bool try_release_mappings() override;

 private:
  void read_lines(const LineRead& read) override;
  void store_wild_line(const LineWrite& write) override;

  // As `is_direct`, inside a MappingAccessScope.
  [[nodiscard]] bool can_access_mapping() const {
    return fault_word_.load(std::memory_order_relaxed)->load(std::memory_order_relaxed) == 0 &&
           is_mapping_attached();
  }
  // A direct access ends with this check, because the port may be detached at any time.
  [[nodiscard]] bool is_mapping_attached() const {
    order_loads();
    return std::atomic_ref(*port_word_).load() == attached_word_;
  }

  void load_batch_through_link(std::span<const CachedLoad> loads, const LoadObserver& observer = {},
                               const LineRead* word_read = nullptr);
  void load_word_lines_through_link(std::span<const PoolOffset> lines,
                                    std::span<std::uint64_t> words,
                                    const LineRead* last_read = nullptr);
  void flush_range(PoolRange range, bool should_invalidate);

  // The hot path reads these. Without direct access, `fault_word_` points to a non-zero constant.
  std::atomic<const std::atomic<std::uint64_t>*> fault_word_;
  std::uint64_t* port_word_ = nullptr;
  std::uint64_t attached_word_ = 0;
  const std::byte* memory_ = nullptr;
  // A copy, because its geometry is still needed after `try_release_mappings`.
  std::unique_ptr<const Device> device_;
  PoolOffset end_offset_;
  const std::atomic<bool>* loss_flag_;
  CacheStorage storage_;
  std::optional<DirectCache> direct_cache_;

  MeteredLink metered_link_;
  LinkCache link_cache_;
};

// A back end whose nodes have simulated caches.
class EmulatedFabric : public Fabric {
 public:
  [[nodiscard]] std::unique_ptr<Port> create_port(std::unique_ptr<Link> link, Runtime& runtime,
                                                  CacheMode cache_mode,
                                                  std::size_t cache_bytes) const final {
    return std::make_unique<EmulatedPort>(std::move(link), get_geometry(), runtime, cache_mode,
                                          cache_bytes);
  }
  [[nodiscard]] PortFactory prepare_port(Runtime& runtime, CacheMode cache_mode,
                                         std::size_t cache_bytes) const final {
    const auto storage =
        std::make_shared<CacheStorage>(cache_bytes, get_geometry().get_capacity_end_offset());
    return [=, &runtime](const Fabric& fabric, std::unique_ptr<Link> link) {
      return std::make_unique<EmulatedPort>(std::move(link), fabric.get_geometry(), runtime,
                                            cache_mode, std::move(*storage));
    };
  }
};

}  // namespace rackpool
