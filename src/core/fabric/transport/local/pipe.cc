#include "core/fabric/transport/local/pipe.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "core/base/cores.h"
#include "core/base/errors.h"
#include "core/fabric/shard/wire.h"

namespace rackpool::local {
namespace {

// The two sides precede the two rings.
constexpr std::size_t kControlBytes = 4096;

struct FrameHeader {
  std::uint64_t tag = 0;
  std::uint64_t size = 0;
};

// One byte, with one descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

// sun_path holds 107 bytes, so the address names the socket through a descriptor of its directory.
ProcessLocalDescriptor open_socket(const std::filesystem::path& path,
                                   int (*set_address)(int, const sockaddr*, socklen_t)) {
  const auto directory = ProcessLocalDescriptor::open(path.parent_path(), O_PATH);
  if (!directory) return {};
  sockaddr_un address{.sun_family = AF_UNIX};
  concatenate("/proc/thread-self/fd/", directory.get(), "/", path.filename().native())
      .copy(address.sun_path, sizeof address.sun_path - 1);
  auto socket = ProcessLocalDescriptor::create(
      [] { return ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0); });
  if (socket &&
      set_address(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0)
    return socket;
  return {};
}

}  // namespace

struct Pipe::Side {
  alignas(2 * kLineBytes) std::atomic<std::uint64_t> written_bytes;
  alignas(2 * kLineBytes) std::atomic<std::uint64_t> consumed_bytes;
  // The other side sets it too, when it wakes this one.
  alignas(2 * kLineBytes) std::atomic<std::uint32_t> is_polling;
  std::atomic<std::uint32_t> needs_space;
  std::atomic<std::uint32_t> is_boosted;
};

Duration get_spin_duration(std::uint32_t device_count) {
  return std::chrono::microseconds(get_core_count() >= 2 * device_count ? 300 : 0);
}

Result<ProcessLocalDescriptor> listen_for_pipes(const std::filesystem::path& path) {
  ::unlink(path.c_str());
  ProcessLocalDescriptor socket = open_socket(path, ::bind);
  if (socket && ::listen(socket.get(), SOMAXCONN) == 0) return socket;
  return make_system_error(concatenate("cannot listen on ", path));
}

Pipe::Pipe(const std::filesystem::path& path, std::size_t ring_bytes)
    : socket_(open_socket(path, ::connect)), has_failed_(true) {
  if (!socket_) return;
  const auto file = ProcessLocalDescriptor::create(
      [] { return ::memfd_create("rackpool-pipe", MFD_CLOEXEC | MFD_ALLOW_SEALING); });
  const int descriptor = file.get();
  if (::ftruncate(descriptor, static_cast<off_t>(kControlBytes + 2 * ring_bytes)) != 0 ||
      ::fcntl(descriptor, F_ADD_SEALS, F_SEAL_SHRINK) != 0 || !map_rings(descriptor, ring_bytes, 0))
    return;
  start_polling();
  DescriptorMessage message;
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  *control = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof descriptor);
  has_failed_ = ::sendmsg(socket_.get(), &message.header, MSG_NOSIGNAL) != 1;
}

Pipe::~Pipe() {
  if (!memory_.empty() && !origin_.is_inherited()) ::munmap(memory_.data(), memory_.size());
}

bool Pipe::map_rings(int descriptor, std::size_t ring_bytes, std::size_t own_index) {
  const std::size_t size = kControlBytes + 2 * ring_bytes;
  const ForkExclusionScope scope;
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return false;
  ::madvise(address, size, MADV_DONTFORK);
  memory_ = {static_cast<std::byte*>(address), size};
  write_limit_ = ring_bytes_ = ring_bytes;
  own_side_ = static_cast<Side*>(address) + own_index;
  other_side_ = static_cast<Side*>(address) + (1 - own_index);
  output_ring_ = &memory_[kControlBytes + own_index * ring_bytes];
  input_ring_ = &memory_[kControlBytes + (1 - own_index) * ring_bytes];
  return true;
}

// Without the seal, the other side could cause SIGBUS.
void Pipe::accept_rings() {
  const auto file = ProcessLocalDescriptor::create([this] {
    DescriptorMessage message;
    int descriptor = -1;
    errno = 0;
    if (::recvmsg(socket_.get(), &message.header, MSG_CMSG_CLOEXEC) != 1) return descriptor;
    if (const cmsghdr* const control = CMSG_FIRSTHDR(&message.header))
      std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
    return descriptor;
  });
  if (!file && errno == EAGAIN) return;
  const int seals = ::fcntl(file.get(), F_GET_SEALS);
  const std::size_t ring_bytes = (::lseek(file.get(), 0, SEEK_END) - kControlBytes) / 2;
  has_failed_ = seals < 0 || (seals & F_SEAL_SHRINK) == 0 || !std::has_single_bit(ring_bytes) ||
                ring_bytes < kMinRingBytes || ring_bytes > kMaxRingBytes ||
                !map_rings(file.get(), ring_bytes, 1);
}

void Pipe::handle_socket_event() {
  if (ring_bytes_ == 0) return accept_rings();
  std::array<char, 64> bytes;
  const ssize_t count = ::recv(socket_.get(), bytes.data(), bytes.size(), 0);
  has_failed_ |= count == 0 || (count < 0 && errno != EAGAIN);
}

void Pipe::wake_other_side() {
  if (other_side_->is_polling.load() == 0 && other_side_->is_polling.exchange(1) == 0)
    ::send(socket_.get(), "", 1, MSG_NOSIGNAL);
}

std::size_t Pipe::write_to_ring(Bytes bytes) {
  if (write_limit_ - written_bytes_ < bytes.size() && ring_bytes_ != 0) {
    const std::uint64_t used_bytes = written_bytes_ - other_side_->consumed_bytes.load();
    has_failed_ |= used_bytes > ring_bytes_;
    write_limit_ = written_bytes_ + ring_bytes_ - std::min(used_bytes, ring_bytes_);
  }
  const std::size_t size = std::min(bytes.size(), write_limit_ - written_bytes_);
  if (size == 0) return 0;
  const std::size_t position = written_bytes_ & (ring_bytes_ - 1);
  const std::size_t first_size = std::min(size, ring_bytes_ - position);
  std::memcpy(output_ring_ + position, bytes.data(), first_size);
  if (first_size != size) std::memcpy(output_ring_, &bytes[first_size], size - first_size);
  written_bytes_ += size;
  return size;
}

void Pipe::queue_bytes(Bytes bytes) {
  if (get_unsent_bytes() == 0) bytes = bytes.subspan(write_to_ring(bytes));
  if (!bytes.empty()) unsent_.append(bytes);
}

void Pipe::queue_message(std::uint64_t tag, Bytes first, std::span<const Bytes> parts) {
  FrameHeader header{tag, first.size()};
  for (const Bytes part : parts) header.size += part.size();
  queue_bytes(shard::get_value_bytes(header));
  queue_bytes(first);
  for (const Bytes part : parts) queue_bytes(part);
}

void Pipe::send_queued() {
  if (get_unsent_bytes() != 0) unsent_.consume(write_to_ring(unsent_.get_bytes()));
  if (published_bytes_ == written_bytes_) return;
  own_side_->written_bytes.store(published_bytes_ = written_bytes_);
  wake_other_side();
}

void Pipe::read_from_ring() {
  const std::size_t position = consumed_bytes_ & (ring_bytes_ - 1);
  const std::uint64_t size = other_side_->written_bytes.load() - consumed_bytes_;
  has_failed_ |= size > ring_bytes_;
  if (size == 0 || has_failed_) return;
  const std::size_t first_size = std::min(size, ring_bytes_ - position);
  received_.append({input_ring_ + position, first_size});
  if (first_size != size) received_.append({input_ring_, size - first_size});
  own_side_->consumed_bytes.store(consumed_bytes_ += size);
  if (other_side_->needs_space.load() != 0) wake_other_side();
}

std::optional<Message> Pipe::receive_message() {
  if (returned_bytes_ != 0) received_.consume(std::exchange(returned_bytes_, 0));
  for (bool has_read = false; ring_bytes_ != 0; has_read = true) {
    if (const Bytes bytes = received_.get_bytes(); bytes.size() >= sizeof(FrameHeader)) {
      const auto header = shard::WireReader(bytes).read_value<FrameHeader>();
      if (header.size > shard::kMaxMessageBytes) {
        has_failed_ = true;
        break;
      }
      if (bytes.size() >= sizeof header + header.size) {
        returned_bytes_ = sizeof header + header.size;
        return Message{header.tag, bytes.subspan(sizeof header, header.size)};
      }
    }
    if (has_read) break;
    read_from_ring();
  }
  return std::nullopt;
}

bool Pipe::stop_polling(bool consumes) {
  if (ring_bytes_ == 0) return true;
  const bool needs_space = get_unsent_bytes() != 0;
  own_side_->needs_space.store(needs_space ? 1 : 0, std::memory_order_relaxed);
  own_side_->is_polling.store(0);
  return (!consumes || other_side_->written_bytes.load() == consumed_bytes_) &&
         (!needs_space || written_bytes_ - other_side_->consumed_bytes.load() == ring_bytes_);
}

void Pipe::start_polling() {
  if (ring_bytes_ != 0) own_side_->is_polling.store(1, std::memory_order_relaxed);
}

void Pipe::set_boosted(bool is_boosted) {
  if (ring_bytes_ == 0 || (own_side_->is_boosted.load() != 0) == is_boosted) return;
  own_side_->is_boosted.store(is_boosted ? 1 : 0);
  if (is_boosted) ::send(socket_.get(), "", 1, MSG_NOSIGNAL);
}

bool Pipe::is_other_side_boosted() const {
  return ring_bytes_ != 0 && other_side_->is_boosted.load() != 0;
}

}  // namespace rackpool::local
