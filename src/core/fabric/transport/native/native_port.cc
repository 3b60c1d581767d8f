#include "core/fabric/transport/native/native_port.h"

#include "core/fabric/load_hashing.h"

namespace rackpool::native {

NativePort::NativePort(std::unique_ptr<Link> link, const Geometry& geometry)
    : Port(std::move(link), geometry),
      link_(dynamic_cast<NativeLink&>(get_link())),
      memory_(link_.get_device().get_address(PoolOffset{0})),
      end_offset_(geometry.get_capacity_end_offset()) {}

template <typename Copier>
bool NativePort::perform_loads(std::span<const CachedLoad> loads, Copier copy) {
  const MappingAccessScope access_scope(link_);
  link_.wait_for_link();
  bool has_invalidation = false;
  for (const CachedLoad& load : loads) {
    has_invalidation |= load.invalidate_first;
    if (!is_range_below(load.offset, load.output.size(), end_offset_)) detach();
  }
  if (RACKPOOL_MUTANT(ignore_invalidate_first)) has_invalidation = false;
  if (link_.appears_attached()) [[likely]] {
    if (has_invalidation) {
      invalidate_lines([&] {
        for (const CachedLoad& load : loads) {
          if (load.invalidate_first)
            flush_range(memory_ + to_integer(load.offset), load.output.size());
        }
      });
    }
    copy();
    if (link_.appears_attached()) return true;
  }
  for (const CachedLoad& load : loads) std::ranges::fill(load.output, std::byte{0xff});
  return false;
}

void NativePort::load_batch(std::span<const CachedLoad> loads) {
  // Beyond this, the processor's stream prefetcher takes over.
  constexpr std::size_t kMaxPrefetchBytes = 512;
  perform_loads(loads, [&] {
    for (const CachedLoad& load : loads) {
      const std::size_t size = std::min(load.output.size(), kMaxPrefetchBytes);
      for (std::size_t position = 0; position < size; position += kLineBytes) {
        __builtin_prefetch(memory_ + to_integer(load.offset) + position);
      }
    }
    for (const CachedLoad& load : loads) {
      load_cached_bytes(memory_ + to_integer(load.offset), load.output);
    }
  });
}

void NativePort::load_and_hash(std::span<const CachedLoad> loads, std::span<std::uint64_t> hashes) {
  std::uint64_t* next_hash = hashes.data();
  const bool is_loaded = perform_loads(loads, [&] {
    for (const CachedLoad& load : loads) {
      next_hash = stream_and_hash(memory_, load, next_hash, [this](const CachedLoad& part) {
        load_cached_bytes(memory_ + to_integer(part.offset), part.output);
      });
    }
  });
  if (is_loaded) return;
  next_hash = hashes.data();
  for (const CachedLoad& load : loads) next_hash = hash_chunks(load.output, next_hash);
}

void NativePort::invalidate(PoolOffset offset, std::uint64_t size) {
  const MappingAccessScope access_scope(link_);
  if (!link_.is_mapped()) return;
  if (!is_range_below(offset, size, end_offset_)) return detach();
  if (!RACKPOOL_MUTANT(ignore_invalidate)) invalidate_range(memory_ + to_integer(offset), size);
}

void NativePort::load_word_lines(std::span<const PoolOffset> lines,
                                 std::span<std::uint64_t> words) {
  const MappingAccessScope access_scope(link_);
  link_.wait_for_link();
  const MutableBytes output = std::as_writable_bytes(words).first(lines.size() * kLineBytes);
  for (const PoolOffset line : lines) {
    if (line >= end_offset_ || to_integer(line) % kLineBytes != 0) detach();
  }
  if (link_.appears_attached()) [[likely]] {
    invalidate_lines([&] {
      for (const PoolOffset line : lines)
        if (!RACKPOOL_MUTANT(skip_word_line_flush)) flush_line(memory_ + to_integer(line));
    });
    for (const PoolOffset line : lines) __builtin_prefetch(memory_ + to_integer(line));
    for (std::size_t index = 0; index < lines.size(); ++index) {
      load_cached_lines(memory_ + to_integer(lines[index]),
                        output.subspan(index * kLineBytes, kLineBytes));
    }
  }
  if (!link_.appears_attached()) std::ranges::fill(output, std::byte{0xff});
}

std::unique_ptr<Port> NativeFabric::create_port(std::unique_ptr<Link> link, Runtime& /*runtime*/,
                                                CacheMode /*cache_mode*/,
                                                std::size_t /*cache_bytes*/) const {
  return std::make_unique<NativePort>(std::move(link), get_geometry());
}

}  // namespace rackpool::native
