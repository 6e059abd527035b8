// `keylease tenant`: the operator's commands for tenants and their certificates.

#include <fmt/format.h>

#include "absl/algorithm/container.h"
#include "apps/common/text_format.h"
#include "apps/keylease/cluster_options.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/retention_output.h"
#include "base/byte_size.h"
#include "base/file_io.h"
#include "base/status.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/tenant_facts.h"
#include "deployment/authority/tenants.h"
#include "ledger/certificate_set.h"
#include "tenancy/tenant_id.h"

namespace keylease::cli {
namespace {

using deployment::ClusterClient;

constexpr size_t kMaxRequestBytes = 64 << 10;

struct TenantOptions {
  std::string name;
  std::string directory;
  std::string home;
  v1::TenantSettings settings;
  uint32_t validity_days = 0;
  // Empty without --role.
  std::string role;
  std::string request_path;
  std::vector<std::string> serials;
  bool revoke_all = false;
  uint32_t shard_index = 0;
  bool is_confirmed = false;
};

CommandResult DescribeHome(const TenantOptions& options, const std::string& serial) {
  KL_ASSIGN_OR_RETURN(const std::string tenant_id, deployment::ReadHomeTenantId(options.home));
  return CommandOutput{
      {{"tenant", options.name},
       {"tenant_id", tenant_id},
       {"home", options.home},
       {"serial", serial}},
      fmt::format("Tenant {} has the certificate {} in {}\nPass that directory {}.\n", options.name,
                  serial, options.home,
                  options.request_path.empty()
                      ? "as --home or KEYLEASE_HOME"
                      : "to `keylease certificate install` where the request was made")};
}

// Empty without --request.
absl::StatusOr<std::string> ReadSigningRequest(const TenantOptions& options) {
  if (options.request_path.empty()) return "";
  KL_ASSIGN_OR_RETURN(std::string request, ReadFile(options.request_path, kMaxRequestBytes));
  if (!request.empty()) return request;
  return MakeError(ErrorCode::kInvalidArgument, "the file of --request is empty");
}

// A setting that is absent has the coordinator's default.
Json DescribeTenant(const ClusterClient& cluster, const v1::Ledger& ledger,
                    const v1::TenantRecord& tenant) {
  std::vector<std::string> serials;
  Json expiries = Json::object();
  Json roles = Json::object();
  for (const auto& certificate : ListValidCertificates(cluster.GetDirectory(), ledger, tenant)) {
    const std::string& serial = serials.emplace_back(FormatSerial(certificate.serial()));
    const bool is_known = certificate.expiry_unix_s() != 0;
    expiries[serial] =
        is_known ? FormatUnixMilliseconds(certificate.expiry_unix_s() * 1000) : "unknown";
    roles[serial] = is_known ? GetTenantRoleName(ledger::GetTenantRole(certificate)) : "unknown";
  }
  const v1::TenantSettings& settings = tenant.settings();
  return {
      {"name", GetNameOfTenant(tenant.name())},
      {"tenant_id", tenant.name()},
      {"generation", tenant.current().identity().generation()},
      {"circuit_count", tenant.circuits_size()},
      {"weight", settings.has_weight() ? Json(settings.weight()) : Json()},
      {"open_job_quota", settings.has_open_job_quota() ? Json(settings.open_job_quota()) : Json()},
      {"retention_s", settings.has_retention_s() ? Json(settings.retention_s()) : Json()},
      {"call_rate_quota", settings.call_rate_quota()},
      {"input_quota_bytes", settings.input_quota_bytes()},
      {"result_bytes", tenant.result_bytes()},
      {"result_quota_bytes", settings.result_quota_bytes()},
      {"key_quota_bytes", settings.key_quota_bytes()},
      {"circuit_quota_bytes", settings.circuit_quota_bytes()},
      {"submission_window_s", settings.submission_window_s()},
      {"audit_retention_s", settings.audit_retention_s()},
      {"serials", serials},
      {"certificate_roles", roles},
      {"certificates_expire_at", expiries}};
}

std::string FormatTenants(const Json& tenants) {
  std::vector<TableRow> rows = {{"TENANT", "GENERATION", "CIRCUITS", "WEIGHT", "QUOTA",
                                 "RETENTION (S)", "RESULTS", "CERTIFICATES"}};
  for (const Json& tenant : tenants) {
    const bool is_ambiguous = absl::c_count_if(tenants, [&](const Json& other) {
                                return other["name"] == tenant["name"];
                              }) > 1;
    TableRow& row = rows.emplace_back(
        TableRow{is_ambiguous ? deployment::FormatUniqueName(tenant["tenant_id"].get<std::string>())
                              : tenant["name"].get<std::string>()});
    for (const char* key :
         {"generation", "circuit_count", "weight", "open_job_quota", "retention_s"}) {
      row.push_back(tenant[key].is_null() ? "default" : tenant[key].dump());
    }
    row.push_back(fmt::format("{} of {}", FormatByteSize(tenant["result_bytes"]),
                              FormatByteSize(tenant["result_quota_bytes"])));
    TableRow certificates;
    for (const auto& [serial, expiry] : tenant["certificates_expire_at"].items()) {
      certificates.push_back(fmt::format("{} ({}, until {:.10})", serial,
                                         tenant["certificate_roles"][serial].get<std::string>(),
                                         expiry.get<std::string>()));
    }
    row.push_back(fmt::format("{}", fmt::join(certificates, " ")));
  }
  return FormatTable(rows);
}

CommandResult RunCreate(const TenantOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const std::string request, ReadSigningRequest(options));
  const bool is_new_home = !deployment::ReadHomeTenantId(options.home).ok();
  KL_ASSIGN_OR_RETURN(const std::string serial, CreateTenant(*cluster, options.name, options.home,
                                                             options.settings, request));
  KL_ASSIGN_OR_RETURN(CommandOutput output, DescribeHome(options, serial));
  // CreateTenant has recorded the periods that the tenant has now.
  v1::TenantRecord tenant;
  tenant.set_name(output.json["tenant_id"].get<std::string>());
  *tenant.mutable_settings() = options.settings;
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(cluster->GetDirectory()));
  deployment::ExtendRetention(ledger, tenant);
  if (is_new_home &&
      deployment::GetTenantFacts(ledger, tenant.name()).certificate_set().certificates_size() > 1) {
    output.text += fmt::format(
        "Tenant {} was created before, and its earlier certificates work too.\n", options.name);
  }
  const auto report_period = [&](const char* name, uint64_t requested_s, uint64_t period_s) {
    if (period_s == requested_s) return;
    output.json[name] = period_s;
    output.text += fmt::format(
        "The tenant keeps {} {} instead of {}; only `keylease tenant update` shortens it.\n", name,
        period_s, requested_s);
  };
  if (options.settings.has_retention_s()) {
    report_period("retention_s", options.settings.retention_s(), tenant.settings().retention_s());
  }
  if (options.settings.has_audit_retention_s()) {
    report_period("audit_retention_s", options.settings.audit_retention_s(),
                  tenant.settings().audit_retention_s());
  }
  return output;
}

CommandResult RunIssueCertificate(const TenantOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const std::string request, ReadSigningRequest(options));
  const std::optional<TenantRole> role = ParseTenantRole(options.role);
  KL_ASSIGN_OR_RETURN(
      const std::string serial,
      IssueTenantCertificate(*cluster, options.name, options.home,
                             std::chrono::days(options.validity_days), role, request));
  return DescribeHome(options, serial);
}

CommandResult RunUpdate(const TenantOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  v1::UpdateTenantRequest request;
  KL_ASSIGN_OR_RETURN(*request.mutable_name(), deployment::ResolveTenantId(*cluster, options.name));
  *request.mutable_settings() = options.settings;
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, cluster->UpdateTenant(request));
  KL_RETURN_IF_ERROR(RecordTenant(cluster->GetDirectory(), tenant));
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(cluster->GetDirectory()));
  const Json json = DescribeTenant(*cluster, ledger, tenant);
  return CommandOutput{json, FormatTenants(Json::array({json}))};
}

CommandResult RunRevoke(const TenantOptions& options) {
  if (options.serials.empty() != options.revoke_all) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "give either --serial or --all; `keylease tenant list` shows serial numbers");
  }
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> serials,
                      RevokeTenantCertificates(*cluster, options.name, options.serials));
  return CommandOutput{{{"tenant", options.name}, {"revoked_serials", serials}},
                       fmt::format("Revoked {}\n", fmt::join(serials, ", "))};
}

CommandResult RunMove(const TenantOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const std::string tenant_id,
                      deployment::ResolveTenantId(*cluster, options.name));
  KL_RETURN_IF_ERROR(cluster->MoveTenant(tenant_id, options.shard_index));
  return CommandOutput{
      {{"tenant", options.name}, {"shard", options.shard_index}},
      fmt::format("Tenant {} is in shard {}\n", options.name, options.shard_index)};
}

CommandResult RunDelete(const TenantOptions& options) {
  if (!options.is_confirmed) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this permanently deletes the tenant's jobs, results, keys and circuits; "
                     "confirm it with --yes");
  }
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_RETURN_IF_ERROR(DeleteTenant(*cluster, options.name));
  return CommandOutput{
      {{"tenant", options.name}, {"deleted", true}},
      fmt::format("Deleted tenant {}. Its audit log and usage remain.\n", options.name)};
}

CommandResult RunList(const TenantOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(v1::GetShardResponse shard, cluster->GetShard());
  absl::c_sort(*shard.mutable_tenants(), [](const auto& left, const auto& right) {
    return GetNameOfTenant(left.name()) < GetNameOfTenant(right.name());
  });
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(cluster->GetDirectory()));
  Json tenants = Json::array();
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    tenants.push_back(DescribeTenant(*cluster, ledger, tenant));
  }
  const std::set<std::string> lost_ids = deployment::ListLostTenantIds(ledger, shard);
  CommandOutput output{{{"tenants", tenants}, {"lost_tenant_ids", lost_ids}},
                       FormatTenants(tenants)};
  if (!lost_ids.empty()) {
    output.text += fmt::format(
        "A restore has lost these tenants. Repeat `keylease tenant create`, or delete them: {}\n",
        fmt::join(lost_ids, ", "));
  }
  AddLongerRetention(deployment::ListTenantsWithLongerRetention(ledger, shard), output);
  return output;
}

Command<TenantOptions> AddTenantCommand(CommandRegistry& registry, const std::string& name,
                                        const std::string& description,
                                        CommandResult (*run)(const TenantOptions&)) {
  const auto command = registry.AddCommand("tenant", name, description, run);
  if (run != RunList) {
    command.app.add_option("NAME", command.options.name, "The tenant's name, or its identifier")
        ->required();
  }
  command.app.add_option("--cluster", command.options.directory, "The cluster directory")
      ->required();
  return command;
}

void AddHomeOption(const Command<TenantOptions>& command) {
  command.app.add_option("--home", command.options.home, "The tenant's directory, to be written")
      ->required();
  command.app
      .add_option("--request", command.options.request_path,
                  "Certify the key of this signing request instead of creating one")
      ->type_name("CSR");
}

void AddSettingsOptions(const Command<TenantOptions>& command) {
  v1::TenantSettings* const settings = &command.options.settings;
  command.app.add_option_function<double>(
      "--weight", [settings](double weight) { settings->set_weight(weight); },
      "Share of a contended pool, relative to other tenants (default 1)");
  command.app.add_option_function<uint32_t>(
      "--quota", [settings](uint32_t quota) { settings->set_open_job_quota(quota); },
      "Most unfinished jobs (default 10000)");
  command.app.add_option_function<uint32_t>(
      "--retention", [settings](uint32_t seconds) { settings->set_retention_s(seconds); },
      "Seconds after which finished jobs are deleted (default 0: never)");
  command.app.add_option_function<uint32_t>(
      "--call-rate", [settings](uint32_t rate) { settings->set_call_rate_quota(rate); },
      "Most calls per second on each gateway (default 20000)");
  AddByteSizeOption(
      command.app, "--input-quota",
      [settings](uint64_t size) { settings->set_input_quota_bytes(size); },
      "Most stored bytes of unfinished jobs' inputs (default 1TB)");
  AddByteSizeOption(
      command.app, "--result-quota",
      [settings](uint64_t size) { settings->set_result_quota_bytes(size); },
      "Most stored bytes of finished jobs (default 10TB)");
  AddByteSizeOption(
      command.app, "--key-quota",
      [settings](uint64_t size) { settings->set_key_quota_bytes(size); },
      "Most stored bytes of one generation's keys (default 64GB)");
  AddByteSizeOption(
      command.app, "--circuit-quota",
      [settings](uint64_t size) { settings->set_circuit_quota_bytes(size); },
      "Most stored bytes of circuits and plans (default 16GB)");
  command.app.add_option_function<uint32_t>(
      "--submission-window",
      [settings](uint32_t seconds) { settings->set_submission_window_s(seconds); },
      "Seconds after its encryption for which a batch can be submitted (default 7 days; 0: no "
      "limit, and every deleted job keeps its own tombstones)");
  command.app.add_option_function<uint32_t>(
      "--audit-retention",
      [settings](uint32_t seconds) { settings->set_audit_retention_s(seconds); },
      "Seconds after which audit events are deleted (default 6 years; 0: never)");
}

}  // namespace

void RegisterTenantCommands(CommandRegistry& registry) {
  registry.AddGroup("tenant", "Manage a cluster's tenants");
  const auto create = AddTenantCommand(registry, "create",
                                       "Register a tenant and write its home directory", RunCreate);
  AddHomeOption(create);
  AddSettingsOptions(create);
  AddTenantCommand(registry, "list", "Show the tenants and their valid certificates", RunList);
  AddSettingsOptions(AddTenantCommand(registry, "update",
                                      "Change a tenant's weight, quotas or retention", RunUpdate));

  const auto move = AddTenantCommand(registry, "move", "Move a tenant to another shard", RunMove);
  move.app.add_option("--shard", move.options.shard_index, "The shard's number")->required();

  const auto issue = AddTenantCommand(
      registry, "issue-certificate",
      "Write a new certificate and the gateway addresses to a tenant's home", RunIssueCertificate);
  AddHomeOption(issue);
  AddValidityOption(issue.app, issue.options.validity_days);
  issue.app
      .add_option("--role", issue.options.role,
                  "Default: that of the certificate in --home; submit runs jobs and reads results, "
                  "and changes no circuit or key; member only takes part in studies")
      ->check(CLI::IsMember({"admin", "submit", "member"}));

  const auto revoke =
      AddTenantCommand(registry, "revoke", "Revoke a tenant's certificates", RunRevoke);
  revoke.app.add_option("--serial", revoke.options.serials, "Serial numbers to revoke");
  revoke.app.add_flag("--all", revoke.options.revoke_all, "Revoke every certificate issued so far");

  const auto deletion = AddTenantCommand(
      registry, "delete", "Delete a tenant with its jobs, keys and circuits", RunDelete);
  deletion.app.add_flag("--yes", deletion.options.is_confirmed,
                        "Confirm that this cannot be undone");
}

}  // namespace keylease::cli
