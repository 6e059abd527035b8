pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET GLOBAL libzstd)
keylease_add_library(metadata keylease_migration PkgConfig::ZSTD)
