// The server end of frames: requests, message streams and the node's status.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "keylease/v1/node.pb.h"
#include "net/frames/connection.h"

namespace keylease::net {

// The destructor closes the connections and cancels the handlers, so declare the server after what
// they use. Not thread-safe.
class Server {
 public:
  struct Options {
    // A client with another certificate is disconnected, and no handler sees its frames.
    std::vector<Role> allowed_roles;
    // Returns the response. Requests start in order and run concurrently. The task is cancelled
    // when its connection ends, and `peer` outlives it. A connection's next request is read only
    // while its unfinished requests and unsent responses are below a bound.
    std::function<Task<Message>(const Identity& peer, Message request)> handle_request;
    // Serves a connection that a client has opened as a MessageStream.
    std::function<Task<void>(Connection connection)> handle_stream;
    // For FetchNodeStatus, which operator certificates may call whatever `allowed_roles` says.
    std::function<v1::NodeStatus()> get_status;
    // Bounds the connections that are not authenticated yet. A new one replaces the oldest.
    std::function<size_t()> get_max_handshake_count = [] { return size_t{4096}; };
  };

  // `listener` comes from Runtime::Listen.
  Server(Runtime& runtime, std::unique_ptr<Listener> listener, Options options);

 private:
  Task<void> AcceptConnections();
  Task<absl::StatusOr<Connection>> AuthenticateWithinLimit(std::unique_ptr<Stream> stream);
  Task<void> ServeClient(std::unique_ptr<Stream> stream);
  Task<absl::Status> ServeConnection(Connection connection);

  Runtime& runtime_;
  const std::unique_ptr<Listener> listener_;
  const Options options_;
  // In the order of arrival. Setting one ends its handshake.
  std::map<uint64_t, Promise<absl::StatusOr<Connection>>> handshakes_;
  uint64_t handshake_count_ = 0;
  TaskGroup tasks_;
};

// Has no timeout after the handshake.
Task<absl::StatusOr<v1::NodeStatus>> FetchNodeStatus(Runtime& runtime, Endpoint node);

}  // namespace keylease::net
