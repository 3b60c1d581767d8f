#include "core/fabric/shard/channel.h"

#include <cstring>

#include "core/fabric/shard/wire.h"

namespace rackpool::shard {

void Call::set_response(Bytes response) {
  WireReader reader(response);
  header = reader.read_value<ResponseHeader>();
  if (header.status == ResponseStatus::success && !outputs.empty()) {
    for (const MutableBytes output : outputs) {
      // GCC 12 compiles std::ranges::copy of a span to a slower loop.
      const Bytes bytes = reader.read_bytes(output.size());
      if (!bytes.empty()) std::memcpy(output.data(), bytes.data(), bytes.size());
    }
  } else {
    const Bytes rest = reader.read_bytes(reader.get_rest().size());
    body.assign(rest.begin(), rest.end());
  }
  state.store(reader.is_complete() ? State::answered : State::failed, std::memory_order_release);
}

}  // namespace rackpool::shard
