// The operator's settings for registry access.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "rackpool/types.h"
#include "services/registry/manifest.h"
#include "services/support/clock.h"

namespace rackpool::registry {

struct HostOptions {
  // A PEM file of certificate authorities to trust for this host, besides the system's.
  std::filesystem::path ca_file;
  // PEM files for a host that requires a client certificate.
  std::filesystem::path client_certificate_file;
  std::filesystem::path client_key_file;
  // Permits plain HTTP to this host. Loopback hosts need no permission.
  bool allow_plain_http = false;
  // Tried in order before the registry itself: [http://|https://]HOST[:PORT][/PATH_PREFIX]. They
  // replace the servers of its hosts.toml.
  std::vector<std::string> mirrors;
  // Whether to try the registry itself after its mirrors have failed.
  bool fall_back_to_registry = true;
};

struct ClientOptions {
  // By HOST or HOST:PORT, as in image references.
  std::map<std::string, HostOptions> hosts;
  // The roots of hosts_directory.h, separated by colons. The default is containerd's.
  std::filesystem::path certificates_directory = "/etc/containerd/certs.d:/etc/docker/certs.d";
  Platform platform;
  Duration connect_timeout = std::chrono::seconds(10);
  // How long a response may deliver less than 1 KiB before the attempt fails. At the last endpoint,
  // the wait for the headers doubles after each attempt that it has ended.
  Duration stall_timeout = std::chrono::seconds(15);
  // How many consecutive attempts may fail without progress. A mirror that is followed by another
  // endpoint gets one.
  unsigned max_attempt_count = 5;
  // The delay before the second attempt. It doubles with each further one.
  Duration retry_delay = std::chrono::milliseconds(100);
  // A blob of more than two parts is downloaded in parts. All downloads together buffer at most
  // `max_part_count`, each with a connection of its own. Zero: one request for each blob.
  unsigned max_part_count = 16;
  std::uint64_t part_bytes = 8 << 20;
  // How long after its last success a tenant may pull a pooled digest while the registry has an
  // outage.
  Duration outage_grace_period = std::chrono::hours(1);
  // Whether that also holds for a tag. It gains starts during an outage, and is off because the tag
  // may have moved. Turn it on where tags never move (journal/decisions/registry-outages.md).
  bool outage_uses_last_tag = false;
  // Measures all timeouts and delays except `connect_timeout`, which libcurl measures.
  Clock* clock = &get_system_clock();
};

}  // namespace rackpool::registry
