pkg_check_modules(SEAL_FORMAT REQUIRED IMPORTED_TARGET libb2 libzstd zlib)
find_library(UTF8PROC_LIBRARY utf8proc REQUIRED)
keylease_add_library(client keylease_migration keylease_compiler PkgConfig::SEAL_FORMAT
  ${UTF8PROC_LIBRARY})
set_source_files_properties(keys/key_generator.cc keys/limb_encryptor.cc keys/sampling.cc
  PROPERTIES COMPILE_OPTIONS -O3)
