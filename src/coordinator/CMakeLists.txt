keylease_add_library(
    coordinator keylease_compiler keylease_metadata keylease_placement keylease_store)
