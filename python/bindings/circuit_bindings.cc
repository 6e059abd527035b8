// Parameters, circuits and plans.
#include "base/digest.h"
#include "client/bound_plan.h"
#include "client/records/preprocessing.h"
#include "client/records/unknown_categories.h"
#include "compiler/compiler.h"
#include "compiler/frontend/reference.h"
#include "compiler/functions/threshold_alignment.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/report.h"
#include "plan/plan.h"
#include "python/bindings/value_layout.h"

namespace keylease::python {
namespace {

using client::BoundPlan;
using compiler::Circuit;

ValueLayout DescribeNode(const compiler::CircuitNode& node) {
  ValueLayout layout{node.name, node.length, node.is_complex, node.columns};
  if (node.operation == compiler::Operation::kInput) {
    auto input = std::make_shared<v1::PlanInput>();
    compiler::DescribeInputColumns(node, *input);
    layout.input = std::move(input);
  }
  return layout;
}

template <typename PlanValue>
std::vector<ValueLayout> DescribeValues(
    const BoundPlan& owner, const google::protobuf::RepeatedPtrField<PlanValue>& values) {
  std::vector<ValueLayout> layouts;
  for (const PlanValue& value : values) {
    if constexpr (std::is_same_v<PlanValue, v1::PlanOutput>) {
      if (value.is_link_operand()) break;
    }
    layouts.push_back({value.name(),
                       value.length(),
                       value.is_complex(),
                       {value.columns().begin(), value.columns().end()}});
    if constexpr (std::is_same_v<PlanValue, v1::PlanOutput>) {
      layouts.back().error_bound = value.error_bound();
    } else {
      layouts.back().input = {owner.plan, &value};
    }
  }
  return layouts;
}

// The cleartext evaluation checks neither the ranges nor the resolutions of elements.
std::unique_ptr<v1::PlanInput> DescribeUnboundedInput(const compiler::CircuitNode& node) {
  auto input = std::make_unique<v1::PlanInput>();
  compiler::DescribeInputColumns(node, *input);
  input->clear_resolution();
  std::ranges::fill(*input->mutable_minimum(), -compiler::kMaxNumber);
  std::ranges::fill(*input->mutable_maximum(), compiler::kMaxNumber);
  return input;
}

// Refuses the circuits and the records whose results rounding errors would decide, as a job does.
struct CheckedEvaluator {
  const Circuit& circuit;
  const compiler::SnapRestrictions restrictions = Unwrap(compiler::ListSnapRestrictions(circuit));
};

nb::list EvaluateCircuit(const CheckedEvaluator& evaluator,
                         const std::vector<InputMatrix>& inputs) {
  const Circuit& circuit = evaluator.circuit;
  std::vector<compiler::Records> records;
  {
    const ScopedGilRelease release;
    for (size_t index = 0; index < inputs.size(); ++index) {
      const compiler::CircuitNode& node = circuit.nodes.at(index);
      const auto& restrictions = evaluator.restrictions.at(index);
      const std::span<const double> values(inputs[index].data(), inputs[index].size());
      if (!node.preprocessing && restrictions.empty() &&
          std::ranges::none_of(values, client::IsMissingInteger)) {
        records.emplace_back(values.begin(), values.end());
        continue;
      }
      const std::unique_ptr<v1::PlanInput> input = DescribeUnboundedInput(node);
      input->mutable_snap_restrictions()->Assign(restrictions.begin(), restrictions.end());
      records.push_back(Unwrap(client::PreprocessRecords(*input, values)));
    }
    records = Unwrap(compiler::EvaluateCircuit(circuit, records));
  }
  nb::list outputs;
  for (compiler::Records& output : records) outputs.append(MoveToArray(std::move(output)));
  return outputs;
}

void BindParameters(nb::module_& module) {
  using ckks::Parameters;
  nb::class_<Parameters>(module, "Parameters", "A CKKS ring degree and its primes.")
      .def_static(
          "from_name", [](std::string_view name) { return Unwrap(Parameters::FromName(name)); },
          nb::arg("name"))
      .def_static(
          "from_bit_sizes",
          [](size_t ring_degree, const std::vector<int>& bit_sizes) {
            return Unwrap(Parameters::FromBitSizes(ring_degree, bit_sizes));
          },
          nb::arg("ring_degree"), nb::arg("bit_sizes"))
      .def_static(
          "from_primes",
          [](uint32_t ring_degree, const std::vector<uint64_t>& primes) {
            v1::ParameterSet proto;
            proto.set_ring_degree(ring_degree);
            if (!primes.empty()) {
              proto.mutable_data_primes()->Add(primes.begin(), primes.end() - 1);
              proto.set_special_prime(primes.back());
            }
            return Unwrap(Parameters::FromProto(proto));
          },
          nb::arg("ring_degree"), nb::arg("primes"))
      .def_prop_ro("name", &Parameters::GetName)
      .def_prop_ro("ring_degree", &Parameters::GetRingDegree)
      .def_prop_ro("is_secure", &Parameters::IsSecure)
      .def_prop_ro("primes", [](const Parameters& parameters) { return parameters.GetPrimes(); });
}

void BindPlan(nb::module_& module) {
  nb::class_<BoundPlan>(module, "Plan", "A circuit compiled for one parameter set and its keys.")
      .def_prop_ro("error_bound", [](const BoundPlan& self) { return self.plan->error_bound(); })
      .def_prop_ro("ring_degree",
                   [](const BoundPlan& self) { return self.context->GetRingDegree(); })
      .def_prop_ro("records_per_ciphertext",
                   [](const BoundPlan& self) { return self.plan->records_per_chunk(); })
      .def_prop_ro("circuit_digest",
                   [](const BoundPlan& self) { return EncodeHex(self.plan->circuit_digest()); })
      .def_prop_ro("is_per_batch", [](const BoundPlan& self) { return self.plan->is_per_batch(); })
      .def_prop_ro(
          "accepts_unknown_categories",
          [](const BoundPlan& self) { return client::AcceptsUnknownCategories(*self.plan); })
      .def_prop_ro("key_bytes",
                   [](const BoundPlan& self) {
                     return plan::GetKeyBytes(self.context->GetParameters(),
                                              plan::GetRequiredKeys(*self.plan));
                   })
      .def_prop_ro("inputs",
                   [](const BoundPlan& self) { return DescribeValues(self, self.plan->inputs()); })
      .def_prop_ro("outputs",
                   [](const BoundPlan& self) { return DescribeValues(self, self.plan->outputs()); })
      .def("__str__", [](const BoundPlan& self) {
        return compiler::FormatPlanText(self.context->GetParameters(), *self.plan);
      });
}

}  // namespace

void BindCircuits(nb::module_& module) {
  BindParameters(module);
  BindValueLayout(module);
  BindPlan(module);
  nb::class_<Circuit>(module, "Circuit")
      .def_static(
          "parse", [](std::string_view json) { return Unwrap(compiler::ParseCircuit(json)); },
          ReleaseGil())
      .def_ro("name", &Circuit::name)
      .def_prop_ro("inputs",
                   [](const Circuit& self) {
                     std::vector<ValueLayout> layouts(self.input_count);
                     std::transform(self.nodes.begin(), self.nodes.begin() + self.input_count,
                                    layouts.begin(), DescribeNode);
                     return layouts;
                   })
      .def_prop_ro("outputs",
                   [](const Circuit& self) {
                     std::vector<ValueLayout> layouts(self.outputs.size());
                     std::transform(
                         self.outputs.begin(), self.outputs.end(), layouts.begin(),
                         [&self](size_t index) { return DescribeNode(self.nodes[index]); });
                     return layouts;
                   })
      .def_prop_ro("digest", [](const Circuit& self) { return EncodeHex(self.digest); })
      .def(
          "compile",
          [](const Circuit& self, const ParameterArgument& parameters, uint64_t record_count) {
            const v1::Plan plan = Unwrap(compiler::Compile(self, ResolveParameters(parameters),
                                                           {.record_count = record_count}));
            return Unwrap(BoundPlan::Parse(plan.SerializeAsString(), {}));
          },
          ReleaseGil());
  nb::class_<CheckedEvaluator>(module, "CheckedEvaluator")
      .def(nb::init<const Circuit&>(), nb::keep_alive<1, 2>(), ReleaseGil())
      .def("evaluate", EvaluateCircuit);
}

}  // namespace keylease::python
