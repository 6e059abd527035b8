// The scorer, which combines concurrent calls into shared jobs.
#include "client/scorer.h"
#include "python/bindings/callbacks.h"

namespace keylease::python {
namespace {

using client::BoundPlan;
using client::Client;
using client::Scorer;

// Returns the job, its plan and the record's row of the result. Each of `matrices` has one row.
nb::tuple ScoreRecord(Scorer& scorer, const Client& client,
                      const std::map<std::string, InputMatrix>& matrices, Callbacks& callbacks) {
  client::Record record;
  for (const auto& [name, matrix] : matrices) {
    record[name].assign(matrix.data(), matrix.data() + matrix.size());
  }
  const auto open_cipher =
      [&](const BoundPlan& plan) -> absl::StatusOr<std::shared_ptr<const client::SlotCipher>> {
    try {
      return callbacks.OpenCipher(client, plan);
    } catch (const StatusError& error) {
      return error.status;
    }
  };
  client::ScoredRecord scored;
  {
    const ScopedGilRelease release;
    scored =
        callbacks.Unwrap(scorer.Score(record, {callbacks.MakeProgressCallback(), open_cipher}));
  }
  return nb::make_tuple(v1::JobRecord(*scored.job), std::move(scored.plan),
                        MoveToArray(std::move(scored.values)));
}

}  // namespace

void BindScorer(nb::module_& module) {
  nb::class_<Scorer>(module, "Scorer")
      .def_static(
          "create",
          [](Client& client, std::string_view json) {
            return Unwrap(Scorer::Create(client, json));
          },
          ReleaseGil())
      .def("get_initial_plan", [](const Scorer& self) { return self.GetInitialPlan(); })
      .def("score", ScoreRecord, nb::arg(), nb::arg().noconvert(), nb::arg());
}

}  // namespace keylease::python
