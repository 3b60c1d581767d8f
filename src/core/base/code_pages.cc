#include "core/base/code_pages.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <span>

namespace rackpool {
namespace {

int populate_object(dl_phdr_info* object, std::size_t /*size*/, void* budget) {
  std::uint64_t& remaining_bytes = *static_cast<std::uint64_t*>(budget);
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || segment.p_filesz > remaining_bytes) continue;
    remaining_bytes -= segment.p_filesz;
    const std::uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    const std::uintptr_t page_offset = address % getpagesize();
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
    madvise(reinterpret_cast<void*>(address - page_offset), page_offset + segment.p_filesz,
            MADV_POPULATE_READ);
  }
  return 0;
}

}  // namespace

void populate_code_pages() {
  std::uint64_t remaining_bytes = std::uint64_t{64} << 20;
  dl_iterate_phdr(populate_object, &remaining_bytes);
}

}  // namespace rackpool
