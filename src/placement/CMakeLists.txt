keylease_add_library(placement keylease_common keylease_ckks
  $<TARGET_NAME_IF_EXISTS:keylease_compiler> absl::node_hash_map)
