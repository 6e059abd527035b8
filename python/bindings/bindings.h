// What the parts of the extension module `keylease._core` share.
#pragma once

#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>
#include <nanobind/stl/chrono.h>
#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/unique_ptr.h>
#include <nanobind/stl/variant.h>
#include <nanobind/stl/vector.h>

#include <exception>
#include <memory>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/ring/parameter_choice.h"
#include "client/connection/fork_guard.h"
#include "python/bindings/gil.h"

namespace keylease::python {

namespace nb = nanobind;

using InputMatrix = nb::ndarray<const double, nb::ndim<2>, nb::c_contig, nb::device::cpu>;
using ReleaseGil = nb::call_guard<ScopedGilRelease>;

// Becomes the subclass of keylease.KeyleaseError for its code.
struct StatusError : std::exception {
  explicit StatusError(absl::Status error) : status(std::move(error)) {}
  absl::Status status;
};

inline void Unwrap(const absl::Status& status) {
  if (!status.ok()) throw StatusError(status);
}

template <typename Value>
Value Unwrap(absl::StatusOr<Value> result) {
  Unwrap(result.status());
  return *std::move(result);
}

// "auto", the name of a parameter set, or a set.
using ParameterArgument = std::variant<std::string, ckks::Parameters>;

inline ckks::ParameterChoice ResolveParameters(const ParameterArgument& argument) {
  const auto* name = std::get_if<std::string>(&argument);
  if (name == nullptr) return std::get<ckks::Parameters>(argument);
  return Unwrap(ckks::ParameterChoice::FromName(*name));
}

// Returns a one-dimensional array that owns `elements`. Requires the GIL.
template <typename Element>
nb::ndarray<nb::numpy, Element> MoveToArray(std::vector<Element> elements) {
  auto* owned = new std::vector<Element>(std::move(elements));
  const nb::capsule owner(
      owned, [](void* pointer) noexcept { delete static_cast<std::vector<Element>*>(pointer); });
  return {owned->data(), {owned->size()}, owner};
}

// For an object with threads or connections. A forked child leaks it, because its destructor would
// wait for threads that exist only in the parent.
template <typename Object>
std::shared_ptr<Object> LeakInForkedChild(std::unique_ptr<Object> object) {
  return {object.release(), [](const Object* pointer) {
            if (!client::IsNetworkInherited()) delete pointer;
          }};
}

void BindBatches(nb::module_& module);
void BindCatalog(nb::module_& module);
void BindCircuits(nb::module_& module);
void BindClient(nb::module_& module);
void BindCluster(nb::module_& module);
void BindScorer(nb::module_& module);
void BindSignals(nb::module_& module);
void BindStudies(nb::module_& module);
void BindSubmission(nb::module_& module);

}  // namespace keylease::python
