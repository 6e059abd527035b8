// The service client, with its jobs and keys.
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
using std::chrono::milliseconds;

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

v1::JobRecord Submit(Client& client, const Batch& batch, Callbacks& callbacks) {
  return callbacks.Unwrap(client.GetJobService().Submit(batch, callbacks.MakeProgressCallback()));
}

JobResult Wait(Client& client, const std::string& job_id, std::optional<milliseconds> timeout,
               Callbacks& callbacks) {
  return callbacks.Unwrap(
      client.GetJobService().Wait(job_id, {timeout, callbacks.MakeProgressCallback()}));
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

// In a read-only home directory the labels stay in the caller's objects only, and a later process
// is refused a labelled result.
void SaveLabels(Client& client, const Batch& batch) {
  const absl::Status status = client.GetLabelService().SaveLabels(batch);
  if (!HasErrorCode(status, ErrorCode::kIoError)) Unwrap(status);
}

client::SharedLabels FindLabels(Client& client, const JobResult& result) {
  return Unwrap(client.GetLabelService().FindLabels(result.job.header()));
}

void CheckLabels(Client& client, const JobResult& result, const client::RowLabels& labels) {
  Unwrap(client.GetLabelService().CheckLabels(result.job.header(), labels));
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
      .def("save_labels", SaveLabels, ReleaseGil())
      .def("find_labels", FindLabels, ReleaseGil())
      .def("check_labels", CheckLabels, ReleaseGil())
      .def("submit", Submit, ReleaseGil())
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
