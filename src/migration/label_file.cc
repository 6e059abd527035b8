#include "migration/label_file.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "keylease/v1/labels.pb.h"

namespace keylease::migration {

std::optional<std::string> ParseLegacyHmac(std::string_view file_prefix) {
  using WireFormat = google::protobuf::internal::WireFormatLite;
  constexpr std::string_view kVersionLine = "2\n";
  if (!file_prefix.starts_with(kVersionLine)) return std::nullopt;
  const std::string_view body = file_prefix.substr(kVersionLine.size());
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(body.data()),
                                               body.size());
  const auto read_field_number = [&] { return WireFormat::GetTagFieldNumber(input.ReadTag()); };
  std::string hmac;
  uint64_t generation = 0;
  if (read_field_number() != v1::SavedLabels::kHmacFieldNumber ||
      !WireFormat::ReadBytes(&input, &hmac) ||
      read_field_number() != v1::SavedLabels::kGenerationFieldNumber ||
      !input.ReadVarint64(&generation) ||
      read_field_number() == v1::SavedLabels::kIsCompleteFieldNumber) {
    return std::nullopt;
  }
  return hmac;
}

}  // namespace keylease::migration
