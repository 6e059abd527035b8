#include "python/bindings/key_bindings.h"

#include <algorithm>

#include "client/connection/certificates.h"
#include "client/keys/secret_backup.h"
#include "client/seal/seal_generation.h"
#include "python/bindings/callbacks.h"

namespace keylease::python {
namespace {

using client::Client;
using client::KeyReport;
using client::KeyStatus;
using Path = const std::filesystem::path&;
using Text = const std::string&;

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
  const client::SealImportOptions import_options{extend, std::move(options)};
  const uint64_t generation =
      Unwrap(client::GetImportGeneration(client, parameters, import_options));
  return callbacks.Unwrap(client::ImportSealGeneration(
      client, parameters, views, callbacks.MakeSealCallbacks(generation), import_options));
}

KeyReport ActivateKeys(Client& client, Callbacks& callbacks) {
  return callbacks.Unwrap(client.GetKeyService().Activate(callbacks.MakeProgressCallback()));
}

void BindKeyRecords(nb::module_& module) {
  nb::class_<client::KeyOptions>(module, "KeyOptions")
      .def(
          "__init__",
          [](client::KeyOptions* self, bool immediate, bool allow_insecure_parameters,
             bool leave_seal, bool prepare, bool discard_prepared) {
            new (self) client::KeyOptions{.immediate = immediate,
                                          .allow_insecure_parameters = allow_insecure_parameters,
                                          .leave_seal = leave_seal,
                                          .prepare = prepare,
                                          .discard_prepared = discard_prepared};
          },
          nb::kw_only(), nb::arg("immediate"), nb::arg("allow_insecure_parameters"),
          nb::arg("leave_seal") = false, nb::arg("prepare"), nb::arg("discard_prepared"));
  nb::class_<KeyReport>(module, "KeyReport", "The outcome of a key upload.")
      .def_prop_ro("generation",
                   [](const KeyReport& self) { return self.manifest.identity().generation(); })
      .def_prop_ro("key_count", [](const KeyReport& self) { return self.manifest.keys_size(); })
      .def_ro("uploaded_key_count", &KeyReport::uploaded_key_count)
      .def_ro("uploaded_byte_count", &KeyReport::uploaded_byte_count)
      .def_ro("skipped_circuit_errors", &KeyReport::skipped_circuit_errors);
  nb::class_<KeyStatus>(module, "KeyStatus", "The generations, and what this host can do.")
      .def_prop_ro("generation",
                   [](const KeyStatus& self) { return self.manifest.identity().generation(); })
      .def_ro("noise_budget_used_fraction", &KeyStatus::noise_budget_used_fraction)
      .def_ro("can_encrypt", &KeyStatus::can_encrypt)
      .def_ro("can_decrypt", &KeyStatus::can_decrypt)
      .def_ro("problem", &KeyStatus::problem)
      .def_ro("prepared_generation", &KeyStatus::prepared_generation)
      .def_ro("has_prepared_secret", &KeyStatus::has_prepared_secret);
  nb::class_<CertificateInfo>(module, "Certificate", "A tenant's TLS certificate.")
      .def_ro("serial", &CertificateInfo::serial)
      .def_ro("expiry_unix_seconds", &CertificateInfo::expiry_unix_s);
}

void BindHomeFunctions(nb::module_& module) {
  module
      .def(
          "back_up_secrets",
          [](Path home, Path backup, const std::optional<std::string>& passphrase) {
            return Unwrap(client::BackUpSecrets(home, backup, {passphrase})).secret_count;
          },
          nb::arg(), nb::arg(), nb::arg().none(), ReleaseGil())
      .def(
          "restore_secrets",
          [](Path home, Path backup, const std::optional<std::string>& passphrase) {
            return Unwrap(client::RestoreSecrets(home, backup, {passphrase})).secret_count;
          },
          nb::arg(), nb::arg(), nb::arg().none(), ReleaseGil())
      .def(
          "verify_secrets",
          [](Path home, Path backup, const std::optional<std::string>& passphrase) {
            return Unwrap(client::VerifySecrets(home, backup, {passphrase})).secret_count;
          },
          nb::arg(), nb::arg(), nb::arg().none(), ReleaseGil())
      .def(
          "set_passphrase",
          [](Path home, const std::optional<std::string>& passphrase) {
            Unwrap(client::Keyring(home).SetPassphrase(passphrase));
          },
          nb::arg(), nb::arg().none(), ReleaseGil())
      .def("request_certificate",
           [](Path home) { return Unwrap(client::RequestCertificate(home)); })
      .def("install_certificate",
           [](Path home, Path issued_directory, Path key_path) {
             return Unwrap(client::InstallCertificate(home, issued_directory, key_path));
           })
      .def("read_certificate", [](Path home) { return Unwrap(client::ReadCertificate(home)); });
}

}  // namespace

void BindKeys(nb::module_& module, nb::class_<Client>& client_class) {
  BindKeyRecords(module);
  BindHomeFunctions(module);
  client_class
      .def("generate_keys", GenerateKeys, nb::arg().none(), nb::arg().none(), nb::arg(), nb::arg(),
           ReleaseGil())
      .def("extend_keys", ExtendKeys, ReleaseGil())
      .def(
          "can_add_faster_keys",
          [](Client& self, Text name) {
            return self.GetKeyService().CanAddFasterKeys(name, "") && self.GetPlan(name).ok();
          },
          ReleaseGil())
      .def(
          "add_target",
          [](Client& self, Text name) { Unwrap(self.GetKeyService().AddTarget(name)); },
          ReleaseGil())
      .def(
          "delete_target",
          [](Client& self, Text name) { return Unwrap(self.GetKeyService().DeleteTarget(name)); },
          ReleaseGil())
      .def("list_seal_steps", ListSealSteps, ReleaseGil())
      .def("import_seal_keys", ImportSealKeys)
      .def("activate_keys", ActivateKeys, ReleaseGil())
      .def(
          "get_key_status", [](Client& self) { return Unwrap(self.GetKeyService().GetStatus()); },
          ReleaseGil())
      .def(
          "create_ward",
          [](Client& self, Path ward_home, bool share_certificate) {
            Unwrap(self.GetKeyService().CreateWard(ward_home, share_certificate));
          },
          ReleaseGil());
}

}  // namespace keylease::python
