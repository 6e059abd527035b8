// The way from records to a job's encrypted result.
#include <future>

#include "client/jobs/submission.h"
#include "python/bindings/callbacks.h"
#include "python/bindings/signals.h"

namespace keylease::python {
namespace {

using client::BoundPlan;
using client::Client;
using client::JobResult;
using client::Submission;

// How often a wait checks for signals such as Ctrl-C.
constexpr std::chrono::milliseconds kSignalCheckInterval{100};

class PendingJob {
 public:
  client::JobCallback MakeCallback(std::optional<Signal> signal) {
    auto promise = std::make_shared<std::promise<absl::StatusOr<JobResult>>>();
    outcome_ = promise->get_future();
    return [promise, signal = std::move(signal)](absl::StatusOr<JobResult> result) {
      promise->set_value(std::move(result));
      if (signal) (*signal)();
    };
  }

  absl::StatusOr<JobResult> TakeOutcome(Callbacks& callbacks) {
    while (outcome_.wait_for(kSignalCheckInterval) != std::future_status::ready) {
      callbacks.Unwrap(callbacks.MakeProgressCallback()({client::Phase::kWaiting}));
    }
    return outcome_.get();
  }

 private:
  std::future<absl::StatusOr<JobResult>> outcome_;
};

// The submission refers to `client` and `matrices`.
void CreateSubmission(Submission* self, Client& client, const BoundPlan& plan,
                      const std::map<std::string, InputMatrix>& matrices,
                      const std::map<std::string, uint32_t>& checksums, client::RowLabels* labels,
                      bool saves_labels, std::optional<std::string> idempotency_key,
                      bool allow_missing_inputs,
                      client::UnknownCategoryCounts unknown_category_counts) {
  client::JobRequest request{.plan = plan,
                             .saves_labels = saves_labels,
                             .unknown_category_counts = std::move(unknown_category_counts),
                             .idempotency_key = std::move(idempotency_key),
                             .allow_missing_inputs = allow_missing_inputs};
  for (const auto& [name, matrix] : matrices) {
    request.sources[name] = client::MakeInputSource(
        *plan.plan, name, {matrix.data(), matrix.size()}, matrix.shape(1), checksums.at(name));
  }
  if (labels != nullptr) request.labels = std::make_shared<client::RowLabels>(std::move(*labels));
  new (self) Submission(client, std::move(request));
}

client::MemoryBatch Encrypt(Submission& self, Callbacks& callbacks) {
  const auto batch = callbacks.Unwrap(self.Encrypt(callbacks.MakeStepOptions(self.GetClient())));
  return callbacks.Unwrap(client::MemoryBatch::Load(*batch));
}

PendingJob Start(Submission& self, Callbacks& callbacks, std::optional<Signal> signal) {
  PendingJob job;
  self.Start(callbacks.MakeStepOptions(self.GetClient()), job.MakeCallback(std::move(signal)));
  callbacks.Unwrap(absl::OkStatus());
  return job;
}

// Returns nothing if the submission must be started again.
std::optional<JobResult> FinishAttempt(Submission& self, PendingJob& job, Callbacks& callbacks) {
  absl::StatusOr<JobResult> outcome = job.TakeOutcome(callbacks);
  if (self.PrepareRetry(outcome.status())) return std::nullopt;
  return Unwrap(std::move(outcome));
}

PendingJob StartWait(Client& client, const std::string& job_id, Signal signal) {
  PendingJob job;
  client.GetJobService().WaitAsync(job_id, job.MakeCallback(std::move(signal)));
  return job;
}

}  // namespace

void BindSubmission(nb::module_& module) {
  module.def(
      "compute_checksum",
      [](const InputMatrix& matrix) {
        return client::ComputeValueChecksum({matrix.data(), matrix.size()});
      },
      nb::arg().noconvert());
  nb::class_<PendingJob>(module, "PendingJob")
      .def_static("start_wait", StartWait, ReleaseGil())
      .def(
          "take_result",
          [](PendingJob& self, Callbacks& callbacks) {
            return Unwrap(self.TakeOutcome(callbacks));
          },
          ReleaseGil());
  nb::class_<Submission>(module, "Submission")
      .def("__init__", CreateSubmission, nb::arg(), nb::arg(), nb::arg().noconvert(), nb::arg(),
           nb::arg().none(), nb::arg(), nb::arg().none(), nb::arg(), nb::arg(),
           nb::keep_alive<1, 2>(), nb::keep_alive<1, 4>())
      .def("encrypt", Encrypt, ReleaseGil())
      .def(
          "submit",
          [](Submission& self, Callbacks& callbacks) {
            return callbacks.Unwrap(self.Submit(callbacks.MakeStepOptions(self.GetClient())));
          },
          ReleaseGil())
      .def(
          "submit_and_wait",
          [](Submission& self, Callbacks& callbacks) {
            return callbacks.Unwrap(
                self.SubmitAndWait(callbacks.MakeStepOptions(self.GetClient())));
          },
          ReleaseGil())
      .def("start", Start, nb::arg(), nb::arg().none(), ReleaseGil())
      .def("finish_attempt", FinishAttempt, ReleaseGil());
}

}  // namespace keylease::python
