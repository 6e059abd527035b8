// The service client, with its jobs.
#include "base/digest.h"
#include "client/jobs/submission.h"
#include "python/bindings/callbacks.h"
#include "python/bindings/key_bindings.h"

namespace keylease::python {
namespace {

using client::Batch;
using client::BoundPlan;
using client::Client;
using client::JobResult;
using std::chrono::milliseconds;

std::shared_ptr<Client> OpenClient(const std::filesystem::path& home,
                                   milliseconds unavailable_timeout,
                                   milliseconds overloaded_timeout, size_t thread_count,
                                   std::optional<bool> merge_jobs) {
  const std::shared_ptr<Client> client = LeakInForkedChild(Unwrap(
      Client::Open(home, {{unavailable_timeout, overloaded_timeout}, thread_count, merge_jobs})));
  // The destructor waits for background calls, which must not stall other Python threads.
  return {client.get(), [client](Client*) {
            if (client::IsNetworkInherited() || PyGILState_Check() == 0) return;
            const ScopedGilRelease release;
            client->Close();
          }};
}

v1::JobRecord Submit(Client& client, const Batch& batch, Callbacks& callbacks) {
  return callbacks.Unwrap(client.GetJobService().Submit(batch, callbacks.MakeProgressCallback()));
}

JobResult Wait(Client& client, const std::string& job_id, std::optional<milliseconds> timeout,
               Callbacks& callbacks) {
  return callbacks.Unwrap(
      client.GetJobService().Wait(job_id, {timeout, callbacks.MakeProgressCallback()}));
}

// Returns the plan, the result's rows, one after another, and its unreadable outputs.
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
  return nb::make_tuple(plan, MoveToArray(std::move(rows.values)), rows.unreadable_outputs);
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
  nb::class_<JobResult>(module, "EncryptedResult")
      .def_ro("status", &JobResult::job)
      .def_prop_ro("has_row_labels", [](const JobResult& self) {
        return !self.job.header().label_commitment().empty();
      });
}

}  // namespace

void BindClient(nb::module_& module) {
  nb::class_<Callbacks>(module, "Callbacks")
      .def(nb::init<nb::object, nb::object>(), nb::arg().none(), nb::arg().none());
  BindRecords(module);
  using Text = const std::string&;
  nb::class_<Client> client_class(module, "Client");
  BindKeys(module, client_class);
  client_class
      .def_static("open", OpenClient, nb::arg(), nb::arg(), nb::arg(), nb::arg(), nb::arg().none(),
                  ReleaseGil())
      .def("close", &Client::Close, ReleaseGil())
      .def(
          "register_circuit",
          [](Client& self, Text json) { return Unwrap(self.RegisterCircuit(json)); }, ReleaseGil())
      .def(
          "get_circuit", [](Client& self, Text name) { return Unwrap(self.GetCircuit(name)); },
          ReleaseGil())
      .def(
          "get_plan",
          [](Client& self, Text name, const std::optional<std::string>& idempotency_key) {
            return Unwrap(client::GetRequestPlan(self, name, idempotency_key));
          },
          nb::arg(), nb::arg().none(), ReleaseGil())
      .def(
          "get_version_plan",
          [](Client& self, const compiler::Circuit& circuit, std::string_view json,
             const std::optional<std::string>& idempotency_key) {
            return Unwrap(client::GetRequestPlan(
                self, client::CircuitVersion{circuit.name, circuit.digest, json}, idempotency_key));
          },
          nb::arg(), nb::arg(), nb::arg().none(), ReleaseGil())
      .def(
          "list_keyed_job_plans",
          [](Client& self, Text name) { return Unwrap(client::ListKeyedJobPlans(self, name)); },
          ReleaseGil())
      // Key rotations cover the version of the returned copy while that exists.
      .def(
          "track_plan",
          [](Client& self, const client::BoundPlan& plan) {
            auto copy = std::make_shared<client::BoundPlan>(plan);
            self.GetLeaseRenewer().AddPlan(copy);
            return copy;
          },
          ReleaseGil())
      .def("save_labels", SaveLabels, ReleaseGil())
      .def("find_labels", FindLabels, ReleaseGil())
      .def(
          "has_skipped_rows",
          [](Client& self, const JobResult& result) {
            return self.GetLabelService().HasSkippedRows(result.job.header());
          },
          ReleaseGil())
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
