#include "services/daemon/gateway_metrics.h"

namespace rackpool::daemon {

void write_gateway_metrics(const gateway::Server* server, MetricWriter& writer) {
  if (server == nullptr) return;
  const gateway::Server::Usage usage = server->get_usage();
  writer.add_gauge("gateway_connections", "Authenticated connections.", usage.connection_count);
  writer.add_gauge("gateway_buffer_bytes", "Memory of requests and replies.", usage.buffer_bytes);
  writer.add_gauge("gateway_threads", "Event loops of tenants.", usage.thread_count);
  const gateway::Counters& counters = server->get_counters();
  writer.add_counter("gateway_accepted_connections_total", "Connections that were accepted.",
                     counters.accepted_connection_count);
  writer.add_counter("gateway_refused_connections_total",
                     "Connections beyond their tenant's share of gateway.max_connections.",
                     counters.refused_connection_count);
  writer.add_counter("gateway_dropped_connections_total",
                     "Connections closed for bad input, a timeout, a revocation or memory.",
                     counters.dropped_connection_count);
  writer.add_counter("gateway_failed_authentications_total", "Wrong tenants or passwords.",
                     counters.failed_authentication_count);
  writer.add_counter("gateway_commands_total", "Commands that got a reply.",
                     counters.command_count);
  writer.add_counter("gateway_failed_commands_total",
                     "Commands that failed by a fence, a limit, damage or contention.",
                     counters.failed_command_count);
  writer.add_counter("gateway_received_bytes_total", "Bytes of requests.", counters.received_bytes);
  writer.add_counter("gateway_sent_bytes_total", "Bytes of replies.", counters.sent_bytes);
}

}  // namespace rackpool::daemon
