#include "apps/keylease-bench/trace_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "apps/common/csv/table_reader.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "compiler/frontend/circuit.h"

namespace keylease::cli {
namespace {

enum Column : size_t { kArrival, kTenant, kCircuit, kRecordCount, kEvent, kColumnCount };

constexpr double kMaxArrivalSeconds = 30 * 86400;
// The driver holds each distinct batch in memory.
constexpr double kMaxRecordCount = 1e6;

class TraceParser {
 public:
  TraceParser(const TableReader& table, std::filesystem::path circuit_directory)
      : table_(table), circuit_directory_(std::move(circuit_directory)) {}

  absl::Status AddRow(double time_scale) {
    absl::StatusOr<bench::Event> event =
        bench::ParseEventName(absl::AsciiStrToLower(table_.GetText(kEvent)));
    if (!event.ok()) return AddContext(event.status(), table_.DescribeCell(kEvent));
    KL_ASSIGN_OR_RETURN(const double arrival_s, table_.GetNumber(kArrival));
    event->time_s = arrival_s * time_scale;
    if (arrival_s < 0 || event->time_s > kMaxArrivalSeconds) {
      return MakeCellError(kArrival, fmt::format("from 0 to {} after scaling", kMaxArrivalSeconds));
    }
    if (event->kind == bench::EventKind::kJob || event->kind == bench::EventKind::kRotateKeys) {
      KL_ASSIGN_OR_RETURN(event->tenant_index, FindTenant());
    }
    if (event->kind == bench::EventKind::kJob) {
      KL_ASSIGN_OR_RETURN(event->circuit_index, FindCircuit(trace_.tenants[event->tenant_index]));
      KL_ASSIGN_OR_RETURN(const double record_count, table_.GetNumber(kRecordCount));
      if (record_count < 1 || record_count > kMaxRecordCount || std::fmod(record_count, 1) != 0) {
        return MakeCellError(kRecordCount, fmt::format("an integer from 1 to {}", kMaxRecordCount));
      }
      event->record_count = record_count;
    }
    trace_.events.push_back(*event);
    return absl::OkStatus();
  }

  Trace TakeTrace() {
    bench::SortEvents(trace_.events);
    return std::move(trace_);
  }

 private:
  absl::Status MakeCellError(Column column, std::string_view requirement) const {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("{}: {} must be {}", table_.DescribeCell(column),
                                 QuoteText(table_.GetText(column)), requirement));
  }

  absl::StatusOr<uint32_t> FindTenant() {
    const std::string& name = table_.GetText(kTenant);
    if (name.empty()) return MakeCellError(kTenant, "a tenant's name");
    const auto [entry, is_new] = tenant_indexes_.try_emplace(name, trace_.tenants.size());
    if (is_new) trace_.tenants.push_back({.name = name});
    return entry->second;
  }

  absl::StatusOr<uint32_t> FindCircuit(bench::WorkloadTenant& tenant) {
    const std::string& name = table_.GetText(kCircuit);
    for (uint32_t index = 0; index < tenant.circuits.size(); ++index) {
      if (tenant.circuits[index].name == name) return index;
    }
    absl::StatusOr<std::string> json = ReadCircuit(name, tenant.circuits.size());
    if (!json.ok()) return AddContext(json.status(), table_.DescribeCell(kCircuit));
    tenant.circuits.push_back({name, *std::move(json)});
    return tenant.circuits.size() - 1;
  }

  // Renames the circuit by `index`, because two files may declare the same name.
  absl::StatusOr<std::string> ReadCircuit(const std::string& name, size_t index) const {
    KL_ASSIGN_OR_RETURN(const std::string text, ReadFile(circuit_directory_ / (name + ".json"),
                                                         compiler::kMaxCircuitBytes));
    KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(text));
    nlohmann::json json = nlohmann::json::parse(text);
    json["name"] = fmt::format("{:.50}_{}", circuit.name, index);
    return json.dump();
  }

  const TableReader& table_;
  const std::filesystem::path circuit_directory_;
  std::map<std::string, uint32_t> tenant_indexes_;
  Trace trace_;
};

}  // namespace

absl::StatusOr<Trace> ReadTrace(const std::filesystem::path& path,
                                const std::filesystem::path& circuit_directory, double time_scale) {
  const TableSchema schema{kColumnCount,
                           {"arrival_s", "tenant", "circuit", "record_count", "event"}};
  KL_ASSIGN_OR_RETURN(const auto table,
                      TableReader::Open(path, schema, {.may_have_summary_rows = false}));
  TraceParser parser(*table, circuit_directory);
  while (true) {
    KL_ASSIGN_OR_RETURN(const bool has_row, table->ReadRecord());
    if (!has_row) break;
    if (table->IsEmptyRecord()) continue;
    KL_RETURN_IF_ERROR(parser.AddRow(time_scale));
  }
  Trace trace = parser.TakeTrace();
  if (trace.tenants.empty()) {
    return MakeError(ErrorCode::kInvalidInput, fmt::format("{} has no jobs", path.string()));
  }
  return trace;
}

}  // namespace keylease::cli
