// What the parts of the extension module `keylease._core` share.
#pragma once

#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>
#include <nanobind/stl/chrono.h>
#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/unique_ptr.h>
#include <nanobind/stl/vector.h>

#include <exception>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease::python {

namespace nb = nanobind;

using InputMatrix = nb::ndarray<const double, nb::ndim<2>, nb::c_contig, nb::device::cpu>;
using ReleaseGil = nb::call_guard<nb::gil_scoped_release>;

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

// Returns a one-dimensional array that owns `elements`. Requires the GIL.
template <typename Element>
nb::ndarray<nb::numpy, Element> MoveToArray(std::vector<Element> elements) {
  auto* owned = new std::vector<Element>(std::move(elements));
  const nb::capsule owner(
      owned, [](void* pointer) noexcept { delete static_cast<std::vector<Element>*>(pointer); });
  return {owned->data(), {owned->size()}, owner};
}

void BindCircuits(nb::module_& module);
void BindClient(nb::module_& module);
void BindCluster(nb::module_& module);

}  // namespace keylease::python
