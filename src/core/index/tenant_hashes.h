// Tells which tenants the values of sampled index slots belong to, for the quotas.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "core/fabric/port.h"
#include "core/index/slot.h"

namespace rackpool {

[[nodiscard]] inline bool holds_value(const Layout& layout, Slot slot) {
  return slot.is_committed() && slot.get_kind() == ObjectKind::value && slot.is_in_bounds(layout);
}

// Never zero.
[[nodiscard]] inline std::uint64_t hash_tenant(const Layout& layout, std::string_view tenant) {
  return hash_text(tenant, layout.parameters.hash_seed) | 1;
}

// Returns `hash_tenant` for each of `slots`, which hold values. It needs no read section: a block
// that is reused meanwhile only gives one wrong hash.
[[nodiscard]] std::vector<std::uint64_t> load_tenant_hashes(Port& port, const Layout& layout,
                                                            std::span<const Slot> slots);

}  // namespace rackpool
