#include "compiler/report.h"

#include <fmt/format.h>

#include "base/byte_size.h"
#include "base/identifiers.h"
#include "ckks/keys/resident_key.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

using Json = nlohmann::json;

std::string GetRoleName(v1::KeyRole role) {
  switch (role) {
    case v1::KEY_ROLE_RELINEARIZATION:
      return "relinearization";
    case v1::KEY_ROLE_ROTATION:
      return "rotation";
    case v1::KEY_ROLE_CONJUGATION:
      return "conjugation";
    case v1::KEY_ROLE_CUBIC_RELINEARIZATION:
      return "cubic relinearization";
    case v1::KEY_ROLE_TO_SPARSE:
      return "to sparse secret";
    case v1::KEY_ROLE_FROM_SPARSE:
      return "from sparse secret";
    default:
      return "switch";
  }
}

std::string DescribeKey(const ckks::Parameters& parameters, const v1::KeySlice& key) {
  if (key.role() == v1::KEY_ROLE_SWITCH) return "switch to " + key.target();
  if (key.role() != v1::KEY_ROLE_ROTATION) return GetRoleName(key.role());
  const absl::StatusOr<int64_t> steps = parameters.GetRotationSteps(key.galois_element());
  return steps.ok() ? fmt::format("rotation by {}", *steps) : "conjugated rotation";
}

size_t GetKeyLimbCount(const ckks::Parameters& parameters, const v1::KeySlice& key) {
  return ckks::GetKeyShape(parameters, key).GetBasis().data.GetCount();
}

uint64_t GetStageKeyBytes(const ckks::Parameters& parameters, const v1::Stage& stage) {
  return plan::GetKeyBytes(parameters, std::vector(stage.keys().begin(), stage.keys().end()));
}

template <typename Keys>
Json FormatKeysJson(const ckks::Parameters& parameters, const Keys& keys) {
  Json list = Json::array();
  for (const v1::KeySlice& key : keys) {
    const ckks::KeySwitchShape shape = ckks::GetKeyShape(parameters, key);
    Json entry = {{"role", GetRoleName(key.role())},
                  {"galois_element", key.galois_element()},
                  {"limb_count", GetKeyLimbCount(parameters, key)},
                  {"special_prime_count", shape.special.GetCount()},
                  {"digit_count", shape.digits.size()},
                  {"bytes", ckks::GetResidentKeyBytes(parameters, key)}};
    if (key.role() == v1::KEY_ROLE_SWITCH) entry["target"] = key.target();
    if (key.role() == v1::KEY_ROLE_ROTATION) {
      entry["steps"] = parameters.GetRotationSteps(key.galois_element()).value_or(0);
    }
    list.push_back(std::move(entry));
  }
  return list;
}

template <typename Port>
Json FormatPortJson(const v1::Plan& plan, const Port& port) {
  return {{"name", port.name()},
          {"length", port.length()},
          {"limb_count", port.limb_count()},
          {"scale", port.scale()},
          {"bytes_per_chunk", plan::GetChunkBytes(plan, port)},
          {"ciphertexts_per_chunk", plan::ListBlocks(port).size()}};
}

template <typename Port>
std::string FormatPortText(std::string_view kind, const v1::Plan& plan, const Port& port) {
  return fmt::format("{} {}: length {}, limb count {}, ciphertext count {}, {} per full chunk\n",
                     kind, QuoteText(port.name()), port.length(), port.limb_count(),
                     plan::ListBlocks(port).size(),
                     FormatByteSize(plan::GetChunkBytes(plan, port)));
}

std::string FormatKeysText(const ckks::Parameters& parameters, const v1::Plan& plan) {
  const std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(plan);
  std::string text = fmt::format("\nKeys: {} slices, {} resident ({} as whole keys)\n", keys.size(),
                                 FormatByteSize(plan::GetKeyBytes(parameters, keys)),
                                 FormatByteSize(GetWholeKeyBytes(parameters, keys.size())));
  if (keys.empty()) return text;
  constexpr std::string_view kRow = "  {:<24}{:>15}{:>7}{:>9}{:>8}{:>12}\n";
  text += fmt::format(kRow, "key", "Galois element", "limbs", "special", "digits", "bytes");
  for (const v1::KeySlice& key : keys) {
    const ckks::KeySwitchShape shape = ckks::GetKeyShape(parameters, key);
    text +=
        fmt::format(kRow, DescribeKey(parameters, key), key.galois_element(),
                    GetKeyLimbCount(parameters, key), shape.special.GetCount(), shape.digits.size(),
                    FormatByteSize(ckks::GetResidentKeyBytes(parameters, key)));
  }
  return text;
}

std::string FormatStagesText(const ckks::Parameters& parameters, const v1::Plan& plan) {
  constexpr std::string_view kRow = "  {:>5}{:>6}{:>12}{:>12}{:>12}{:>10}  {:<10} {}\n";
  std::string rows = fmt::format(kRow, "stage", "keys", "key bytes", "constants", "workspace", "ms",
                                 "after", "node");
  for (int index = 0; index < plan.stages_size(); ++index) {
    const v1::Stage& stage = plan.stages(index);
    rows += fmt::format(
        kRow, index, stage.keys_size(), FormatByteSize(GetStageKeyBytes(parameters, stage)),
        FormatByteSize(stage.constant_bytes()), FormatByteSize(stage.workspace_bytes()),
        fmt::format("{:.2f}", stage.cost_us() / 1000),
        fmt::format("{}", fmt::join(stage.dependencies(), ",")),
        QuoteText(stage.name()) + (stage.is_per_batch() ? ", per batch" : ""));
  }
  return fmt::format("\nStages: {}, an estimated {:.1f} ms of one core per ciphertext\n{}",
                     plan.stages_size(), plan::GetCostMicroseconds(plan) / 1000, rows);
}

// Escapes text for a quoted DOT string.
std::string EscapeLabel(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (character == '"' || character == '\\') escaped += '\\';
    escaped += character == '&' ? std::string("&amp;") : std::string(1, character);
  }
  return escaped;
}

uint32_t GetMaxMergedJobCount(const v1::Plan& plan) {
  return plan.merged_plans().empty() ? 1
                                     : plan.merged_plans().rbegin()->merging().max_member_count();
}

bool HasClientLink(const v1::PlanOutput& output) {
  return output.has_link() || output.applies_softmax();
}

}  // namespace

uint64_t GetWholeKeyBytes(const ckks::Parameters& parameters, size_t key_count) {
  return key_count * ckks::GetResidentKeyBytes(parameters, parameters.GetMaxLimbCount());
}

std::string FormatPlanText(const ckks::Parameters& parameters, const v1::Plan& plan) {
  std::string text = fmt::format(
      "Circuit {} at {}: error bound {:.3g}, {} records per ciphertext, at most {} per job\n",
      plan.circuit_name(), parameters.GetName(), plan.error_bound(), plan.records_per_chunk(),
      plan.max_records());
  text += fmt::format("Ring degree {}; safe output count {:.3g}\n", parameters.GetRingDegree(),
                      plan::GetSafeOutputCount(plan));
  if (const size_t count = plan::CountBootstraps(plan); count > 0) {
    text += fmt::format("Bootstraps per ciphertext: {}\n", count);
  }
  if (!plan.merged_plans().empty()) {
    text += fmt::format("Up to {} queued jobs share ciphertexts\n", GetMaxMergedJobCount(plan));
  }
  for (const v1::PlanInput& input : plan.inputs()) text += FormatPortText("Input", plan, input);
  for (const v1::PlanOutput& output : plan.outputs()) {
    text += FormatPortText("Output", plan, output);
    if (HasClientLink(output)) text += "  the client applies its final link\n";
    for (const v1::ErrorContribution& part : output.error_contributions()) {
      text += fmt::format("  error from {:<18}{:.2e}\n", part.source(), part.bound());
    }
  }
  return text + FormatKeysText(parameters, plan) + FormatStagesText(parameters, plan);
}

Json FormatPlanJson(const ckks::Parameters& parameters, const v1::Plan& plan) {
  const std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(plan);
  Json report = {{"circuit", plan.circuit_name()},
                 {"parameters", parameters.GetName()},
                 {"error_bound", plan.error_bound()},
                 {"ring_degree", parameters.GetRingDegree()},
                 {"safe_output_count", static_cast<uint64_t>(plan::GetSafeOutputCount(plan))},
                 {"encoding", plan.has_coefficient_layout() ? "coefficients" : "slots"},
                 {"bootstrap_count", plan::CountBootstraps(plan)},
                 {"max_merged_job_count", GetMaxMergedJobCount(plan)},
                 {"records_per_chunk", plan.records_per_chunk()},
                 {"max_records", plan.max_records()},
                 {"key_bytes", plan::GetKeyBytes(parameters, keys)},
                 {"whole_key_bytes", GetWholeKeyBytes(parameters, keys.size())},
                 {"keys", FormatKeysJson(parameters, keys)}};
  if (plan.allows_public_key()) report["encryption"] = "public_key";
  if (plan.max_published_outputs() > 0) {
    report["max_published_outputs"] = plan.max_published_outputs();
  }
  for (const v1::PlanInput& input : plan.inputs()) {
    report["inputs"].push_back(FormatPortJson(plan, input));
  }
  for (const v1::PlanOutput& output : plan.outputs()) {
    Json entry = FormatPortJson(plan, output);
    entry["error_bound"] = output.error_bound();
    entry["added_noise_stddev"] = output.added_noise_stddev();
    entry["decryption_noise_stddev"] = output.decryption_noise_stddev();
    entry["rounding_grid"] = output.rounding_grid();
    entry["link"] = HasClientLink(output) ? "client" : "server";
    for (const v1::ErrorContribution& part : output.error_contributions()) {
      entry["error_sources"][part.source()] = part.bound();
    }
    report["outputs"].push_back(std::move(entry));
  }
  for (const v1::Stage& stage : plan.stages()) {
    report["stages"].push_back(
        {{"node", stage.name()},
         {"dependencies", std::vector(stage.dependencies().begin(), stage.dependencies().end())},
         {"per_batch", stage.is_per_batch()},
         {"keys", FormatKeysJson(parameters, stage.keys())},
         {"key_bytes", GetStageKeyBytes(parameters, stage)},
         {"constant_bytes", stage.constant_bytes()},
         {"workspace_bytes", stage.workspace_bytes()},
         {"estimated_s", stage.cost_us() / 1e6}});
  }
  return report;
}

std::string FormatPlanGraph(const ckks::Parameters& parameters, const v1::Plan& plan) {
  std::string text = fmt::format("digraph \"{}\" {{\n", EscapeLabel(plan.circuit_name()));
  // The graph node that yields each value.
  std::map<uint32_t, std::string> producers;
  for (const v1::PlanInput& input : plan.inputs()) {
    for (const v1::PlanInput* block : plan::ListBlocks(input)) {
      producers[block->value_index()] = fmt::format("input{}", input.value_index());
    }
    text +=
        fmt::format("  input{} [label=\"{}\"];\n", input.value_index(), EscapeLabel(input.name()));
  }
  for (int index = 0; index < plan.stages_size(); ++index) {
    const v1::Stage& stage = plan.stages(index);
    std::string label = fmt::format("{}: {}", index, EscapeLabel(stage.name()));
    for (const v1::KeySlice& key : stage.keys()) {
      label += fmt::format("\\n{}, {} limbs", DescribeKey(parameters, key),
                           GetKeyLimbCount(parameters, key));
    }
    text +=
        fmt::format("  stage{} [shape=box, label=\"{}\\n{} of keys, {:.2f} ms\"];\n", index, label,
                    FormatByteSize(GetStageKeyBytes(parameters, stage)), stage.cost_us() / 1000);
    std::map<std::string, uint64_t> edge_bytes;
    for (const uint32_t value : stage.input_values()) {
      edge_bytes[producers[value]] += plan.values(value).wire_bytes();
    }
    for (const auto& [producer, byte_count] : edge_bytes) {
      text += fmt::format("  {} -> stage{} [label=\"{}\"];\n", producer, index,
                          FormatByteSize(byte_count));
    }
    for (const uint32_t value : stage.output_values())
      producers[value] = fmt::format("stage{}", index);
  }
  for (const v1::PlanOutput& output : plan.outputs()) {
    text += fmt::format("  output{0} [label=\"{1}\\nerror bound {2:.3g}\"];\n  {3} -> output{0};\n",
                        output.value_index(), EscapeLabel(output.name()), output.error_bound(),
                        producers[output.value_index()]);
  }
  return text + "}\n";
}

}  // namespace keylease::compiler
