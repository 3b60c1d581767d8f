// Classic bounded incoherence: each owner logs its freed blocks, and every node invalidates them
// before it acknowledges a second grace period.
#pragma once

#include <vector>

#include "fabric/port.h"
#include "index/slot.h"

namespace rackpool {

class FreeLog {
 public:
  FreeLog(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // Reclaimer's thread only. Each log has one writer, which fills the cells before the tail moves.
  void append(std::span<const Block> blocks) {
    cells_.resize(layout_.parameters.inbox_word_count);
    const PoolOffset log = get_log_offset(get_node_id(port_.get_incarnation()));
    std::vector<WordOperation> operations;
    for (const Block& block : blocks) {
      const std::uint64_t cell = tail_++ % cells_.size();
      const std::uint64_t word = Slot(0, block.offset, block.size_class).get_word();
      operations.push_back({WordOperation::Kind::compare_exchange,
                            log + kLineBytes + cell * kWordBytes, word,
                            std::exchange(cells_[cell], word)});
    }
    operations.push_back({WordOperation::Kind::fetch_add, log, blocks.size()});
    port_.execute(operations);
  }

  // Agent thread only.
  void invalidate_logged_blocks() {
    const std::uint64_t capacity = layout_.parameters.inbox_word_count;
    heads_.resize(layout_.parameters.node_count);
    std::vector<std::uint64_t> words;
    for (std::uint32_t id = 0; id < heads_.size(); ++id) {
      const PoolOffset log = get_log_offset(NodeId{id});
      const std::uint64_t tail = port_.load_word(log);
      for (std::uint64_t& head = heads_[id]; head < tail && tail != kAllOnes;
           head += words.size()) {
        words.resize(std::min(tail - head, capacity - head % capacity));
        port_.load_words(log + kLineBytes + head % capacity * kWordBytes, words);
        for (const std::uint64_t word : words)
          port_.invalidate(Slot(word).get_offset(), Slot(word).get_block_bytes());
      }
    }
    port_.barrier();
  }

 private:
  [[nodiscard]] PoolOffset get_log_offset(NodeId id) const {
    return layout_.free_logs + (layout_.get_inbox_offset(id) - layout_.inboxes);
  }

  Port& port_;
  const Layout& layout_;
  std::vector<std::uint64_t> cells_;
  std::uint64_t tail_ = 0;
  std::vector<std::uint64_t> heads_;
};

}  // namespace rackpool
