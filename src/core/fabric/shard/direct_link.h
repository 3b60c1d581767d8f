// A link to several devices whose memory the node maps. Only changes, and the loads that a
// DirectReader leaves, become messages.
#pragma once

#include "core/fabric/mapping_access.h"
#include "core/fabric/shard/direct_reader.h"
#include "core/fabric/shard/sharded_link.h"

namespace rackpool::shard {

class DirectLink final : public ShardedLink {
 public:
  template <typename... Arguments>
  explicit DirectLink(std::shared_ptr<DirectReader> reader, Arguments&&... arguments)
      : ShardedLink(std::forward<Arguments>(arguments)...), reader_(std::move(reader)) {}

  void execute(std::span<WordOperation> operations) override {
    operations = load_directly(&DirectReader::load_words, operations);
    if (!operations.empty()) ShardedLink::execute(operations);
  }
  void execute_by_shard(std::span<WordOperation> operations) override {
    operations = load_directly(&DirectReader::load_words, operations);
    if (!operations.empty()) ShardedLink::execute_by_shard(operations);
  }
  void read_lines(std::span<const LineRead> reads) override {
    const std::span rest = load_directly(&DirectReader::read_lines, reads);
    if (!rest.empty()) ShardedLink::read_lines(rest);
  }

  [[nodiscard]] std::uint64_t get_round_trip_bytes() const override { return 4 << 10; }
  [[nodiscard]] bool try_release_mappings() override {
    detach();
    if (MappingAccessScope::is_mapping_in_use(*this)) return false;
    reader_.reset();
    return true;
  }

 private:
  // Returns the elements that `load` has not completed.
  template <typename Element>
  std::span<Element> load_directly(std::size_t (DirectReader::*load)(Incarnation,
                                                                     std::span<Element>),
                                   std::span<Element> elements) {
    const MappingAccessScope scope(*this);
    const std::atomic<bool>& is_lost = *get_loss_flag();
    if (is_lost.load()) return elements;
    const std::size_t count = (*reader_.*load)(get_incarnation(), elements);
    return is_lost.load() ? elements : elements.subspan(count);
  }

  std::shared_ptr<DirectReader> reader_;
};

}  // namespace rackpool::shard
