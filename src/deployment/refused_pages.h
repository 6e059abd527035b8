// Reads all pages of a flush's refused objects.
#pragma once

#include <algorithm>

#include "base/status.h"
#include "keylease/v1/coordinator.pb.h"

namespace keylease::deployment {

// `call(request)` returns a StatusOr<v1::GetShardResponse>. Returns the first response, with the
// refused objects of all.
template <typename Call>
absl::StatusOr<v1::GetShardResponse> ReadRefusedPages(v1::GetShardRequest request, Call call) {
  KL_ASSIGN_OR_RETURN(v1::GetShardResponse response, call(request));
  v1::GetShardResponse page;
  page.mutable_refused_objects()->Swap(response.mutable_refused_objects());
  page.mutable_refused_page_ends()->Swap(response.mutable_refused_page_ends());
  while (true) {
    const bool is_last = page.refused_page_ends().empty();
    // The next page repeats the other shards' objects after this name.
    if (!is_last) request.set_refused_start_after(std::ranges::min(page.refused_page_ends()));
    for (v1::RefusedObject& object : *page.mutable_refused_objects()) {
      if (is_last || object.name() <= request.refused_start_after()) {
        *response.add_refused_objects() = std::move(object);
      }
    }
    if (is_last) return response;
    KL_ASSIGN_OR_RETURN(page, call(request));
  }
}

}  // namespace keylease::deployment
