#include "plan/private_weights.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/util/field_mask_util.h>
#include <google/protobuf/wire_format_lite.h>

#include "plan/plan.h"

namespace keylease::plan {
namespace {

using google::protobuf::FieldDescriptor;

// Keeps the indices, on which position tags depend. Every other value stays empty, because its
// scale may reveal a weight.
template <typename Port>
void CopyValues(const v1::Plan& plan, const Port& port, v1::Plan& interface) {
  const int index = static_cast<int>(port.value_index());
  while (interface.values_size() <= index) interface.add_values();
  *interface.mutable_values(index) = plan.values(index);
  for (const Port& block : port.blocks()) CopyValues(plan, block, interface);
}

}  // namespace

bool HasPrivateWeights(std::string_view plan_bytes) {
  using WireFormat = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(plan_bytes.data()),
                                               static_cast<int>(plan_bytes.size()));
  // A field that is false is not serialized.
  while (const uint32_t tag = input.ReadTag()) {
    if (WireFormat::GetTagFieldNumber(tag) == v1::Plan::kHasPrivateWeightsFieldNumber ||
        !WireFormat::SkipField(&input, tag)) {
      return true;
    }
  }
  return false;
}

v1::Plan ExtractInterface(const v1::Plan& plan) {
  google::protobuf::FieldMask mask;
  for (const char* path : {"parameters", "inputs", "outputs"}) mask.add_paths(path);
  if (plan.has_record_ranges()) mask.add_paths("record_ranges");
  if (plan.has_coefficient_layout()) mask.add_paths("coefficient_layout.record_stride");
  for (int index = 0; index < v1::Plan::descriptor()->field_count(); ++index) {
    const FieldDescriptor& field = *v1::Plan::descriptor()->field(index);
    if (!field.is_repeated() && field.type() != FieldDescriptor::TYPE_MESSAGE)
      mask.add_paths(field.name());
  }
  v1::Plan interface;
  google::protobuf::util::FieldMaskUtil::MergeMessageTo(plan, mask, {}, &interface);

  for (const v1::PlanInput& input : plan.inputs()) CopyValues(plan, input, interface);
  for (const v1::PlanOutput& output : plan.outputs()) CopyValues(plan, output, interface);
  v1::Stage& stage = *interface.add_stages();
  stage.set_name(plan.circuit_name());
  for (const v1::KeySlice& slice : GetRequiredKeys(plan)) *stage.add_keys() = slice;
  for (const v1::Plan& merged_plan : plan.merged_plans()) {
    *interface.add_merged_plans() = ExtractInterface(merged_plan);
  }
  for (const v1::Merging::Position& position : plan.merging().positions()) {
    interface.mutable_merging()->set_max_member_count(plan.merging().max_member_count());
    interface.mutable_merging()->add_positions()->set_offset(position.offset());
  }
  return interface;
}

}  // namespace keylease::plan
