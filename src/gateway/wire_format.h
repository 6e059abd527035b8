// Works on serialized messages, to bound a request before it is parsed and to spare a response a
// copy.
#pragma once

#include <google/protobuf/descriptor.h>
#include <google/protobuf/io/coded_stream.h>

#include <cstdint>
#include <string>

#include "absl/status/statusor.h"

namespace keylease::gateway {

// A field of two bytes can take about this much memory once it is parsed.
inline constexpr uint64_t kParsedFieldBytes = 128;

// Returns the number of fields in a message of `type` and in the messages in it. Each byte of a
// packed field counts as one. Fails with LIMIT_EXCEEDED above `max_field_count`, and with
// INVALID_ARGUMENT if the message is malformed.
absl::StatusOr<int64_t> CountFields(const google::protobuf::Descriptor& type,
                                    google::protobuf::io::CodedInputStream& input,
                                    int64_t max_field_count);

// Appends what precedes the `size` bytes of a bytes field in a serialized message.
void AppendBytesFieldPrefix(int field_number, size_t size, std::string& message);

}  // namespace keylease::gateway
