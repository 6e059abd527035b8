// A cluster on this machine.
#include "base/byte_size.h"
#include "deployment/authority/tenants.h"
#include "deployment/topology/local_cluster.h"
#include "python/bindings/bindings.h"

namespace keylease::python {
namespace {

using deployment::LocalCluster;

std::shared_ptr<LocalCluster> StartCluster(const std::filesystem::path& directory,
                                           const std::filesystem::path& daemon_path,
                                           std::optional<uint32_t> worker_count,
                                           const std::optional<std::string>& key_budget,
                                           bool allow_insecure_parameters) {
  Unwrap(client::ClaimNetwork());
  deployment::LocalClusterOptions options{.worker_count = worker_count};
  if (key_budget) options.key_budget_bytes = Unwrap(ParseByteSize(*key_budget));
  options.settings.set_allow_insecure_parameters(allow_insecure_parameters);
  return LeakInForkedChild(Unwrap(LocalCluster::Start(
      directory, options, {.daemon_path = daemon_path, .exit_with_caller = true})));
}

void CreateTenant(const LocalCluster& cluster, const std::string& name,
                  const std::filesystem::path& home) {
  Unwrap(client::ClaimNetwork());
  Unwrap(deployment::CreateTenant(cluster.GetClient(), name, home));
}

void IssueMemberCertificate(const LocalCluster& cluster, const std::string& name,
                            const std::filesystem::path& home) {
  Unwrap(client::ClaimNetwork());
  Unwrap(deployment::IssueTenantCertificate(cluster.GetClient(), name, home,
                                            kDefaultCertificateValidity, TenantRole::kMember));
}

}  // namespace

void BindCluster(nb::module_& module) {
  nb::class_<LocalCluster>(module, "LocalCluster")
      .def_static("start", StartCluster, ReleaseGil())
      .def("create_tenant", CreateTenant, ReleaseGil())
      .def("issue_member_certificate", IssueMemberCertificate, ReleaseGil())
      .def("stop", [](const LocalCluster& self) { Unwrap(self.StopAllNodes()); }, ReleaseGil());
}

}  // namespace keylease::python
