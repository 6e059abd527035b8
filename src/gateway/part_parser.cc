#include "gateway/part_parser.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "common/format_version.h"
#include "common/status.h"

namespace keylease::gateway {
namespace {

using google::protobuf::io::CodedInputStream;
using WireFormat = google::protobuf::internal::WireFormatLite;

// Allowed for the part and for each value, besides the ciphertexts.
constexpr int64_t kMaxOtherFieldCount = 32;

// Subtracts the fields of a message of `type`, and of the messages in it, from `remaining_count`.
// Returns false if that makes it negative, or if the message is malformed.
bool CountFields(const google::protobuf::Descriptor& type, CodedInputStream& input,
                 int64_t& remaining_count) {
  while (const uint32_t tag = input.ReadTag()) {
    const WireFormat::WireType wire_type = WireFormat::GetTagWireType(tag);
    // The fields inside a group would be skipped without being counted.
    if (--remaining_count < 0 || wire_type == WireFormat::WIRETYPE_START_GROUP) return false;
    const auto* field = type.FindFieldByNumber(WireFormat::GetTagFieldNumber(tag));
    if (field == nullptr || field->message_type() == nullptr ||
        wire_type != WireFormat::WIRETYPE_LENGTH_DELIMITED) {
      if (!WireFormat::SkipField(&input, tag)) return false;
      continue;
    }
    const CodedInputStream::Limit outer_limit = input.ReadLengthAndPushLimit();
    if (!CountFields(*field->message_type(), input, remaining_count)) return false;
    input.PopLimit(outer_limit);
  }
  return input.ConsumedEntireMessage();
}

}  // namespace

absl::StatusOr<v1::JobPart> ParseJobPart(const v1::Plan& plan, std::string_view bytes) {
  const int64_t max_field_count =
      kMaxOtherFieldCount + plan.inputs_size() * (plan.chunks_per_part() + kMaxOtherFieldCount);
  int64_t remaining_count = max_field_count;
  CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                         static_cast<int>(bytes.size()));
  if (CountFields(*v1::JobPart::descriptor(), input, remaining_count)) {
    return ParseVersioned<v1::JobPart>("job part", bytes);
  }
  if (remaining_count >= 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("job part of {} bytes is malformed", bytes.size()));
  }
  return MakeError(ErrorCode::kLimitExceeded,
                   fmt::format("the job part has more than the {} fields that its plan allows",
                               max_field_count));
}

}  // namespace keylease::gateway
