// Repeating a blob's transfer at other endpoints, for a caller that verifies the bytes itself.
#pragma once

#include <set>

#include "core/base/errors.h"

namespace rackpool::registry {

// The indexes are those of `list_endpoints`.
struct EndpointSelection {
  // The client does not ask these endpoints.
  std::set<std::size_t> excluded_indexes;
  // Set by the client: the endpoints that have delivered bytes, and the number of all endpoints.
  std::set<std::size_t> supplier_indexes;
  std::size_t endpoint_count = 0;
  // Set by the client: whether the registry itself has answered a request with 401, 403 or 404. A
  // mirror's outage or a later request can hide that in the call's result.
  // It is also set if a mirror has answered 401 or 403 while the registry has an outage.
  bool is_denied = false;
  bool is_denied_by_mirror = false;
  bool has_outage = false;
};

// Calls `transfer` with an EndpointSelection for Client::stream_blob or stream_blob_range. While it
// rejects the bytes, calls it again without the first endpoint that supplied them. Returns the
// rejection if no other endpoint serves the blob.
template <typename Transfer>
[[nodiscard]] auto run_with_endpoint_fallback(const Transfer& transfer) {
  EndpointSelection selection;
  auto result = transfer(selection);
  // Wrong bytes can exceed a decoder's limit before their digest is known.
  while (
      (has_error(result, ErrorCode::corrupt) || has_error(result, ErrorCode::invalid_argument)) &&
      !selection.supplier_indexes.empty() &&
      selection.excluded_indexes.size() + 1 < selection.endpoint_count) {
    selection.excluded_indexes.insert(*selection.supplier_indexes.begin());
    selection.supplier_indexes.clear();
    auto next_result = transfer(selection);
    if (has_error(next_result, ErrorCode::not_found) ||
        has_error(next_result, ErrorCode::access_denied)) {
      break;
    }
    result = std::move(next_result);
  }
  return result;
}

}  // namespace rackpool::registry
