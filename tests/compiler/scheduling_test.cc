// Limb counts, keys and refusals.
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

size_t CountKeySwitches(const v1::Plan& plan, v1::KeyRole role) {
  size_t count = 0;
  for (const v1::Stage& stage : plan.stages()) {
    count += std::count_if(stage.instructions().begin(), stage.instructions().end(),
                           [&](const auto& item) { return item.key_switch().role() == role; });
  }
  return count;
}

const CompileOptions kChainKeys = {.key_form = KeyForm::kChain};

TEST(Scheduling, BenchmarkCircuitsTakeTheFewestLimbs) {
  const std::vector<Circuit> circuits = GenerateBenchmarkCircuits(1);
  const std::vector<uint32_t> expected = {7, 2, 1, 14};
  for (size_t index = 0; index < circuits.size(); ++index) {
    const VerifiedPlan result = VerifyCircuit(circuits[index]);
    const v1::Plan full = Compile(circuits[index], GetParameters("full")).value();
    EXPECT_LE(result.GetInputLimbCount(), expected[index]);
    EXPECT_EQ(full.inputs(0).limb_count(), expected[index]);
    EXPECT_EQ(full.outputs(0).limb_count(), 1);
    EXPECT_LE(result.plan.outputs(0).unrounded_error_bound(), 300 * result.report.unrounded_error);
  }
}

TEST(Scheduling, OnlyKeySwitchesBeforeARescaleAllowTwoPrimeDigits) {
  for (const Circuit& circuit : GenerateBenchmarkCircuits(1)) {
    const v1::Plan plan = Compile(circuit, GetParameters("full"), kChainKeys).value();
    for (const v1::Stage& stage : plan.stages()) {
      for (const v1::Instruction& instruction : stage.instructions()) {
        const bool has_squared_scale = plan.values(instruction.results(0)).scale() > 0x1p70;
        EXPECT_EQ(instruction.allows_two_prime_digits(),
                  instruction.has_key_switch() && has_squared_scale);
      }
    }
  }
}

TEST(Scheduling, BoundsHoldIfTwoPrimeDigitsAreIgnored) {
  const ckks::Parameters parameters = GetParameters();
  std::mt19937_64 random(1);
  for (const Circuit& circuit : GenerateBenchmarkCircuits(1)) {
    v1::Plan plan = Compile(circuit, parameters, kChainKeys).value();
    for (v1::Stage& stage : *plan.mutable_stages()) {
      for (v1::Instruction& instruction : *stage.mutable_instructions()) {
        instruction.clear_allows_two_prime_digits();
      }
    }
    const std::vector<Records> inputs = DrawInputs(circuit, plan.records_per_chunk(), random);
    EXPECT_LE(LocalRunner(parameters).Run(circuit, plan, inputs).value().bound_fraction, 1);
  }
}

// A digit of 100 bits exceeds the special prime and the rescale by 15 bits.
TEST(Scheduling, DigitsHaveOnePrimeIfTwoWouldDominateTheNoise) {
  const ckks::Parameters parameters = ckks::Parameters::FromBitSizes(512, {60, 40, 45}).value();
  const v1::Plan plan =
      VerifyCircuit(MakeChain(4, -1, 1, {MakePolynomial({0, 0, 1})}), parameters, kChainKeys).plan;
  ASSERT_EQ(CountKeySwitches(plan, v1::KEY_ROLE_RELINEARIZATION), 1);
  for (const v1::Instruction& instruction : plan.stages(0).instructions()) {
    EXPECT_FALSE(instruction.allows_two_prime_digits());
  }
}

TEST(Scheduling, PlansOfAFixedSetNeedOnlyWhatSealCanDo) {
  const ckks::Parameters parameters = GetParameters("full");
  for (const Circuit& circuit : GenerateBenchmarkCircuits(1)) {
    const v1::Plan plan = Compile(circuit, parameters, {.record_count = 1}).value();
    for (const v1::KeySlice& key : plan::GetRequiredKeys(plan)) {
      EXPECT_TRUE(key.role() == v1::KEY_ROLE_RELINEARIZATION ||
                  parameters.GetRotationSteps(key.galois_element()).ok());
    }
    for (const uint32_t value : {plan.inputs(0).value_index(), plan.outputs(0).value_index()}) {
      EXPECT_EQ(plan.values(value).data_primes(), 0);
    }
    EXPECT_EQ(Compile(circuit, parameters).value().format_version(), 1);
  }
}

TEST(Scheduling, ScalesOfSmallInputsAndOutputsStayBelowTheModulusAsSealRequires) {
  const v1::Plan plan = VerifyCircuit(MakeChain(4, 0, 1e-4, {MakeNode("sum")})).plan;
  EXPECT_EQ(plan.inputs(0).limb_count(), 1);
  EXPECT_LT(std::max(plan.inputs(0).scale(), plan.outputs(0).scale()),
            GetParameters().GetDataPrimes()[0] / 2);
}

TEST(Scheduling, NoStageReadsMoreThanTheLargestSlice) {
  const ckks::Parameters parameters = GetParameters();
  for (const Circuit& circuit : GenerateBenchmarkCircuits(2)) {
    const v1::Plan plan = Compile(circuit, parameters).value();
    uint64_t largest = 0;
    for (const v1::KeySlice& key : plan::GetRequiredKeys(plan)) {
      largest = std::max(largest, plan::GetKeyBytes(parameters, {&key, 1}));
    }
    for (const v1::Stage& stage : plan.stages()) {
      EXPECT_LE(
          plan::GetKeyBytes(parameters, std::vector(stage.keys().begin(), stage.keys().end())),
          largest);
    }
  }
}

TEST(Scheduling, IndependentBranchesAreIndependentStages) {
  const v1::Plan plan = VerifyCircuit(MakeChain(4, -2, 2,
                                                {MakeNode("tanh"), MakeNode("exp", {"x"}),
                                                 MakeNode("multiply", {"n0", "n1"})}))
                            .plan;
  ASSERT_EQ(plan.stages_size(), 3);
  EXPECT_THAT(plan.stages(1).dependencies(), testing::IsEmpty());
  EXPECT_THAT(plan.stages(2).dependencies(), testing::ElementsAre(0, 1));
}

TEST(Scheduling, CompilationIsDeterministic) {
  const Circuit circuit = GenerateBenchmarkCircuits(3).back();
  const v1::Plan plan = Compile(circuit, GetParameters()).value();
  std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(plan);
  const auto compile = [&] {
    return Compile(circuit, GetParameters(), {.available_keys = keys}).value().SerializeAsString();
  };
  const std::string first = compile();
  std::reverse(keys.begin(), keys.end());
  EXPECT_EQ(compile(), first);
}

TEST(Scheduling, FoldsAndFactorsRotations) {
  EXPECT_EQ(VerifyCircuit(MakeChain(16, 0, 1, {MakeRotation(3), MakeRotation(13)})).GetKeyCount(),
            0);
  Json second = MakeRotation(3);
  second["inputs"] = {"x"};
  const VerifiedPlan product = VerifyCircuit(MakeChain(
      16, 0, 1, {MakeNode("exp"), MakeRotation(3), second, MakeNode("multiply", {"n1", "n2"})}));
  EXPECT_EQ(CountKeySwitches(product.plan, v1::KEY_ROLE_ROTATION), 1);
  EXPECT_EQ(plan::GetRequiredKeys(product.plan).back().limb_count(), 1);
}

TEST(Scheduling, FoldsLinearOperationsIntoOneLimb) {
  const Json scaler = {{"op", "multiply"}, {"constant", {1, 2, 3, 4, 5}}};
  const Circuit circuit = MakeChain(5, -1, 1,
                                    {scaler, MakeRotation(2), MakeNode("add", {"n1", "x"}),
                                     MakeDenseNode(3, 5), MakeDenseNode(1, 3)});
  EXPECT_EQ(VerifyCircuit(circuit).GetInputLimbCount(), 2);
}

TEST(Scheduling, ASumOfProductsIsRelinearizedOnce) {
  const VerifiedPlan result = VerifyCircuit(
      MakeChain(8, -1, 1,
                {MakeRotation(1), MakeNode("multiply", {"x", "n0"}),
                 MakeNode("multiply", {"x", "x"}), MakeNode("subtract", {"n1", "n2"})}));
  EXPECT_EQ(CountKeySwitches(result.plan, v1::KEY_ROLE_RELINEARIZATION), 1);
  EXPECT_EQ(result.GetInputLimbCount(), 2);
}

TEST(Scheduling, EveryVariantIsCorrectAndHasItsKeyCount) {
  const Circuit circuit = MakeChain(64, -1, 1, {MakeDenseNode(64, 64)});
  const auto count_keys = [&](TransformVariant variant) {
    return VerifyCircuit(circuit, GetParameters(), {.variant = variant}).GetKeyCount();
  };
  EXPECT_EQ(count_keys(TransformVariant::kHoisted), 63);
  EXPECT_EQ(count_keys(TransformVariant::kDoubleHoisted), 14);
  EXPECT_EQ(count_keys(TransformVariant::kHorner), 8);
  EXPECT_EQ(count_keys(TransformVariant::kPowerOfTwo), 6);
  EXPECT_EQ(count_keys(TransformVariant::kTwoKey), 2);
}

TEST(Scheduling, SparseSearchSavesKeyBytesInAboutEqualTime) {
  const ckks::Parameters parameters = GetParameters();
  const Circuit circuit = GenerateBenchmarkCircuits(4).back();
  const v1::Plan searched = Compile(circuit, parameters).value();
  const v1::Plan hoisted =
      Compile(circuit, parameters, {.variant = TransformVariant::kHoisted}).value();
  EXPECT_LT(plan::GetKeyBytes(parameters, plan::GetRequiredKeys(searched)),
            0.75 * plan::GetKeyBytes(parameters, plan::GetRequiredKeys(hoisted)));
  EXPECT_LT(plan::GetCostMicroseconds(searched), 1.1 * plan::GetCostMicroseconds(hoisted));
}

TEST(Scheduling, ComposesMissingSteps) {
  const ckks::Parameters parameters = GetParameters();
  // A chunk holds 16 records of 16 elements, so one element is 16 slots.
  const CompileOptions options{.available_keys = MakeRotationKeys(parameters, {48, -64})};
  const VerifiedPlan rotation =
      VerifyCircuit(MakeChain(16, -1, 1, {MakeRotation(2)}), parameters, options);
  EXPECT_EQ(CountKeySwitches(rotation.plan, v1::KEY_ROLE_ROTATION), 3);
  const Circuit product = MakeChain(16, -1, 1, {MakeDenseNode(16, 16)});
  EXPECT_EQ(VerifyCircuit(product, parameters, options).plan.records_per_chunk(), 16);
}

TEST(Scheduling, PacksFewerRecordsIfTheKeysSuitNoLargerLayout) {
  const ckks::Parameters parameters = GetParameters();
  const Circuit circuit = MakeChain(8, -1, 1, {MakeNode("sum")});
  const CompileOptions options{.available_keys = MakeRotationKeys(parameters, {2, 4, 8})};
  const VerifiedPlan result = VerifyCircuit(circuit, parameters, options);
  EXPECT_EQ(result.plan.records_per_chunk(), 8);
}

TEST(Scheduling, NamesTheMissingKey) {
  const ckks::Parameters parameters = GetParameters();
  const CompileOptions options{.available_keys = MakeRotationKeys(parameters, {32})};
  ExpectError(Compile(MakeChain(16, 0, 1, {MakeRotation(3)}), parameters, options).status(),
              ErrorCode::kMissingKey, {"node \"n0\"", "step 48", "keys extend"});
  ExpectError(Compile(MakeChain(16, 0, 1, {MakeDenseNode(16, 16)}), parameters, options).status(),
              ErrorCode::kMissingKey, {"step 16"});
  ExpectError(Compile(MakeChain(16, 0, 1, {MakeNode("exp")}), parameters, options).status(),
              ErrorCode::kMissingKey, {"relinearization"});
}

TEST(Scheduling, LimitsComposedRotations) {
  const ckks::Parameters parameters = GetParameters("model-2048");
  std::vector<Json> nodes;
  for (int index = 0; index < 20; ++index) {
    nodes.insert(nodes.end(),
                 {MakeRotation(-1), MakeNode("add", {"x", "n" + std::to_string(2 * index)})});
  }
  const CompileOptions options{.available_keys = MakeRotationKeys(parameters, {1})};
  ExpectError(Compile(MakeChain(1024, 0, 1, nodes), parameters, options).status(),
              ErrorCode::kMissingKey, {"limit of 16384 rotations"});
}

TEST(SelectKeys, ServesAllCircuitsAndExtendsOnce) {
  const ckks::Parameters parameters = GetParameters();
  const std::vector<Circuit> circuits = GenerateBenchmarkCircuits(5);
  std::vector<v1::KeySlice> keys = SelectKeys(std::span(circuits).first(2), parameters).value();
  const std::vector<v1::KeySlice> added = SelectKeys(circuits, parameters, keys).value();
  EXPECT_THAT(added, testing::Not(testing::IsEmpty()));
  for (const v1::KeySlice& key : added) EXPECT_FALSE(plan::ContainsKey(keys, key));
  plan::MergeKeys(added, keys);
  EXPECT_THAT(SelectKeys(circuits, parameters, keys).value(), testing::IsEmpty());
  for (const Circuit& circuit : circuits)
    VerifyCircuit(circuit, parameters, {.available_keys = keys});
}

TEST(SelectKeys, SharesStridesBetweenCircuits) {
  const ckks::Parameters parameters = GetParameters();
  std::vector<Circuit> circuits;
  size_t largest_key_count = 0;
  for (const size_t size : {16, 32, 64, 128}) {
    circuits.push_back(MakeChain(size, -1, 1, {MakeDenseNode(size, size)}));
    largest_key_count = plan::GetRequiredKeys(Compile(circuits.back(), parameters).value()).size();
  }
  EXPECT_LE(SelectKeys(circuits, parameters).value().size(), largest_key_count + 2);
}

void ExpectRefusal(const Circuit& circuit, std::string_view parameters,
                   const std::vector<std::string>& fragments) {
  ExpectError(Compile(circuit, GetParameters(parameters)).status(), ErrorCode::kInvalidCircuit,
              fragments);
}

TEST(Refusal, NamesTheNodeTheLimitAndAParameterSetThatWouldDo) {
  const Json square = MakePolynomial({0, 0, 1});
  ExpectRefusal(MakeChain(2, -1, 1, std::vector(5, square)), "small",
                {"node \"n3\"", "needs 6 limbs", "small has 4", "medium would do"});
  ExpectRefusal(MakeChain(2, -1, 1, std::vector(40, square)), "full",
                {"too deep", "no other built-in"});
  ExpectRefusal(MakeChain(600'000, 0, 1, {square}), "model-256",
                {"600000 elements", "128 slots", "small would do"});
  ExpectRefusal(MakeChain(2, -1, 1, std::vector(3, square), {{"max_error", 1e-9}}), "small",
                {"node \"n2\" cannot meet max_error 1e-09", "medium would do"});
  ExpectRefusal(MakeChain(2, -1e5, 1e5, {MakeNode("sigmoid")}), "full",
                {"node \"n0\"", "[-100000, 100000]"});
  ExpectRefusal(MakeChain(2, 0, 1e20, {square}), "full", {"node \"n0\"", "narrow"});
}

TEST(Precision, MaxErrorMayBeAsSmallAsTheValues) {
  const Circuit circuit =
      MakeChain(2, 0, 1e-9, {MakePolynomial({0, 0, 1})}, {{"max_error", 1e-22}});
  EXPECT_LE(Compile(circuit, GetParameters("small")).value().outputs(0).error_bound(), 1e-22);
}

// Wherever the budget ends, the outcome is a valid plan or this refusal.
TEST(Refusal, WorkAboveTheLimit) {
  const Circuit circuit = MakeChain(16, -1, 1, {MakeDenseNode(16, 16, 4), MakeNode("sigmoid")});
  const std::string expected = Compile(circuit, GetParameters("full")).value().SerializeAsString();
  uint64_t max_work_units = 1;
  for (;; max_work_units += max_work_units / 8 + 1) {
    const auto plan = Compile(circuit, GetParameters("full"), {.max_work_units = max_work_units});
    if (plan.ok()) {
      EXPECT_EQ(plan->SerializeAsString(), expected);
      break;
    }
    ExpectError(plan.status(), ErrorCode::kInvalidCircuit, {"work units", "split the circuit"});
  }
  EXPECT_GT(max_work_units, 100'000);
}

TEST(Refusal, SigmoidOfAComplexValue) {
  const Json overrides = Json::parse(
      R"({"inputs": [{"name": "x", "length": 6, "type": "complex", "min": -2, "max": 1}]})");
  ExpectRefusal(MakeChain(1, 0, 0, {MakeNode("sigmoid")}, overrides), "full", {"is complex"});
}

}  // namespace
}  // namespace keylease::compiler::test
