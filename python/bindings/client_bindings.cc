// The service client, with its jobs and keys.
#include <future>

#include "base/digest.h"
#include "client/seal/seal_generation.h"
#include "python/bindings/callbacks.h"

namespace keylease::python {
namespace {

using client::Batch;
using client::BoundPlan;
using client::Client;
using client::JobResult;
using client::KeyReport;
using client::MemoryBatch;
using std::chrono::milliseconds;

// How often a wait checks for signals such as Ctrl-C.
constexpr milliseconds kSignalCheckInterval{100};

struct PendingJob {
  std::future<absl::StatusOr<JobResult>> outcome;
};

// A context manager, which must be left on the thread that entered it.
struct DeadlineScope {
  explicit DeadlineScope(std::chrono::duration<double> duration) : timeout(duration) {}

  std::chrono::duration<double> timeout;
  std::optional<client::ScopedDeadline> scope;
};

std::shared_ptr<Client> OpenClient(const std::filesystem::path& home,
                                   milliseconds unavailable_timeout,
                                   milliseconds overloaded_timeout, size_t thread_count) {
  return LeakInForkedChild(
      Unwrap(Client::Open(home, {{unavailable_timeout, overloaded_timeout}, thread_count})));
}

KeyReport GenerateKeys(Client& client, const std::optional<ParameterArgument>& argument,
                       const std::optional<std::vector<int64_t>>& steps, client::KeyOptions options,
                       Callbacks& callbacks) {
  options.progress = callbacks.MakeProgressCallback();
  const ckks::ParameterChoice parameters =
      argument ? ResolveParameters(*argument)
               : Unwrap(client.GetKeyService().GetDefaultParameters());
  if (steps) options.slices = Unwrap(client::ListStepKeys(parameters, *steps));
  return callbacks.Unwrap(client.GetKeyService().Generate(parameters, options));
}

KeyReport ExtendKeys(Client& client, Callbacks& callbacks) {
  return callbacks.Unwrap(
      client.GetKeyService().Extend({.progress = callbacks.MakeProgressCallback()}));
}

// SEAL takes step 0 for conjugation.
std::vector<int64_t> ListSealSteps(Client& client, const ckks::Parameters& parameters,
                                   bool extend) {
  std::vector<int64_t> steps;
  for (const v1::KeySlice& slice :
       Unwrap(client::ListRequiredSealKeys(client, parameters, extend))) {
    if (slice.role() == v1::KEY_ROLE_CONJUGATION) steps.push_back(0);
    if (slice.role() != v1::KEY_ROLE_ROTATION) continue;
    steps.push_back(Unwrap(parameters.GetRotationSteps(slice.galois_element())));
  }
  // Several hybrid keys may be summed from one of SEAL's.
  std::sort(steps.begin(), steps.end());
  steps.erase(std::unique(steps.begin(), steps.end()), steps.end());
  return steps;
}

KeyReport ImportSealKeys(Client& client, const ckks::Parameters& parameters,
                         const std::vector<nb::bytes>& saved_keys, bool extend,
                         client::KeyOptions options, Callbacks& callbacks) {
  options.progress = callbacks.MakeProgressCallback();
  std::vector<std::string_view> views;
  views.reserve(saved_keys.size());
  for (const nb::bytes& bytes : saved_keys) views.emplace_back(bytes.c_str(), bytes.size());
  const ScopedGilRelease release;
  return callbacks.Unwrap(client::ImportSealGeneration(
      client, parameters, views, callbacks.MakeSealCallbacks(), {extend, std::move(options)}));
}

// The batch refers to `matrices` and `callbacks`.
std::unique_ptr<Batch> Encrypt(Client& client, const BoundPlan& plan,
                               const std::map<std::string, InputMatrix>& matrices,
                               Callbacks& callbacks, bool allow_missing_inputs) {
  client::InputSources sources;
  for (const auto& [name, matrix] : matrices) {
    std::vector<std::string> columns;
    for (const v1::PlanInput& input : plan.plan->inputs()) {
      if (input.name() == name) columns.assign(input.columns().begin(), input.columns().end());
    }
    sources[name] =
        client::MakeMatrixSource({matrix.data(), matrix.size()}, matrix.shape(1), columns);
  }
  return callbacks.Unwrap(client.Encrypt(
      plan, sources,
      {.allow_missing_inputs = allow_missing_inputs, .progress = callbacks.MakeProgressCallback()},
      callbacks.OpenCipher(client, plan)));
}

// `is_repeatable` says that the caller keeps the batch, and so needs its labels after a refusal.
v1::JobRecord Submit(Client& client, const Batch& batch, Callbacks& callbacks, bool is_repeatable) {
  absl::StatusOr<v1::JobRecord> job =
      client.GetJobService().Submit(batch, callbacks.MakeProgressCallback());
  if (!job.ok() && !is_repeatable && batch.GetLabels()) {
    client.GetLabelService().ReleaseLabels(batch.GetHeader().job_id(), job.status());
  }
  return callbacks.Unwrap(std::move(job));
}

JobResult SubmitAndWait(Client& client, const Batch& batch, Callbacks& callbacks) {
  return callbacks.Unwrap(
      client.GetJobService().SubmitAndWait(batch, {.progress = callbacks.MakeProgressCallback()}));
}

JobResult Wait(Client& client, const std::string& job_id, std::optional<milliseconds> timeout,
               Callbacks& callbacks) {
  return callbacks.Unwrap(
      client.GetJobService().Wait(job_id, {timeout, callbacks.MakeProgressCallback()}));
}

PendingJob StartJob(Client& client, const MemoryBatch& batch) {
  auto promise = std::make_shared<std::promise<absl::StatusOr<JobResult>>>();
  PendingJob job{promise->get_future()};
  client.GetJobService().SubmitAndWaitAsync(batch, [promise](absl::StatusOr<JobResult> result) {
    promise->set_value(std::move(result));
  });
  return job;
}

JobResult TakeResult(PendingJob& job, Callbacks& callbacks) {
  while (job.outcome.wait_for(kSignalCheckInterval) != std::future_status::ready) {
    callbacks.Unwrap(callbacks.MakeProgressCallback()({client::Phase::kWaiting}));
    Unwrap(client::CheckDeadline());
  }
  return Unwrap(job.outcome.get());
}

// Returns the plan and the result's rows, one after another.
nb::tuple Decrypt(Client& client, const JobResult& result, Callbacks& callbacks) {
  BoundPlan plan;
  client::ResultRows rows;
  {
    const ScopedGilRelease release;
    plan = Unwrap(client.GetJobPlan(result.job.header()));
    callbacks.Unwrap(client.Decrypt(result, client::MakeCollectingSink(rows),
                                    callbacks.MakeProgressCallback(),
                                    callbacks.OpenCipher(client, plan)));
  }
  return nb::make_tuple(plan, MoveToArray(std::move(rows.values)));
}

// By row index.
using SkipReasons = std::map<uint64_t, std::string>;

client::RowLabels MakeRowLabels(std::vector<client::LabelColumn> columns,
                                const SkipReasons& skip_reasons) {
  client::RowLabels labels{std::move(columns)};
  for (const auto& [row_index, reason] : skip_reasons) {
    labels.skipped_rows.push_back({row_index, reason});
  }
  return labels;
}

void BindRowLabels(Client& client, Batch& batch, std::vector<client::LabelColumn> columns,
                   const SkipReasons& skip_reasons) {
  Unwrap(client.GetLabelService().BindLabels(
      batch, std::make_shared<client::RowLabels>(MakeRowLabels(std::move(columns), skip_reasons))));
}

// In a read-only home directory the labels stay in the caller's objects only, and a later process
// is refused a labelled result.
void SaveLabels(Client& client, const Batch& batch) {
  const absl::Status status = client.GetLabelService().SaveLabels(batch);
  if (!HasErrorCode(status, ErrorCode::kIoError)) Unwrap(status);
}

client::SharedLabels FindLabels(Client& client, const JobResult& result) {
  return Unwrap(client.GetLabelService().FindLabels(result.job.header()));
}

void CheckLabels(Client& client, const JobResult& result, std::vector<client::LabelColumn> columns,
                 const SkipReasons& skip_reasons) {
  Unwrap(client.GetLabelService().CheckLabels(result.job.header(),
                                              MakeRowLabels(std::move(columns), skip_reasons)));
}

void BindRecords(nb::module_& module) {
  using v1::JobRecord;
  nb::class_<JobRecord>(module, "JobStatus", "A job as the service last reported it.")
      .def_prop_ro("job_id", [](const JobRecord& self) { return self.header().job_id(); })
      .def_prop_ro("circuit_name", [](const JobRecord& self) { return self.circuit_name(); })
      .def_prop_ro("circuit_digest",
                   [](const JobRecord& self) { return EncodeHex(self.circuit_digest()); })
      .def_prop_ro("state",
                   [](const JobRecord& self) { return client::GetJobStateName(self.state()); })
      .def_prop_ro("generation",
                   [](const JobRecord& self) { return self.header().identity().generation(); })
      .def_prop_ro("record_count",
                   [](const JobRecord& self) { return self.header().record_count(); })
      .def_prop_ro("error_code", [](const JobRecord& self) { return self.error().code(); })
      .def_prop_ro("error_message", [](const JobRecord& self) { return self.error().message(); });
  nb::class_<JobResult>(module, "EncryptedResult").def_ro("status", &JobResult::job);
  nb::class_<PendingJob>(module, "PendingJob").def("take_result", TakeResult, ReleaseGil());
  nb::class_<client::KeyOptions>(module, "KeyOptions")
      .def(
          "__init__",
          [](client::KeyOptions* self, bool immediate, bool allow_insecure_parameters,
             bool leave_seal) {
            new (self) client::KeyOptions{.immediate = immediate,
                                          .allow_insecure_parameters = allow_insecure_parameters,
                                          .leave_seal = leave_seal};
          },
          nb::arg("immediate"), nb::arg("allow_insecure_parameters"),
          nb::arg("leave_seal") = false);
  nb::class_<KeyReport>(module, "KeyReport", "The outcome of a key upload.")
      .def_prop_ro("generation",
                   [](const KeyReport& self) { return self.manifest.identity().generation(); })
      .def_prop_ro("key_count", [](const KeyReport& self) { return self.manifest.keys_size(); })
      .def_ro("uploaded_key_count", &KeyReport::uploaded_key_count)
      .def_ro("uploaded_byte_count", &KeyReport::uploaded_byte_count)
      .def_ro("skipped_circuit_errors", &KeyReport::skipped_circuit_errors);
}

}  // namespace

void BindClient(nb::module_& module) {
  nb::class_<Callbacks>(module, "Callbacks")
      .def(nb::init<nb::object, nb::object>(), nb::arg().none(), nb::arg().none());
  BindRecords(module);
  nb::class_<DeadlineScope>(module, "DeadlineScope")
      .def(nb::init<std::chrono::duration<double>>())
      .def("__enter__",
           [](DeadlineScope& self) {
             using Clock = client::Deadline::clock;
             self.scope.emplace(Clock::now() + std::chrono::ceil<Clock::duration>(self.timeout));
           })
      .def("__exit__",
           [](DeadlineScope& self, const nb::args& /*exception*/) { self.scope.reset(); });
  using Text = const std::string&;
  nb::class_<Client>(module, "Client")
      .def_static("open", OpenClient, ReleaseGil())
      .def("close", &Client::Close, ReleaseGil())
      .def(
          "register_circuit",
          [](Client& self, Text json) { return Unwrap(self.RegisterCircuit(json)); }, ReleaseGil())
      .def(
          "get_circuit", [](Client& self, Text name) { return Unwrap(self.GetCircuit(name)); },
          ReleaseGil())
      .def(
          "get_plan", [](Client& self, Text name) { return Unwrap(self.GetPlan(name)); },
          ReleaseGil())
      .def(
          "get_version_plan",
          [](Client& self, const compiler::Circuit& circuit, std::string_view json) {
            return Unwrap(self.GetPlan(client::CircuitVersion{circuit.name, circuit.digest, json}));
          },
          ReleaseGil())
      .def("generate_keys", GenerateKeys, nb::arg().none(), nb::arg().none(), nb::arg(), nb::arg(),
           ReleaseGil())
      .def("extend_keys", ExtendKeys, ReleaseGil())
      .def(
          "add_target",
          [](Client& self, Text name) { Unwrap(self.GetKeyService().AddTarget(name)); },
          ReleaseGil())
      .def("list_seal_steps", ListSealSteps, ReleaseGil())
      .def("import_seal_keys", ImportSealKeys)
      .def("encrypt", Encrypt, nb::arg(), nb::arg().noconvert(), nb::arg(), nb::arg(),
           nb::keep_alive<0, 3>(), nb::keep_alive<0, 4>(), ReleaseGil())
      .def("bind_labels", BindRowLabels, ReleaseGil())
      .def("save_labels", SaveLabels, ReleaseGil())
      .def("find_labels", FindLabels, ReleaseGil())
      .def("check_labels", CheckLabels, ReleaseGil())
      .def("submit", Submit, ReleaseGil())
      .def("submit_and_wait", SubmitAndWait, ReleaseGil())
      .def("start_job", StartJob, ReleaseGil())
      .def("wait", Wait, ReleaseGil())
      .def("decrypt", Decrypt)
      .def(
          "get_job_status",
          [](Client& self, Text job_id) { return Unwrap(self.GetJobService().GetStatus(job_id)); },
          ReleaseGil())
      .def(
          "cancel_job",
          [](Client& self, Text job_id) { return Unwrap(self.GetJobService().Cancel(job_id)); },
          ReleaseGil())
      .def(
          "delete_jobs",
          [](Client& self, const std::vector<std::string>& job_ids) {
            Unwrap(self.GetJobService().Delete(job_ids));
          },
          ReleaseGil())
      .def(
          "list_jobs", [](Client& self) { return Unwrap(self.GetJobService().List()); },
          ReleaseGil());
}

}  // namespace keylease::python
