// Parses a tenant's request, after its cost is known.
#pragma once

#include <fmt/format.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/support/proto_buffer_reader.h>

#include "base/status.h"
#include "gateway/wire_format.h"

namespace keylease::gateway {

// Returns an upper bound of the memory that `buffer` takes once it is parsed.
inline absl::StatusOr<uint64_t> GetParsedSize(const google::protobuf::Descriptor& type,
                                              grpc::ByteBuffer& buffer) {
  // The request with the most fields has 2,048 upload tokens of 6 fields each.
  constexpr int64_t kMaxFieldCount = 16'384;
  grpc::ProtoBufferReader reader(&buffer);
  google::protobuf::io::CodedInputStream input(&reader);
  KL_ASSIGN_OR_RETURN(const int64_t field_count, CountFields(type, input, kMaxFieldCount));
  return buffer.Length() + field_count * kParsedFieldBytes;
}

// Empties `buffer`.
template <typename Request>
absl::StatusOr<Request> ParseRequest(grpc::ByteBuffer& buffer) {
  using Codec = grpc::SerializationTraits<google::protobuf::Message>;
  if (Request request; Codec::Deserialize(&buffer, &request).ok()) return request;
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("the {} is malformed", Request::descriptor()->name()));
}

}  // namespace keylease::gateway
