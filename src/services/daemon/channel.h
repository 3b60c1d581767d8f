// The control socket's transport. A frame is a 4-byte length in host byte order and that many
// bytes of CBOR, whose strings carry arbitrary bytes. A frame of length 0 is a heartbeat.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::daemon {

using Message = nlohmann::json;

// Both accept a `path` of any length. The listening socket replaces a stale one and has mode 0600.
[[nodiscard]] Result<FileDescriptor> listen_on_socket(const std::filesystem::path& path);
// Each later send and receive on the socket fails after `timeout` without progress.
[[nodiscard]] Result<FileDescriptor> connect_to_socket(const std::filesystem::path& path,
                                                       Duration timeout);

// `option` is SO_RCVTIMEO or SO_SNDTIMEO. Sets errno if it fails.
[[nodiscard]] bool set_socket_timeout(int socket, int option, Duration timeout);

// Both fail with `timeout` if the socket's timeout expires, and with `unavailable` if the peer has
// closed the connection.
[[nodiscard]] Status send_message(int socket, const Message& message);
// Returns nullopt for a heartbeat.
[[nodiscard]] Result<std::optional<Message>> receive_frame(int socket);

// Never blocks: it sends nothing if the socket's buffer is full.
void send_heartbeat(int socket);
// Returns whether `socket` has one of the poll(2) `events`, or an error, within `timeout`.
[[nodiscard]] bool wait_for_events(int socket, short events, Duration timeout);

}  // namespace rackpool::daemon
