#include "core/base/thread_arena.h"

#include <memory>
#include <utility>

namespace rackpool {
namespace {

// The destructors of static and thread-local objects may use the library after the arena's end.
constinit thread_local bool is_arena_destroyed = false;
// Of the start of the arena. It is outside the class, because each `begin_read` checks it.
constinit thread_local std::size_t resident_arena_bytes = 0;

class Arena final : public std::pmr::memory_resource {
 public:
  Arena() { reserve_bytes(kInitialBytes); }
  ~Arena() override { is_arena_destroyed = true; }

  void reserve_bytes(std::size_t byte_count) {
    if (byte_count <= byte_count_ || block_count_ != 0) return;
    auto memory = std::make_unique_for_overwrite<std::byte[]>(byte_count);
    resource_ = std::make_unique<std::pmr::monotonic_buffer_resource>(memory.get(), byte_count);
    memory_ = std::move(memory);
    byte_count_ = byte_count;
    resident_arena_bytes = 0;
  }

  void prefault_bytes(std::size_t byte_count) {
    constexpr std::size_t kMinPageBytes = 4096;
    if (block_count_ != 0) return;
    reserve_bytes(byte_count);
    for (; resident_arena_bytes < byte_count; resident_arena_bytes += kMinPageBytes)
      static_cast<volatile std::byte*>(memory_.get())[resident_arena_bytes] = std::byte{0};
  }

 private:
  // Enough for a batch of 1,024 small values. Only the pages in use take memory.
  static constexpr std::size_t kInitialBytes = std::size_t{1} << 20;

  void* do_allocate(std::size_t size, std::size_t alignment) override {
    void* const block = resource_->allocate(size, alignment);
    ++block_count_;
    return block;
  }
  void do_deallocate(void*, std::size_t, std::size_t) override {
    if (--block_count_ == 0) resource_->release();
  }
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }

  std::unique_ptr<std::byte[]> memory_;
  std::size_t byte_count_ = 0;
  std::unique_ptr<std::pmr::monotonic_buffer_resource> resource_;
  std::size_t block_count_ = 0;
};

}  // namespace

std::pmr::memory_resource* get_thread_arena() {
#ifdef RACKPOOL_SIMULATION
  // Simulated threads share one system thread, whose arena would never be empty.
  return std::pmr::new_delete_resource();
#else
  if (is_arena_destroyed) return std::pmr::new_delete_resource();
  thread_local Arena arena;
  return &arena;
#endif
}

void reserve_thread_arena(std::size_t byte_count) {
  if (auto* const arena = dynamic_cast<Arena*>(get_thread_arena()))
    arena->reserve_bytes(byte_count);
}

void prefault_thread_arena(std::size_t byte_count) {
  if (byte_count <= resident_arena_bytes) return;
  if (auto* const arena = dynamic_cast<Arena*>(get_thread_arena()))
    arena->prefault_bytes(byte_count);
}

}  // namespace rackpool
