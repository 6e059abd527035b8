#include "gateway/wire_format.h"

#include <fmt/format.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include "base/status.h"

namespace keylease::gateway {
namespace {

using google::protobuf::io::CodedInputStream;
using WireFormat = google::protobuf::internal::WireFormatLite;

// Returns false if `remaining_count` becomes negative, or if the message is malformed.
bool SubtractFields(const google::protobuf::Descriptor& type, CodedInputStream& input,
                    int64_t& remaining_count) {
  while (const uint32_t tag = input.ReadTag()) {
    const WireFormat::WireType wire_type = WireFormat::GetTagWireType(tag);
    // The fields inside a group would be skipped without being counted.
    if (--remaining_count < 0 || wire_type == WireFormat::WIRETYPE_START_GROUP) return false;
    const auto* field = wire_type == WireFormat::WIRETYPE_LENGTH_DELIMITED
                            ? type.FindFieldByNumber(WireFormat::GetTagFieldNumber(tag))
                            : nullptr;
    if (field != nullptr && field->message_type() != nullptr) {
      const CodedInputStream::Limit outer_limit = input.ReadLengthAndPushLimit();
      if (!SubtractFields(*field->message_type(), input, remaining_count)) return false;
      input.PopLimit(outer_limit);
      continue;
    }
    const int start_position = input.CurrentPosition();
    if (!WireFormat::SkipField(&input, tag)) return false;
    if (field != nullptr && field->is_packable()) {
      remaining_count -= input.CurrentPosition() - start_position;
    }
  }
  return remaining_count >= 0 && input.ConsumedEntireMessage();
}

}  // namespace

absl::StatusOr<int64_t> CountFields(const google::protobuf::Descriptor& type,
                                    CodedInputStream& input, int64_t max_field_count) {
  int64_t remaining_count = max_field_count;
  if (SubtractFields(type, input, remaining_count)) return max_field_count - remaining_count;
  if (remaining_count >= 0) {
    return MakeError(ErrorCode::kInvalidArgument, fmt::format("the {} is malformed", type.name()));
  }
  return MakeError(
      ErrorCode::kLimitExceeded,
      fmt::format("the {} has more than the limit of {} fields", type.name(), max_field_count));
}

void AppendBytesFieldPrefix(int field_number, size_t size, std::string& message) {
  google::protobuf::io::StringOutputStream stream(&message);
  google::protobuf::io::CodedOutputStream output(&stream);
  WireFormat::WriteTag(field_number, WireFormat::WIRETYPE_LENGTH_DELIMITED, &output);
  output.WriteVarint64(size);
}

}  // namespace keylease::gateway
