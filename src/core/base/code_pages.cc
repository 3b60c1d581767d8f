#include "core/base/code_pages.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "core/base/page_population.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kMaxPopulatedBytes = std::uint64_t{64} << 20;

int append_segments(dl_phdr_info* object, std::size_t /*size*/, void* segments) {
  for (const auto& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (header.p_type != PT_LOAD) continue;
    const std::uintptr_t address = object->dlpi_addr + header.p_vaddr;
    const std::uintptr_t page_offset = address % getpagesize();
    static_cast<std::vector<CodeSegment>*>(segments)->emplace_back(
        // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
        reinterpret_cast<std::byte*>(address - page_offset), page_offset + header.p_filesz);
  }
  return 0;
}

std::vector<CodeSegment> list_code_segments() {
  std::vector<CodeSegment> segments;
  dl_iterate_phdr(append_segments, &segments);
  return segments;
}

// Never destroyed, because a thread can join while the process exits.
const std::vector<CodeSegment>& get_selected_segments() {
  static const auto* const kSegments = new std::vector(select_code_segments(
      list_code_segments(), reinterpret_cast<const void*>(&append_segments), kMaxPopulatedBytes));
  return *kSegments;
}

// A join must not call `dl_iterate_phdr`: its lock stays locked in the child of a fork during which
// another thread held it.
[[gnu::constructor]] void select_segments_at_load() { get_selected_segments(); }

}  // namespace

std::vector<CodeSegment> select_code_segments(std::vector<CodeSegment> segments,
                                              const void* library_address,
                                              std::uint64_t max_bytes) {
  std::ranges::sort(segments, {}, [&](CodeSegment segment) {
    const bool is_library =
        library_address >= segment.data() && library_address < segment.data() + segment.size();
    return is_library ? 0 : segment.size();
  });
  std::vector<CodeSegment> selected;
  for (const CodeSegment segment : segments) {
    if (segment.size() > max_bytes) continue;
    max_bytes -= segment.size();
    selected.push_back(segment);
  }
  return selected;
}

void populate_code_pages() {
  for (const CodeSegment segment : get_selected_segments())
    populate_pages(segment, MADV_POPULATE_READ);
}

}  // namespace rackpool
