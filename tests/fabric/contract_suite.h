// The fabric contract as tests that every back end must pass. A back end's test program compiles
// contract_suite.cc and instantiates FabricContract with a ContractBackend.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "core/fabric/port.h"

namespace rackpool {

struct ContractBackend {
  using Body = std::function<void(Fabric& fabric, Runtime& runtime)>;

  std::string name;
  // Creates an empty pool with `geometry` and calls `body` on a thread of `runtime`. The body
  // attaches several nodes, and injects all faults itself.
  std::function<void(const Geometry& geometry, const Body& body)> run;
  // The cache is then the processor's, which may be coherent, and a revocation starts a quarantine.
  bool is_native = false;
};

inline void PrintTo(const ContractBackend& backend, std::ostream* stream) {
  *stream << backend.name;
}

class FabricContract : public testing::TestWithParam<ContractBackend> {};

inline Geometry make_test_geometry() {
  return {.pool_id = 0x1234,
          .port_count = 8,
          .segment_count = 8,
          .segment_shift = 17,
          .control_bytes = 4096};
}

// Returns `size` bytes that depend on `seed` and on their position.
inline std::vector<std::byte> make_pattern(std::uint64_t seed, std::size_t size) {
  std::vector<std::byte> bytes(size);
  for (std::size_t index = 0; index < size; ++index) {
    bytes[index] = static_cast<std::byte>(((seed << 32) + index + 1) * 0x9e3779b97f4a7c15 >> 56);
  }
  return bytes;
}

// A port with shorthands for the steps that the tests share.
class TestPort {
 public:
  struct Options {
    CacheMode cache_mode = CacheMode::fast;
    std::size_t cache_bytes = 16384;
    Duration link_timeout = std::chrono::seconds(60);
  };

  TestPort(Fabric& fabric, Runtime& runtime, std::uint32_t node_id)
      : TestPort(fabric, runtime, node_id, Options{}) {}
  TestPort(Fabric& fabric, Runtime& runtime, std::uint32_t node_id, const Options& options)
      : port_(fabric.create_port(
            fabric.attach({.node_id = NodeId{node_id}, .link_timeout = options.link_timeout})
                .value(),
            runtime, options.cache_mode, options.cache_bytes)) {
    port_->register_thread();
  }

  operator Port&() const { return *port_; }  // NOLINT(google-explicit-constructor)
  Port* operator->() const { return port_.get(); }
#define FORWARD_TO_PORT(name)                                  \
  template <typename... Arguments>                             \
  decltype(auto) name(Arguments&&... arguments) const {        \
    return port_->name(std::forward<Arguments>(arguments)...); \
  }
  FORWARD_TO_PORT(barrier)
  FORWARD_TO_PORT(compare_exchange)
  FORWARD_TO_PORT(confirm_round_trips)
  FORWARD_TO_PORT(detach)
  FORWARD_TO_PORT(execute)
  FORWARD_TO_PORT(fetch_add)
  FORWARD_TO_PORT(flush)
  FORWARD_TO_PORT(get_counters)
  FORWARD_TO_PORT(get_geometry)
  FORWARD_TO_PORT(get_incarnation)
  FORWARD_TO_PORT(inject_wild_stores)
  FORWARD_TO_PORT(invalidate)
  FORWARD_TO_PORT(is_attached)
  FORWARD_TO_PORT(load)
  FORWARD_TO_PORT(load_word)
  FORWARD_TO_PORT(load_words)
  FORWARD_TO_PORT(register_thread)
  FORWARD_TO_PORT(reserve_lease_channel)
  FORWARD_TO_PORT(revoke)
  FORWARD_TO_PORT(store)
  FORWARD_TO_PORT(store_word)
#undef FORWARD_TO_PORT
  void load_batch(std::span<const CachedLoad> loads) const { port_->load_batch(loads); }
  void load_word_lines(std::span<const PoolOffset> lines, std::span<std::uint64_t> words) const {
    port_->load_word_lines(lines, words);
  }

  bool change_permission(std::uint32_t segment, Permission from, Permission to) {
    return compare_exchange(get_geometry().get_permission_offset(SegmentId{segment}), from.encode(),
                            to.encode()) == from.encode();
  }
  // Claims an unowned segment and returns its offset.
  PoolOffset claim_segment(std::uint32_t segment) {
    EXPECT_TRUE(change_permission(segment, {}, {get_incarnation(), true}));
    return get_geometry().get_segment_offset(SegmentId{segment});
  }
  void write_through(PoolOffset offset, Bytes bytes) {
    store(offset, bytes);
    flush(offset, bytes.size());
    barrier();
  }
  std::vector<std::byte> load_bytes(PoolOffset offset, std::size_t size) {
    std::vector<std::byte> bytes(size);
    load(offset, bytes);
    return bytes;
  }
  std::vector<std::byte> load_fresh_bytes(PoolOffset offset, std::size_t size) {
    std::vector<std::byte> bytes(size);
    load_batch({{CachedLoad{offset, bytes, true}}});
    return bytes;
  }
  PortWord load_port_word(std::uint32_t node_id) {
    return PortWord::decode(load_word(Geometry::get_port_offset(NodeId{node_id})));
  }
  void revoke_one(Incarnation incarnation) { port_->revoke({&incarnation, 1}); }

 private:
  std::unique_ptr<Port> port_;
};

inline std::unique_ptr<Port> open_inspection_port(Fabric& fabric, Runtime& runtime) {
  return fabric.create_port(fabric.open_inspection_link().value(), runtime, CacheMode::fast, 4096);
}

}  // namespace rackpool
