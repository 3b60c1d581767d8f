#pragma once

#include <grpcpp/support/status.h>

#include "rackpool/result.h"

namespace rackpool::snapshotter {

// containerd's limit.
inline constexpr int kMaxMessageBytes = 16 << 20;

// containerd branches on the gRPC code, and several of the codes have no ErrorCode.
template <typename T>
using RpcResult = tl::expected<T, grpc::Status>;

[[nodiscard]] inline tl::unexpected<grpc::Status> make_rpc_error(grpc::StatusCode code,
                                                                 const std::string& message) {
  return tl::unexpected(grpc::Status(code, message));
}

// Never gives NOT_FOUND or ALREADY_EXISTS, which containerd would take to describe a snapshot.
template <typename T>
[[nodiscard]] RpcResult<T> to_rpc_result(Result<T> result) {
  return std::move(result).map_error(
      [](const Error& error) { return grpc::Status(grpc::INTERNAL, error.describe()); });
}

// Moves the value of `result` into `response`.
template <typename T>
[[nodiscard]] grpc::Status set_response(RpcResult<T> result, T* response) {
  if (!result) return result.error();
  *response = std::move(*result);
  return grpc::Status::OK;
}

[[nodiscard]] inline grpc::Status get_grpc_status(const RpcResult<void>& result) {
  return result ? grpc::Status::OK : result.error();
}

}  // namespace rackpool::snapshotter
