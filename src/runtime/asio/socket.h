// Non-blocking TCP sockets. An address is "host:port" or "[IPv6 address]:port".
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file_descriptor.h"

namespace keylease {

// Returns UNAVAILABLE with the text of `error_number`. `action` completes "cannot ...".
absl::Status MakeSocketError(std::string_view action, int error_number);

absl::StatusOr<FileDescriptor> ListenOnAddress(const std::string& address);

// Whether the host of `address` is an IP address, which resolves without blocking.
bool HasNumericHost(const std::string& address);

// Returns `address` once for each of its host's IP addresses of one family, with that as its host.
// The list is not empty. It may block.
absl::StatusOr<std::vector<std::string>> LookUpAddresses(const std::string& address);
// Returns the first of them.
absl::StatusOr<std::string> LookUpAddress(const std::string& address);

// Resolves `address`, which may block, and starts to connect.
absl::StatusOr<FileDescriptor> StartConnecting(const std::string& address);

// Returns why a socket from StartConnecting has failed, or OK.
absl::Status CheckConnectError(int socket_descriptor);
// Precedes the work for a handshake. Fails if the client has closed or reset the connection, even
// if bytes are still unread, and counts that in a metric.
absl::Status CheckClientIsConnected(int socket_descriptor);

// Disables Nagle's algorithm and enables keepalive probes.
void ConfigureConnection(int socket_descriptor);

}  // namespace keylease
