// Shares a gateway's connections and receive buffers among tenants.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "runtime/asio/socket_observer.h"
#include "runtime/runtime.h"

namespace keylease::gateway {

// gRPC has no limit per tenant, and shows neither a connection before its first call nor a message
// before it is complete. So this compares the kernel's byte counts of each socket with the messages
// that its calls have read. At either limit, the tenant that holds the most loses a connection,
// but the oldest uploads continue.
// So does a client that ignores kMaxConcurrentCallCount. Connections without a call so far count as
// one tenant. Only AnnounceCall is thread-safe.
class ConnectionLimiter {
  struct Connection;
  struct CallEntry {
    // What the connection had received at some time before the call began.
    int64_t start_received_bytes = 0;
    // By this call, and by the ended calls that began between it and the next open one.
    int64_t read_bytes = 0;
  };

 public:
  // Exists from a call's headers until gRPC has released the call.
  class OpenCall {
   public:
    // A null `connection` has been closed.
    explicit OpenCall(std::shared_ptr<Connection> connection);
    OpenCall(const OpenCall&) = delete;
    OpenCall& operator=(const OpenCall&) = delete;
    ~OpenCall();

    void RecordRequest(size_t byte_count);
    void RecordResponse(size_t byte_count) { message_bytes_ += static_cast<int64_t>(byte_count); }

    // How much longer a call may wait for its client, once it has exceeded the transfer timeout by
    // `excess_time`. It is positive only while the connection transfers at the minimum rate, and
    // the call's messages account for `excess_time` at that rate.
    Duration GetTimeoutExtension(Duration excess_time) const;

   private:
    const std::shared_ptr<Connection> connection_;
    std::list<CallEntry>::iterator entry_;
    int64_t message_bytes_ = 0;
  };

  // A connection's progress counts for at most `transfer_timeout` afterwards.
  ConnectionLimiter(Runtime& runtime, Duration transfer_timeout);

  // Returns whether `socket` may be passed to gRPC.
  bool AdmitConnection(int socket);
  // Counts a call that waits for the loop, until its BeginCall. `peer_address` is from
  // ConvertGrpcPeerAddress.
  void AnnounceCall(const std::string& peer_address) ABSL_LOCKS_EXCLUDED(mutex_);
  // Follows AnnounceCall. `tenant` is empty if the call is not authorized.
  OpenCall BeginCall(const std::string& peer_address, const std::string& tenant);

  // The limit for connections that are too new for AdmitConnection.
  static size_t GetMaxHandshakeCount();

 private:
  // The connection whose last call began first is at the front.
  using Connections = std::list<std::shared_ptr<Connection>>;

  struct Connection {
    // An upper bound of what has arrived for the open calls and has not been read.
    int64_t GetUnreadBytes() const;
    int64_t GetBufferedBytes() const;

    SocketObserver socket;
    TimePoint sample_time;
    std::string tenant;
    Connections::iterator tenant_entry;
    // In the order of their start.
    std::list<CallEntry> calls;
    // The announced calls that had not begun at the last sample.
    int64_t waiting_call_count = 0;
    bool has_call_since_sample = false;
    SocketObserver::Traffic traffic;
    // Of the sample before the last, because a call's bytes may arrive before it is announced.
    int64_t earlier_received_bytes = 0;
    int64_t read_bytes = 0;
    // The part of `read_bytes` that is in no entry of `calls`.
    int64_t earlier_read_bytes = 0;
    // A lower bound of what no call will read, such as the requests of refused calls.
    int64_t discarded_bytes = 0;
    // Since when it has had many unread bytes.
    std::optional<TimePoint> upload_start_time;
    // How far the transfers are ahead of the minimum rate.
    Duration progress_credit{};
  };

  int64_t CountWaitingCalls(const std::string& peer_address) ABSL_LOCKS_EXCLUDED(mutex_);
  // Returns false if gRPC has closed the socket.
  bool SampleConnection(Connection& connection) const;
  void CheckConnections();
  std::set<const Connection*> SelectProtectedUploads() const;
  void ReleaseBuffers(int64_t byte_count);
  void CloseConnection(Connection& connection, std::string_view limit_name);
  // May destroy `connection`.
  void RemoveConnection(Connection& connection);
  void RemoveFromTenant(const Connection& connection);

  Runtime& runtime_;
  const Duration transfer_timeout_;
  std::map<std::string, Connections> connections_by_tenant_;
  absl::flat_hash_map<std::string, std::shared_ptr<Connection>> connections_by_peer_;
  absl::Mutex mutex_;
  // By peer address. No count is zero.
  absl::flat_hash_map<std::string, int64_t> announced_call_counts_ ABSL_GUARDED_BY(mutex_);
  TaskGroup tasks_;
};

}  // namespace keylease::gateway
