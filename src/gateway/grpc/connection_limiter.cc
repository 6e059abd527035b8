#include "gateway/grpc/connection_limiter.h"

#include <sys/resource.h>

#include <algorithm>
#include <vector>

#include "base/metrics.h"
#include "net/grpc/rpc.h"
#include "runtime/combinators.h"

namespace keylease::gateway {
namespace {

// Each takes about 100 kB.
constexpr size_t kMaxConnectionCount = 8192;
// Half of gRPC's own limit, at which it cancels any tenant's calls. The other half is for the
// connections themselves, and for what arrives between two samples.
constexpr int64_t kMaxBufferedBytes = int64_t{1} << 30;
// The oldest uploads within these bounds are never closed, so that some always finish.
constexpr int64_t kMaxProtectedBytes = kMaxBufferedBytes / 2;
constexpr int64_t kMaxProtectedBytesPerTenant = kMaxBufferedBytes / 4;
// A connection with fewer unread bytes has no upload.
constexpr int64_t kMinUploadBytes = 1 << 20;
constexpr int64_t kBufferedBytesPerCall = 16 << 10;
// gRPC enforces its limit only once the client has acknowledged it, and not on the cancelled calls
// that the loop has yet to end.
constexpr int64_t kMaxOpenCallCount = 2 * int64_t{kMaxConcurrentCallCount};
// TLS and HTTP/2 add less than this fraction to a large message.
constexpr int64_t kFramingDivisor = 256;
constexpr std::chrono::milliseconds kSampleInterval{50};
constexpr std::chrono::seconds kIdleSampleInterval{1};
constexpr int64_t kMinBytesPerMillisecond = 8;
// Exceeds the largest key, and ends a stream of requests that would otherwise continue.
constexpr int64_t kMaxCallBytes = int64_t{1} << 30;

Duration GetMaxTransferTime(uint64_t byte_count) {
  return std::chrono::milliseconds(byte_count / kMinBytesPerMillisecond);
}

// Leaves descriptors for handshakes, and for the links to stores and coordinators.
size_t GetMaxConnectionCount() {
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  return std::clamp<size_t>(descriptor_limit.rlim_cur / 2, 1, kMaxConnectionCount);
}

}  // namespace

int64_t ConnectionLimiter::Connection::GetUnreadBytes() const {
  const auto received_bytes = static_cast<int64_t>(traffic.received_bytes);
  if (calls.empty() && !traffic.is_sending_blocked) return 0;
  return std::max<int64_t>(0, received_bytes - read_bytes - discarded_bytes);
}

int64_t ConnectionLimiter::Connection::GetBufferedBytes() const {
  return GetUnreadBytes() + (std::ssize(calls) + waiting_call_count) * kBufferedBytesPerCall;
}

ConnectionLimiter::OpenCall::OpenCall(std::shared_ptr<Connection> connection)
    : connection_(std::move(connection)) {
  if (!connection_) return;
  entry_ = connection_->calls.insert(connection_->calls.end(),
                                     {.start_received_bytes = connection_->earlier_received_bytes});
  connection_->has_call_since_sample = true;
}

ConnectionLimiter::OpenCall::~OpenCall() {
  if (!connection_) return;
  int64_t& earlier_bytes = entry_ == connection_->calls.begin() ? connection_->earlier_read_bytes
                                                                : std::prev(entry_)->read_bytes;
  earlier_bytes += entry_->read_bytes;
  connection_->calls.erase(entry_);
}

void ConnectionLimiter::OpenCall::RecordRequest(size_t byte_count) {
  if (!connection_) return;
  const auto framed_bytes = static_cast<int64_t>(byte_count + byte_count / kFramingDivisor);
  message_bytes_ += framed_bytes;
  entry_->read_bytes += framed_bytes;
  connection_->read_bytes += framed_bytes;
}

Duration ConnectionLimiter::OpenCall::GetTimeoutExtension(Duration excess_time) const {
  if (!connection_) return {};
  const int64_t byte_count =
      std::min(message_bytes_ + connection_->GetUnreadBytes(), kMaxCallBytes);
  return std::min(connection_->progress_credit, GetMaxTransferTime(byte_count) - excess_time);
}

ConnectionLimiter::ConnectionLimiter(Runtime& runtime, Duration transfer_timeout)
    : runtime_(runtime), transfer_timeout_(transfer_timeout) {
  tasks_.Spawn(RunPeriodically(runtime, kSampleInterval, [this] { CheckConnections(); }));
}

size_t ConnectionLimiter::GetMaxHandshakeCount() { return GetMaxConnectionCount() / 2 + 1; }

bool ConnectionLimiter::AdmitConnection(int socket) {
  std::optional<SocketObserver> observer = SocketObserver::Create(socket);
  if (!observer) return false;
  if (const auto known = connections_by_peer_.find(observer->GetPeerAddress());
      known != connections_by_peer_.end()) {
    // One port may connect to two addresses of this host, but the calls could not be told apart.
    if (known->second->socket.ReadTraffic()) return false;
    RemoveConnection(*known->second);
  }
  while (connections_by_peer_.size() >= GetMaxConnectionCount()) {
    const auto largest = std::ranges::max_element(
        connections_by_tenant_, {}, [](const auto& entry) { return entry.second.size(); });
    CloseConnection(*largest->second.front(), "connections");
  }
  const auto connection = std::make_shared<Connection>(*std::move(observer), runtime_.GetTime());
  Connections& connections = connections_by_tenant_[connection->tenant];
  connection->tenant_entry = connections.insert(connections.end(), connection);
  connections_by_peer_[connection->socket.GetPeerAddress()] = connection;
  return true;
}

void ConnectionLimiter::AnnounceCall(const std::string& peer_address) {
  const absl::MutexLock lock(&mutex_);
  ++announced_call_counts_[peer_address];
}

int64_t ConnectionLimiter::CountWaitingCalls(const std::string& peer_address) {
  const absl::MutexLock lock(&mutex_);
  const auto entry = announced_call_counts_.find(peer_address);
  return entry == announced_call_counts_.end() ? 0 : entry->second;
}

ConnectionLimiter::OpenCall ConnectionLimiter::BeginCall(const std::string& peer_address,
                                                         const std::string& tenant) {
  {
    const absl::MutexLock lock(&mutex_);
    if (--announced_call_counts_.at(peer_address) == 0) announced_call_counts_.erase(peer_address);
  }
  const auto known = connections_by_peer_.find(peer_address);
  if (known == connections_by_peer_.end()) return OpenCall(nullptr);
  Connection& connection = *known->second;
  if (!tenant.empty()) {
    RemoveFromTenant(connection);
    connection.tenant = tenant;
    Connections& connections = connections_by_tenant_[tenant];
    connection.tenant_entry = connections.insert(connections.end(), known->second);
  }
  return OpenCall(known->second);
}

bool ConnectionLimiter::SampleConnection(Connection& connection) const {
  const std::optional<SocketObserver::Traffic> traffic = connection.socket.ReadTraffic();
  if (!traffic) return false;
  const SocketObserver::Traffic earlier = std::exchange(connection.traffic, *traffic);
  const TimePoint now = runtime_.GetTime();
  const Duration elapsed_time = now - std::exchange(connection.sample_time, now);
  const uint64_t transferred_bytes = traffic->received_bytes - earlier.received_bytes +
                                     traffic->acknowledged_bytes - earlier.acknowledged_bytes;
  connection.progress_credit =
      std::clamp(connection.progress_credit + GetMaxTransferTime(transferred_bytes) - elapsed_time,
                 Duration::zero(), transfer_timeout_);
  connection.earlier_received_bytes = static_cast<int64_t>(earlier.received_bytes);
  connection.has_call_since_sample = false;
  // gRPC answers a malformed call by itself, and holds those answers until it can send them.
  if (traffic->is_sending_blocked) return true;
  // What arrived before the oldest open call was for calls that have ended.
  const int64_t ended_bytes = connection.calls.empty()
                                  ? connection.earlier_received_bytes
                                  : connection.calls.front().start_received_bytes;
  connection.discarded_bytes =
      std::max(connection.discarded_bytes, ended_bytes - connection.earlier_read_bytes);
  return true;
}

void ConnectionLimiter::CheckConnections() {
  const TimePoint idle_sample_time = runtime_.GetTime() - kIdleSampleInterval;
  std::vector<Connection*> closed_connections;
  std::vector<Connection*> excessive_connections;
  int64_t buffered_bytes = 0;
  for (const auto& [peer, connection] : connections_by_peer_) {
    const bool needs_sample = !connection->calls.empty() || connection->has_call_since_sample ||
                              connection->sample_time <= idle_sample_time;
    connection->waiting_call_count = CountWaitingCalls(peer);
    if (std::ssize(connection->calls) + connection->waiting_call_count > kMaxOpenCallCount) {
      excessive_connections.push_back(connection.get());
    } else if (!needs_sample || SampleConnection(*connection)) {
      buffered_bytes += connection->GetBufferedBytes();
      if (connection->GetUnreadBytes() < kMinUploadBytes) {
        connection->upload_start_time.reset();
      } else if (!connection->upload_start_time) {
        connection->upload_start_time = runtime_.GetTime();
      }
    } else {
      closed_connections.push_back(connection.get());
    }
  }
  for (Connection* connection : closed_connections) RemoveConnection(*connection);
  for (Connection* connection : excessive_connections) CloseConnection(*connection, "calls");
  if (buffered_bytes > kMaxBufferedBytes) ReleaseBuffers(buffered_bytes - kMaxBufferedBytes);
}

std::set<const ConnectionLimiter::Connection*> ConnectionLimiter::SelectProtectedUploads() const {
  std::vector<const Connection*> uploads;
  for (const auto& [tenant, connections] : connections_by_tenant_) {
    for (const auto& connection : connections) {
      if (connection->upload_start_time) uploads.push_back(connection.get());
    }
  }
  std::ranges::stable_sort(uploads, {}, &Connection::upload_start_time);
  std::set<const Connection*> selected;
  std::map<std::string_view, int64_t> bytes_by_tenant;
  int64_t total_bytes = 0;
  for (const Connection* connection : uploads) {
    const int64_t byte_count = connection->GetBufferedBytes();
    int64_t& tenant_bytes = bytes_by_tenant[connection->tenant];
    if (tenant_bytes + byte_count > kMaxProtectedBytesPerTenant) continue;
    if (total_bytes + byte_count > kMaxProtectedBytes) break;
    tenant_bytes += byte_count;
    total_bytes += byte_count;
    selected.insert(connection);
  }
  return selected;
}

void ConnectionLimiter::ReleaseBuffers(int64_t byte_count) {
  struct Usage {
    int64_t byte_count = 0;
    // The newest upload is last. Those without one are first, by their bytes.
    std::vector<Connection*> connections;
  };
  const std::set<const Connection*> protected_uploads = SelectProtectedUploads();
  std::vector<Usage> usages;
  for (const auto& [tenant, connections] : connections_by_tenant_) {
    Usage& usage = usages.emplace_back();
    for (const auto& connection : connections) {
      if (protected_uploads.contains(connection.get())) continue;
      usage.byte_count += connection->GetBufferedBytes();
      usage.connections.push_back(connection.get());
    }
    std::ranges::sort(usage.connections, {}, [](const Connection* connection) {
      return std::pair(connection->upload_start_time, connection->GetBufferedBytes());
    });
  }
  while (byte_count > 0) {
    Usage& usage = *std::ranges::max_element(usages, {}, &Usage::byte_count);
    Connection& connection = *usage.connections.back();
    usage.connections.pop_back();
    usage.byte_count -= connection.GetBufferedBytes();
    byte_count -= connection.GetBufferedBytes();
    CloseConnection(connection, "receive_buffers");
  }
}

void ConnectionLimiter::CloseConnection(Connection& connection, std::string_view limit_name) {
  GetCounter("gateway_closed_connections_total", "Tenant connections closed at a gateway's limit",
             {{"limit", std::string(limit_name)}})
      .Increment();
  connection.socket.ShutDown();
  RemoveConnection(connection);
}

void ConnectionLimiter::RemoveConnection(Connection& connection) {
  connection.progress_credit = {};
  RemoveFromTenant(connection);
  connections_by_peer_.erase(connections_by_peer_.find(connection.socket.GetPeerAddress()));
}

void ConnectionLimiter::RemoveFromTenant(const Connection& connection) {
  const auto tenant = connections_by_tenant_.find(connection.tenant);
  tenant->second.erase(connection.tenant_entry);
  if (tenant->second.empty()) connections_by_tenant_.erase(tenant);
}

}  // namespace keylease::gateway
