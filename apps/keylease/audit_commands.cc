// `keylease audit list` and `keylease tenant usage`.
#include <fmt/format.h>

#include "apps/common/text_format.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/tenant/session.h"
#include "base/byte_size.h"
#include "base/digest.h"
#include "base/identifiers.h"
#include "client/audit_reader.h"
#include "deployment/authority/tenant_lookup.h"
#include "operator/operator_session.h"
#include "tenancy/tenant_id.h"

namespace keylease::cli {
namespace {

struct AuditOptions : SessionOptions {
  std::string directory;
  std::string tenant;
  std::string since;
  client::AuditQuery query;
};

absl::StatusOr<client::AuditPage> ListAsOperator(const AuditOptions& options,
                                                 client::AuditQuery query) {
  KL_ASSIGN_OR_RETURN(const OperatorSession session, OperatorSession::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, session.cluster->GetShard());
  for (const auto* tenants : {&shard.tenants(), &shard.inactive_tenants()}) {
    for (const v1::TenantRecord& tenant : *tenants) {
      if (options.tenant.empty() || deployment::IsTenantNamed(tenant.name(), options.tenant)) {
        query.tenant_ids.push_back(tenant.name());
      }
    }
  }
  if (!query.tenant_ids.empty()) return client::ListAuditEvents(*session.gateways, query);
  if (options.tenant.empty()) return client::AuditPage();
  return MakeError(ErrorCode::kNotFound,
                   fmt::format("no tenant has had the name {}", QuoteText(options.tenant)));
}

absl::StatusOr<client::AuditPage> ListAsTenant(const AuditOptions& options,
                                               const client::AuditQuery& query) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  return client::ListAuditEvents(session.client->GetGatewayPool(), query);
}

// As in "2027-01-08T01:33:57.250Z".
std::string FormatEventTime(uint64_t unix_ms) {
  std::string text = FormatUnixMilliseconds(unix_ms);
  return text.insert(text.size() - 1, fmt::format(".{:03}", unix_ms % 1000));
}

Json DescribeEvent(const std::string& tenant_id, const v1::AuditEvent& event) {
  Json json = {{"time", FormatEventTime(event.unix_ms())},
               {"tenant", GetNameOfTenant(tenant_id)},
               {"tenant_id", tenant_id},
               {"certificate", event.certificate()},
               {"action", client::GetActionName(event.action())},
               {"target", event.target()}};
  if (!event.circuit_name().empty()) {
    json["circuit"] = event.circuit_name();
    json["circuit_digest"] = EncodeHex(event.circuit_digest());
  }
  if (!event.detail().empty()) json["detail"] = event.detail();
  return json;
}

CommandResult RunList(const AuditOptions& options) {
  client::AuditQuery query = options.query;
  if (!options.since.empty()) {
    KL_ASSIGN_OR_RETURN(query.since_unix_ms, ParseUnixMilliseconds("--since", options.since));
  }
  KL_ASSIGN_OR_RETURN(const client::AuditPage page, options.directory.empty()
                                                        ? ListAsTenant(options, query)
                                                        : ListAsOperator(options, query));
  CommandOutput output{.json = {{"events", Json::array()}}};
  std::vector<TableRow> rows = {
      {"TIME", "TENANT", "CERTIFICATE", "ACTION", "TARGET", "CIRCUIT", "DETAIL"}};
  for (const auto& [tenant_id, event] : page.events) {
    const Json& json = output.json["events"].emplace_back(DescribeEvent(tenant_id, event));
    const std::string circuit = event.circuit_name().empty()
                                    ? ""
                                    : fmt::format("{} {}", event.circuit_name(),
                                                  EncodeHex(event.circuit_digest().substr(0, 4)));
    rows.push_back({json["time"], json["tenant"], event.certificate(), json["action"],
                    event.target(), circuit, event.detail()});
  }
  output.text = FormatTable(rows);
  if (!page.next_page_token.empty()) {
    output.json["next_page_token"] = page.next_page_token;
    output.text += fmt::format("Continue with --page-token {}\n", page.next_page_token);
  }
  return output;
}

void AddUsage(const v1::TenantRecord& tenant, Json& tenants, std::vector<TableRow>& rows) {
  const v1::TenantUsage& usage = tenant.usage();
  const std::string name = GetNameOfTenant(tenant.name());
  const double core_seconds = static_cast<double>(usage.compute_us()) / 1e6;
  tenants.push_back({{"name", name},
                     {"tenant_id", tenant.name()},
                     {"job_count", usage.job_count()},
                     {"failed_job_count", usage.failed_job_count()},
                     {"record_count", usage.record_count()},
                     {"core_seconds", core_seconds},
                     {"input_bytes", usage.input_bytes()},
                     {"result_bytes", usage.result_bytes()},
                     {"stored_result_bytes", tenant.result_bytes()}});
  rows.push_back({tenant.state() == v1::TENANT_STATE_ACTIVE ? name : name + " (deleted)",
                  fmt::to_string(usage.job_count()), fmt::to_string(usage.failed_job_count()),
                  fmt::to_string(usage.record_count()), fmt::format("{:.3f}", core_seconds),
                  FormatByteSize(usage.input_bytes()), FormatByteSize(usage.result_bytes()),
                  FormatByteSize(tenant.result_bytes())});
}

CommandResult RunUsage(const AuditOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, deployment::ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster->GetShard());
  Json json = {{"tenants", Json::array()}, {"deleted_tenants", Json::array()}};
  std::vector<TableRow> rows = {
      {"TENANT", "JOBS", "FAILED", "RECORDS", "CORE (S)", "INPUTS", "RESULTS", "STORED"}};
  for (const v1::TenantRecord& tenant : shard.tenants()) AddUsage(tenant, json["tenants"], rows);
  for (const v1::TenantRecord& tenant : shard.inactive_tenants()) {
    if (tenant.name() != kCatalogTenantId) AddUsage(tenant, json["deleted_tenants"], rows);
  }
  return CommandOutput{json, FormatTable(rows)};
}

}  // namespace

void RegisterAuditCommands(CommandRegistry& registry) {
  const auto usage = registry.AddCommand(
      "tenant", "usage", "Show what each tenant's finished jobs have used", RunUsage);
  usage.app.add_option("--cluster", usage.options.directory, "The cluster directory")->required();

  registry.AddGroup("audit", "Read the audit log");
  auto [app, options] =
      registry.AddCommand("audit", "list", "List who did what, oldest first", RunList);
  AddSessionOptions(app, options);
  CLI::Option* const cluster =
      app.add_option("--cluster", options.directory,
                     "The cluster directory, for all tenants' events instead of the caller's own");
  app.add_option("--tenant", options.tenant, "Only the events of this tenant")
      ->type_name("NAME")
      ->needs(cluster);
  app.add_option("--since", options.since, "Only events from this date or time on")
      ->type_name("TIME");
  app.add_option("--limit", options.query.max_event_count,
                 "At most this many events, and a token for the next page")
      ->type_name("COUNT")
      ->check(CLI::PositiveNumber);
  app.add_option("--page-token", options.query.page_token,
                 "Continue after the page that gave this token")
      ->type_name("TOKEN");
}

}  // namespace keylease::cli
