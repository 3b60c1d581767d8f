#pragma once

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <new>
#include <tuple>
#include <utility>

#include "rackpool/types.h"

namespace rackpool::tcp {

// A contiguous FIFO of bytes. Unlike a vector, it does not initialise the space that it reserves.
class ByteQueue {
 public:
  [[nodiscard]] Bytes get_bytes() const { return {memory_.get() + begin_, end_ - begin_}; }
  [[nodiscard]] std::size_t get_size() const { return end_ - begin_; }
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }

  // Returns all free space after the queued bytes, which is at least `size` bytes.
  [[nodiscard]] MutableBytes reserve(std::size_t size) {
    if (capacity_ - end_ < size) move_to_front(get_size() + size);
    return {memory_.get() + end_, capacity_ - end_};
  }
  // Queues the first `size` bytes of the reserved space.
  void commit(std::size_t size) { end_ += size; }
  // Queues `size` bytes, for the caller to fill.
  [[nodiscard]] MutableBytes extend(std::size_t size) {
    const MutableBytes space = reserve(size).first(size);
    commit(size);
    return space;
  }
  void append(Bytes bytes) { std::ranges::copy(bytes, extend(bytes.size()).begin()); }
  // Keeps the first `size` queued bytes.
  void truncate(std::size_t size) { end_ = begin_ + size; }
  void consume(std::size_t size) {
    begin_ += size;
    if (begin_ == end_) begin_ = end_ = 0;
  }
  // Dequeues as many bytes as are queued and fit into `destination`, and returns their count.
  [[nodiscard]] std::size_t move_to(MutableBytes destination) {
    const std::size_t size = std::min(destination.size(), get_size());
    std::ranges::copy(get_bytes().first(size), destination.begin());
    consume(size);
    return size;
  }

 private:
  struct Deleter {
    void operator()(std::byte* memory) const { std::free(memory); }
  };

  void move_to_front(std::size_t required_bytes) {
    const Bytes queued = get_bytes();
    if (begin_ != 0) std::memmove(memory_.get(), queued.data(), queued.size());
    begin_ = 0;
    end_ = queued.size();
    if (required_bytes <= capacity_) return;
    const std::size_t capacity = std::max(required_bytes, capacity_ + capacity_ / 2);
    // It remaps a large block, so that the old and the new one never exist together.
    void* const memory = std::realloc(memory_.get(), capacity);
    if (memory == nullptr) throw std::bad_alloc();
    std::ignore = memory_.release();
    memory_.reset(static_cast<std::byte*>(memory));
    capacity_ = capacity;
  }

  std::unique_ptr<std::byte, Deleter> memory_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

}  // namespace rackpool::tcp
