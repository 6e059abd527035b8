// Bounds the TLS handshakes that wait for a gRPC server's threads.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/asio/socket_observer.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace keylease {

// gRPC computes handshakes on the threads that serve calls, oldest first, and also for clients that
// have left. So accepted sockets wait here until it has read the earlier ones, and then the newest
// one that is still open follows. Not thread-safe.
class GrpcHandshakeQueue {
 public:
  static constexpr size_t kMaxUnreadCount = 16;

  // `start_handshake` passes a socket to gRPC.
  GrpcHandshakeQueue(Runtime& runtime, std::function<void(FileDescriptor)> start_handshake);

  // `socket` has unread bytes. If too many sockets are waiting, the oldest is closed.
  void AddSocket(FileDescriptor socket);

 private:
  struct Handshake {
    SocketObserver socket;
    TimePoint start_time;
  };

  void StartHandshakes();
  Task<void> PollWhileSocketsWait();

  Runtime& runtime_;
  const std::function<void(FileDescriptor)> start_handshake_;
  std::deque<FileDescriptor> waiting_sockets_;
  std::vector<Handshake> unread_handshakes_;
  Condition socket_added_{runtime_};
  TaskGroup task_;
};

}  // namespace keylease
