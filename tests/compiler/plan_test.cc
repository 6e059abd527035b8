// What the client, gateway and worker do with a plan.
#include "base/format_version.h"
#include "compiler/passes/packing.h"
#include "compiler/report.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

class FailingResources final : public plan::ExecutionResources {
 public:
  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& /*slice*/) override {
    return MakeError(ErrorCode::kMissingKey, "no key");
  }
  absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> GetConstant(
      const v1::PlanConstant& /*constant*/) override {
    return MakeError(ErrorCode::kNotFound, "no constant");
  }
  absl::Status CheckCancellation() override { return cancellation; }

  absl::Status cancellation;
};

class PlanTest : public testing::Test {
 protected:
  PlanTest() {
    *header_.mutable_identity() = secret_.MakeIdentity("hospital", 2);
    header_.set_plan_digest("digest");
    header_.set_record_count(2);
    part_.set_format_version(kJobPartVersion);
    v1::EncryptedValue& value = *part_.add_values();
    value.set_name("x");
    *value.mutable_identity() = header_.identity();
    value.set_plan_digest("digest");
    value.add_ciphertexts(Encrypt(plan_.inputs(0).limb_count(), plan_.inputs(0).scale()));
  }

  std::string Encrypt(size_t limb_count, double scale) const {
    const auto slots = PackInput(plan_, plan_.inputs(0), Records{1, 2, 3, 4}).value();
    return secret_.Encrypt(slots, limb_count, scale).value();
  }

  template <typename Change>
  absl::Status ValidateChanged(Change change) const {
    v1::JobPart part = part_;
    change(*part.mutable_values(0));
    return plan::ValidateJobPart(parameters_, plan_, header_, part);
  }

  const ckks::Parameters parameters_ = GetParameters();
  const client::SecretKey secret_{ckks::Context::Get(parameters_)};
  const v1::Plan plan_ =
      Compile(MakeChain(4, 1, 5, {MakeNode("sum")}), parameters_, {.key_form = KeyForm::kChain})
          .value();
  v1::JobHeader header_;
  v1::JobPart part_;
};

TEST_F(PlanTest, RefusesABatchOfAnotherPlan) {
  const v1::PlanInput& input = plan_.inputs(0);
  EXPECT_TRUE(plan::ValidateJobPart(parameters_, plan_, header_, part_).ok());
  ExpectError(ValidateChanged([](auto& value) { value.set_plan_digest("other"); }),
              ErrorCode::kPlanMismatch, {"input \"x\""});
  for (const std::string& ciphertext : {Encrypt(input.limb_count() + 1, input.scale()),
                                        Encrypt(input.limb_count(), input.scale() / 2)}) {
    ExpectError(ValidateChanged([&](auto& value) { value.set_ciphertexts(0, ciphertext); }),
                ErrorCode::kPlanMismatch);
  }
}

TEST_F(PlanTest, RefusesAnInputOfAnotherKey) {
  ExpectError(ValidateChanged([](auto& value) { value.mutable_identity()->set_generation(1); }),
              ErrorCode::kMixedGenerations);
  ExpectError(
      ValidateChanged([](auto& value) { value.mutable_identity()->set_secret_key_id("x"); }),
      ErrorCode::kMixedGenerations);
}

TEST_F(PlanTest, RefusesWrongNamesAndCounts) {
  ExpectError(ValidateChanged([](auto& value) { value.set_name("y"); }), ErrorCode::kInvalidInput);
  header_.set_record_count(plan_.records_per_chunk() + 1);
  ExpectError(plan::ValidateJobPart(parameters_, plan_, header_, part_), ErrorCode::kInvalidInput,
              {"needs 2"});
  part_.set_part_index(1);
  ExpectError(plan::ValidateJobPart(parameters_, plan_, header_, part_), ErrorCode::kInvalidInput,
              {"part index 1"});
  ExpectError(plan::ValidateRecordCount(plan_, 0), ErrorCode::kInvalidInput);
  ExpectError(plan::ValidateRecordCount(plan_, plan_.max_records() + 1), ErrorCode::kLimitExceeded);
}

TEST_F(PlanTest, CountsPartsAndChunks) {
  const uint64_t count = uint64_t{plan_.chunks_per_part()} * plan_.records_per_chunk() + 3;
  EXPECT_EQ(plan::GetPartCount(plan_, count), 2);
  EXPECT_EQ(plan::GetPartChunkCount(plan_, count, 0), plan_.chunks_per_part());
  EXPECT_EQ(plan::GetPartChunkCount(plan_, count, 1), 1);
  EXPECT_EQ(plan::GetChunkRecordCount(plan_, count, plan_.chunks_per_part()), 3);
  EXPECT_EQ(plan::GetPartCount(plan_, plan_.max_records()), plan::kMaxPartCount);
}

TEST_F(PlanTest, PackingRefusesValuesOutsideTheRange) {
  for (const double value : {0.999, 5.001, std::nan("")}) {
    ExpectError(PackInput(plan_, plan_.inputs(0), Records{1, 1, 1, 1, 1, 1, value, 1}, 10).status(),
                ErrorCode::kInputOutOfRange, {"record 12, column 3", "[1, 5]"});
  }
  ExpectError(PackInput(plan_, plan_.inputs(0), Records{1}).status(), ErrorCode::kInvalidInput);
}

TEST_F(PlanTest, RoundsToShortDecimals) {
  v1::PlanOutput output;
  output.set_rounding_grid(1e-4);
  EXPECT_EQ(RoundOutput(output, 0.73105857), 0.7311);
  EXPECT_FALSE(std::signbit(RoundOutput(output, -1e-9)));
}

TEST_F(PlanTest, ParsingRefusesAnUnknownVersionAndABrokenLayout) {
  v1::Plan plan = plan_;
  plan.set_records_per_chunk(2 * plan.records_per_chunk());
  ExpectError(plan::ParsePlan(plan.SerializeAsString()).status(), ErrorCode::kInvalidArgument);
  plan.set_format_version(kPlanVersion + 1);
  ExpectError(plan::ParsePlan(plan.SerializeAsString()).status(), ErrorCode::kFailedPrecondition);
}

TEST_F(PlanTest, ManifestMustHoldEveryRequiredSlice) {
  v1::Manifest manifest;
  *manifest.mutable_parameters() = parameters_.ToProto();
  for (const v1::KeySlice& key : plan::GetRequiredKeys(plan_)) {
    ExpectError(plan::CheckKeysCoverPlan(plan_, manifest), ErrorCode::kMissingKey);
    *manifest.add_keys()->mutable_slice() = key;
  }
  EXPECT_TRUE(plan::CheckKeysCoverPlan(plan_, manifest).ok());
  *manifest.mutable_parameters() = GetParameters("small").ToProto();
  ExpectError(plan::CheckKeysCoverPlan(plan_, manifest), ErrorCode::kPlanMismatch);
}

TEST_F(PlanTest, ExecutionChecksItsArgumentsAndCanBeCancelled) {
  const ckks::Evaluator evaluator(secret_.GetContext());
  FailingResources resources;
  plan::ValueMap inputs;
  const auto execute = [&](const std::vector<uint32_t>& stages) {
    return plan::ExecuteStages(evaluator, plan_, stages, inputs, 1, resources).status();
  };
  ExpectError(execute({0}), ErrorCode::kPlanMismatch, {"value 0 is missing"});
  inputs[0] = ckks::ParseCiphertext(*secret_.GetContext(), part_.values(0).ciphertexts(0)).value();
  ExpectError(execute({1, 0}), ErrorCode::kInvalidArgument);
  ExpectError(execute({99}), ErrorCode::kInvalidArgument);
  ExpectError(execute({0}), ErrorCode::kMissingKey);
  resources.cancellation = MakeError(ErrorCode::kCancelled, "cancelled");
  ExpectError(execute({0}), ErrorCode::kCancelled);
}

TEST_F(PlanTest, JsonReportHasTheDocumentedFields) {
  const Json report = FormatPlanJson(parameters_, plan_);
  EXPECT_EQ(report["error_bound"], plan_.error_bound());
  EXPECT_EQ(report["key_bytes"], plan::GetKeyBytes(parameters_, plan::GetRequiredKeys(plan_)));
  EXPECT_EQ(report["keys"][0]["role"], "rotation");
  EXPECT_EQ(report["keys"][0]["galois_element"], parameters_.GetGaloisElement(128));
  EXPECT_EQ(report["keys"][0]["limb_count"], 1);
  double sum = 0;
  for (const double part : report["outputs"][0]["error_sources"]) sum += part;
  EXPECT_DOUBLE_EQ(sum, plan_.error_bound());
}

TEST_F(PlanTest, TextAndGraphShowStagesAndKeepNamesAsText) {
  EXPECT_THAT(FormatPlanText(parameters_, plan_),
              testing::AllOf(testing::HasSubstr("rotation by 128"), testing::HasSubstr("Stages: 2"),
                             testing::HasSubstr("error from key switching")));
  v1::Plan plan = plan_;
  plan.mutable_stages(0)->set_name(R"(a"];\)");
  EXPECT_THAT(FormatPlanGraph(parameters_, plan),
              testing::AllOf(testing::HasSubstr(R"(0: a\"];\\\n)"),
                             testing::HasSubstr("stage0 -> stage1")));
}

TEST(PlanInputs, HaveOneDescriptionInEveryBatchClass) {
  const Json input = {{"name", "x"}, {"length", 32},    {"min", -1},
                      {"max", 1},    {"shape", {4, 8}}, {"resolution", 0.5}};
  const Circuit circuit = MakeChain(32, -1, 1, {MakeDenseNode(1, 32, 1), MakeNode("sigmoid")},
                                    {{"inputs", Json::array({input})}});
  for (const uint64_t record_count : {0, 5, 60, 600, 10000}) {
    const v1::PlanInput port = Compile(circuit, {}, {.record_count = record_count})->inputs(0);
    EXPECT_THAT(port.shape(), testing::ElementsAre(4, 8)) << record_count;
    EXPECT_EQ(port.resolution_size(), 32) << record_count;
    EXPECT_EQ(port.minimum_size(), 32) << record_count;
  }
}

}  // namespace
}  // namespace keylease::compiler::test
