// The pool process's I/O for one connection.
#pragma once

#include "core/fabric/transport/tcp/endpoint.h"
#include "services/pool_process/pool_service.h"

namespace rackpool::tcp {

struct TlsSettings {
  asio::ssl::context& context;
  // Runs the handshake's computations. On the event loop, a thousand joins would delay every lease.
  asio::io_context& handshake_loop;
};

// Serves `socket` on its event loop, which is the calling thread, until the connection ends or the
// loop is destroyed.
void serve_client(PoolService& service, Socket socket, const TlsSettings& tls);

}  // namespace rackpool::tcp
