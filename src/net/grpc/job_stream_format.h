// What both ends of Gateway.StreamJobs know about its messages.
#pragma once

#include <cstddef>

#include "keylease/v1/gateway.pb.h"

namespace keylease {

// The limit on one StreamJobsRequest.
inline constexpr size_t kMaxStreamMessageBytes = 1 << 20;
// A gateway does not read a stream that has this many calls in progress.
inline constexpr size_t kMaxOpenCallCount = 4096;

// Returns the field of a StreamedRequest that has `type`, or null.
inline const google::protobuf::FieldDescriptor* FindRequestField(
    const google::protobuf::Descriptor& type) {
  const google::protobuf::OneofDescriptor& methods =
      *v1::StreamedRequest::descriptor()->oneof_decl(0);
  for (int index = 0; index < methods.field_count(); ++index) {
    if (methods.field(index)->message_type() == &type) return methods.field(index);
  }
  return nullptr;
}

// Returns the method's own message in a StreamedRequest or a StreamedResponse, or null.
inline google::protobuf::Message* FindOneofMessage(google::protobuf::Message& streamed) {
  const google::protobuf::Reflection& reflection = *streamed.GetReflection();
  const auto* field =
      reflection.GetOneofFieldDescriptor(streamed, streamed.GetDescriptor()->oneof_decl(0));
  return field == nullptr ? nullptr : reflection.MutableMessage(&streamed, field);
}

}  // namespace keylease
