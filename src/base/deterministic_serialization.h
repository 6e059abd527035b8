#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/message_lite.h>

#include <string>

namespace keylease {

// Like SerializeAsString, but sorts the entries of map fields, whose order otherwise depends on
// addresses. Use it for a message with a map if the bytes are hashed, compared or compressed.
inline std::string SerializeDeterministically(const google::protobuf::MessageLite& message) {
  std::string bytes;
  // The streams' destructors trim `bytes`.
  {
    google::protobuf::io::StringOutputStream string_stream(&bytes);
    google::protobuf::io::CodedOutputStream coded_stream(&string_stream);
    coded_stream.SetSerializationDeterministic(true);
    message.SerializeToCodedStream(&coded_stream);
  }
  return bytes;
}

}  // namespace keylease
