// Helpers of the compiler's tests.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/status.h"
#include "compiler/compiler.h"
#include "plan/plan.h"
#include "tests/compiler_support/local_runner.h"
#include "tests/compiler_support/sample_circuits.h"

namespace keylease::compiler::test {

using Json = nlohmann::json;

inline ckks::Parameters GetParameters(std::string_view name = "model-512") {
  return ckks::Parameters::FromName(name).value();
}

inline Circuit MakeChain(size_t length, double minimum, double maximum,
                         const std::vector<Json>& nodes, const Json& overrides = Json::object()) {
  return ParseCircuit(MakeChainJson(length, minimum, maximum, nodes, overrides)).value();
}

inline Json MakeRotation(int64_t steps) { return {{"op", "rotate"}, {"steps", steps}}; }

inline Json MakePolynomial(const std::vector<double>& coefficients) {
  return {{"op", "polynomial"}, {"coefficients", coefficients}};
}

inline Json MakeNode(const std::string& operation, const std::vector<std::string>& inputs = {}) {
  Json node = {{"op", operation}};
  if (!inputs.empty()) node["inputs"] = inputs;
  return node;
}

inline std::vector<v1::KeySlice> MakeRotationKeys(const ckks::Parameters& parameters,
                                                  const std::vector<int64_t>& slot_steps) {
  std::vector<v1::KeySlice> keys;
  keys.reserve(slot_steps.size());
  for (const int64_t steps : slot_steps) {
    keys.push_back(plan::MakeKeySlice(v1::KEY_ROLE_ROTATION, parameters.GetGaloisElement(steps),
                                      parameters.GetMaxLimbCount()));
  }
  return keys;
}

inline void ExpectError(const absl::Status& status, ErrorCode code,
                        const std::vector<std::string>& fragments = {}) {
  ASSERT_TRUE(HasErrorCode(status, code)) << status;
  for (const std::string& fragment : fragments) {
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr(fragment));
  }
}

struct VerifiedPlan {
  v1::Plan plan;
  RunReport report;

  uint32_t GetInputLimbCount() const { return plan.inputs(0).limb_count(); }
  size_t GetKeyCount() const { return plan::GetRequiredKeys(plan).size(); }
};

// Compiles, runs a batch of several chunks, and expects all results within bounds.
inline VerifiedPlan VerifyCircuit(const Circuit& circuit,
                                  const ckks::ParameterChoice& choice = GetParameters(),
                                  const CompileOptions& options = {}) {
  const v1::Plan plan = Compile(circuit, choice, options).value();
  std::mt19937_64 random(1);
  const size_t record_count =
      std::min<size_t>(plan.max_records(), plan.records_per_chunk() * 3 / 2 + 8);
  const RunReport report = LocalRunner(ckks::Parameters::FromProto(plan.parameters()).value())
                               .Run(circuit, plan, DrawInputs(circuit, record_count, random), {0.3})
                               .value();
  EXPECT_LE(plan.error_bound(), circuit.max_error);
  EXPECT_LE(report.bound_fraction, 1);
  return {plan, report};
}

}  // namespace keylease::compiler::test
