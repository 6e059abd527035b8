#include "net/frames/frame_server.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "base/status.h"
#include "net/frames/socket.h"

namespace keylease::net {
namespace {

constexpr std::chrono::milliseconds kHandshakeTimeout{10'000};
constexpr std::chrono::milliseconds kAcceptRetryDelay{10};
// No request is read while a connection has more unsent response bytes than this.
constexpr size_t kMaxUnsentBytes = size_t{1} << 20;

}  // namespace

FrameServer::FrameServer(FileDescriptor listener, Options options)
    : listener_(std::move(listener)),
      options_(std::move(options)),
      stop_event_(eventfd(0, EFD_CLOEXEC)),
      accept_thread_([this] { AcceptConnections(); }) {}

FrameServer::~FrameServer() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  slot_released_.notify_one();
  eventfd_write(stop_event_.Get(), 1);
  for (const std::shared_ptr<FrameConnection>& connection : connections_) connection->Close();
}

void FrameServer::AcceptConnections() {
  while (WaitUntilReadable(listener_.Get(), -1)) {
    HandshakeSlot slot = AcquireHandshakeSlot();
    const int socket = accept4(listener_.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (socket < 0) {
      std::this_thread::sleep_for(kAcceptRetryDelay);
      continue;
    }
    const absl::Status start_status =
        connection_threads_.Start([this, socket, slot = std::move(slot)]() mutable {
          const absl::Status status = ServeConnection(FileDescriptor(socket), std::move(slot));
          if (status.ok()) return;
          LogEvent(HasErrorCode(status, ErrorCode::kPermissionDenied) ? LogLevel::kWarning
                                                                      : LogLevel::kDebug,
                   "connection_closed", {{"error", status}});
        });
    if (start_status.ok()) continue;
    const FileDescriptor refused_socket(socket);
    LogEvent(LogLevel::kWarning, "connection_refused", {{"error", start_status}});
    std::this_thread::sleep_for(kAcceptRetryDelay);
  }
}

FrameServer::HandshakeSlot FrameServer::AcquireHandshakeSlot() {
  std::unique_lock lock(mutex_);
  slot_released_.wait(
      lock, [this] { return is_stopped_ || handshake_count_ < options_.max_handshake_count; });
  ++handshake_count_;
  return {this, [this](const void* /*server*/) {
            const std::lock_guard release_lock(mutex_);
            --handshake_count_;
            slot_released_.notify_one();
          }};
}

absl::Status FrameServer::ServeConnection(FileDescriptor socket, HandshakeSlot slot) {
  ConfigureConnection(socket.Get());
  std::string preface(kPreface.size(), '\0');
  if (!WaitUntilReadable(socket.Get(), kHandshakeTimeout.count()) ||
      recv(socket.Get(), preface.data(), 1, MSG_PEEK) != 1) {
    return absl::OkStatus();
  }
  if (preface.front() != kPreface.front()) {
    options_.handle_other_protocol(std::move(socket));
    return absl::OkStatus();
  }
  for (char& byte : preface) {
    if (!WaitUntilReadable(socket.Get(), kHandshakeTimeout.count())) break;
    recv(socket.Get(), &byte, 1, 0);
  }
  if (preface != kPreface) {
    return MakeError(ErrorCode::kPermissionDenied, "the client uses another protocol version");
  }

  const auto connection = std::make_shared<FrameConnection>();
  std::unique_lock lock(mutex_);
  if (is_stopped_) return absl::OkStatus();
  connections_.insert(connection);
  lock.unlock();
  absl::Status status = ServeFrames(std::move(socket), std::move(slot), connection);
  connection->Close();
  lock.lock();
  connections_.erase(connection);
  return status;
}

absl::Status FrameServer::ServeFrames(FileDescriptor socket, HandshakeSlot slot,
                                      const std::shared_ptr<FrameConnection>& connection) const {
  TlsSession session(*options_.credentials, std::move(socket), TlsSession::Side::kServer);
  connection->SetDeadline(Clock::now() + kHandshakeTimeout);
  KL_RETURN_IF_ERROR(connection->Handshake(session));
  slot.reset();
  connection->SetDeadline(Clock::time_point::max());
  const std::optional<Identity> peer = ParseIdentityUri(session.GetPeerCertificate().identity_uri);
  const std::vector<Role>& roles = options_.allowed_roles;
  if (!peer || std::find(roles.begin(), roles.end(), peer->role) == roles.end()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "refused the certificate " + (peer ? FormatIdentityUri(*peer) : "(unnamed)"));
  }
  return connection->Run(session, kMaxUnsentBytes, [&](Frame request) {
    options_.handle_request(connection, std::move(request));
  });
}

bool FrameServer::WaitUntilReadable(int descriptor, int timeout_ms) const {
  std::array<pollfd, 2> descriptors{{{descriptor, POLLIN}, {stop_event_.Get(), POLLIN}}};
  while (poll(descriptors.data(), descriptors.size(), timeout_ms) < 0 && errno == EINTR) {
  }
  return descriptors[0].revents != 0 && descriptors[1].revents == 0;
}

}  // namespace keylease::net
