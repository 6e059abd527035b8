#include "net/grpc/handshake_queue.h"

#include <sys/resource.h>

#include <algorithm>

#include "runtime/asio/socket.h"

namespace keylease {
namespace {

constexpr std::chrono::milliseconds kPollInterval{2};
// A connection whose calls keep it readable does not count for longer than this.
constexpr std::chrono::milliseconds kMaxUnreadTime{250};

size_t GetMaxWaitingCount() {
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  return std::clamp<size_t>(descriptor_limit.rlim_cur / 8, 1, 4096);
}

}  // namespace

GrpcHandshakeQueue::GrpcHandshakeQueue(Runtime& runtime,
                                       std::function<void(FileDescriptor)> start_handshake)
    : runtime_(runtime), start_handshake_(std::move(start_handshake)) {
  task_.Spawn(PollWhileSocketsWait());
}

void GrpcHandshakeQueue::AddSocket(FileDescriptor socket) {
  if (waiting_sockets_.size() >= GetMaxWaitingCount()) waiting_sockets_.pop_front();
  waiting_sockets_.push_back(std::move(socket));
  StartHandshakes();
  socket_added_.NotifyAll();
}

void GrpcHandshakeQueue::StartHandshakes() {
  const TimePoint now = runtime_.GetTime();
  std::erase_if(unread_handshakes_, [now](const Handshake& handshake) {
    return now > handshake.start_time + kMaxUnreadTime || !handshake.socket.HasUnreadBytes();
  });
  while (!waiting_sockets_.empty() && unread_handshakes_.size() < kMaxUnreadCount) {
    FileDescriptor socket = std::move(waiting_sockets_.back());
    waiting_sockets_.pop_back();
    std::optional<SocketObserver> observer = SocketObserver::Create(socket.Get());
    if (!CheckClientIsConnected(socket.Get()).ok() || !observer) continue;
    unread_handshakes_.push_back({*std::move(observer), now});
    start_handshake_(std::move(socket));
  }
}

Task<void> GrpcHandshakeQueue::PollWhileSocketsWait() {
  while (true) {
    while (waiting_sockets_.empty()) co_await socket_added_.Wait();
    co_await runtime_.Sleep(kPollInterval);
    StartHandshakes();
  }
}

}  // namespace keylease
