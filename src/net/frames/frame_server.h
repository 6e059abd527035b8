// The server end of request and response frames, on a port that it shares with gRPC.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "net/frames/frame_connection.h"
#include "net/identity.h"
#include "runtime/thread_set.h"

namespace keylease::net {

// Each connection has a thread. The destructor closes the connections and waits for the handlers.
class FrameServer {
 public:
  struct Options {
    std::shared_ptr<TlsCredentials> credentials;
    // A client with another certificate is disconnected before any frame is read.
    std::vector<Role> allowed_roles;
    // Runs on the connection's thread and may block it. The response is sent, now or later, with
    // the request's call identifier.
    std::function<void(const std::shared_ptr<FrameConnection>& connection, Frame request)>
        handle_request;
    // Takes over a connection that does not start with kPreface. No byte has been read from it.
    std::function<void(FileDescriptor socket)> handle_other_protocol;
    // While this many connections have not presented a certificate, new ones wait in the backlog.
    size_t max_handshake_count = 256;
  };

  // `listener` comes from ListenOnAddress.
  FrameServer(FileDescriptor listener, Options options);
  ~FrameServer();

 private:
  // Counts as a handshake until it is destroyed.
  using HandshakeSlot = std::shared_ptr<const void>;

  void AcceptConnections();
  // Blocks while no slot is free, unless the server is stopping.
  HandshakeSlot AcquireHandshakeSlot();
  absl::Status ServeConnection(FileDescriptor socket, HandshakeSlot slot);
  absl::Status ServeFrames(FileDescriptor socket, HandshakeSlot slot,
                           const std::shared_ptr<FrameConnection>& connection) const;
  // Returns false if `timeout_ms` passed or the server is stopping.
  bool WaitUntilReadable(int descriptor, int timeout_ms) const;

  const FileDescriptor listener_;
  const Options options_;
  const FileDescriptor stop_event_;

  // Guards the next three members.
  std::mutex mutex_;
  size_t handshake_count_ = 0;
  std::set<std::shared_ptr<FrameConnection>> connections_;
  bool is_stopped_ = false;

  std::condition_variable slot_released_;
  ThreadSet connection_threads_;
  std::jthread accept_thread_;
};

}  // namespace keylease::net
