// Splits a protobuf message into two whose merge is the original.
#pragma once

#include <google/protobuf/message.h>

#include <cstddef>

namespace keylease {

// Moves the last elements of the repeated message fields of `message` to the empty `remainder`,
// until `message` has at most `max_bytes` or each such field has one element left. Returns whether
// it moved any.
bool SplitMessage(google::protobuf::Message& message, size_t max_bytes,
                  google::protobuf::Message& remainder);

}  // namespace keylease
