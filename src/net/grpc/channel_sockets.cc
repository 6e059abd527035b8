#include "net/grpc/channel_sockets.h"

#include <fcntl.h>
#include <grpc/support/sync.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <functional>
#include <type_traits>

#include "base/file_descriptor.h"

namespace keylease {
namespace {

// Their intervals grow with the round-trip time, so a link with a long queue gets more time.
constexpr int kMinRetransmissionCount = 4;

// The argument of ChannelArguments::SetSocketMutator. gRPC does not install the definition of its
// type, so the first two members follow the library's binary interface. RpcTest fails if that
// changes.
struct SocketRecorder {
  struct Callbacks {
    bool (*record_socket)(int descriptor, SocketRecorder* recorder);
    int (*compare_recorders)(SocketRecorder* left, SocketRecorder* right);
    void (*delete_recorder)(SocketRecorder* recorder);
    // gRPC would call this one instead of the first.
    void (*unused_callback)();
  };

  const Callbacks* callbacks;
  gpr_refcount reference_count;
  std::shared_ptr<ChannelSockets> sockets;
};
static_assert(std::is_standard_layout_v<SocketRecorder>);

constexpr SocketRecorder::Callbacks kRecorderCallbacks = {
    [](int descriptor, SocketRecorder* recorder) {
      recorder->sockets->AddSocket(descriptor);
      return true;
    },
    [](SocketRecorder* left, SocketRecorder* right) {
      return std::less()(left, right) ? -1 : static_cast<int>(left != right);
    },
    [](SocketRecorder* recorder) { delete recorder; }, nullptr};

bool IsPeerUnresponsive(int descriptor, std::chrono::milliseconds timeout) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_state != TCP_SYN_SENT &&
         std::max(info.tcpi_retransmits, info.tcpi_probes) >= kMinRetransmissionCount &&
         std::chrono::milliseconds(info.tcpi_last_ack_recv) >= timeout;
}

}  // namespace

void ChannelSockets::AttachToChannel(std::shared_ptr<ChannelSockets> sockets,
                                     grpc::ChannelArguments& arguments) {
  auto* const recorder = new SocketRecorder{&kRecorderCallbacks, {}, std::move(sockets)};
  // `arguments` takes over this reference.
  gpr_ref_init(&recorder->reference_count, 1);
  arguments.SetSocketMutator(reinterpret_cast<grpc_socket_mutator*>(recorder));
}

void ChannelSockets::AddSocket(int descriptor) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return;
  const absl::MutexLock lock(&mutex_);
  std::erase_if(sockets_,
                [](const Socket& socket) { return !socket.MatchesDescriptor(socket.descriptor); });
  sockets_.push_back({descriptor, status.st_dev, status.st_ino});
}

void ChannelSockets::ShutDownAll() const {
  for (const Socket& socket : ListSockets()) socket.ShutDown();
}

void ChannelSockets::ShutDownUnresponsive(std::chrono::milliseconds timeout) const {
  for (const Socket& socket : ListSockets()) {
    if (IsPeerUnresponsive(socket.descriptor, timeout)) socket.ShutDown();
  }
}

bool ChannelSockets::HasUnreadBytes() const {
  return std::ranges::any_of(ObserveSockets(), &SocketObserver::HasUnreadBytes);
}

uint64_t ChannelSockets::CountAcknowledgedBytes() const {
  uint64_t byte_count = 0;
  for (const SocketObserver& socket : ObserveSockets()) {
    byte_count += socket.ReadTraffic().value_or(SocketObserver::Traffic()).acknowledged_bytes;
  }
  return byte_count;
}

std::vector<SocketObserver> ChannelSockets::ObserveSockets() const {
  std::vector<SocketObserver> observers;
  for (const Socket& socket : ListSockets()) {
    std::optional<SocketObserver> observer = SocketObserver::Create(socket.descriptor);
    if (observer && socket.MatchesDescriptor(socket.descriptor)) {
      observers.push_back(*std::move(observer));
    }
  }
  return observers;
}

std::vector<ChannelSockets::Socket> ChannelSockets::ListSockets() const {
  if (getpid() != process_id_) return {};
  const absl::MutexLock lock(&mutex_);
  return sockets_;
}

bool ChannelSockets::Socket::MatchesDescriptor(int other_descriptor) const {
  struct stat status{};
  return fstat(other_descriptor, &status) == 0 && status.st_dev == device && status.st_ino == inode;
}

void ChannelSockets::Socket::ShutDown() const {
  // Closing the duplicate of another file would release the process's record locks on it.
  if (!MatchesDescriptor(descriptor)) return;
  // Unlike `descriptor`, the duplicate cannot be closed and reused after its check.
  const FileDescriptor duplicate(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!MatchesDescriptor(duplicate.Get())) return;
  // Discards the unsent bytes at the close, which would compete with the repeated calls.
  if (int byte_count = 0; ioctl(duplicate.Get(), SIOCOUTQNSD, &byte_count) == 0 && byte_count > 0) {
    const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
    setsockopt(duplicate.Get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close));
  }
  shutdown(duplicate.Get(), SHUT_RDWR);
}

}  // namespace keylease
