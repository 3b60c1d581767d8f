// The system calls on non-blocking sockets that the transports of one and of several devices share.
#pragma once

#include <poll.h>

#include <span>

#include "core/base/process_local.h"
#include "core/fabric/transport/tcp/endpoint.h"

namespace rackpool::tcp {

// Returns a socket that has begun to connect, unless it sets `error`.
[[nodiscard]] ProcessLocalDescriptor start_connect(const Endpoint& endpoint, SystemError& error);
// Returns the outcome of `start_connect`, once `socket` is writable.
[[nodiscard]] SystemError get_connect_error(int socket);
// Disables Nagle's algorithm, and closes the connection of a machine that has fallen silent.
void configure_accepted_socket(int socket);
// Returns a lower bound of the time since this host has last received data for `socket`, whether or
// not the process has read it.
[[nodiscard]] Duration measure_min_silence(int socket);

// Returns the size in `result`, which is that of a `recv` or `send` of at least one byte, and sets
// or clears `error`.
[[nodiscard]] std::size_t check_transfer(ssize_t result, SystemError& error);
// Waits for any of `requests`, for at most `timeout`. Returns whether one is ready.
bool wait_for_sockets(std::span<pollfd> requests, Duration timeout);

}  // namespace rackpool::tcp
