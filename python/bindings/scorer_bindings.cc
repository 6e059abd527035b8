// The scorer, which combines concurrent calls into shared jobs.
#include "client/jobs/scorer.h"
#include "python/bindings/callbacks.h"
#include "python/bindings/signals.h"

namespace keylease::python {
namespace {

using client::Client;
using client::Scorer;
using Matrices = std::map<std::string, InputMatrix>;

// Each of `matrices` has one row.
client::Record CopyRecord(const Matrices& matrices) {
  client::Record record;
  for (const auto& [name, matrix] : matrices) {
    record[name].assign(matrix.data(), matrix.data() + matrix.size());
  }
  return record;
}

// Returns the job, its plan and the record's row of the result.
nb::tuple ConvertResult(client::ScoredRecord scored) {
  return nb::make_tuple(std::move(scored.job), std::move(scored.plan),
                        MoveToArray(std::move(scored.values)));
}

nb::tuple ScoreRecord(Scorer& scorer, const Client& client, const Matrices& matrices,
                      Callbacks& callbacks) {
  client::ScoredRecord scored;
  {
    const ScopedGilRelease release;
    scored =
        callbacks.Unwrap(scorer.Score(CopyRecord(matrices), callbacks.MakeStepOptions(client)));
  }
  return ConvertResult(std::move(scored));
}

}  // namespace

void BindScorer(nb::module_& module) {
  nb::class_<Scorer::Call>(module, "ScorerCall")
      .def("is_completed", &Scorer::Call::IsCompleted)
      .def(
          "run_step",
          [](Scorer::Call& self, const Client& client, Callbacks& callbacks) {
            callbacks.Unwrap(self.RunStep(callbacks.MakeStepOptions(client)));
          },
          ReleaseGil())
      .def("get_result",
           [](const Scorer::Call& self) { return ConvertResult(Unwrap(self.GetResult())); })
      .def("leave", &Scorer::Call::Leave);
  nb::class_<Scorer>(module, "Scorer")
      .def_static(
          "create",
          [](Client& connection, const client::BoundPlan& plan) {
            return Unwrap(Scorer::Create(connection, plan));
          },
          ReleaseGil())
      .def("get_initial_plan", [](const Scorer& self) { return self.GetInitialPlan(); })
      .def("score", ScoreRecord, nb::arg(), nb::arg().noconvert(), nb::arg())
      // The call keeps the client alive.
      .def(
          "start_call",
          [](Scorer& self, const Client& /*client*/, const Matrices& matrices, Signal signal) {
            return Unwrap(self.StartCall(CopyRecord(matrices), std::move(signal)));
          },
          nb::arg(), nb::arg().noconvert(), nb::arg(), nb::keep_alive<0, 2>());
}

}  // namespace keylease::python
