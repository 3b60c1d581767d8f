#pragma once

#include "core/fabric/port.h"
#include "core/fabric/transport/native/native_link.h"

namespace rackpool::native {

// The port of a native pool. Its cache is the processor's. Stores go to the pool process and are
// complete on return, so `flush` and `barrier` have nothing left to do.
class NativePort final : public Port {
 public:
  // `link` is a NativeLink.
  NativePort(std::unique_ptr<Link> link, const Geometry& geometry);

  void load_batch(std::span<const CachedLoad> loads) override;
  void load_and_hash(std::span<const CachedLoad> loads, std::span<std::uint64_t> hashes) override;
  void store(PoolOffset offset, Bytes bytes) override {
    link_.write_lines({{LineWrite{offset, bytes}}});
  }
  void flush(PoolOffset /*offset*/, std::uint64_t /*size*/) override {}
  void invalidate(PoolOffset offset, std::uint64_t size) override;
  void store_and_flush(std::span<const LineWrite> writes) override { link_.write_lines(writes); }
  void barrier() override {
    const MappingAccessScope access_scope(link_);
    link_.wait_for_link();
  }

  void execute(std::span<WordOperation> operations) override { link_.execute(operations); }
  void execute_unordered(std::span<WordOperation> operations) override {
    link_.execute_request({.operations = operations, .is_ordered = false});
  }
  void load_word_lines(std::span<const PoolOffset> lines, std::span<std::uint64_t> words) override;

  [[nodiscard]] bool is_attached() override {
    const MappingAccessScope access_scope(link_);
    link_.wait_for_link();
    return link_.is_attached();
  }

 private:
  void read_lines(const LineRead& read) override { link_.read_lines({&read, 1}); }
  void store_wild_line(const LineWrite& write) override { link_.write_lines({&write, 1}); }

  // Invalidates what `loads` ask for and calls `copy`. Returns false, with the outputs set to
  // all-ones, if the port is detached.
  template <typename Copier>
  bool perform_loads(std::span<const CachedLoad> loads, Copier copy);

  NativeLink& link_;
  const std::byte* memory_;
  PoolOffset end_offset_;
};

}  // namespace rackpool::native
