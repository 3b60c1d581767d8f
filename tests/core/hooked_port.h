// A port through which a test acts between two operations of the code under test.
#pragma once

#include <functional>

#include "core/fabric/link.h"
#include "core/fabric/port.h"

namespace rackpool::test {

class NullLink final : public Link {
 public:
  explicit NullLink(Incarnation incarnation) : incarnation_(incarnation) {}

  [[nodiscard]] Incarnation get_incarnation() const override { return incarnation_; }
  void execute(std::span<WordOperation>) override {}
  void read_lines(std::span<const LineRead>) override {}
  void write_lines(std::span<const LineWrite>) override {}
  void revoke(std::span<const Incarnation>) override {}
  void detach() override {}

 private:
  Incarnation incarnation_;
};

// Forwards to `port`, and calls its hooks around the operations that they name.
class HookedPort final : public Port {
 public:
  explicit HookedPort(Port& port)
      : Port(std::make_unique<NullLink>(port.get_incarnation()), port.get_geometry()),
        port_(port) {}

  void load_batch(std::span<const CachedLoad> loads) override { port_.load_batch(loads); }
  void load_and_hash(std::span<const CachedLoad> loads, std::span<std::uint64_t> hashes) override {
    port_.load_and_hash(loads, hashes);
  }
  void store(PoolOffset offset, Bytes bytes) override { port_.store(offset, bytes); }
  void flush(PoolOffset offset, std::uint64_t size) override { port_.flush(offset, size); }
  void invalidate(PoolOffset offset, std::uint64_t size) override {
    port_.invalidate(offset, size);
  }
  void store_and_flush(std::span<const LineWrite> writes) override {
    port_.store_and_flush(writes);
  }
  void barrier() override { port_.barrier(); }
  void execute(std::span<WordOperation> operations) override {
    before_execute();
    port_.execute(operations);
  }
  void execute_unordered(std::span<WordOperation> operations) override {
    before_execute_unordered();
    port_.execute_unordered(operations);
  }
  void load_word_lines(std::span<const PoolOffset> lines, std::span<std::uint64_t> words) override {
    port_.load_word_lines(lines, words);
    after_load_word_lines(words);
  }

  std::function<void()> before_execute = [] {};
  std::function<void()> before_execute_unordered = [] {};
  std::function<void(std::span<std::uint64_t>)> after_load_word_lines = [](auto) {};

 private:
  void read_lines(const LineRead&) override {}
  void store_wild_line(const LineWrite&) override {}

  Port& port_;
};

}  // namespace rackpool::test
