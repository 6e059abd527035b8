// The production runtime: one loop thread on Asio, TCP with mutual TLS, and thread pools.
#pragma once

#include <functional>
#include <memory>

#include "base/file_descriptor.h"
#include "runtime/asio/tls_session.h"
#include "runtime/runtime.h"

namespace keylease {

struct RuntimeOptions {
  // Null for a runtime that neither listens nor connects.
  std::shared_ptr<TlsCredentials> credentials;
  // A pool starts a thread only when work finds its others busy.
  size_t compute_thread_count = 1;
  size_t hashing_thread_count = 2;
  size_t disk_thread_count = 4;
  // Loops that do the TLS and system calls of accepted connections. They pay only if the node's own
  // loop is the bottleneck, since each message then wakes two threads.
  size_t io_thread_count = 0;
  // While the node's loop is loaded, it wakes up at most once in this interval, and its I/O loops
  // twice. That saves a third of a coordinator's loop, and delays each message by half the
  // interval. It is off for other roles, where it would limit transfers and saves 10% only with
  // tiny payloads. See journal/decisions/coordinator-wake-ups.md.
  Duration loaded_wake_up_interval{};
  // If set, Stream::Authenticate of an outgoing connection fails with this function's error.
  std::function<absl::Status(const PeerCertificate& server)> check_server;
};

// The loop runs from creation to destruction. Destroy the runtime on another thread, after
// everything that uses it. That waits for the work that is running on its pools.
class AsioRuntime : public Runtime {
 public:
  // Takes over an accepted socket whose first byte, still unread, is not that of kPreface.
  using SocketHandler = std::function<void(FileDescriptor socket)>;

  static std::unique_ptr<AsioRuntime> Create(RuntimeOptions options);

  // Lets gRPC share the ports of this runtime's listeners. Without a handler, such a socket is
  // closed. Call it on the loop.
  virtual void SetOtherProtocolHandler(SocketHandler handler) = 0;
  // Lets a later Connect succeed even if no name server responds by then. Call it on the loop.
  virtual void PrefetchAddress(const std::string& address) = 0;
};

}  // namespace keylease
