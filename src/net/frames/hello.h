// The first frame in each direction of a connection, which names the sender's versions and process.
//
// A client sends its first request without waiting for the server's hello, so the exchange adds no
// round trip. The server handles no request of an incompatible client.
#pragma once

#include <memory>

#include "keylease/v1/hello.pb.h"
#include "net/identity.h"
#include "runtime/runtime.h"

namespace keylease::net {

Task<absl::Status> WriteHello(Runtime& runtime, Stream& stream, bool is_probe = false);
Task<absl::StatusOr<v1::Hello>> ReadHello(Stream& stream);

// Returns UNAVAILABLE if either end cannot read what the other may write. Otherwise this process
// learns the cluster version from `hello`, unless `peer` is a tenant.
absl::Status AcceptHello(Runtime& runtime, const Identity& peer, const v1::Hello& hello);

// For a process that has the node name `name`, although `address` does not reach it.
absl::Status MakeReplacementError(std::string_view name, std::string_view address);

// Returns a stream whose first Read starts with ReadHello and AcceptHello.
std::unique_ptr<Stream> ExpectHello(Runtime& runtime, Identity peer,
                                    std::unique_ptr<Stream> stream);

}  // namespace keylease::net
