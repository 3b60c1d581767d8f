#include "services/pool_process/peer_user.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

#include <cstring>

#include "core/base/file_descriptor.h"

namespace rackpool::tcp {
namespace {

void copy_address(const Endpoint& endpoint, void* destination) {
  if (endpoint.address().is_v4()) {
    std::memcpy(destination, endpoint.address().to_v4().to_bytes().data(), 4);
  } else {
    std::memcpy(destination, endpoint.address().to_v6().to_bytes().data(), 16);
  }
}

}  // namespace

std::optional<uid_t> find_peer_user(const Socket& socket) {
  SystemError error;
  const Endpoint local = socket.local_endpoint(error);
  const Endpoint peer = socket.remote_endpoint(error);
  if (error) return std::nullopt;

  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request = {};
  request.header = {
      .nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body.sdiag_family = peer.protocol().family();
  request.body.sdiag_protocol = IPPROTO_TCP;
  request.body.id = {.idiag_sport = htons(peer.port()),
                     .idiag_dport = htons(local.port()),
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  copy_address(peer, request.body.id.idiag_src);
  copy_address(local, request.body.id.idiag_dst);

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } response = {};
  const FileDescriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  // A closed socket is reported as root's, with inode 0.
  if (send(kernel.get(), &request, sizeof request, 0) != sizeof request ||
      recv(kernel.get(), &response, sizeof response, MSG_DONTWAIT) != sizeof response ||
      response.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || response.body.idiag_inode == 0 ||
      response.body.id.idiag_dport != request.body.id.idiag_dport) {
    return std::nullopt;
  }
  return response.body.idiag_uid;
}

}  // namespace rackpool::tcp
