#include "gateway/part_parser.h"

#include "base/format_version.h"
#include "base/status.h"
#include "gateway/wire_format.h"
#include "plan/ports.h"

namespace keylease::gateway {
namespace {

// Allowed for the part and for each value, besides the ciphertexts.
constexpr int64_t kMaxOtherFieldCount = 32;

}  // namespace

absl::StatusOr<v1::JobPart> ParseJobPart(const v1::Plan& plan, std::string_view bytes) {
  const int64_t block_count = std::ssize(plan::ListBlocks(plan.inputs()));
  const int64_t max_field_count =
      (plan.inputs_size() + 1) * kMaxOtherFieldCount + block_count * plan.chunks_per_part();
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  KL_RETURN_IF_ERROR(CountFields(*v1::JobPart::descriptor(), input, max_field_count).status());
  return ParseVersioned<v1::JobPart, kJobPartVersion>("job part", bytes);
}

}  // namespace keylease::gateway
