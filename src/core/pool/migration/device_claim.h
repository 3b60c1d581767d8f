// Admits one host at a time to the migration of a DAX device, with loads and stores only.
#pragma once

#include "core/pool/migration/storage.h"

namespace rackpool::migration {

// `host_token` is not zero, and is the same after a reboot. The claim has no timeout, because a
// paused host would resume its stores. Fails with `conflict` if another host holds it.
[[nodiscard]] Status acquire_device_claim(const Storage& storage, std::uint64_t host_token);
// The caller holds the claim.
[[nodiscard]] Status release_device_claim(const Storage& storage);

}  // namespace rackpool::migration
