// gRPC channels and servers with mutual TLS, caller identity and status conversion.
#pragma once

#include <grpcpp/grpcpp.h>
#include <grpcpp/security/tls_certificate_provider.h>

#include <chrono>
#include <initializer_list>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/node.pb.h"
#include "net/identity.h"

namespace keylease {

class TlsCredentials;

// The largest gRPC message on any link.
inline constexpr int kMaxMessageBytes = 128 << 20;

// Per connection, in HTTP/2's setting for concurrent streams. A client's further calls wait in its
// own gRPC library.
inline constexpr int kMaxConcurrentCallCount = 2048;

// A connection is closed if a keepalive ping gets no acknowledgment for this long. A tenant's link
// needs more: on a slow uplink the acknowledgment is queued behind an upload.
inline constexpr std::chrono::milliseconds kDefaultKeepaliveTimeout{10'000};
inline constexpr std::chrono::milliseconds kTenantKeepaliveTimeout = std::chrono::minutes(10);

inline constexpr std::chrono::seconds kConnectionAttemptTimeout{5};

using ConnectionAcceptor = grpc::experimental::ExternalConnectionAcceptor;

class ChannelSockets;

struct ChannelOptions {
  std::chrono::milliseconds keepalive_timeout = kDefaultKeepaliveTimeout;
  // The URL of an HTTP CONNECT proxy. The environment's proxy is never used by itself.
  std::string proxy;
  // If set, it records the channel's sockets.
  std::shared_ptr<ChannelSockets> sockets;
};

struct ServerOptions {
  // If set, the server does not listen, and serves the sockets that are passed to `*acceptor`.
  std::unique_ptr<ConnectionAcceptor>* acceptor = nullptr;
  // Unless zero, bounds the received bytes that no handler has taken yet. Above it, gRPC cancels
  // calls, which FromGrpcStatus reports as UNAVAILABLE.
  size_t max_buffered_bytes = 0;
  // Unless zero, a connection without a call for one to two such periods is closed. Its channel
  // connects again at the next call.
  std::chrono::milliseconds idle_timeout{0};
  std::chrono::milliseconds keepalive_timeout = kDefaultKeepaliveTimeout;
};

// One process's certificate and the authority that it trusts. The files are read again every few
// seconds, so new connections use a renewed certificate. Invalid files leave the previous
// credentials in use. Thread-safe and cheap to copy.
class TlsContext {
 public:
  static absl::StatusOr<TlsContext> Load(const v1::TlsFiles& files);

  // Returns a channel with its own TCP connection, made at first use. Calls fail with UNAVAILABLE
  // while the address reaches another node than `server` names.
  std::shared_ptr<grpc::Channel> CreateChannel(const Endpoint& server,
                                               const ChannelOptions& channel_options = {}) const;

  // Starts a server that requires a client certificate. Each handler must call Authorize.
  // `services` must outlive the server.
  absl::StatusOr<std::unique_ptr<grpc::Server>> StartServer(
      const std::string& address, const std::vector<grpc::Service*>& services,
      const ServerOptions& options = {}) const;

  const std::shared_ptr<TlsCredentials>& GetFrameCredentials() const { return frame_credentials_; }

 private:
  std::shared_ptr<TlsCredentials> frame_credentials_;
  // What `provider_` reads.
  std::shared_ptr<const v1::TlsFiles> watched_files_;
  std::shared_ptr<grpc::experimental::CertificateProviderInterface> provider_;
  std::shared_ptr<grpc::ServerCredentials> server_credentials_;
};

// Returns the caller's identity, or PERMISSION_DENIED if its role is not in `allowed_roles` or its
// certificate has expired.
absl::StatusOr<Identity> Authorize(const grpc::ServerContextBase& context,
                                   std::initializer_list<Role> allowed_roles);

// Cancels the server's calls and waits for their handlers.
void StopServer(grpc::Server& server);

void SetTimeout(grpc::ClientContext& context, std::chrono::milliseconds timeout);

// These keep the Keylease error code and the retry hint. A transport failure becomes UNAVAILABLE.
grpc::Status ToGrpcStatus(const absl::Status& status);
absl::Status FromGrpcStatus(const grpc::Status& status);

}  // namespace keylease
