#include "plan/private_weights.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/util/field_mask_util.h>
#include <google/protobuf/wire_format_lite.h>

#include <map>

#include "plan/plan.h"

namespace keylease::plan {
namespace {

using google::protobuf::FieldDescriptor;

// Gives the ports' values new indices. The scale of any other value may reveal a weight.
class ValueSelector {
 public:
  ValueSelector(const v1::Plan& source, v1::Plan& target) : source_(source), target_(target) {}

  template <typename Port>
  void SelectValues(Port& port) {
    const auto [entry, is_new] = indices_.try_emplace(port.value_index(), target_.values_size());
    if (is_new) *target_.add_values() = source_.values(static_cast<int>(port.value_index()));
    port.set_value_index(entry->second);
    for (Port& block : *port.mutable_blocks()) SelectValues(block);
  }

 private:
  const v1::Plan& source_;
  v1::Plan& target_;
  // By index in `source_`.
  std::map<uint32_t, uint32_t> indices_;
};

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
  if (plan.has_coefficient_layout()) mask.add_paths("coefficient_layout.record_stride");
  for (int index = 0; index < v1::Plan::descriptor()->field_count(); ++index) {
    const FieldDescriptor& field = *v1::Plan::descriptor()->field(index);
    if (!field.is_repeated() && field.type() != FieldDescriptor::TYPE_MESSAGE)
      mask.add_paths(field.name());
  }
  v1::Plan interface;
  google::protobuf::util::FieldMaskUtil::MergeMessageTo(plan, mask, {}, &interface);

  ValueSelector selector(plan, interface);
  for (v1::PlanInput& input : *interface.mutable_inputs()) selector.SelectValues(input);
  for (v1::PlanOutput& output : *interface.mutable_outputs()) selector.SelectValues(output);
  v1::Stage& stage = *interface.add_stages();
  stage.set_name(plan.circuit_name());
  for (const v1::KeySlice& slice : GetRequiredKeys(plan)) *stage.add_keys() = slice;
  return interface;
}

}  // namespace keylease::plan
