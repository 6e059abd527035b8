find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
# CheckManifestEnd reads a private format, and 9.0 lacks EnableFileDeletions(force).
pkg_check_modules(ROCKSDB REQUIRED rocksdb>=7.8 rocksdb<9)
keylease_add_library(store_disk keylease_store_client ${ROCKSDB_LIBRARY})
