// The TCP sockets of one gRPC channel.
#pragma once

#include <grpcpp/support/channel_arguments.h>
#include <sys/types.h>
#include <unistd.h>

#include <chrono>
#include <memory>
#include <vector>

#include "absl/base/thread_annotations.h"
#include "absl/synchronization/mutex.h"
#include "runtime/asio/socket_observer.h"

namespace keylease {

// gRPC ends a cancelled or expired call only after its pending write, which blocks while the peer
// takes no data. Shutting down the socket ends that write, and fails the socket's other calls with
// UNAVAILABLE. The channel connects again at its next call. Thread-safe.
class ChannelSockets {
 public:
  // Makes the channel that is created from `arguments` record its sockets in `sockets`.
  static void AttachToChannel(std::shared_ptr<ChannelSockets> sockets,
                              grpc::ChannelArguments& arguments);

  // gRPC keeps the ownership of `descriptor`, and may close it at any time.
  void AddSocket(int descriptor);

  // These two do nothing in a forked child, which shares the sockets with its parent.
  void ShutDownAll() const;
  // Selects the sockets whose peer has sent no TCP acknowledgment for `timeout`, despite several
  // retransmissions. A slow link or a full receive buffer does not have that effect.
  void ShutDownUnresponsive(std::chrono::milliseconds timeout) const;

  // Whether the peer has sent bytes that this process has yet to read.
  bool HasUnreadBytes() const;
  // Of the sent bytes. It decreases when a socket is closed.
  uint64_t CountAcknowledgedBytes() const;

 private:
  struct Socket {
    // Whether `other_descriptor` refers to this socket. The number of a closed one is reused.
    bool MatchesDescriptor(int other_descriptor) const;
    void ShutDown() const;

    int descriptor;
    dev_t device;
    ino_t inode;
  };

  std::vector<Socket> ListSockets() const;
  // Only the connected ones.
  std::vector<SocketObserver> ObserveSockets() const;

  const pid_t process_id_ = getpid();
  mutable absl::Mutex mutex_;
  // After a GOAWAY, the previous socket finishes its calls beside the new one.
  std::vector<Socket> sockets_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace keylease
