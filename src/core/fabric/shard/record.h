// The records of the stream from a head to its tail. Each carries the effects of one request, or a
// part of the copy, so a tail checks no permission and executes no operation.
//
// A `replicate` request is a RequestHeader, a RecordHeader, and items. An item is an ItemHeader and
// its bytes. The response's body is an Acknowledgement.
#pragma once

#include "core/fabric/executor/direct_memory.h"
#include "core/fabric/shard/messages.h"
#include "core/fabric/shard/segment_memory.h"
#include "core/fabric/shard/wire.h"

namespace rackpool::shard {

// Identifies a record among all of its shard. A memory with a later position has the changes of one
// with an earlier position, as far as any call has returned them.
struct RecordPosition {
  // That in which the head created the record.
  std::uint64_t term = 0;
  // From 1 in each term.
  std::uint64_t number = 0;

  friend auto operator<=>(const RecordPosition&, const RecordPosition&) = default;
};

struct RecordHeader {
  // From 1 in each term. A probe has the number of the next record.
  std::uint64_t number = 0;
  // The number of earlier retransmissions in this term.
  std::uint32_t generation = 0;
  // 1 if this is no record, and only asks for an acknowledgement.
  std::uint32_t is_probe = 0;
  RecordPosition position;
};

// The bytes of `end_of_copy` are the PackedRanges of the sender's WrittenLines.
enum class ItemKind : std::uint32_t { word, lines, result, end_of_copy };

struct ItemHeader {
  ItemKind kind{};
  std::uint32_t size = 0;
  // Of a word or of lines.
  PoolOffset offset{};
};

// The bytes of a `result` item are this, and the body of the response.
struct ResultKey {
  Incarnation issuer = Incarnation::none;
  std::uint64_t sequence : 48 = 0;
  std::uint64_t slot : 16 = 0;
};

struct Acknowledgement {
  std::uint64_t term = 0;
  // The records that this replica has, and also its joiner if it feeds one.
  std::uint64_t applied_count = 0;
  ShardId shard{};
  // That of the answered request.
  std::uint32_t generation = 0;
  // 1 if a record before the answered request is missing.
  std::uint64_t has_gap = 0;
};

inline constexpr std::size_t kRecordPrefixBytes = sizeof(RequestHeader) + sizeof(RecordHeader);

// Collects the items of one record, behind space for its headers.
class RecordBuilder {
 public:
  // A chain of one needs no record, only `has_items`. `expected_bytes` estimates the items' size.
  void begin_record(bool is_sent, std::size_t expected_bytes) {
    is_sent_ = is_sent;
    has_items_ = false;
    if (!is_sent) return;
    bytes_.reserve(kRecordPrefixBytes + expected_bytes);
    bytes_.assign(kRecordPrefixBytes, std::byte{});
  }
  void add_item(ItemKind kind, PoolOffset offset, Bytes first, Bytes second = {}) {
    has_items_ = true;
    if (!is_sent_) return;
    const auto size = static_cast<std::uint32_t>(first.size() + second.size());
    append_value(bytes_, ItemHeader{kind, size, offset});
    append_bytes(bytes_, first);
    append_bytes(bytes_, second);
  }
  // Adds the `items` of another record.
  void add_items(Bytes items) {
    has_items_ |= !items.empty();
    if (is_sent_) append_bytes(bytes_, items);
  }
  [[nodiscard]] bool has_items() const { return has_items_; }
  [[nodiscard]] std::size_t get_size() const { return bytes_.size(); }
  [[nodiscard]] std::vector<std::byte> take_record() { return std::move(bytes_); }

 private:
  std::vector<std::byte> bytes_;
  bool is_sent_ = false;
  bool has_items_ = false;
};

// An ExecutorMemory that also adds each change to a record. One thread uses it at a time, while
// others may load from the memory.
class RecordingMemory {
 public:
  explicit RecordingMemory(const Device& device) : memory_(device) {}

  // Without it, all lines are stored.
  void set_segments(SegmentMemory& segments) { segments_ = &segments; }

  [[nodiscard]] RecordBuilder& get_record() { return record_; }

  [[nodiscard]] std::uint64_t peek_word(PoolOffset offset) const {
    return memory_.peek_word(offset);
  }
  template <typename Modifier>
  std::uint64_t update_word(PoolOffset offset, Modifier modify) {
    const std::uint64_t previous = memory_.update_word(offset, modify);
    if (const std::uint64_t word = peek_word(offset); word != previous)
      record_.add_item(ItemKind::word, offset, get_value_bytes(word));
    return previous;
  }
  void store_lines(const LineWrite& write) {
    if (segments_ == nullptr || segments_->prepare_store(write.offset)) memory_.store_lines(write);
    record_.add_item(ItemKind::lines, write.offset, write.bytes);
  }
  // A tail applies the items in order.
  void begin_batch() {}
  void add_barrier() {}

 private:
  DirectMemory memory_;
  SegmentMemory* segments_ = nullptr;
  RecordBuilder record_;
};

}  // namespace rackpool::shard
