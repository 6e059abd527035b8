// Consortia, studies and their results.
#include <nanobind/stl/pair.h>

#include "base/digest.h"
#include "client/studies/replay.h"
#include "client/studies/study_client.h"
#include "client/studies/survival_plot.h"
#include "python/bindings/bindings.h"

namespace keylease::python {
namespace {

using std::chrono::milliseconds;
using studies::ResultColumn;
using studies::StudyClient;
using studies::StudyHandle;
using studies::StudyResult;
using studies::StudyStatus;
using Path = const std::filesystem::path&;
using Text = const std::string&;
// The names of members with the paths of their identity files.
using IdentityFiles = std::vector<std::pair<std::string, std::filesystem::path>>;

std::vector<v1::MemberIdentity> ReadIdentities(const IdentityFiles& files) {
  std::vector<v1::MemberIdentity> identities;
  for (const auto& [name, path] : files) {
    identities.emplace_back(Unwrap(studies::ReadIdentityFile(path))).set_name(name);
  }
  return identities;
}

StudyHandle CreateStudy(StudyClient& client, Text name, Text analysis_json,
                        const IdentityFiles& members, const IdentityFiles& recipients,
                        uint32_t min_members) {
  const auto consortium = Unwrap(client.GetConsortium(""));
  return {consortium, Unwrap(studies::CreateOrReplayStudy(
                          *consortium, {name, analysis_json, ReadIdentities(members),
                                        ReadIdentities(recipients), min_members}))};
}

uint32_t StartGeneration(StudyClient& client, const IdentityFiles& holders, uint32_t threshold) {
  const auto consortium = Unwrap(client.GetConsortium(""));
  return Unwrap(studies::StartOrReplayGeneration(*consortium, ReadIdentities(holders), threshold))
      .committee.GetGeneration();
}

std::optional<client::BoundPlan> GetRecordPlan(const StudyHandle& handle) {
  const auto analysis = Unwrap(studies::ParseAnalysis(handle.study));
  if (analysis->GetRecordPlan() == nullptr) return std::nullopt;
  return client::BoundPlan{.plan = analysis->GetRecordPlan()};
}

std::shared_ptr<client::RecordSource> MakeSource(const client::BoundPlan& bound,
                                                 const InputMatrix& records) {
  return client::MakeInputSource(*bound.plan, bound.plan->inputs(0).name(),
                                 {records.data(), records.size()}, records.shape(1));
}

// Returns whether the first column labels the rows, and the columns by name.
nb::tuple ConvertTable(const studies::ResultTable& table) {
  nb::dict columns;
  for (const ResultColumn& column : table.columns) {
    const nb::str name(column.name.data(), column.name.size());
    if (column.type == ResultColumn::Type::kText) {
      columns[name] = column.texts;
    } else if (column.type == ResultColumn::Type::kInteger) {
      columns[name] =
          MoveToArray(std::vector<int64_t>(column.numbers.begin(), column.numbers.end()));
    } else {
      columns[name] = MoveToArray(column.numbers);
    }
  }
  return nb::make_tuple(table.has_labels, columns);
}

void BindResults(nb::module_& module) {
  nb::class_<StudyStatus>(module, "StudyStatus", "Whom a study waits for.")
      .def_ro("state", &StudyStatus::state)
      .def_ro("round", &StudyStatus::round)
      .def_ro("contributors", &StudyStatus::contributors)
      .def_ro("waiting_for", &StudyStatus::waiting_for)
      .def_ro("refusals", &StudyStatus::refusals)
      .def("__repr__",
           [](const StudyStatus& self) { return "<StudyStatus: " + self.description + ">"; });
  nb::class_<StudyResult>(module, "StudyResult")
      .def_ro("contributors", &StudyResult::contributors)
      .def_ro("warnings", &StudyResult::warnings)
      .def("get_table", [](const StudyResult& self) { return ConvertTable(self.table); })
      .def("get_details", [](const StudyResult& self) { return ConvertTable(self.details); })
      .def("draw_plot",
           [](const StudyResult& self) { return Unwrap(studies::DrawSurvivalPlot(self.table)); });
}

void BindStudy(nb::module_& module) {
  using Self = const StudyHandle&;
  using Plan = const client::BoundPlan&;
  nb::class_<StudyHandle>(module, "Study")
      .def_prop_ro("name", [](Self self) { return self.study.GetName(); })
      .def_prop_ro("digest", [](Self self) { return EncodeHex(self.study.GetDigest()); })
      .def_prop_ro("analysis_json",
                   [](Self self) { return self.study.GetDefinition().analysis_json(); })
      .def("get_record_plan", GetRecordPlan, ReleaseGil())
      .def(
          "contribute_records",
          [](Self self, Plan plan, const InputMatrix& records) {
            Unwrap(self.consortium->ContributeRecords(self.study, MakeSource(plan, records)));
          },
          ReleaseGil())
      .def(
          "fit_model",
          [](Self self, Plan plan, const InputMatrix& records) {
            return Unwrap(self.consortium->FitModel(self.study, MakeSource(plan, records)));
          },
          ReleaseGil())
      .def(
          "contribute_values",
          [](Self self, const InputMatrix& values) {
            Unwrap(self.consortium->ContributeValues(self.study, {values.data(), values.size()}));
          },
          ReleaseGil())
      .def(
          "close",
          [](Self self, bool allows_overlap) {
            Unwrap(studies::CloseOrReplayStudy(*self.consortium, self.study, allows_overlap));
          },
          ReleaseGil())
      .def(
          "get_status", [](Self self) { return Unwrap(self.consortium->GetStatus(self.study)); },
          ReleaseGil())
      .def(
          "get_result",
          [](Self self, bool waits) {
            return Unwrap(self.consortium->GetResult(self.study, waits));
          },
          ReleaseGil());
}

}  // namespace

void BindStudies(nb::module_& module) {
  BindResults(module);
  BindStudy(module);
  module.def("validate_analysis", [](Text json) { Unwrap(studies::Analysis::Parse(json)); });
  module.def(
      "initialize_member",
      [](Path home, Text name) {
        return studies::GetFingerprint(Unwrap(studies::InitializeMember(home, name)));
      },
      ReleaseGil());
  nb::class_<StudyClient>(module, "StudyClient")
      .def_static("open",
                  [](Path home, milliseconds unavailable_timeout, milliseconds overloaded_timeout) {
                    return LeakInForkedChild(std::make_unique<StudyClient>(
                        home, client::ClientOptions{{unavailable_timeout, overloaded_timeout}}));
                  })
      .def("close", &StudyClient::Close, ReleaseGil())
      .def("start_generation", StartGeneration, ReleaseGil())
      .def("create_study", CreateStudy, ReleaseGil())
      .def(
          "delete_study",
          [](StudyClient& self, Text name) {
            Unwrap(Unwrap(self.GetConsortium(""))->GetBoard().DeleteStudy(name));
          },
          ReleaseGil())
      .def(
          "join_study",
          [](StudyClient& self, Text consortium, Text name, Text digest) {
            return Unwrap(self.JoinStudy(consortium, name, digest));
          },
          ReleaseGil())
      .def(
          "get_study",
          [](StudyClient& self, Text consortium, Text name) {
            return Unwrap(self.GetStudy(consortium, name));
          },
          ReleaseGil())
      .def(
          "sync",
          [](StudyClient& self, Text consortium, Text name, bool allows_overlap) {
            studies::SyncReport report;
            Unwrap(self.Sync(consortium, name, allows_overlap, report));
            return std::pair(report.steps.size(), report.refusals);
          },
          ReleaseGil());
}

}  // namespace keylease::python
